package io.kiloshard.proxy.ddl;

import io.kiloshard.core.json.Json;
import io.kiloshard.core.shard.Result;

/**
 * Whether a shard may have {@link ForeignRows}.
 *
 * @param revision rises with each change of the shard's bucket states
 */
record OwnershipState(boolean hasForeignRows, long revision) {
  static final String QUERY = "SELECT kiloshard.read_ownership_state()";

  static OwnershipState decodeState(Result result) {
    return Json.decode(result.rows().decodeRows().getFirst()[0], OwnershipState.class);
  }

  /** Whether the shard may have had foreign rows at any time from {@code earlier} to this state. */
  boolean hadForeignRowsSince(OwnershipState earlier) {
    return hasForeignRows || revision != earlier.revision;
  }
}

package io.kiloshard.proxy.routing;

import io.kiloshard.core.json.Json;
import io.kiloshard.core.shard.Result;

/**
 * Whether a shard may have rows of buckets that it does not own.
 *
 * @param revision rises with each change of the shard's bucket states
 */
public record OwnershipState(boolean hasForeignRows, long revision) {
  public static final String QUERY = "SELECT kiloshard.read_ownership_state()";

  public static OwnershipState decodeState(Result result) {
    return Json.decode(result.rows().decodeRows().getFirst()[0], OwnershipState.class);
  }

  /** Whether the shard may have had foreign rows at any time from {@code earlier} to this state. */
  public boolean hadForeignRowsSince(OwnershipState earlier) {
    return hasForeignRows || revision != earlier.revision;
  }
}

package io.kiloshard.proxy.session;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.shard.Description;
import io.kiloshard.proxy.engine.PreparedQuery;
import java.util.List;

/**
 * One plan of a {@link ClientStatement}, and the inputs for which it is valid.
 *
 * @param text the statement's text with converted time literals
 * @param looksUpOids whether the statement sends or returns OIDs of the home shard as values
 * @param hasUserDefinedType whether a parameter or a result column has such a type
 */
record StatementPlan(
    PreparedQuery query,
    StatementText text,
    Catalog catalog,
    List<String> searchPath,
    boolean looksUpOids,
    boolean hasUserDefinedType) {
  Description getDescription() {
    return query.getDescription();
  }

  int[] getParameterTypes() {
    return query.getDescription().parameterTypes();
  }

  /** Closes the connection if it knows the OIDs of a shard that has left the cluster. */
  void recordOids(KnownOids knownOids) {
    if (looksUpOids) {
      knownOids.recordLookup();
    }
    if (hasUserDefinedType) {
      knownOids.recordDescription();
    }
  }
}

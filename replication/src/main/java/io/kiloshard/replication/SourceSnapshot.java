package io.kiloshard.replication;

import io.kiloshard.core.postgres.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The transactions that a snapshot of the source sees, by the 32-bit IDs of logical decoding. */
public record SourceSnapshot(int nextTransactionId, Set<Integer> runningTransactionIds) {
  /** Returns the snapshot of the REPEATABLE READ transaction on {@code source}. */
  public static SourceSnapshot querySnapshot(Connection source) throws SQLException {
    return parseSnapshot(
        Queries.queryValue(source, String.class, "SELECT pg_catalog.pg_current_snapshot()::text"));
  }

  /** Reads the form {@code xmin:xmax:xip_list}. */
  static SourceSnapshot parseSnapshot(String text) {
    int[] ids = Stream.of(text.split("[:,]")).mapToInt(id -> (int) Long.parseLong(id)).toArray();
    return new SourceSnapshot(
        ids[1], Arrays.stream(ids).skip(2).boxed().collect(Collectors.toSet()));
  }

  /** Tests whether this snapshot sees every transaction that {@code other} sees. */
  boolean includesSnapshot(SourceSnapshot other) {
    return nextTransactionId - other.nextTransactionId >= 0
        && runningTransactionIds.stream().noneMatch(other::seesTransaction);
  }

  public boolean seesTransaction(int committedId) {
    // The difference has the right sign across a wraparound.
    return committedId - nextTransactionId < 0 && !runningTransactionIds.contains(committedId);
  }
}

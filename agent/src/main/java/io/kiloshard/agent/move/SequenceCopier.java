package io.kiloshard.agent.move;

import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.replication.SequencePositions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/**
 * Gives the target of the home bucket the positions of the sequences. It first runs before the
 * write hold, which then only has to cover prepared reads and the sequences that have changed.
 */
final class SequenceCopier implements AutoCloseable {
  /** Bounds the time to plan a statement, and the locks of a transaction. */
  private static final int BATCH_SIZE = 100;

  private static final String LIST_SEQUENCES_SQL =
      "SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class"
          + " WHERE relkind = 'S' AND relnamespace <> 'kiloshard'::regnamespace ORDER BY oid";

  private final ShardRuntime runtime;
  private final ImportWriter writer;
  private @Nullable Connection source;

  /** The last call of {@code setval} for each sequence, under {@link #catalogVersion}. */
  private Set<String> appliedCalls = Set.of();

  private long catalogVersion;

  SequenceCopier(ShardRuntime runtime, ImportWriter writer) {
    this.runtime = runtime;
    this.writer = writer;
  }

  /**
   * As {@link #copyPositions}, while DDL can still drop a sequence, or be prepared on the target.
   */
  void tryCopyPositions() {
    try {
      copyPositions();
    } catch (SQLException e) {
      // The call within the write hold then copies all, and reports a lasting error.
    }
  }

  void copyPositions() throws SQLException {
    // A schema change can replace or restart the target's sequence.
    long version = runtime.getCatalog().version();
    Set<String> earlierCalls = version == catalogVersion ? appliedCalls : Set.of();
    appliedCalls = Set.of();
    if (source == null) {
      source = runtime.openConnection();
      source.unwrap(PGConnection.class).setPrepareThreshold(1);
    }
    List<String> names = Queries.queryColumn(source, String.class, LIST_SEQUENCES_SQL);
    var calls = new HashSet<String>();
    for (List<String> batch : splitBatches(names)) {
      calls.addAll(SequencePositions.listSetvalCalls(source, batch));
    }
    for (List<String> batch :
        splitBatches(calls.stream().filter(call -> !earlierCalls.contains(call)).toList())) {
      writer.runQueries(List.of("SELECT " + String.join(", ", batch)));
    }
    appliedCalls = calls;
    catalogVersion = version;
  }

  private static List<List<String>> splitBatches(List<String> items) {
    return IntStream.range(0, Math.ceilDiv(items.size(), BATCH_SIZE))
        .mapToObj(
            index ->
                items.subList(index * BATCH_SIZE, Math.min(items.size(), (index + 1) * BATCH_SIZE)))
        .toList();
  }

  @Override
  public void close() throws SQLException {
    if (source != null) {
      source.close();
    }
  }
}

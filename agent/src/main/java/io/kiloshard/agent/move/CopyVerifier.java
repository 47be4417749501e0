package io.kiloshard.agent.move;

import io.kiloshard.agent.move.TableChecksums.Difference;
import io.kiloshard.agent.runtime.Queries;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;

/**
 * Fails an attempt whose copy differs from the source.
 *
 * @param checksumFactory creates the comparison of the given tables
 */
record CopyVerifier(
    ShardRuntime runtime,
    Connection source,
    ChangeStream changes,
    ChangeDecoder decoder,
    ImportWriter writer,
    Function<List<MovingTable>, TableChecksums> checksumFactory) {
  private static final int MAX_LOCK_TRY_COUNT = 30;
  private static final long LOCK_RETRY_DELAY_MILLIS = 1000;

  /** A timeout of either kind, and a deadlock. */
  private static final Set<String> LOCK_SQL_STATES = Set.of("57014", "25P03", "40P01");

  void verifyCopy() throws SQLException, InterruptedException, ExecutionException {
    long actionCount = decoder.getReferenceActionCount();
    List<Difference> differences;
    try (Connection target = writer.openConnection()) {
      differences =
          changes.catchUp(
              () -> checksumFactory.apply(decoder.listTables()).findDifferences(source, target));
    }
    if (differences.isEmpty()) {
      return;
    }
    // This also detects a schema change as the cause.
    changes.catchUp();
    // A reference table's foreign key action changes the target independently of the stream.
    if (decoder.getReferenceActionCount() > actionCount
        && differences.stream()
            .allMatch(difference -> difference.moving().followsReferenceTable())) {
      differences =
          compareBetweenReferenceWrites(differences.stream().map(Difference::moving).toList());
      changes.catchUp();
    }
    if (!differences.isEmpty()) {
      throw new SqlException(SqlState.INTERNAL_ERROR, differences.getFirst().formatMessage());
    }
  }

  private List<Difference> compareBetweenReferenceWrites(List<MovingTable> tables)
      throws SQLException, InterruptedException, ExecutionException {
    for (int tryNumber = 1; ; tryNumber++) {
      try {
        return compareSnapshots(tables);
      } catch (SQLException e) {
        if (!LOCK_SQL_STATES.contains(String.valueOf(e.getSQLState()))) {
          throw e;
        }
        if (tryNumber == MAX_LOCK_TRY_COUNT) {
          throw new SQLException(
              "transactions on reference tables leave no pause for the comparison of checksums", e);
        }
      }
      Thread.sleep(LOCK_RETRY_DELAY_MILLIS);
      changes.catchUp();
    }
  }

  /** Takes both snapshots while no write of a reference table is in progress on either shard. */
  private List<Difference> compareSnapshots(List<MovingTable> tables)
      throws SQLException, InterruptedException, ExecutionException {
    try (Connection target = writer.openConnection();
        Connection sourceLock = runtime.openMoverConnection();
        Connection targetLock = writer.openConnection()) {
      target.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      target.setAutoCommit(false);
      lockReferenceTables(sourceLock);
      lockReferenceTables(targetLock);
      return changes.catchUp(
          () -> {
            Queries.execute(target, "SELECT");
            sourceLock.commit();
            targetLock.commit();
            return checksumFactory.apply(tables).findDifferences(source, target);
          });
    }
  }

  private void lockReferenceTables(Connection connection) throws SQLException {
    List<String> names =
        decoder.getCatalog().tables().stream()
            .filter(table -> table.kind() == Table.Kind.REFERENCE && table.hasCascades())
            .map(table -> table.name().toSql())
            .toList();
    connection.setAutoCommit(false);
    if (!names.isEmpty()) {
      // Reference writes wait for these locks, so even a stalled agent holds them for under 2 s.
      Queries.execute(
          connection,
          "SET statement_timeout = '400ms'; SET idle_in_transaction_session_timeout = '1s'; LOCK %s IN SHARE MODE"
              .formatted(String.join(",", names)));
    }
  }
}

package io.kiloshard.agent.move;

import io.kiloshard.agent.move.TableChecksums.Difference;
import io.kiloshard.core.catalog.GlobalIndex;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.shard.MoveAttempt;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * Fails an attempt whose copy differs from the source.
 *
 * @param checksumFactory creates the comparison of the given tables
 */
record CopyVerifier(
    MoveAttempt attempt,
    MovePeers peers,
    Connection source,
    MoveStream changes,
    ChangeTranslator translator,
    ImportWriter writer,
    Function<List<MovingTable>, TableChecksums> checksumFactory) {
  private static final int MAX_LOCK_TRY_COUNT = 30;
  private static final long LOCK_RETRY_DELAY_MILLIS = 1000;

  /** A timeout of either kind, and a deadlock. */
  private static final Set<String> LOCK_SQL_STATES = Set.of("57014", "25P03", "40P01");

  void verifyCopy() throws SQLException, InterruptedException, ExecutionException {
    long actionCount = translator.getReferenceActionCount();
    List<Difference> differences;
    try (Connection target = writer.openConnection()) {
      differences =
          changes.catchUp(
              () -> {
                translator.beginVerification(changes.hasDeferredChanges());
                return checksumFactory
                    .apply(listComparableTables())
                    .findDifferences(source, target);
              });
    }
    if (differences.isEmpty()) {
      return;
    }
    // This also detects a schema change as the cause.
    changes.catchUp();
    // A reference table's foreign key action changes the target independently of the stream.
    if (translator.getReferenceActionCount() > actionCount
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

  /**
   * A reference table's foreign key action also adds outbox records of its own on the target. They
   * only make the index feed read a row again.
   */
  private List<MovingTable> listComparableTables() {
    List<TableName> outboxes =
        translator.listTables().stream()
            .filter(MovingTable::followsReferenceTable)
            .flatMap(moving -> moving.table().globalIndexes().stream())
            .map(GlobalIndex::deriveOutboxName)
            .toList();
    return translator.listTables().stream()
        .filter(moving -> !outboxes.contains(moving.table().name()))
        .toList();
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
    // Writers lock the first member before the others, so any other order deadlocks with them.
    List<Integer> shardIds =
        Stream.of(
                translator.getCatalog().shardIds().getFirst(),
                attempt.sourceShardId(),
                attempt.targetShardId())
            .distinct()
            .toList();
    var lockHolders = new ArrayList<Connection>();
    try (Connection target = writer.openConnection()) {
      target.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      target.setAutoCommit(false);
      for (int shardId : shardIds) {
        PGSimpleDataSource shard = peers.getDatabase(shardId).createMoverDataSource();
        shard.setSocketTimeout(ImportWriter.TIMEOUT_SECONDS);
        lockHolders.add(shard.getConnection());
      }
      for (Connection holder : lockHolders) {
        lockReferenceTables(holder);
      }
      return changes.catchUp(
          () -> {
            Queries.execute(target, "SELECT");
            for (Connection holder : lockHolders) {
              holder.commit();
            }
            return checksumFactory.apply(tables).findDifferences(source, target);
          });
    } finally {
      for (Connection holder : lockHolders) {
        holder.close();
      }
    }
  }

  private void lockReferenceTables(Connection connection) throws SQLException {
    List<String> names =
        translator.getCatalog().tables().stream()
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

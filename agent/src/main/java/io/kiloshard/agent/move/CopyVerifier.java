package io.kiloshard.agent.move;

import io.kiloshard.agent.move.TableChecksums.Difference;
import io.kiloshard.agent.move.TableChecksums.Readers;
import io.kiloshard.agent.runtime.ShardDatabase;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.catalog.GlobalIndex;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.shard.MoveAttempt;
import io.kiloshard.replication.TransferSettings;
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
    ShardRuntime runtime,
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

  /**
   * Takes a snapshot that can idle for a whole catch-up. {@link ImportWatchdog} would take that for
   * a stalled source, and ignores this name.
   */
  private static final String HOLD_SNAPSHOT_SQL =
      "SET LOCAL application_name = '%s snapshot'; SET LOCAL idle_in_transaction_session_timeout = %d; SELECT"
          .formatted(ShardDatabase.APPLICATION_NAME, ImportWriter.SCAN_TIMEOUT_MILLIS);

  void verifyCopy() throws SQLException, InterruptedException, ExecutionException {
    List<Difference> differences = compareInChunks();
    if (differences.isEmpty()) {
      return;
    }
    // This also detects a schema change as the cause.
    changes.catchUp();
    // A reference table's foreign key action changes the target independently of the stream.
    if (translator.getReferenceActionCount() > 0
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

  private List<Difference> compareInChunks()
      throws SQLException, InterruptedException, ExecutionException {
    try (Connection target = openTargetConnection()) {
      changes.advanceSnapshot(_ -> {});
      translator.beginVerification(changes.hasDeferredChanges());
      TableChecksums checksums = checksumFactory.apply(listComparableTables());
      var readers = new Readers(source, target);
      if (!checksums.compareChunk(readers, changes.computeChunkDeadline(0))) {
        compareRemainingChunks(checksums, readers);
      }
      source.commit();
      return checksums.getDifferences();
    }
  }

  /** A second connection to each shard keeps a chunk's snapshot during the next catch-up. */
  private void compareRemainingChunks(TableChecksums checksums, Readers readers)
      throws SQLException, InterruptedException, ExecutionException {
    try (Connection oldSource = runtime.openMoverConnection();
        Connection oldTarget = openTargetConnection();
        var _ = SnapshotWatchdog.watchConnection(runtime, oldSource)) {
      TransferSettings.applyMoverSettings(oldSource);
      for (Connection connection : List.of(oldSource, oldTarget)) {
        connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        connection.setAutoCommit(false);
      }
      oldTarget.setNetworkTimeout(Runnable::run, ImportWriter.SCAN_TIMEOUT_MILLIS);
      long correctionNanos;
      do {
        String snapshotName =
            Queries.queryValue(source, String.class, "SELECT pg_catalog.pg_export_snapshot()");
        Queries.execute(
            oldSource, "SET TRANSACTION SNAPSHOT " + SqlText.quoteLiteral(snapshotName));
        Queries.execute(oldTarget, HOLD_SNAPSHOT_SQL);
        changes.advanceSnapshot(checksums::recordChange);
        long startNanos = Environment.getNanos();
        readers.target().setNetworkTimeout(Runnable::run, ImportWriter.SCAN_TIMEOUT_MILLIS);
        checksums.correctSums(new Readers(oldSource, oldTarget), readers);
        readers.target().setNetworkTimeout(Runnable::run, ImportWriter.TIMEOUT_SECONDS * 1000);
        correctionNanos = Environment.getNanos() - startNanos;
        oldTarget.commit();
        oldSource.commit();
      } while (!checksums.compareChunk(readers, changes.computeChunkDeadline(correctionNanos)));
    }
  }

  /** The copied rows have no statistics yet, and the changed ones must be found by an index. */
  private Connection openTargetConnection() throws SQLException {
    Connection target = writer.openConnection();
    try {
      Queries.execute(target, "SET enable_seqscan = off");
      return target;
    } catch (SQLException e) {
      target.close();
      throw e;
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
            .flatMap(
                moving ->
                    translator
                        .getCatalog()
                        .getPartitionRoot(moving.table())
                        .globalIndexes()
                        .stream())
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

  /**
   * Takes both snapshots while no write of a reference table is in progress on either shard, and
   * keeps them for the whole comparison.
   */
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
            TableChecksums checksums = checksumFactory.apply(tables);
            checksums.compareChunk(
                new Readers(source, target), Environment.getNanos() + Long.MAX_VALUE / 2);
            return checksums.getDifferences();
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

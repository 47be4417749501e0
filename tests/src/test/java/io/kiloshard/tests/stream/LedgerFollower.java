package io.kiloshard.tests.stream;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.stream.Lsn;
import io.kiloshard.replication.ChangeEvent;
import io.kiloshard.replication.PublishedRelation;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.stream.StreamConsumer.Transaction;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;

/** Applies the stream of a {@link TransferLedger} to a copy, and checks each transaction. */
final class LedgerFollower implements AutoCloseable {
  private final TestCluster cluster;
  private final String slotName;
  private final HomeShardHistory homeShards;
  private final Map<Integer, List<String>> rowsById = new TreeMap<>();
  private final Map<Long, Transaction> transactionsByLsn = new HashMap<>();
  private Thread thread;
  private long appliedLsn;
  private volatile long receivedLsn;
  private volatile boolean isStopped;
  private volatile Throwable failure;

  /** Creates the slot. No client may have started. */
  LedgerFollower(TestCluster cluster, String slotName) throws SQLException {
    this.cluster = cluster;
    this.slotName = slotName;
    homeShards = new HomeShardHistory(cluster);
    try (Connection connection = cluster.openConnection()) {
      Sql.queryRows(
          connection, "SELECT pg_create_logical_replication_slot(?, 'pgoutput')", slotName);
      Sql.queryRows(connection, TransferLedger.STATE_SQL)
          .forEach(row -> rowsById.put(Integer.valueOf(row.getFirst()), row));
    }
  }

  /** Follows the slot, through the next proxy after each error other than the slot's loss. */
  void startFollowing() {
    isStopped = false;
    thread = Thread.ofPlatform().start(this::followSlot);
  }

  /** Must follow each command that can move bucket 0, which gives new connections other OIDs. */
  void recordHomeShard() throws SQLException {
    homeShards.recordHomeShard();
  }

  /** The clients must have stopped. */
  void checkFinalState() throws SQLException, InterruptedException {
    try (Connection connection = cluster.openConnection()) {
      List<List<String>> expected = Sql.queryRows(connection, TransferLedger.STATE_SQL);
      long lsn = Lsn.parse(Sql.queryString(connection, "SELECT pg_current_wal_lsn()"));
      waitUntil(slotName + " has caught up", () -> failure != null || receivedLsn >= lsn);
      close();
      assertThat(failure).isNull();
      assertThat(rowsById.values()).containsExactlyElementsOf(expected);
    }
  }

  Throwable getFailure() {
    return failure;
  }

  private void followSlot() {
    for (int attempt = 0; !isStopped && failure == null; attempt++) {
      int homeShardIndex = homeShards.getLastIndex();
      try (var consumer =
          new StreamConsumer(cluster, attempt % cluster.getUrls().size(), slotName, "ledger")) {
        while (!isStopped) {
          Transaction transaction = consumer.pollTransaction();
          if (transaction != null) {
            applyTransaction(checkAndRemoveOids(transaction, homeShardIndex));
            consumer.confirmPosition(transaction.endLsn());
          } else {
            receivedLsn = consumer.getReceivedLsn();
            LockSupport.parkNanos(2_000_000);
          }
        }
      } catch (SQLException e) {
        failure = "55000".equals(e.getSQLState()) ? e : null;
        LockSupport.parkNanos(200_000_000);
      } catch (AssertionError | RuntimeException e) {
        failure = e;
      }
    }
  }

  /** An OID is compared with the home shard's catalog, and all else with the first delivery. */
  private Transaction checkAndRemoveOids(Transaction transaction, int homeShardIndex) {
    var changes = new ArrayList<ChangeEvent>();
    for (ChangeEvent event : transaction.changes()) {
      var change = (ChangeEvent.RowChange) event;
      PublishedRelation relation = change.relation();
      homeShards.checkOid(homeShardIndex, relation);
      var withoutOid =
          new PublishedRelation(
              0,
              relation.name(),
              relation.hasFullIdentity(),
              relation.columns(),
              relation.identity());
      changes.add(
          new ChangeEvent.RowChange(
              change.operation(), withoutOid, change.oldRow(), change.newRow()));
    }
    return new Transaction(transaction.endLsn(), changes);
  }

  private void applyTransaction(Transaction transaction) {
    if (transaction.endLsn() <= appliedLsn) {
      assertThat(transaction).isEqualTo(transactionsByLsn.get(transaction.endLsn()));
      return;
    }
    appliedLsn = transaction.endLsn();
    transactionsByLsn.put(appliedLsn, transaction);
    for (ChangeEvent event : transaction.changes()) {
      var change = (ChangeEvent.RowChange) event;
      List<String> row = List.copyOf(change.newRow().values());
      List<String> previous = rowsById.put(Integer.valueOf(row.getFirst()), row);
      assertThat(change.operation()).isEqualTo(ChangeEvent.Operation.UPDATE);
      assertThat(Integer.parseInt(row.getLast()))
          .as("the version in %s", transaction)
          .isEqualTo(Integer.parseInt(previous.getLast()) + 1);
    }
    assertThat(rowsById.values().stream().mapToInt(row -> Integer.parseInt(row.get(1))).sum())
        .as("the sum after %s", transaction)
        .isZero();
  }

  @Override
  public void close() throws InterruptedException {
    isStopped = true;
    if (thread != null) {
      thread.join();
    }
  }
}

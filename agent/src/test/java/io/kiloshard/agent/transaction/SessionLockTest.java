package io.kiloshard.agent.transaction;

import static io.kiloshard.agent.TestProxy.awaitText;
import static io.kiloshard.agent.TestProxy.createTransaction;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.AgentFixture;
import io.kiloshard.agent.TestProxy;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.ShardStatement.Access;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sends the texts of session-level advisory locks that the proxies of every release send. */
class SessionLockTest extends AgentFixture {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  @Test
  void abortedHolderKeepsItsLockUntilItsProxyHasNoticed() {
    Participation holder = acquireLock(1);
    Participation rival = createTransaction();
    long startNanos = System.nanoTime();

    var parts = agent.getRuntime().getService(TransactionTable.class).getParts();
    agent
        .getRuntime()
        .callOnLoop(
            () -> {
              requireNonNull(parts.findPart(holder.id())).revoke(Transaction.createUnknownError());
              return true;
            });

    var acquisition = sendAcquisition(rival, 1);
    assertThat(checkLock(new Participation(holder.id(), holder.isolation(), false, 0)))
        .isEqualTo("40001");
    assertThat(acquisition.join()).isInstanceOf(ShardReply.Completed.class);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(CHECK_INTERVAL);
    proxy.runStep(rival, Step.ROLLBACK);
  }

  @Test
  void restartedShardGrantsNoLockUntilTheHoldersHaveNoticed() {
    Participation holder = acquireLock(2);
    long epoch = agent.getRuntime().getEpoch();
    long startNanos = System.nanoTime();
    agent.getRuntime().restart("a test");
    agent.waitForEpochAfter(epoch);

    Participation rival = acquireLock(2);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(CHECK_INTERVAL.multipliedBy(2));
    assertThat(checkLock(new Participation(holder.id(), holder.isolation(), false, 0)))
        .isEqualTo("40001");
    proxy.runStep(rival, Step.ROLLBACK);
  }

  @Test
  void replicatedShardGrantsNoLockUntilTheLeasesOfTheHoldersHaveEnded() {
    RoutingTable table = agent.getContext().getRoutingTable();
    agent
        .getContext()
        .updateRoutingTable(table.withShard(table.shards().getFirst().asReplicated()));
    long epoch = agent.getRuntime().getEpoch();
    long startNanos = System.nanoTime();
    agent.getRuntime().restart("a test");
    agent.waitForEpochAfter(epoch);
    agent.getContext().updateRoutingTable(table);

    Participation holder = acquireLock(5);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(3500));
    proxy.runStep(holder, Step.ROLLBACK);
  }

  @Test
  void checkWaitsForNoPreparedTransaction() {
    Participation holder = acquireLock(3);
    Participation writer = createTransaction();
    proxy.runWrite(writer, "INSERT INTO items VALUES (1)");
    // The outcome depends on shard 1, which never answers, so the fence stays.
    proxy.sendRequest(new End(0, Step.PREPARE, writer.id(), 1)).join();

    try {
      assertThat(checkLock(holder)).isEqualTo("read committed");
      assertThat(proxy.runStep(writer, Step.COMMIT_PREPARED)).isEqualTo("COMMIT PREPARED");
      assertThat(proxy.runRead("SELECT id FROM items")).isEqualTo("1");
    } finally {
      proxy.runStep(writer, Step.ROLLBACK_PREPARED);
    }
    proxy.runStep(holder, Step.ROLLBACK);
  }

  @Test
  void locksLeaveBackendsToTransactions() throws SQLException {
    var transactions = new ArrayList<Participation>();
    transactions.add(acquireLock(4));
    for (int index = 0; index < 20; index++) {
      transactions.add(createTransaction());
      sendAcquisition(transactions.getLast(), 4);
    }
    agent.waitForBackends(
        1, "pid = (SELECT min(pid) FROM pg_stat_activity WHERE wait_event = 'advisory')");

    Participation writer = createTransaction();
    assertThat(proxy.runWrite(writer, "INSERT INTO items VALUES (1)")).isEqualTo("INSERT 0 1");
    assertThat(proxy.runStep(writer, Step.COMMIT)).isEqualTo("COMMIT");
    transactions.reversed().forEach(transaction -> proxy.runStep(transaction, Step.ROLLBACK));
  }

  @Test
  void checksThatWaitTogetherShareAnExchange() throws Exception {
    List<Participation> holders = IntStream.range(100, 300).mapToObj(this::acquireLock).toList();
    String pid = proxy.runRead("SELECT min(pid) FROM pg_locks WHERE locktype = 'advisory'");
    long earlierCount = countContextSwitches(pid);

    runProgram("kill", "-STOP", pid);
    List<CompletableFuture<ShardReply>> checks;
    try {
      checks = holders.stream().map(this::sendCheck).toList();
      assertThat(proxy.runRead("SELECT 1")).isEqualTo("1");
    } finally {
      runProgram("kill", "-CONT", pid);
    }

    assertThat(checks.stream().map(TestProxy::awaitText)).containsOnly("read committed");
    assertThat(countContextSwitches(pid) - earlierCount).isLessThan(holders.size() / 10);
    holders.forEach(holder -> proxy.runStep(holder, Step.ROLLBACK));
  }

  /** A backend waits for its client after each exchange. */
  private static long countContextSwitches(String pid) throws IOException {
    return Files.readAllLines(Path.of("/proc", pid, "status")).stream()
        .filter(line -> line.startsWith("voluntary_ctxt_switches"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  private Participation acquireLock(int key) {
    Participation holder = createTransaction();
    assertThat(sendAcquisition(holder, key).join()).isInstanceOf(ShardReply.Completed.class);
    assertThat(checkLock(holder)).isEqualTo("read committed");
    return holder;
  }

  private CompletableFuture<ShardReply> sendAcquisition(Participation transaction, int key) {
    return proxy.sendStatement(
        transaction, Access.WRITE, "SELECT pg_catalog.pg_advisory_xact_lock($1)", "" + key);
  }

  private String checkLock(Participation holder) {
    return awaitText(sendCheck(holder));
  }

  private CompletableFuture<ShardReply> sendCheck(Participation holder) {
    return proxy.sendStatement(holder, Access.WRITE, "SHOW transaction_isolation");
  }
}

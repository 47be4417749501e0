package io.kiloshard.agent.execution;

import static io.kiloshard.agent.TestProxy.awaitText;
import static io.kiloshard.agent.TestProxy.createTransaction;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.TestProxy;
import io.kiloshard.agent.runtime.Queries;
import io.kiloshard.core.shard.AcceptDataLoss;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.core.testing.TestPostgres;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardRestartTest extends AgentFixture {
  @Test
  void serverCrashReportsEachOutcomeAndKeepsPreparedTransactions() throws Exception {
    long epoch = agent.getRuntime().getEpoch();
    Participation prepared = createTransaction();
    proxy.runWrite(prepared, "INSERT INTO items VALUES (1)");
    proxy.runStep(prepared, Step.PREPARE);
    var replies =
        List.of(
            proxy.sendStatement(null, Access.READ, "SELECT pg_sleep(60)"),
            proxy.sendStatement(null, Access.WRITE, "SELECT pg_sleep(60)"),
            proxy.sendStatement(createTransaction(), Access.WRITE, "SELECT pg_sleep(60)"));
    agent.waitForBackends(3, "wait_event = 'PgSleep'");

    agent.getPostgres().stopServer();
    assertThat(replies).map(TestProxy::awaitText).containsExactly("UNAVAILABLE", "08007", "40001");
    agent.getPostgres().startServer();
    agent.waitForEpochAfter(epoch);

    // Without a decision row, recovery rolls the inherited transaction back and frees its key.
    assertThat(proxy.runWrite("INSERT INTO items VALUES (1)")).isEqualTo("INSERT 0 1");
  }

  @Test
  void newAgentTerminatesTheBackendsOfItsPredecessor() throws SQLException {
    proxy.sendStatement(null, Access.WRITE, "SELECT pg_sleep(3600)");
    agent.waitForBackends(1, "wait_event = 'PgSleep'");

    agent.restartAgent();
    agent.waitForEpochAfter(0);

    try (TestProxy other = agent.connectProxy()) {
      assertThat(
              other.runRead("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
          .isEqualTo("0");
    }
  }

  @Test
  void diskThatLacksOneCommitServesOnlyAfterTheLossIsAccepted() throws Exception {
    proxy.runWrite("INSERT INTO items VALUES (1)");
    undoWithOldDisk(() -> proxy.runWrite("INSERT INTO items VALUES (2)"));

    acceptDataLossOnceStale();
    assertThat(proxy.runRead("SELECT id FROM items")).isEqualTo("1");
  }

  @Test
  void diskCopiedDuringTheLastTransactionIsStale() throws Exception {
    Participation transaction = createTransaction();
    proxy.runWrite(transaction, "INSERT INTO items VALUES (1)");
    // The copy then contains a higher transaction ID than that of the lost commit.
    var insert = proxy.sendStatement(null, Access.BATCHED_WRITE, "INSERT INTO items VALUES (2)");
    long counterAtCopy = waitForCounterAbove(((Completed) insert.join()).commitCounter());

    undoWithOldDisk(
        () -> {
          assertThat(proxy.runStep(transaction, Step.COMMIT)).isEqualTo("COMMIT");
          waitForCounterAbove(counterAtCopy);
        });

    acceptDataLossOnceStale();
    assertThat(proxy.runRead("SELECT id FROM items")).isEqualTo("2");
  }

  @Test
  void commitThatOnlyTheProxyKnowsMarksTheShardAsStale() throws SQLException {
    var reply = proxy.sendStatement(null, Access.BATCHED_WRITE, "INSERT INTO items VALUES (1)");
    assertThat(awaitText(reply)).isEqualTo("INSERT 0 1");
    proxy.commitCounter = ((Completed) reply.join()).commitCounter();
    assertThat(proxy.runRead("SELECT 1")).isEqualTo("1");

    proxy.commitCounter += 100;

    assertThat(proxy.runRead("SELECT 1")).isEqualTo("UNAVAILABLE");
    acceptDataLossOnceStale();
    assertThat(proxy.runRead("SELECT 1")).isEqualTo("1");
  }

  /** Waits for the marker that follows the last write, and returns its commit counter. */
  private long waitForCounterAbove(long value) {
    CommitCounter counter = agent.getRuntime().getService(CommitCounter.class);
    Polling.waitUntil("the commit counter exceeds " + value, () -> counter.getValue() > value);
    return counter.getValue();
  }

  /** Copies the data directory, runs {@code writes}, and restarts the server from the copy. */
  private void undoWithOldDisk(Runnable writes) throws Exception {
    TestPostgres postgres = agent.getPostgres();
    Path directory = postgres.getDirectory();
    Path copy = directory.resolveSibling(directory.getFileName() + "-copy");
    runProgram("cp", "-a", directory.toString(), copy.toString());
    writes.run();

    postgres.stopServer();
    runProgram("rm", "-r", directory.toString(), copy + "/postmaster.pid");
    Files.move(copy, directory);
    postgres.startServer();
  }

  private void acceptDataLossOnceStale() throws SQLException {
    try (Connection connection = agent.getPostgres().openConnection()) {
      Polling.waitUntil(
          "the shard is marked as stale",
          () -> Queries.queryValue(connection, Boolean.class, "SELECT stale FROM kiloshard.shard"));
    }
    assertThat(proxy.runRead("SELECT 1")).isEqualTo("UNAVAILABLE");
    agent.callControlMethod(AcceptDataLoss.METHOD, new AcceptDataLoss("shard-0"));
    agent.waitForEpochAfter(0);
  }
}

package io.kiloshard.agent.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.AgentFixture;
import io.kiloshard.agent.TestProxy;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.runtime.TransactionControl;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.RowTarget;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Failed;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.testing.Polling;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OverloadTest extends AgentFixture {
  private static final String UPDATE = "UPDATE items SET amount = amount + 1";
  private static final List<TableName> ITEMS = List.of(new TableName("public", "items"));
  private static final RowTarget ROW =
      new RowTarget(
          ITEMS.getFirst(),
          "items_pkey",
          List.of(new RowTarget.KeyOperand(TypeOids.INT4, RowTarget.Operand.ofConstant("1"))),
          List.of(),
          List.of());
  private static final ShardCall INCREMENT =
      new ShardCall(
          ShardStatement.of(Access.BATCHED_WRITE, UPDATE + " WHERE id = 1")
              .withEffects(new Effects(ITEMS, ITEMS, Set.of(), ROW)),
          Parameters.EMPTY);
  private static final ShardCall COPY =
      new ShardCall(
          ShardStatement.of(Access.WRITE, "COPY items (id) FROM STDIN"),
          Parameters.EMPTY,
          "1\n".getBytes(StandardCharsets.UTF_8),
          0);

  @Test
  void blockedShardRejectsExcessWritesAndAppliesOnlyTheAcknowledgedOnes() throws Exception {
    proxy.runWrite("INSERT INTO items VALUES (1)");
    List<CompletableFuture<ShardReply>> replies;
    try (Connection blocker = agent.getPostgres().openConnection()) {
      Queries.execute(blocker, "BEGIN; LOCK TABLE items");
      replies =
          IntStream.range(0, 18_000)
              .mapToObj(_ -> proxy.sendStatement(null, Access.BATCHED_WRITE, UPDATE))
              .toList();

      assertThat(((Failed) replies.getLast().join()).error())
          .hasMessage("shard-0 has too many pending requests");
      assertThat(TestProxy.awaitText(replies.get(16_000))).isEqualTo(SqlState.OVERLOADED);
    }

    Map<String, Long> counts = countReplies(replies);
    assertThat(counts.keySet()).isSubsetOf("UPDATE 1", SqlState.OVERLOADED);
    assertThat(proxy.runRead("SELECT amount FROM items"))
        .isEqualTo(counts.getOrDefault("UPDATE 1", 0L).toString());
  }

  @Test
  void waitersForOneRowCauseNoRejectionOfOtherStatements() throws SQLException {
    Participation holder = TestProxy.createTransaction();
    List<CompletableFuture<ShardReply>> replies = queueBehind(holder, 17_000);

    assertThat(proxy.runRead("SELECT 7")).isEqualTo("7");
    assertThat(proxy.runWrite(TestProxy.createTransaction(), "SELECT 8")).isEqualTo("8");
    assertThat(replies.subList(0, 16_384)).noneMatch(CompletableFuture::isDone);

    proxy.runStep(holder, ShardRequest.Step.COMMIT);
    long appliedCount = countReplies(replies).get("UPDATE 1");
    assertThat(appliedCount).isGreaterThanOrEqualTo(16_384);
    assertThat(proxy.runRead("SELECT amount FROM items")).isEqualTo("" + (appliedCount + 1));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/row-waiters-fill-shard.md",
      withExceptions = AssertionError.class)
  void everyWaiterForARowIsServed() throws SQLException {
    Participation holder = TestProxy.createTransaction();
    List<CompletableFuture<ShardReply>> replies = queueBehind(holder, 17_000);
    proxy.runStep(holder, ShardRequest.Step.COMMIT);

    assertThat(countReplies(replies)).doesNotContainKey(SqlState.OVERLOADED);
  }

  @Test
  void fullShardRunsTheNextStatementOfAnOpenTransaction() {
    Participation holder = TestProxy.createTransaction();
    proxy.runWrite(holder, "LOCK TABLE items");
    List<CompletableFuture<ShardReply>> replies =
        IntStream.range(0, 17_000)
            .mapToObj(_ -> proxy.sendStatement(null, Access.BATCHED_WRITE, UPDATE))
            .toList();
    assertThat(TestProxy.awaitText(replies.getLast())).isEqualTo(SqlState.OVERLOADED);

    assertThat(proxy.runWrite(holder, "SELECT 7")).isEqualTo("7");

    proxy.runStep(holder, ShardRequest.Step.ROLLBACK);
    replies.forEach(CompletableFuture::join);
  }

  @Test
  void stalledShardAnswersEveryRequestAndNeverAppliesARefusedWrite() throws Exception {
    long epoch = agent.getRuntime().getEpoch();
    String pids = listServerPids();
    List<String> outcomes;
    sendSignal("STOP", pids);
    try {
      CompletableFuture<ShardReply> read = proxy.sendStatement(null, Access.READ, "SELECT 1");
      var replies = new ArrayList<CompletableFuture<ShardReply>>();
      for (int id = 0; id < 1000; id++) {
        replies.add(
            proxy.sendStatement(
                id % 100 == 0 ? TestProxy.createTransaction() : null,
                Access.BATCHED_WRITE,
                "INSERT INTO items VALUES (" + id + ")"));
      }
      outcomes = replies.stream().map(TestProxy::awaitText).toList();
      assertThat(TestProxy.awaitText(read)).isEqualTo("UNAVAILABLE");
    } finally {
      sendSignal("CONT", pids);
    }

    agent.waitForEpochAfter(epoch);
    assertThat(outcomes).contains("UNAVAILABLE").isSubsetOf("UNAVAILABLE", "08007", "40001");
    try (Connection connection = agent.getPostgres().openConnection()) {
      assertThat(Queries.queryColumn(connection, Integer.class, "SELECT id FROM items"))
          .allMatch(id -> outcomes.get(id).equals("08007"));
    }
  }

  @Test
  void silentServerEndsASingleTransaction() throws Exception {
    var transaction = TestProxy.createTransaction();
    proxy.runWrite(transaction, "INSERT INTO items VALUES (1)");
    long epoch = agent.getRuntime().getEpoch();
    String pids = listServerPids();
    sendSignal("STOP", pids);
    try {
      assertThat(proxy.runWrite(transaction, "INSERT INTO items VALUES (2)")).isEqualTo("40001");
    } finally {
      sendSignal("CONT", pids);
    }

    agent.waitForEpochAfter(epoch);
    assertThat(proxy.runRead("SELECT count(*) FROM items")).isEqualTo("0");
  }

  @Test
  void stalledProbeRefusesNothingWhileStatementsComplete() throws Exception {
    ShardRuntime runtime = agent.getRuntime();
    int probePid =
        runtime.withConnection(
            connection -> Queries.queryValue(connection, Integer.class, "SELECT pg_backend_pid()"));
    sendSignal("STOP", Integer.toString(probePid));
    try {
      var replies =
          Stream.generate(() -> proxy.sendStatement(null, Access.WRITE, "SELECT pg_sleep(5)"))
              .limit(5)
              .toList();
      while (!replies.getLast().isDone()) {
        assertThat(proxy.runRead("SELECT 1")).isEqualTo("1");
      }
      assertThat(countReplies(replies)).containsOnlyKeys("");
      assertThat(runtime.isOpen()).isTrue();
    } finally {
      sendSignal("CONT", Integer.toString(probePid));
    }
  }

  @Test
  void copyOutlastsTheQueueTimeoutWhileItsBackendOpens() throws Exception {
    proxy.runWrite("GRANT INSERT ON items TO PUBLIC");
    // No backend of this user is open yet.
    proxy.settings = new SessionSettings("shop", Map.of());

    String postmasterPid = listServerPids().split(" ", 2)[0];
    CompletableFuture<ShardReply> copy;
    sendSignal("STOP", postmasterPid);
    try {
      copy = proxy.sendCall(TestProxy.createTransaction(), COPY);
      assertThat(proxy.runWrite(TestProxy.createTransaction(), "INSERT INTO items VALUES (2)"))
          .isEqualTo(SqlState.OVERLOADED);
    } finally {
      sendSignal("CONT", postmasterPid);
    }
    assertThat(TestProxy.awaitText(copy)).isEqualTo("COPY 1");
  }

  @Test
  void preparedCopyBecomesAnOrphanOnlyWhenItsProxyDisconnects() {
    TransactionControl transactions = agent.getRuntime().getService(TransactionControl.class);
    try (TestProxy loader = agent.connectProxy()) {
      loader.catalogVersion = proxy.catalogVersion;
      var copy = TestProxy.createTransaction();
      loader.sendCall(copy, COPY).join();
      loader.runStep(copy, ShardRequest.Step.PREPARE);
      var insert = TestProxy.createTransaction();
      loader.runWrite(insert, "INSERT INTO items VALUES (2)");
      loader.runStep(insert, ShardRequest.Step.PREPARE);

      Polling.waitUntil("an orphan is resolved", () -> transactions.listPrepared().size() < 2);
      assertThat(transactions.listPrepared())
          .extracting(prepared -> prepared.name().transactionId())
          .containsExactly(copy.id());
    }
    Polling.waitUntil("the COPY is resolved", () -> transactions.listPrepared().isEmpty());
  }

  @Test
  void reportsABacklogOnlyWhileStatementsQueue() {
    ShardRuntime runtime = agent.getRuntime();
    ShardExecutor executor = runtime.getService(ShardExecutor.class);
    var replies = new ArrayList<CompletableFuture<ShardReply>>();
    Polling.waitUntil(
        "a backlog is reported",
        () -> {
          replies.removeIf(CompletableFuture::isDone);
          while (replies.size() < 200) {
            replies.add(
                proxy.sendStatement(
                    null, Access.BATCHED_WRITE, "SELECT count(*) FROM generate_series(1, 20000)"));
          }
          return runtime.callOnLoop(executor::hasBacklog);
        });
    replies.forEach(CompletableFuture::join);
    assertThat(runtime.<Boolean>callOnLoop(executor::hasBacklog)).isFalse();
  }

  @Test
  void shardWhoseCommitsHangRefusesWritesAndServesReads() throws SQLException {
    try (Connection connection = agent.getPostgres().openConnection()) {
      // A commit waits for an absent standby as it would for a stalled disk.
      Queries.execute(connection, "ALTER SYSTEM SET synchronous_standby_names = 'absent'");
      Queries.execute(connection, "SELECT pg_reload_conf()");
      var replies = new ArrayList<CompletableFuture<ShardReply>>();
      try {
        Polling.waitUntil(
            "a write is refused",
            () -> {
              replies.add(
                  proxy.sendStatement(
                      null,
                      Access.BATCHED_WRITE,
                      "INSERT INTO items VALUES (" + replies.size() + ")"));
              return replies.stream()
                  .anyMatch(
                      reply ->
                          reply.getNow(null) instanceof Failed failed
                              && failed.error().hasSqlState(SqlState.UNAVAILABLE));
            });
        assertThat(proxy.runRead("SELECT 1")).isEqualTo("1");
      } finally {
        Queries.execute(connection, "ALTER SYSTEM RESET synchronous_standby_names");
        Queries.execute(connection, "SELECT pg_reload_conf()");
      }
      long acknowledgedCount = countReplies(replies).get("INSERT 0 1");
      assertThat(proxy.runRead("SELECT count(*) FROM items"))
          .isEqualTo(Long.toString(acknowledgedCount));
    }
  }

  @Test
  void standingQueueForBackendsRejectsNewStatementsAtOnce() {
    var replies = new ArrayList<CompletableFuture<ShardReply>>();
    Polling.waitUntil(
        "a statement is rejected without waiting",
        () -> {
          for (long count = replies.stream().filter(reply -> !reply.isDone()).count();
              count < 400;
              count++) {
            replies.add(proxy.sendStatement(null, Access.WRITE, "SELECT pg_sleep(0.03)"));
          }
          return replies.stream()
              .anyMatch(
                  reply ->
                      reply.getNow(null) instanceof Failed failed
                          && failed.error().getMessage().endsWith("waiting for a backend"));
        });
    assertThat(countReplies(replies).keySet()).containsOnly("", SqlState.OVERLOADED);
  }

  @Test
  void waitingRequestsDoNotCountTowardPacing() throws SQLException {
    proxy.runWrite(TestProxy.createTransaction(), "INSERT INTO items VALUES (1)");
    proxy.sendStatement(null, Access.WRITE, "INSERT INTO items VALUES (1)");
    agent.waitForBackends(1, WAITS_FOR_LOCK);

    assertThat(
            agent
                .getRuntime()
                .<Integer>callOnLoop(
                    () ->
                        AgentLoad.measureDemand(
                                agent.getContext(), agent.getRuntime().getEventLoop())
                            .pendingCount()))
        .isZero();
  }

  /**
   * Locks a row in {@code holder}. Returns once the agent has {@code count} updates of that row.
   */
  private List<CompletableFuture<ShardReply>> queueBehind(Participation holder, int count)
      throws SQLException {
    proxy.runWrite("INSERT INTO items VALUES (1)");
    proxy.sendCall(holder, INCREMENT).join();
    var replies = new ArrayList<CompletableFuture<ShardReply>>();
    replies.add(proxy.sendCall(null, INCREMENT));
    agent.waitForBackends(1, WAITS_FOR_LOCK);
    while (replies.size() < count) {
      replies.add(proxy.sendCall(null, INCREMENT));
      if (replies.size() % 1000 == 0) {
        // Statements reach their row's queue through that of the batches.
        proxy.sendStatement(null, Access.BATCHED_WRITE, "SELECT 1").join();
      }
    }
    return replies;
  }

  private static Map<String, Long> countReplies(List<CompletableFuture<ShardReply>> replies) {
    return replies.stream()
        .collect(Collectors.groupingBy(TestProxy::awaitText, Collectors.counting()));
  }

  /** Tolerates a process that has exited, such as an autovacuum worker. */
  private static void sendSignal(String signal, String pids) throws Exception {
    runProgram("sh", "-c", "kill -" + signal + " " + pids + " || true");
  }

  private String listServerPids() throws IOException {
    long pid =
        Long.parseLong(
            Files.readAllLines(agent.getPostgres().getDirectory().resolve("postmaster.pid"))
                .getFirst());
    ProcessHandle postmaster = ProcessHandle.of(pid).orElseThrow();
    return Stream.concat(Stream.of(postmaster), postmaster.children())
        .map(process -> Long.toString(process.pid()))
        .collect(Collectors.joining(" "));
  }
}

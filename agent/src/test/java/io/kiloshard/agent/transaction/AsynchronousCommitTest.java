package io.kiloshard.agent.transaction;

import static io.kiloshard.agent.TestProxy.awaitText;
import static io.kiloshard.agent.TestProxy.createTransaction;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.AgentFixture;
import io.kiloshard.agent.TestProxy;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.RowTarget;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.CommitHint;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.testing.Polling;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A contended transaction commits while the flush waits for an absent standby. */
class AsynchronousCommitTest extends AgentFixture {
  private static final List<TableName> ITEMS = List.of(new TableName("public", "items"));
  private static final RowTarget ROW =
      new RowTarget(
          ITEMS.getFirst(),
          "items_pkey",
          List.of(new RowTarget.KeyOperand(TypeOids.INT4, RowTarget.Operand.ofConstant("1"))),
          List.of(),
          List.of());
  private static final ShardCall INCREMENT =
      createCall(
          Access.BATCHED_WRITE,
          "UPDATE items SET amount = amount + 1 WHERE id = 1",
          new Effects(ITEMS, ITEMS, Set.of(), ROW));
  private static final ShardCall READ_ROW =
      createCall(Access.READ, "SELECT amount FROM items", new Effects(ITEMS, List.of(), Set.of()));
  private static final ShardCall READ_CONSTANT =
      createCall(Access.READ, "SELECT 7", new Effects(List.of(), List.of(), Set.of()));

  private record Pending(
      CompletableFuture<ShardReply> commit,
      CompletableFuture<ShardReply> read,
      Participation successor) {}

  private record Waiter(Participation transaction, CompletableFuture<ShardReply> update) {}

  @AfterEach
  void removeStandby() throws SQLException {
    setStandbyNames("");
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMIT", "COMMIT_WITH_DECISION"})
  void passesTheLockOnButRevealsNoRowBeforeReplication(Step step) throws SQLException {
    Pending pending = startCommit(step);

    removeStandby();

    assertThat(awaitText(pending.commit())).isEqualTo("COMMIT");
    assertThat(awaitText(pending.read())).isEqualTo("1");
    assertThat(proxy.runStep(pending.successor(), Step.COMMIT)).isEqualTo("COMMIT");
    assertThat(awaitText(proxy.sendCall(null, READ_ROW))).isEqualTo("2");
  }

  @Test
  void withdrawsHeldRepliesWhenTheRuntimeCloses() throws SQLException {
    long epoch = agent.getRuntime().getEpoch();
    Pending pending = startCommit(Step.COMMIT);

    agent.getRuntime().restart("the test ends the epoch");

    assertThat(awaitText(pending.commit())).isEqualTo(SqlState.OUTCOME_UNKNOWN);
    assertThat(awaitText(pending.read())).isEqualTo("UNAVAILABLE");
    removeStandby();
    agent.waitForEpochAfter(epoch);
    assertThat(proxy.runStep(pending.successor(), Step.COMMIT))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void rowWithRecentWaitsAsksToDecideEvenWithoutAWaiter() throws InterruptedException {
    proxy.runWrite("INSERT INTO items VALUES (1)");
    assertThat(incrementAlone()).doesNotContain(CommitHint.CONTENDED);
    Participation holder = createTransaction();
    proxy.sendCall(holder, INCREMENT).join();
    List<CompletableFuture<ShardReply>> commits =
        Stream.generate(this::incrementAndCommit).limit(8).toList();
    // The reply of a batch shows that the earlier requests have arrived.
    assertThat(awaitText(proxy.sendCall(null, READ_CONSTANT))).isEqualTo("7");
    Thread.sleep(100);
    proxy.runStep(holder, Step.COMMIT);
    assertThat(commits).map(TestProxy::awaitText).containsOnly("COMMIT");

    assertThat(incrementAlone()).contains(CommitHint.CONTENDED);
  }

  /** Commits as soon as it has the row's lock, which PostgreSQL grants in no fixed order. */
  private CompletableFuture<ShardReply> incrementAndCommit() {
    Participation transaction = createTransaction();
    return proxy
        .sendCall(transaction, INCREMENT)
        .thenCompose(_ -> proxy.sendRequest(new End(0, Step.COMMIT, transaction.id(), 0)));
  }

  private Set<CommitHint> incrementAlone() {
    Participation transaction = createTransaction();
    var reply = (ShardReply.Completed) proxy.sendCall(transaction, INCREMENT).join();
    proxy.runStep(transaction, Step.COMMIT);
    return reply.hints();
  }

  private Pending startCommit(Step step) throws SQLException {
    proxy.runWrite("INSERT INTO items VALUES (1)");
    Participation holder = createTransaction();
    proxy.sendCall(holder, INCREMENT).join();
    List<Waiter> waiters = List.of(startWaiter(), startWaiter());
    proxy.runStep(holder, Step.ROLLBACK);
    // Both can wait in PostgreSQL, where either can get the lock.
    CompletableFuture.anyOf(waiters.getFirst().update(), waiters.getLast().update()).join();
    List<Waiter> lockOrder = waiters.getFirst().update().isDone() ? waiters : waiters.reversed();
    Waiter committer = lockOrder.getFirst();
    Waiter successor = lockOrder.getLast();
    assertThat(awaitText(committer.update())).isEqualTo("UPDATE 1");
    setStandbyNames("absent");

    CompletableFuture<ShardReply> commit =
        proxy.sendRequest(new End(0, step, committer.transaction().id(), 0));

    assertThat(awaitText(successor.update())).isEqualTo("UPDATE 1");
    CompletableFuture<ShardReply> read = proxy.sendCall(null, READ_ROW);
    assertThat(awaitText(proxy.sendCall(null, READ_CONSTANT))).isEqualTo("7");
    agent.waitForBackends(1, "wait_event = 'SyncRep' AND query LIKE '%write_wal%'");
    assertThat(read).isNotDone();
    assertThat(commit).isNotDone();
    return new Pending(commit, read, successor.transaction());
  }

  private Waiter startWaiter() {
    Participation transaction = createTransaction();
    return new Waiter(transaction, proxy.sendCall(transaction, INCREMENT));
  }

  private void setStandbyNames(String names) throws SQLException {
    try (Connection connection = agent.getPostgres().openConnection()) {
      Queries.execute(connection, "ALTER SYSTEM SET synchronous_standby_names = '" + names + "'");
      Queries.execute(connection, "SELECT pg_reload_conf()");
    }
    if (!names.isEmpty()) {
      // The checkpointer applies the setting to all backends some time later.
      Polling.waitUntil("a commit waits for the standby", this::blocksCommit);
    }
  }

  private boolean blocksCommit() throws SQLException {
    try (Connection connection = agent.getPostgres().openConnection();
        Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(1);
      statement.execute("SELECT pg_logical_emit_message(true, 'test', '')");
      return statement.getWarnings() != null;
    }
  }

  private static ShardCall createCall(Access access, String sql, Effects effects) {
    return new ShardCall(ShardStatement.of(access, sql).withEffects(effects), Parameters.EMPTY);
  }
}

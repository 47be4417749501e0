package io.kiloshard.agent.transaction;

import static io.kiloshard.agent.TestProxy.awaitText;
import static io.kiloshard.agent.TestProxy.createTransaction;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.AgentFixture;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.QueryIds;
import io.kiloshard.core.shard.RowTarget;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Open transactions hold all backends that a transaction's first shard can give. */
class FullPoolTest extends AgentFixture {
  /** The exclusive backends of a shard with {@code max_connections} 20. */
  private static final int EXCLUSIVE_BACKEND_COUNT = 10;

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
          ShardStatement.of(
                  Access.BATCHED_WRITE,
                  "UPDATE items SET amount = amount + 1 WHERE id = 1 RETURNING amount")
              .withEffects(new Effects(ITEMS, ITEMS, Set.of(), ROW)),
          Parameters.EMPTY);

  private final List<Participation> holders = new ArrayList<>();

  @BeforeEach
  void fillPool() {
    proxy.runWrite("INSERT INTO items VALUES (1)");
    proxy.queryId = QueryIds.createSessionId();
    holders.clear();
    for (int index = 0; index < EXCLUSIVE_BACKEND_COUNT; index++) {
      holders.add(createTransaction());
      assertThat(proxy.runWrite(holders.getLast(), "SELECT 1")).isEqualTo("1");
    }
  }

  @Test
  void secondPartsOvertakeARowWaiterWithoutABackend() {
    Participation first = createTransaction();
    CompletableFuture<ShardReply> head = sendInNewSession(first);
    Participation joining = createSecondPart();
    CompletableFuture<ShardReply> overtaking = sendInNewSession(joining);
    Participation next = createSecondPart();
    CompletableFuture<ShardReply> following = sendInNewSession(next);

    assertThat(awaitText(overtaking)).isEqualTo("1");
    proxy.runStep(joining, Step.COMMIT);
    assertThat(awaitText(following)).isEqualTo("2");
    proxy.runStep(next, Step.COMMIT);
    assertThat(head).isNotDone();
    proxy.runStep(holders.getFirst(), Step.ROLLBACK);
    assertThat(awaitText(head)).isEqualTo("3");
  }

  @Test
  void autocommitStatementPrecedesWaitingTransactions() {
    List<CompletableFuture<ShardReply>> queued = queueTransactions(3);
    CompletableFuture<ShardReply> single = proxy.sendStatement(null, Access.WRITE, "SELECT 7");
    // The reply of a batch shows that the earlier requests have arrived.
    assertThat(proxy.runRead("SELECT 1")).isEqualTo("1");

    proxy.runStep(holders.getFirst(), Step.ROLLBACK);

    assertThat(awaitText(single)).isEqualTo("7");
    assertThat(awaitText(queued.getFirst())).isEqualTo("1");
  }

  @Test
  void transactionWithAnotherFirstStatementOvertakesThoseThatFillThePool() {
    CompletableFuture<ShardReply> queued =
        proxy.sendStatement(createTransaction(), Access.BATCHED_WRITE, "SELECT 1");
    Participation other = createTransaction();
    CompletableFuture<ShardReply> overtaking = proxy.sendStatement(other, Access.WRITE, "SELECT 7");
    assertThat(proxy.runRead("SELECT 1")).isEqualTo("1");

    proxy.runStep(holders.getFirst(), Step.ROLLBACK);

    assertThat(awaitText(overtaking)).isEqualTo("7");
    assertThat(queued).isNotDone();
    proxy.runStep(other, Step.COMMIT);
    assertThat(awaitText(queued)).isEqualTo("1");
  }

  @Test
  void continuousQueueOfOtherTransactionsDoesNotStarveThoseThatFillThePool() {
    proxy.queryId = QueryIds.createSessionId();
    CompletableFuture<ShardReply> queued =
        proxy.sendStatement(createTransaction(), Access.BATCHED_WRITE, "SELECT 1");
    Participation previous = holders.getFirst();
    for (int index = 0; index < 100 && !queued.isDone(); index++) {
      proxy.queryId = QueryIds.createSessionId();
      Participation other = createTransaction();
      CompletableFuture<ShardReply> reply = proxy.sendStatement(other, Access.WRITE, "SELECT 7");
      assertThat(proxy.runRead("SELECT 1")).isEqualTo("1");
      proxy.runStep(previous, Step.ROLLBACK);
      CompletableFuture.anyOf(queued, reply).join();
      previous = other;
    }

    assertThat(queued).isDone();
    assertThat(awaitText(queued)).isEqualTo("1");
  }

  @Test
  void deadlockThroughThePoolIsFoundBehindALongQueue() {
    long holderQueryId = proxy.queryId;
    assertThat(proxy.runWrite(createSecondPart(), "SELECT 1")).isEqualTo("1");
    queueTransactions(200);

    // The session that must end all holders now waits for one of their backends.
    proxy.queryId = holderQueryId;
    assertThat(proxy.runWrite(createSecondPart(), "SELECT 1"))
        .isEqualTo(SqlState.DEADLOCK_DETECTED);
  }

  private List<CompletableFuture<ShardReply>> queueTransactions(int count) {
    proxy.queryId = QueryIds.createSessionId();
    return Stream.generate(() -> proxy.sendStatement(createTransaction(), Access.WRITE, "SELECT 1"))
        .limit(count)
        .toList();
  }

  private CompletableFuture<ShardReply> sendInNewSession(Participation transaction) {
    proxy.queryId = QueryIds.createSessionId();
    return proxy.sendCall(transaction, INCREMENT);
  }

  private static Participation createSecondPart() {
    return new Participation(createTransaction().id(), Isolation.READ_COMMITTED, true, 1);
  }
}

package io.kiloshard.agent.server;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.AgentFixture;
import io.kiloshard.agent.TestProxy;
import io.kiloshard.agent.runtime.LockWaiters;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.QueryIds;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.TransactionId;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DrainTest extends AgentFixture {
  private volatile boolean isStopped;

  @Test
  void endsAlthoughSlowStatementsOverlap() throws Exception {
    assertDrains(client -> client.sendStatement(null, Access.WRITE, "SELECT pg_sleep(0.7)").join());
  }

  @Test
  void endsAlthoughSlowCrossShardTransactionsOverlap() throws Exception {
    assertDrains(client -> runTransaction(client, 1, "SELECT pg_sleep(0.7)"));
  }

  @Test
  void admitsTheTransactionsOfASessionThatHoldsALock() throws Exception {
    assertDrains(
        client -> {
          Participation lock = beginTransaction(0);
          if (client.runWrite(lock, "SELECT 1").equals("1")) {
            for (int count = 0; count < 10 && !isStopped; ) {
              count += runTransaction(client, 0, "SELECT pg_sleep(0.07)") ? 1 : 0;
            }
            client.runStep(lock, Step.ROLLBACK);
          }
        });
  }

  @Test
  void admitsCrossShardTransactionsWhileAnOpenOneWaitsOnAnotherShard() throws Exception {
    ShardRuntime runtime = agent.getRuntime();
    Participation blocked = beginTransaction(1);
    proxy.runWrite(blocked, "SELECT 1");
    LockWaiters detector = runtime.getService(LockWaiters.class);
    runtime.putService(LockWaiters.class, () -> List.of(blocked.id()));
    var drain = new Drain(List.of(runtime));
    try (var executor = Executors.newVirtualThreadPerTaskExecutor();
        TestProxy client = agent.connectProxy()) {
      client.queryId = QueryIds.createSessionId();
      Future<Boolean> isIdle = executor.submit(drain::waitUntilIdle);
      waitUntil(
          "the drain refuses transactions",
          () -> !tryTransaction(client, beginTransaction(0), "SELECT 1"));

      // The timer alone admits new transactions three times before the timeout.
      for (int count = 0; count < 8; count++) {
        Participation later = beginTransaction(1);
        waitUntil(
            "the drain admits it",
            () -> tryTransaction(client, later, "SELECT pg_sleep(0.002)") || isIdle.isDone());
      }
      proxy.runStep(blocked, Step.ROLLBACK);

      assertThat(isIdle.get()).isTrue();
    } finally {
      cancelDrain(drain);
      runtime.putService(LockWaiters.class, detector);
    }
  }

  @Test
  void returnsABacklogOfAutocommitStatementsWithoutRunningThem() throws Exception {
    var drain = new Drain(List.of(agent.getRuntime()));
    List<CompletableFuture<ShardReply>> replies =
        IntStream.range(0, 1000)
            .mapToObj(
                id ->
                    proxy.sendStatement(
                        null, Access.WRITE, "INSERT INTO items SELECT " + id + " FROM pg_sleep(1)"))
            .toList();
    waitUntil(
        "the backlog has arrived", () -> agent.getRuntime().callOnLoop(this::countRequests) > 500);

    try {
      assertThat(drain.waitUntilIdle()).isTrue();
    } finally {
      cancelDrain(drain);
    }

    List<String> outcomes = replies.stream().map(TestProxy::awaitText).toList();
    assertThat(outcomes).containsOnly("INSERT 0 1", "UNAVAILABLE");
    assertThat(proxy.runRead("SELECT count(*) FROM items"))
        .isEqualTo(Integer.toString(Collections.frequency(outcomes, "INSERT 0 1")));
  }

  /** The event loop reads ready sockets before it runs the cancellation's task. */
  private void cancelDrain(Drain drain) {
    drain.cancel();
    agent.getRuntime().callOnLoop(() -> true);
  }

  private int countRequests() {
    return agent
        .getRuntime()
        .getService(ShardExecutor.class)
        .getResources()
        .requests()
        .getRequestCount();
  }

  private static Participation beginTransaction(int otherShardCount) {
    return new Participation(
        new TransactionId(System.currentTimeMillis(), ThreadLocalRandom.current().nextLong()),
        Isolation.READ_COMMITTED,
        true,
        otherShardCount);
  }

  private static boolean tryTransaction(TestProxy client, Participation transaction, String sql) {
    boolean isAdmitted = !client.runWrite(transaction, sql).equals("UNAVAILABLE");
    if (isAdmitted) {
      client.runStep(transaction, Step.ROLLBACK);
    }
    return isAdmitted;
  }

  /** Returns false if the shard has refused the transaction. */
  private static boolean runTransaction(TestProxy client, int otherShardCount, String sql) {
    Participation transaction = beginTransaction(otherShardCount);
    // As a proxy does, this repeats a refused request with its original start time.
    for (int count = 0; count < 100; count++) {
      if (tryTransaction(client, transaction, sql)) {
        return true;
      }
      LockSupport.parkNanos(10_000_000);
    }
    return false;
  }

  private void assertDrains(Consumer<TestProxy> operation) throws Exception {
    var drain = new Drain(List.of(agent.getRuntime()));
    isStopped = false;
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        for (int index = 0; index < 2; index++) {
          executor.execute(
              () -> {
                try (TestProxy client = agent.connectProxy()) {
                  client.queryId = QueryIds.createSessionId();
                  while (!isStopped) {
                    operation.accept(client);
                  }
                }
              });
          Thread.sleep(300);
        }
        assertThat(drain.waitUntilIdle()).isTrue();
      } finally {
        isStopped = true;
      }
    } finally {
      cancelDrain(drain);
    }
  }
}

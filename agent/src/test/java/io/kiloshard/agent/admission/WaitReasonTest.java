package io.kiloshard.agent.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.AgentFixture;
import io.kiloshard.agent.TestProxy;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.RowTarget;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.testing.Polling;
import io.micrometer.core.instrument.Counter;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WaitReasonTest extends AgentFixture {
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
                  Access.BATCHED_WRITE, "UPDATE items SET amount = amount + 1 WHERE id = 1")
              .withEffects(new Effects(ITEMS, ITEMS, Set.of(), ROW)),
          Parameters.EMPTY);

  @Test
  void waitsInProgressAreAttributedToTheirReasons() throws SQLException {
    proxy.runWrite("INSERT INTO items VALUES (1)");
    Participation holder = TestProxy.createTransaction();
    proxy.sendCall(holder, INCREMENT).join();
    var head = proxy.sendCall(TestProxy.createTransaction(), INCREMENT);
    agent.waitForBackends(1, WAITS_FOR_LOCK);
    double initialSeconds = getCounter("wait.seconds", "postgresql");
    // Up to 16 of them wait in PostgreSQL instead.
    var followers = Stream.generate(() -> proxy.sendCall(null, INCREMENT)).limit(40).toList();

    Polling.waitUntil("the row waits are counted", () -> getCounter("wait.seconds", "row") > 30);
    assertThat(getCounter("waits", "row")).isEqualTo(40);
    assertThat(getCounter("wait.seconds", "postgresql") - initialSeconds).isGreaterThan(0.5);
    assertThat(getCounter("wait.seconds", "fence")).isZero();
    assertThat(head).isNotDone();
    assertThat(followers).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void batchedWriteWaitsForItsBatchItsExecutionAndItsCommit() {
    List<String> reasons = List.of("batch", "postgresql", "commit");
    List<Double> initialCounts =
        reasons.stream().map(reason -> getCounter("waits", reason)).toList();
    for (int id = 0; id < 100; id++) {
      proxy
          .sendStatement(null, Access.BATCHED_WRITE, "INSERT INTO items VALUES (" + id + ")")
          .join();
    }

    for (int index = 0; index < reasons.size(); index++) {
      String reason = reasons.get(index);
      double expectedCount = initialCounts.get(index) + 100;
      Polling.waitUntil(reason + " is counted", () -> getCounter("waits", reason) >= expectedCount);
      assertThat(getCounter("wait.seconds", reason)).isPositive();
    }
  }

  private double getCounter(String name, String reason) {
    Counter counter =
        agent
            .getRuntime()
            .getAgent()
            .getMeterRegistry()
            .find("kiloshard.agent." + name)
            .tag("reason", reason)
            .counter();
    return counter == null ? 0 : counter.count();
  }
}

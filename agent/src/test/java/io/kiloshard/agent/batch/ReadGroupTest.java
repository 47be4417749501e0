package io.kiloshard.agent.batch;

import static io.kiloshard.agent.TestProxy.awaitText;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.AgentFixture;
import io.kiloshard.agent.TestProxy;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.CombinedReads;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadGroupTest extends AgentFixture {
  private static final int READ_COUNT = 1000;

  @Test
  void errorReachesOnlyItsOwnRead() {
    ShardStatement query = prepareCombinedQuery("SELECT 6000 / $1");

    var replies = sendReads(query, index -> index == 900 ? "x" : "" + index % 300);

    for (int index = 0; index < READ_COUNT; index++) {
      assertThat(awaitText(replies.get(index)))
          .isEqualTo(
              index == 900 ? "22P02" : index % 300 == 0 ? "22012" : "" + 6000 / (index % 300));
    }
  }

  @Test
  void noticeReachesOnlyItsOwnRead() {
    ShardStatement query =
        prepareCombinedQuery("SELECT plainto_tsquery('simple', repeat('a', $1))");

    var replies = sendReads(query, index -> index == 30 ? "0" : "1");

    for (int index = 0; index < READ_COUNT; index++) {
      assertThat(((ShardReply.Completed) replies.get(index).join()).notices())
          .hasSize(index == 30 ? 1 : 0);
    }
  }

  @Test
  void queryThatUsesNoParameterReturnsOnlyItsOwnRows() {
    proxy.runWrite("INSERT INTO items SELECT generate_series(1, 3)");
    ShardStatement query = prepareCombinedQuery("SELECT id FROM items ORDER BY id");

    assertThat(sendReads(query, _ -> "1")).map(TestProxy::awaitText).containsOnly("1,2,3");
  }

  @Test
  void replyLimitAppliesToEachRead() {
    ShardStatement query = prepareCombinedQuery("SELECT repeat('a', $1)");

    var replies = sendReads(query, index -> index == 30 ? "600000" : "2");

    for (int index = 0; index < READ_COUNT; index++) {
      assertThat(awaitText(replies.get(index))).isEqualTo(index == 30 ? "NEEDS_PORTAL" : "aa");
    }
  }

  @Test
  void readsWaitForTableLock() throws SQLException {
    ShardStatement query = prepareCombinedQuery("SELECT count(*) + $1 FROM items");
    Participation holder = TestProxy.createTransaction();
    proxy.runWrite(holder, "LOCK items");
    proxy.runWrite(holder, "INSERT INTO items VALUES (1)");

    var replies = sendReads(query, _ -> "1");
    agent.waitForBackends(
        1, "pid = (SELECT min(pid) FROM pg_stat_activity WHERE " + WAITS_FOR_LOCK + ")");
    proxy.runStep(holder, Step.COMMIT);

    assertThat(replies).map(TestProxy::awaitText).containsOnly("2");
  }

  @Test
  void queryWithCustomPlansIsNotCombined() {
    proxy.runWrite("INSERT INTO items SELECT generate_series(1, 50000)");
    proxy.runWrite("ANALYZE items");
    ShardStatement query = createQuery("SELECT id FROM items WHERE $1 IS NULL OR id = $1");
    double previousCount = countCombinedReads();

    assertThat(sendReads(query, _ -> "7")).map(TestProxy::awaitText).containsOnly("7");

    assertThat(countCombinedReads()).isEqualTo(previousCount);
  }

  private static ShardStatement createQuery(String sql) {
    return ShardStatement.of(Access.READ, sql, TypeOids.INT4)
        .withLateralSql(sql.replace("$1", CombinedReads.formatArgument(1)));
  }

  private ShardStatement prepareCombinedQuery(String sql) {
    ShardStatement query = createQuery(sql);
    double previousCount = countCombinedReads();
    for (int round = 0; round < 20 && countCombinedReads() == previousCount; round++) {
      sendReads(query, _ -> "1").forEach(CompletableFuture::join);
    }
    assertThat(countCombinedReads()).isGreaterThan(previousCount);
    return query;
  }

  private List<CompletableFuture<ShardReply>> sendReads(
      ShardStatement query, IntFunction<String> arguments) {
    return IntStream.range(0, READ_COUNT)
        .mapToObj(arguments)
        .map(argument -> proxy.sendCall(null, new ShardCall(query, Parameters.ofText(argument))))
        .toList();
  }

  private double countCombinedReads() {
    return agent
        .getContext()
        .getMeterRegistry()
        .get("kiloshard.agent.combined.reads")
        .counter()
        .count();
  }
}

package io.kiloshard.agent.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.AgentFixture;
import io.kiloshard.agent.TestProxy;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.Cancel;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.ShardStatement.Access;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FlowControlTest extends AgentFixture {
  private static final String LARGE_VALUE = "x".repeat(24 << 20);

  @Test
  void largeRequestsCauseNoRefusalOfCommitsOrSmallStatements() {
    Participation transaction = TestProxy.createTransaction();
    proxy.runWrite(transaction, "INSERT INTO items VALUES (1)");
    List<CompletableFuture<ShardReply>> largeReplies =
        Stream.generate(
                () -> proxy.sendStatement(null, Access.READ, "SELECT length($1)", LARGE_VALUE))
            .limit(6)
            .toList();
    proxy.queryId++;
    assertThat(proxy.runStep(transaction, Step.COMMIT)).isEqualTo("COMMIT");
    do {
      assertThat(proxy.runRead("SELECT id FROM items")).isEqualTo("1");
    } while (!largeReplies.getLast().isDone());
    assertThat(largeReplies.stream().map(TestProxy::awaitText))
        .containsOnly(Integer.toString(LARGE_VALUE.length()));
  }

  @Test
  void rollbackDoesNotOvertakeTheLargeRequestThatBeginsItsTransaction() {
    Participation transaction = TestProxy.createTransaction();
    var insert =
        proxy.sendStatement(
            transaction, Access.WRITE, "INSERT INTO items VALUES (1, length($1))", LARGE_VALUE);
    assertThat(proxy.runStep(transaction, Step.ROLLBACK)).isEqualTo("ROLLBACK");
    insert.join();
    assertThat(proxy.runStep(transaction, Step.COMMIT)).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void cancelDoesNotOvertakeItsLargeRequest() {
    var query = proxy.sendStatement(null, Access.WRITE, "SELECT pg_sleep(length($1))", LARGE_VALUE);
    proxy.sendRequest(new Cancel(0, proxy.queryId));
    assertThat(TestProxy.awaitText(query)).isEqualTo(SqlState.QUERY_CANCELED);
  }
}

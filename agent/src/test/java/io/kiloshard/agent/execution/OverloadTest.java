package io.kiloshard.agent.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.TestProxy;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Failed;
import io.kiloshard.core.shard.ShardStatement.Access;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OverloadTest extends AgentFixture {
  @Test
  void stalledShardRejectsExcessWritesAndAppliesOnlyTheAcknowledgedOnes() throws Exception {
    proxy.runWrite("INSERT INTO items VALUES (1)");
    String pids = listServerPids();
    List<CompletableFuture<ShardReply>> replies;
    sendSignal("STOP", pids);
    try {
      CompletableFuture<ShardReply> read = proxy.sendStatement(null, Access.READ, "SELECT 1");
      replies =
          IntStream.range(0, 10_000)
              .mapToObj(
                  _ ->
                      proxy.sendStatement(
                          null, Access.BATCHED_WRITE, "UPDATE items SET amount = amount + 1"))
              .toList();

      assertThat(((Failed) replies.getLast().join()).error())
          .hasMessage("shard-0 has too many pending requests");
      assertThat(TestProxy.awaitText(read)).isEqualTo(SqlState.OVERLOADED);
    } finally {
      sendSignal("CONT", pids);
    }

    Map<String, Long> counts =
        replies.stream()
            .collect(Collectors.groupingBy(TestProxy::awaitText, Collectors.counting()));
    assertThat(counts.keySet()).isSubsetOf("UPDATE 1", SqlState.OVERLOADED);
    assertThat(proxy.runRead("SELECT amount FROM items"))
        .isEqualTo(counts.getOrDefault("UPDATE 1", 0L).toString());
  }

  @Test
  void waitingRequestsDoNotCountTowardPacing() throws SQLException {
    proxy.runWrite(TestProxy.createTransaction(), "INSERT INTO items VALUES (1)");
    proxy.sendStatement(null, Access.WRITE, "INSERT INTO items VALUES (1)");
    agent.waitForBackends(1, WAITS_FOR_LOCK);

    assertThat(
            agent
                .getRuntime()
                .<Integer>callOnLoop(() -> ShardExecutor.countRecentRequests(agent.getContext())))
        .isZero();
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

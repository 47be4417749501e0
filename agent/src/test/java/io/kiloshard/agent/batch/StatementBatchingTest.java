package io.kiloshard.agent.batch;

import static io.kiloshard.agent.TestProxy.awaitText;
import static io.kiloshard.agent.TestProxy.createTransaction;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.AgentFixture;
import io.kiloshard.agent.TestProxy;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.ShardStatement.Access;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StatementBatchingTest extends AgentFixture {
  private static final int TRANSACTION_BACKEND_COUNT = 10;

  @Test
  void concurrentWritesShareCommitsAndOnlyDuplicatesFail() {
    List<CompletableFuture<ShardReply>> replies =
        IntStream.range(0, 1000)
            .mapToObj(
                index ->
                    proxy.sendStatement(
                        null,
                        Access.BATCHED_WRITE,
                        "INSERT INTO items VALUES ($1)",
                        Integer.toString(index % 50 == 49 ? index - 1 : index)))
            .toList();

    assertThat(
            replies.stream()
                .collect(Collectors.groupingBy(TestProxy::awaitText, Collectors.counting())))
        .isEqualTo(Map.of("INSERT 0 1", 980L, "23505", 20L));
    assertThat(proxy.runRead("SELECT count(*), count(DISTINCT xmin::text) < count(*) FROM items"))
        .isEqualTo("980,t");
  }

  @Test
  void replayedWritesApplyOnce() {
    proxy.runWrite("INSERT INTO items VALUES (1)");
    IntStream.range(0, 300)
        .mapToObj(
            index ->
                proxy.sendStatement(
                    null,
                    Access.BATCHED_WRITE,
                    "UPDATE items SET amount = amount + 1 / $1::int",
                    index % 3 == 2 ? "0" : "1"))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(proxy.runRead("SELECT amount FROM items")).isEqualTo("200");
  }

  @Test
  void failingReadDoesNotFailTheRestOfItsBatch() {
    var replies =
        Stream.of("1", "0", "2", "x", "3")
            .map(divisor -> proxy.sendStatement(null, Access.READ, "SELECT 6 / $1::int", divisor))
            .toList();

    assertThat(replies).map(TestProxy::awaitText).containsExactly("6", "22012", "3", "22P02", "2");
  }

  @Test
  void statementIsPreparedAgainAfterItsParseFailed() {
    assertThat(proxy.runRead("SELECT count(*) FROM later")).isEqualTo("42P01");
    proxy.runWrite("CREATE TABLE later ()");

    assertThat(proxy.runRead("SELECT count(*) FROM later")).isEqualTo("0");
  }

  @Test
  void lockWaitDoesNotBlockOtherWritesOfTheBucket() {
    proxy.runWrite("INSERT INTO items VALUES (1), (2)");
    Participation holder = createTransaction();
    proxy.runWrite(holder, "UPDATE items SET amount = 10 WHERE id = 1");
    var waiter =
        proxy.sendStatement(
            null,
            Access.BATCHED_WRITE,
            "UPDATE items SET amount = amount + 1 WHERE id = 1 RETURNING amount");

    assertThat(proxy.runWrite("UPDATE items SET amount = 5 WHERE id = 2")).isEqualTo("UPDATE 1");
    assertThat(waiter).isNotDone();
    proxy.runStep(holder, Step.COMMIT);
    assertThat(awaitText(waiter)).isEqualTo("11");
  }

  @Test
  void slowReadRunsAloneAndCanBeCancelled() throws SQLException {
    var slow =
        proxy.sendStatement(
            null, Access.READ, "SELECT count(*) FROM (SELECT generate_series(1, 1e12)) AS series");
    proxy.queryId = 2;

    assertThat(proxy.runRead("SELECT 1")).isEqualTo("1");
    agent.waitForBackends(1, "state = 'active' AND query_start < now() - interval '300 ms'");
    proxy.sendRequest(new ShardRequest.Cancel(0, 1));
    assertThat(awaitText(slow)).isEqualTo(SqlState.QUERY_CANCELED);
  }

  @Test
  void fastStatementReturnsToBatchesAlthoughItWaitsForABackend() throws Exception {
    String sql = "SELECT pg_sleep($1)";
    for (int index = 0; index < 2; index++) {
      proxy.sendStatement(null, Access.READ, sql, "0.06").join();
    }
    var holders = new ArrayDeque<Participation>();
    while (holders.size() < TRANSACTION_BACKEND_COUNT - 1) {
      holders.add(createTransaction());
      proxy.runWrite(holders.getLast(), "SELECT");
    }

    boolean isBatched = false;
    for (int round = 0; round < 20 && !isBatched; round++) {
      holders.add(createTransaction());
      proxy.runWrite(holders.getLast(), "SELECT");
      var reply = proxy.sendStatement(null, Access.READ, sql, "0");
      Thread.sleep(100);
      isBatched = reply.isDone();
      proxy.runStep(holders.remove(), Step.ROLLBACK);
      assertThat(reply.join()).isInstanceOf(ShardReply.Completed.class);
    }

    assertThat(isBatched).isTrue();
  }

  @Test
  void largeResultNeedsPortalAndHasNoEffect() {
    assertThat(proxy.runRead("SELECT generate_series(1, 1e12)")).isEqualTo("NEEDS_PORTAL");
    assertThat(
            awaitText(
                proxy.sendStatement(
                    null,
                    Access.WRITE,
                    "INSERT INTO items VALUES (1) RETURNING repeat('x', 2000000)")))
        .isEqualTo("NEEDS_PORTAL");
    assertThat(proxy.runRead("SELECT count(*) FROM items")).isEqualTo("0");
  }

  @Test
  void settingsApplyOnlyToTheirOwnStatements() {
    String query = "SELECT timestamptz '2030-01-01 00:00Z'";
    SessionSettings defaults = proxy.settings;
    String defaultText = proxy.runRead(query);

    proxy.settings = defaults.withValues(Map.of("timezone", "Asia/Kathmandu"));
    assertThat(proxy.runRead(query)).isEqualTo("2030-01-01 05:45:00+05:45");
    proxy.settings = defaults.withValues(Map.of("timezone", "Invalid/Zone"));
    assertThat(proxy.runRead(query)).isEqualTo(SqlState.INVALID_PARAMETER_VALUE);
    proxy.settings = defaults;
    TestProxy.awaitText(
        proxy.sendCall(
            null,
            ShardCall.ofText(Access.READ, "SELECT set_config('lock_timeout', '7s', false)")
                .withEffects(Effects.UNKNOWN.withFlags(Effects.Flag.CHANGES_SESSION))));
    assertThat(proxy.runRead(query)).isEqualTo(defaultText);
    assertThat(
            TestProxy.awaitText(
                proxy.sendCall(
                    null,
                    ShardCall.ofText(Access.READ, "SHOW lock_timeout")
                        .withEffects(Effects.READS_SETTINGS))))
        .isEqualTo("0");
  }

  @Test
  void unbatchableWritesShareNoTransaction() {
    var replies =
        IntStream.range(0, 20)
            .mapToObj(
                id ->
                    proxy.sendCall(
                        null,
                        ShardCall.ofText(
                                Access.BATCHED_WRITE,
                                "INSERT INTO items VALUES ($1) RETURNING xmin",
                                Integer.toString(id))
                            .withEffects(Effects.UNKNOWN.withFlags(Effects.Flag.UNBATCHABLE))))
            .toList();

    assertThat(replies).map(TestProxy::awaitText).doesNotHaveDuplicates();
  }

  @Test
  void rolesHaveThePrivilegesOfTheirAccessLevel() {
    proxy.settings = new SessionSettings("migrator", Map.of());
    assertThat(proxy.runWrite("CREATE INDEX ON items (amount)")).isEqualTo("CREATE INDEX");
    assertThat(proxy.runWrite("DELETE FROM kiloshard.decisions")).isEqualTo("42501");
    proxy.settings = new SessionSettings("shop", Map.of());
    assertThat(proxy.runWrite("INSERT INTO items VALUES (1)")).isEqualTo("INSERT 0 1");
    assertThat(proxy.runWrite("DROP TABLE items")).isEqualTo("42501");
    proxy.settings = new SessionSettings("analyst", Map.of());
    assertThat(proxy.runRead("SELECT id FROM items")).isEqualTo("1");
    assertThat(proxy.runWrite("DELETE FROM items")).isEqualTo("42501");
  }
}

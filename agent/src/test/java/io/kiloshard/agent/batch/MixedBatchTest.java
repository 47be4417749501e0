package io.kiloshard.agent.batch;

import static io.kiloshard.agent.TestProxy.awaitText;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.AgentFixture;
import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.admission.StatementProfile;
import io.kiloshard.agent.server.ShardExecutor;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardStatement.Access;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads that share a batch with writes. */
class MixedBatchTest extends AgentFixture {
  private static final String RUNS_ALONE = "XX123";

  /**
   * The deferred trigger holds the commit until row 2 exists, and then fails it if the amount is 0.
   */
  @ParameterizedTest
  @CsvSource({"1, INSERT 0 1, 1", "0, " + RUNS_ALONE + ", 0"})
  void readsAreAnsweredBeforeTheCommitAndSeeNoWrite(
      String amount, String expectedWriteReply, String expectedRowCount) throws Exception {
    assertThat(
            proxy.runWrite(
                """
        CREATE OR REPLACE FUNCTION hold_commit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          WHILE NOT EXISTS (SELECT FROM items WHERE id = 2) LOOP PERFORM pg_sleep(0.01); END LOOP;
          PERFORM 1 / NEW.amount;
          RETURN NULL;
        END $$"""))
        .isEqualTo("CREATE FUNCTION");
    assertThat(
            proxy.runWrite(
                "CREATE CONSTRAINT TRIGGER hold_commit AFTER INSERT ON items INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.id = 1) EXECUTE FUNCTION hold_commit()"))
        .isEqualTo("CREATE TRIGGER");
    ShardCall read = ShardCall.ofText(Access.READ, "SELECT count(*) FROM items");
    ShardCall write =
        ShardCall.ofText(Access.BATCHED_WRITE, "INSERT INTO items VALUES (1, $1)", amount);

    List<CompletableFuture<ShardReply>> replies = sendAsOneBatch(read, write, read);
    agent.waitForBackends(1, "wait_event = 'PgSleep'");
    List<Boolean> completions = replies.stream().map(CompletableFuture::isDone).toList();
    proxy.runWrite("INSERT INTO items VALUES (2)");

    assertThat(completions).containsExactly(true, false, true);
    assertThat(awaitText(replies.get(0))).isEqualTo("0");
    assertThat(awaitText(replies.get(1))).isEqualTo(expectedWriteReply);
    assertThat(awaitText(replies.get(2))).isEqualTo("0");
    assertThat(proxy.runRead("SELECT count(*) FROM items WHERE id = 1"))
        .isEqualTo(expectedRowCount);
  }

  private List<CompletableFuture<ShardReply>> sendAsOneBatch(ShardCall... calls) throws Exception {
    ShardResources shard = agent.getRuntime().getService(ShardExecutor.class).getResources();
    var replies = new ArrayList<CompletableFuture<ShardReply>>();
    Runnable queueCalls =
        () -> {
          var batcher =
              new StatementBatcher(
                  shard,
                  Lane.WRITES,
                  new RecentReads(),
                  proxy.settings,
                  statement -> statement.completeWithError(new SqlException(RUNS_ALONE, "alone")));
          for (ShardCall call : calls) {
            var reply = new CompletableFuture<ShardReply>();
            replies.add(reply);
            var request =
                new Execute(
                    0,
                    call,
                    proxy.settings,
                    null,
                    BucketSet.of(1),
                    proxy.catalogVersion,
                    null,
                    replies.size(),
                    1500,
                    0);
            batcher.addStatement(
                shard
                    .requests()
                    .addRequest(
                        new PendingStatement(
                            shard,
                            this,
                            request,
                            new StatementProfile(call.statement()),
                            false,
                            reply::complete)));
          }
        };
    shard.runtime().getEventLoop().submit(queueCalls).get();
    return replies;
  }
}

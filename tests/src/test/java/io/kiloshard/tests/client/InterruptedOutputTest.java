package io.kiloshard.tests.client;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.executeUpdate;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.TestCluster;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write whose client disconnects long before the end of its rows is rolled back. */
class InterruptedOutputTest {
  private static final TestCluster CLUSTER = TestCluster.getShared();
  private static final int ROW_COUNT = 15_000;

  @BeforeAll
  static void createTable() throws SQLException {
    try (Connection connection = CLUSTER.openConnection()) {
      executeSql(
          connection,
          "CREATE TABLE exported (id int, payload text) WITH (shard_key = 'id')",
          "INSERT INTO exported SELECT n % 8, 'x' FROM generate_series(1, " + ROW_COUNT + ") n");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COPY (DELETE FROM exported WHERE id = 1 RETURNING repeat(payload, 30000)) TO STDOUT",
        "COPY (DELETE FROM exported RETURNING repeat(payload, 4000)) TO STDOUT",
        "DELETE FROM exported WHERE id = 1 RETURNING repeat(payload, 30000)",
        "DELETE FROM exported RETURNING repeat(payload, 4000)"
      })
  void disconnectRollsTheWriteBack(String sql) throws SQLException {
    try (var client = new WireClient(CLUSTER.getUrls().getFirst())) {
      var hasOutput = new CompletableFuture<Void>();
      client
          .getSession()
          .channel()
          .pipeline()
          .addFirst(
              new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object bytes) {
                  ((ByteBuf) bytes).release();
                  context.channel().config().setAutoRead(false);
                  hasOutput.complete(null);
                }
              });
      client.sendBytes(MessageScript.encodeScript(sql));
      hasOutput.orTimeout(60, TimeUnit.SECONDS).join();
    }

    try (Connection connection = CLUSTER.openConnection()) {
      // The update waits for the row locks of the interrupted statement.
      assertThat(executeUpdate(connection, "UPDATE exported SET payload = 'x'"))
          .isEqualTo(ROW_COUNT);
    }
  }
}

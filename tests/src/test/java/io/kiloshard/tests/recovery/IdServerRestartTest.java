package io.kiloshard.tests.recovery;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.id.Ids;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

class IdServerRestartTest {
  @Test
  @Timeout(300)
  void idsIncreaseWithinStatementThatLosesServerWithLaterIds() throws Exception {
    try (var cluster =
            TestCluster.builder()
                .withRedundantControlNodes()
                .withShards(2)
                .withAgents(1)
                .withProxies(1)
                .start();
        Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          "CREATE TABLE orders (id bigserial, buyer_id int, part int) WITH (shard_key = 'buyer_id')");
      cluster.crashNode("id-server-2");
      cluster.killNode("id-server-1");
      waitUntil("the server is ready", () -> cluster.isReady("id-server-1"));
      cluster.pauseNode("id-server-0");
      CopyIn copy =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn("COPY orders (buyer_id, part) FROM STDIN");
      writeRows(copy, 1);
      waitUntil(
          "a shard has rows",
          () -> !cluster.queryShards("SELECT WHERE pg_relation_size('orders') > 0").isEmpty());
      cluster.resumeNode("id-server-0");
      cluster.crashNode("id-server-1");
      writeRows(copy, 2);
      copy.endCopy();
      assertThat(Sql.queryLong(connection, "SELECT min(id) FROM orders WHERE part = 2"))
          .isGreaterThan(Sql.queryLong(connection, "SELECT max(id) FROM orders WHERE part = 1"));
      assertThat(
              Sql.queryLong(
                  connection, "SELECT min(id) FROM orders WHERE buyer_id = 2 AND part = 1"))
          .isGreaterThan(
              Sql.queryLong(
                  connection, "SELECT max(id) FROM orders WHERE buyer_id = 1 AND part = 1"));
    }
  }

  /** Sends one and a half batches, the first rows of which have buyer_id 1. */
  private static void writeRows(CopyIn copy, int part) throws SQLException {
    String row = "%d\t%097d\n";
    byte[] rows =
        (row.formatted(1, part).repeat(4000) + row.formatted(2, part).repeat(4000)).getBytes(UTF_8);
    copy.writeToCopy(rows, 0, rows.length);
    copy.flushCopy();
  }

  @Test
  @Timeout(300)
  void insertsGetNoIdTwiceWhenIssuingReturnsToFirstServer() throws Exception {
    List<Long> ids = new ArrayList<>();
    try (var cluster =
            TestCluster.builder()
                .withRedundantControlNodes()
                .withShards(2)
                .withAgents(1)
                .withProxies(1)
                .start();
        Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          "CREATE TABLE orders (order_id bigserial, buyer_id int) WITH (shard_key = 'buyer_id')");
      cluster.crashNode("id-server-2");
      for (int serverNumber : List.of(0, 1, 0)) {
        cluster.startNode("id-server-" + serverNumber);
        waitUntil("the server is ready", () -> cluster.isReady("id-server-" + serverNumber));
        cluster.crashNode("id-server-" + (1 - serverNumber));
        for (int issuedCount = 0; issuedCount < 100; ) {
          for (List<String> row :
              Sql.queryRows(
                  connection, "INSERT INTO orders (buyer_id) VALUES (1), (2) RETURNING order_id")) {
            ids.add(Long.valueOf(row.getFirst()));
            issuedCount += Ids.getServerNumber(ids.getLast()) == serverNumber ? 1 : 0;
          }
        }
      }
    }
    assertThat(ids).doesNotHaveDuplicates();
    assertThat(ids.stream().filter(id -> Ids.getServerNumber(id) == 0)).isSorted();
  }
}

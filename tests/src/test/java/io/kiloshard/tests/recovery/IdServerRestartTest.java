package io.kiloshard.tests.recovery;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.id.Ids;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class IdServerRestartTest {
  @Test
  @Timeout(300)
  void insertsGetNoIdTwiceWhenIssuingReturnsToFirstServer() throws Exception {
    List<Long> ids = new ArrayList<>();
    try (var cluster = TestCluster.builder().withShards(2).withAgents(1).withProxies(1).start();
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

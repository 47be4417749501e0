package io.kiloshard.tests.lifecycle;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.executeUpdate;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class OldTransactionStatusTest {
  private final TestCluster cluster = TestCluster.getShared();

  @Test
  void statusNamesTheTransactionThatBlocksAnother() throws Exception {
    try (var executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection waiter = cluster.openConnection(1);
        Connection holder = cluster.openConnection()) {
      executeSql(
          holder,
          "CREATE TABLE old_locks (id int PRIMARY KEY) WITH (shard_key = 'id')",
          "INSERT INTO old_locks VALUES (1)",
          "BEGIN",
          "SELECT FROM old_locks WHERE id = 1 FOR UPDATE");
      var delete =
          executor.submit(() -> executeUpdate(waiter, "DELETE FROM old_locks WHERE id = 1"));
      Polling.waitUntil(
          "both are listed", () -> cluster.getStatus().get("old_transactions").size() == 2);

      JsonNode transactions = cluster.getStatus().get("old_transactions");
      String holderId = transactions.get(0).get("id").asText();
      assertThat(transactions.get(0).get("state").asText()).isEqualTo("idle in transaction");
      assertThat(transactions.get(1).get("query").asText()).startsWith("DELETE FROM old_locks");
      assertThat(transactions.get(1).get("blocked_by").get(0).asText()).isEqualTo(holderId);
      assertThat(cluster.runCommand("status")).containsPattern(holderId + " +DELETE FROM");

      executeSql(holder, "COMMIT");
      assertThat(delete.get()).isOne();
    }
  }
}

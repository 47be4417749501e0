package io.kiloshard.tests.stream;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.tests.harness.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Debezium's PostgreSQL connector takes its snapshot under load, and follows the stream. */
class DebeziumTest {
  @TempDir Path directory;
  private final Map<Integer, List<String>> rowsById = new ConcurrentSkipListMap<>();
  private final List<JsonNode> ticketEvents = new CopyOnWriteArrayList<>();
  private final List<String> problems = new CopyOnWriteArrayList<>();

  @Test
  void takesASnapshotAndResumesThroughAnotherProxy() throws Exception {
    try (TestCluster cluster = TestCluster.builder().withShards(2).withProxies(2).start();
        Connection connection = cluster.openConnection();
        var ledger = new TransferLedger(cluster)) {
      executeSql(
          connection,
          "CREATE TYPE state AS ENUM ('open', 'closed')",
          "CREATE TABLE tickets (id int PRIMARY KEY, state state NOT NULL DEFAULT 'open') WITH (shard_key = 'id')",
          "INSERT INTO tickets VALUES (1)");
      ledger.startClients();
      ledger.waitForCommits();
      try (var _ = startEngine(cluster, 0)) {
        waitUntil("the snapshot has ended", () -> ticketEvents.size() == 1 || !problems.isEmpty());
        ledger.waitForCommits();
        executeSql(connection, "UPDATE tickets SET state = 'closed'");
        waitUntil("the update has arrived", () -> ticketEvents.size() == 2 || !problems.isEmpty());
      }
      assertThat(problems).isEmpty();

      // The type OIDs of the new home shard differ.
      cluster.runCommand("shard", "add", "--no-rebalance");
      cluster.runCommand("bucket", "move", "0", "--to", "shard-2");
      try (Connection later = cluster.openConnection();
          var _ = startEngine(cluster, 1)) {
        executeSql(
            later,
            "ALTER TABLE tickets ADD note text",
            "INSERT INTO tickets VALUES (2, 'open', 'n')");
        ledger.waitForCommits();
        ledger.close();
        List<List<String>> expected = queryRows(later, TransferLedger.STATE_SQL);
        waitUntil(
            "all rows are current",
            () ->
                new ArrayList<>(rowsById.values()).equals(expected) && ticketEvents.size() >= 3
                    || !problems.isEmpty());
      }

      assertThat(problems).isEmpty();
      assertThat(ticketEvents.stream().map(event -> event.get("op").asText() + event.get("after")))
          .containsExactly(
              "r{\"id\":1,\"state\":\"open\"}",
              "u{\"id\":1,\"state\":\"closed\"}",
              "c{\"id\":2,\"state\":\"open\",\"note\":\"n\"}");
    }
  }

  private AutoCloseable startEngine(TestCluster cluster, int proxyIndex) {
    return DebeziumEngines.startEngine(cluster, proxyIndex, directory, problems, this::applyEvent);
  }

  private void applyEvent(JsonNode event) {
    if (event.at("/source/table").asText().equals("tickets")) {
      ticketEvents.add(event);
      return;
    }
    JsonNode row = event.get("after");
    List<String> previous =
        rowsById.put(
            row.get("id").asInt(),
            List.of(
                row.get("id").asText(), row.get("balance").asText(), row.get("version").asText()));
    boolean isExpected =
        previous == null
            ? event.get("op").asText().equals("r")
            : row.get("version").asInt() == Integer.parseInt(previous.getLast()) + 1;
    if (!isExpected) {
      problems.add(event + " follows " + previous);
    }
  }
}

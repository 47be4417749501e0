package io.kiloshard.tests.query;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.executeUpdate;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.cpu.ProcessScheduling;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReportClassTest {
  private static final String IDLE_POLICY = "5";

  /** The index of the scheduling policy in /proc/PID/stat, after the command's name. */
  private static final int POLICY_FIELD_INDEX = 38;

  private static final String REPORT =
      "SELECT count(*) FROM report_rows, generate_series(1, ?) WHERE id = 1";

  private static final String REPORT_PATTERN = "report_rows, generate";

  private final TestCluster cluster = TestCluster.getShared();
  private Connection connection;

  @BeforeEach
  void createTable() throws SQLException {
    connection = cluster.openConnection();
    executeSql(
        connection,
        "CREATE TABLE report_rows (id int PRIMARY KEY, n int) WITH (shard_key = 'id')",
        "INSERT INTO report_rows VALUES (1, 0)");
  }

  @AfterEach
  void dropTable() throws SQLException {
    executeSql(connection, "ROLLBACK", "DROP TABLE report_rows");
    connection.close();
  }

  @Test
  void readingTransactionHasIdlePriorityAndTheNextWriterDoesNot() throws Exception {
    executeSql(connection, "BEGIN ISOLATION LEVEL SERIALIZABLE");
    assertThat(queryLong(connection, REPORT, 1_000_000)).isEqualTo(1_000_000);
    List<Path> statusFiles =
        listBackends(REPORT_PATTERN, "state = 'idle in transaction'").stream()
            .map(pid -> Path.of("/proc", pid, "stat"))
            .toList();
    assertThat(statusFiles).hasSize(1);
    if (ProcessScheduling.canLeaveIdlePolicy(
        Integer.parseInt(statusFiles.getFirst().getName(1).toString()))) {
      Polling.waitUntil("the priority is lowered", () -> hasIdlePolicy(statusFiles.getFirst()));
    }
    Path autogroupFile = statusFiles.getFirst().resolveSibling("autogroup");
    if (Files.exists(autogroupFile) && ProcessScheduling.canRestoreAutogroups()) {
      Polling.waitUntil(
          "the autogroup is lowered", () -> Files.readString(autogroupFile).contains("nice 19"));
    }

    executeSql(connection, "COMMIT");
    executeSql(connection, "BEGIN", "UPDATE report_rows SET n = 1 WHERE id = 1");
    List<String> writers = listBackends("UPDATE%report_rows", "state = 'idle in transaction'");
    assertThat(writers).hasSize(1);
    Path writer = Path.of("/proc", writers.getFirst());
    assertThat(hasIdlePolicy(writer.resolve("stat"))).isFalse();
    if (Files.exists(autogroupFile)) {
      assertThat(Files.readString(writer.resolve("autogroup"))).contains("nice 0");
    }
  }

  @Test
  void reportsQueueForTheirOwnBackends() throws Exception {
    queryLong(connection, REPORT, 1_000_000);
    var results = new ArrayList<Future<Long>>();
    int maxActiveCount = 0;
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < 24; index++) {
        results.add(
            executor.submit(
                () -> {
                  try (Connection reader = cluster.openConnection(1)) {
                    return queryLong(reader, REPORT, 1_000_000);
                  }
                }));
      }
      while (!results.stream().allMatch(Future::isDone)) {
        assertThat(executeUpdate(connection, "UPDATE report_rows SET n = n + 1 WHERE id = 1"))
            .isOne();
        maxActiveCount =
            Math.max(maxActiveCount, listBackends(REPORT_PATTERN, "state = 'active'").size());
      }
    }
    for (Future<Long> result : results) {
      assertThat(result.get()).isEqualTo(1_000_000);
    }
    assertThat(maxActiveCount).isLessThanOrEqualTo(8);
  }

  private List<String> listBackends(String queryPattern, String condition) throws SQLException {
    return cluster
        .queryShards(
            "SELECT pid FROM pg_stat_activity WHERE query LIKE '%"
                + queryPattern
                + "%'"
                + " AND pid <> pg_backend_pid() AND "
                + condition)
        .stream()
        .map(List::getFirst)
        .toList();
  }

  private static boolean hasIdlePolicy(Path statusFile) {
    try {
      String status = Files.readString(statusFile);
      return status
          .substring(status.lastIndexOf(')') + 2)
          .split(" ", -1)[POLICY_FIELD_INDEX]
          .equals(IDLE_POLICY);
    } catch (IOException exited) {
      return false;
    }
  }
}

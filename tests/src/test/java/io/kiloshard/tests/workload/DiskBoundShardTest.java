package io.kiloshard.tests.workload;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.Role;
import io.kiloshard.tests.harness.CommandResult;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Runs on shards whose statistics show ten reads from disk in progress at all times. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DiskBoundShardTest {
  private static final int SHARD_COUNT = 2;
  private static final int CLIENT_COUNT = 12;
  private static final int READS_PER_CLIENT = 100;
  private static final String LOOKUP = "SELECT id FROM items WHERE id = ?";

  private final TestCluster cluster = TestCluster.builder().withShards(SHARD_COUNT).start();
  private final Connection connection = cluster.openConnection();

  DiskBoundShardTest() throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE items (id int PRIMARY KEY, seller int NOT NULL) WITH (shard_key = 'id')",
        "CREATE INDEX ON items (seller, id)",
        "INSERT INTO items SELECT n, n % 5 FROM generate_series(0, 1999) n");
    for (int index = 0; index < SHARD_COUNT; index++) {
      try (Connection shard = cluster.openShardConnection("shard-" + index)) {
        Sql.executeSql(
            shard,
            "SET allow_system_table_mods = on",
            "ALTER VIEW pg_stat_database RENAME TO pg_real_stat_database",
            """
            CREATE VIEW pg_catalog.pg_stat_database AS SELECT current_database() AS datname,
              0 AS blks_read, extract(epoch FROM now()) * 10000 AS blk_read_time
            """,
            "ALTER FUNCTION pg_read_file(text, bigint, bigint, boolean) RENAME TO pg_read_real_file",
            """
            CREATE FUNCTION pg_catalog.pg_read_file(text, bigint, bigint, boolean) RETURNS text
            RETURN CASE $1 WHEN '/proc/diskstats'
              THEN format(E'   8    0 sda 1 2 3 %s 5 6\\n', (extract(epoch FROM now()) * 10000)::bigint)
              ELSE pg_read_real_file($1, $2, $3, $4) END
            """);
      }
    }
  }

  @AfterAll
  void stopCluster() throws SQLException {
    connection.close();
    cluster.close();
  }

  @BeforeEach
  void waitUntilDiskBound() {
    waitUntil(
        "all shards are disk-bound",
        () -> {
          // A shard without statements is not sampled.
          Sql.queryLong(connection, "SELECT count(*) FROM items");
          return sumMetric("disk_bound") == SHARD_COUNT;
        });
  }

  @Test
  void onlyRepeatedReadsShareBatches() throws Exception {
    double batchCount = sumMetric("batches_total") + sumMetric("isolated_statements_total");
    runConcurrentLookups();
    assertThat(sumMetric("batches_total") + sumMetric("isolated_statements_total") - batchCount)
        .isGreaterThanOrEqualTo(CLIENT_COUNT * READS_PER_CLIENT);

    double combinedCount = sumMetric("combined_reads_total");
    waitUntil(
        "repeated reads are combined",
        () -> {
          runConcurrentLookups();
          return sumMetric("combined_reads_total") > combinedCount;
        });
  }

  @Test
  void newListingReadsLittleMoreThanItsPage() throws SQLException {
    String page = "SELECT id FROM items WHERE seller = 3 ORDER BY id LIMIT 20";
    assertThat(Sql.countRowsFromShards(connection, page)).isBetween(20, 50);
    assertThat(Sql.queryRows(connection, page)).hasSize(20).endsWith(List.of("98"));
  }

  @Test
  void answersTheMainJobCorrectly() {
    String arguments = " --orders=20000 --url=" + String.join(",", cluster.getUrls());
    for (String command : List.of("load", "run --warm-up=0 --duration=3 --connections=200")) {
      CommandResult result =
          CommandResult.executeCommand(("bench " + command + arguments).split(" ", -1));
      assertThat(result.exitCode()).as(result.toString()).isZero();
    }
  }

  private void runConcurrentLookups() throws Exception {
    var clients = new ArrayList<Callable<Void>>();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      int firstId = index * READS_PER_CLIENT;
      clients.add(
          () -> {
            try (Connection client = cluster.openConnection()) {
              for (int id = firstId; id < firstId + READS_PER_CLIENT; id++) {
                assertThat(Sql.queryLong(client, LOOKUP, id)).isEqualTo(id);
              }
            }
            return null;
          });
    }
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> client : executor.invokeAll(clients)) {
        client.get();
      }
    }
  }

  private double sumMetric(String name) throws Exception {
    return cluster.sumMetric(Role.AGENT, "kiloshard_agent_" + name);
  }
}

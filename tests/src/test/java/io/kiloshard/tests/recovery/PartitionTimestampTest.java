package io.kiloshard.tests.recovery;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.WriteScope.PartitionColumn;
import io.kiloshard.pgwire.value.PartitionHashes;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of one merchant's rows at a timestamp, which agents may answer from the current state. */
class PartitionTimestampTest {
  private static final String SELECT_TOTAL =
      "SELECT coalesce(sum(amount), 0) FROM partition_sales WHERE merchant = 1";

  private final TestCluster cluster = TestCluster.getShared();
  private Connection connection;
  private TimestampReader reader;

  @BeforeEach
  void createTable() throws SQLException {
    connection = cluster.openConnection();
    executeSql(
        connection,
        "CREATE TABLE partition_sales (id int PRIMARY KEY, merchant int NOT NULL, amount int) WITH (shard_key = 'id')",
        "CREATE INDEX ON partition_sales (merchant, id)");
    reader = new TimestampReader(cluster);
  }

  @AfterEach
  void dropTable() throws SQLException {
    reader.close();
    executeSql(connection, "DROP TABLE partition_sales");
    connection.close();
  }

  /** Merchant 1 has the odd IDs. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO partition_sales VALUES (101, 1, 5)",
        "UPDATE partition_sales SET amount = 5 WHERE id = 1",
        "UPDATE partition_sales SET merchant = 0 WHERE id = 1",
        "UPDATE partition_sales SET merchant = 1 WHERE id = 2",
        "DELETE FROM partition_sales WHERE id = 1",
        "BEGIN; UPDATE partition_sales SET amount = 5 WHERE id = 1; COMMIT",
        "UPDATE partition_sales SET amount = 5"
      })
  void hidesALaterWriteToThePartition(String write) {
    waitUntil(
        "all shards serve the timestamp",
        () -> {
          long timestamp = loadRows();
          executeSql(connection, write.split("; "));
          // A partition with a more recent commit gets a snapshot at once.
          Thread.sleep(30);
          OptionalLong total = readTotal(timestamp);
          total.ifPresent(value -> assertThat(value).isEqualTo(10));
          return total.isPresent();
        });
  }

  @Test
  void needsNoSnapshotAfterAWriteToAnotherPartition() {
    waitUntil(
        "all shards serve the timestamp from their current state",
        () -> {
          long timestamp = loadRows();
          executeSql(connection, "UPDATE partition_sales SET amount = 5 WHERE id = 2");
          double snapshotCount = countSnapshotReads();
          return readTotal(timestamp).equals(OptionalLong.of(10))
              && countSnapshotReads() == snapshotCount;
        });
  }

  /** Returns a timestamp at which merchant 1 has a total of 10. */
  private long loadRows() throws SQLException, InterruptedException {
    executeSql(
        connection,
        "DELETE FROM partition_sales",
        "INSERT INTO partition_sales SELECT id, id % 2, 1 FROM generate_series(1, 20) id");
    // This query also makes the shards keep their history.
    assertThat(queryLong(connection, SELECT_TOTAL)).isEqualTo(10);
    Thread.sleep(30);
    long timestamp = reader.readTimestamp();
    // A later commit could otherwise get a timestamp within the reader's interval.
    Thread.sleep(15);
    return timestamp;
  }

  private OptionalLong readTotal(long timestamp) {
    Table table =
        reader.getCatalog().tables().stream()
            .filter(candidate -> candidate.name().name().equals("partition_sales"))
            .findFirst()
            .orElseThrow();
    long hash =
        PartitionHashes.hashText(
            PartitionColumn.of(table, table.findColumn("merchant").orElseThrow()), "1");
    long total = 0;
    for (int shardId : reader.getCatalog().shardIds()) {
      Optional<List<List<String>>> rows =
          reader.readRows(
              shardId,
              reader.getBuckets(shardId),
              "partition_sales",
              SELECT_TOTAL,
              ReadScope.ofTimestamp(timestamp).withPartition(hash));
      if (rows.isEmpty()) {
        return OptionalLong.empty();
      }
      total += Long.parseLong(rows.get().getFirst().getFirst());
    }
    return OptionalLong.of(total);
  }

  private double countSnapshotReads() throws Exception {
    return cluster.sumMetric(
        Role.AGENT, "kiloshard_agent_timestamp_reads_total{outcome=\"snapshot\"");
  }
}

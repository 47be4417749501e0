package io.kiloshard.tests.recovery;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads that reach a shard long after their timestamps, as they do behind a backlog. */
class LateTimestampTest {
  private static final String SELECT_VERSION = "SELECT version FROM late_counters WHERE id = 1";

  /** Above the longest history without late reads, which REPEATABLE READ makes 1.5 s. */
  private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1_800);

  private static final String HOLDER_QUERY_PATTERN = "(?s).*(pg_current_snapshot|vxid:).*";

  private final TestCluster cluster = TestCluster.getShared();
  private Connection connection;
  private TimestampReader reader;
  private BucketSet bucket;
  private int shardId;

  @BeforeEach
  void createTable() throws SQLException {
    connection = cluster.openConnection();
    executeSql(
        connection,
        "CREATE TABLE late_counters (id int PRIMARY KEY, version int) WITH (shard_key = 'id')",
        "INSERT INTO late_counters VALUES (1, 0)");
    reader = new TimestampReader(cluster);
    bucket = BucketSet.of((int) queryLong(connection, "SELECT kiloshard.get_bucket(1)"));
    shardId =
        reader.getCatalog().shardIds().stream()
            .filter(id -> reader.getBuckets(id).containsAll(bucket))
            .findFirst()
            .orElseThrow();
  }

  @AfterEach
  void dropTable() throws SQLException {
    reader.close();
    executeSql(connection, "DROP TABLE late_counters");
    connection.close();
  }

  @Test
  void shardServesLateReadsOnceItHasSeenOne() {
    waitUntil("the shard serves a late read", this::tryLateRead);
  }

  /** A served late read proves that a snapshot holder is older than {@link #DELAY_NANOS}. */
  @Test
  void statusOmitsTheSnapshotHoldersOfLateReads() throws SQLException {
    waitUntil("the shard serves a late read", this::tryLateRead);
    String lockQuery = SELECT_VERSION + " FOR UPDATE";
    try (Connection lockOwner = cluster.openConnection()) {
      executeSql(lockOwner, "BEGIN", lockQuery);

      waitUntil(
          "status lists the open transaction",
          () -> {
            JsonNode transactions = cluster.getStatus().get("old_transactions");
            List<String> queries = transactions.findValuesAsText("query");
            assertThat(queries).noneMatch(query -> query.matches(HOLDER_QUERY_PATTERN));
            return queries.stream().anyMatch(query -> query.contains("late_counters"));
          });
    }
  }

  /** Returns false if the shard refuses the read. */
  private boolean tryLateRead() throws SQLException {
    String expectedVersion = queryString(connection, SELECT_VERSION);
    long timestamp = reader.readTimestamp();
    waitUntil(
        "the timestamp has passed",
        () -> reader.readTimestamp() > timestamp + 2 * ClusterClock.MAX_WIDTH_NANOS);
    while (reader.readTimestamp() < timestamp + DELAY_NANOS) {
      executeSql(connection, "UPDATE late_counters SET version = version + 1 WHERE id = 1");
    }
    Optional<List<List<String>>> rows =
        reader.readRows(shardId, bucket, "late_counters", SELECT_VERSION, timestamp);
    rows.ifPresent(found -> assertThat(found).containsExactly(List.of(expectedVersion)));
    return rows.isPresent();
  }
}

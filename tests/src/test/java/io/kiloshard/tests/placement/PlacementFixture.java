package io.kiloshard.tests.placement;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.queryString;
import static io.kiloshard.tests.harness.Sql.tryExecuteSql;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Starts placement changes and observes them. */
record PlacementFixture(TestCluster cluster) {
  static final Duration TIMEOUT = Duration.ofSeconds(90);

  /** Completes with the result of {@code Sql.tryExecuteSql}. */
  static CompletableFuture<String> startStatement(Connection connection, String sql) {
    return CompletableFuture.supplyAsync(
        () -> tryExecuteSql(connection, sql), Thread::startVirtualThread);
  }

  /** Returns once the change has copied some rows. It stays there until {@link #resumeCopy}. */
  CompletableFuture<String> startHeldChange(Connection connection, String sql) {
    cluster.runCommand("moves", "throttle", "1");
    CompletableFuture<String> change = startStatement(connection, sql);
    waitForCopiedRows();
    return change;
  }

  void waitForCopiedRows() {
    waitForJob("has copied rows", job -> job.path("copied_row_count").asLong() > 0);
  }

  void resumeCopy() {
    cluster.runCommand("moves", "throttle", "0");
  }

  void waitForJob(String description, Predicate<JsonNode> condition) {
    waitUntil("the job " + description, TIMEOUT, () -> condition.test(findJob()));
  }

  void waitForEnd() {
    waitForJob("has ended", JsonNode::isMissingNode);
  }

  private JsonNode findJob() {
    return cluster.getStatus().required("placement_changes").path(0);
  }

  String getOptions(String table) throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      return queryString(
          connection, "SELECT options FROM kiloshard.tables WHERE table_name = ?", table);
    }
  }

  int countCopies() throws SQLException {
    return cluster
        .queryShards(
            "SELECT FROM pg_class WHERE relname ~ '^placement_' UNION ALL SELECT FROM pg_publication WHERE pubname ~ 'placement'")
        .size();
  }
}

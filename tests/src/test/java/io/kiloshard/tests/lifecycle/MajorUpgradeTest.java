package io.kiloshard.tests.lifecycle;

import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryString;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.CommandResult;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.harness.TransferLoad;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** {@code .ci/test-newest-postgresql} supplies the second version of PostgreSQL. */
@EnabledIfEnvironmentVariable(named = MajorUpgradeTest.NEWER_VARIABLE, matches = ".+")
class MajorUpgradeTest {
  static final String NEWER_VARIABLE = "KILOSHARD_NEWER_POSTGRES_BIN";

  private final String newerDirectory = System.getenv(NEWER_VARIABLE);

  @Test
  void upgradesUnderLoadAndResumesAfterInterruptions() throws Exception {
    PostgresInstallation older = PostgresInstallation.findInstallation();
    int newerVersion =
        PostgresInstallation.openInstallation(Path.of(newerDirectory)).readMajorVersion();
    assumeTrue(older.readMajorVersion() < newerVersion);
    try (TestCluster cluster =
        TestCluster.builder()
            .withShards(2)
            .withProxies(1)
            // A failover on a busy host would give the clients other errors.
            .withSetting(Setting.FAILOVER_TIMEOUT_MILLIS, 10_000)
            .start()) {
      cluster.runCommand("shard", "add-standby", "shard-1");
      cluster.runCommand("bucket", "move", "5", "--to", "shard-0", "--pin");
      createSchema(cluster);
      checkRefusals(cluster);
      List<String> nodeNames = listShardNodeNames(cluster);
      Map<String, JsonNode> bucketsByShard = readBuckets(cluster);
      long stepCount;
      try (var load = TransferLoad.start(cluster, new Properties())) {
        load.waitForProgress();
        // The first interruption is before any move, and the second while shard-0 is no member.
        cluster.runCommand("moves", "pause");
        interruptUpgrade(
            cluster, () -> !cluster.getStatus().at("/plan/targets_by_bucket").isEmpty());
        cluster.runCommand("moves", "resume");
        Polling.waitUntil(
            "shard-0 is removed",
            Duration.ofMinutes(3),
            () -> !readBuckets(cluster).containsKey("shard-0"));
        interruptUpgrade(cluster, () -> cluster.getConfig().getNode("shard-0").added());

        cluster.runCommand("upgrade-postgresql", "--bin", newerDirectory);

        load.waitForProgress();
        assertThat(load.getErrors())
            .allSatisfy(
                error -> assertThat(error.getSQLState()).as("%s", error).isEqualTo("40001"));
        stepCount = load.countSteps();
      }
      assertThat(listShardNodeNames(cluster)).isEqualTo(nodeNames);
      assertThat(readBuckets(cluster)).isEqualTo(bucketsByShard);
      assertThat(cluster.getStatus().at("/plan/pinned_buckets").toString()).isEqualTo("[5]");
      try (Connection connection = cluster.openConnection()) {
        assertThat(connection.getMetaData().getDatabaseMajorVersion()).isEqualTo(newerVersion);
      }
      CommandResult downgrade =
          cluster.tryCommand("upgrade-postgresql", "--bin", older.getBinaryDirectory().toString());
      assertThat(downgrade.errorOutput()).contains("which is newer than version");

      cluster.runCommand("down");
      cluster.runCommand("up");
      cluster.runCommand("shard", "add", "--no-rebalance");
      for (String name : listShardNodeNames(cluster)) {
        Path directory = cluster.getConfig().getNodeDirectory(name);
        assertThat(PostgresInstallation.readDataVersion(directory))
            .as(name)
            .isEqualTo(newerVersion);
      }
      try (Connection connection = cluster.openConnection()) {
        assertThat(TransferLoad.checkState(connection)).isGreaterThanOrEqualTo(stepCount);
        assertThat(queryString(connection, "SELECT count(*) FROM orders_by_country"))
            .isEqualTo("100");
        assertThat(queryLong(connection, "INSERT INTO notes (body) VALUES ('b') RETURNING note_id"))
            .isGreaterThan(1);
        assertSqlState(
            "23505", connection, "INSERT INTO orders (buyer_id, code) VALUES (500, 'c7')");
      }
    }
  }

  private static void createSchema(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "CREATE EXTENSION pg_trgm",
          "CREATE TYPE order_state AS ENUM ('new', 'paid')",
          "CREATE DOMAIN amount AS int NOT NULL CHECK (VALUE >= 0)",
          "CREATE TABLE countries (country text PRIMARY KEY) WITH (reference = true)",
          "INSERT INTO countries VALUES ('de')",
          """
          CREATE TABLE orders (
            order_id bigint GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY, buyer_id int NOT NULL,
            code text UNIQUE, state order_state DEFAULT 'new', cents amount DEFAULT 1,
            country text DEFAULT 'de' REFERENCES countries, created_at timestamptz DEFAULT current_timestamp
          ) WITH (shard_key = 'buyer_id')
          """,
          "CREATE INDEX ON orders USING gin (code gin_trgm_ops)",
          "CREATE VIEW paid_orders AS SELECT order_id, code FROM orders WHERE state = 'paid'",
          "CREATE VIEW orders_by_country AS SELECT country, code FROM orders JOIN countries USING (country)",
          "CREATE FUNCTION double_amount(cents int) RETURNS int IMMUTABLE RETURN cents * 2",
          "CREATE TABLE notes (note_id serial PRIMARY KEY, body text)",
          "INSERT INTO notes (body) VALUES ('a')",
          "INSERT INTO orders (buyer_id, code) SELECT n, 'c' || n FROM generate_series(1, 100) n");
    }
  }

  private void checkRefusals(TestCluster cluster) throws IOException, InterruptedException {
    List<Long> pids = readPids(cluster);
    for (String command : List.of("restart", "up")) {
      Process process =
          CommandResult.startProcess(
              Map.of("KILOSHARD_POSTGRES_BIN", newerDirectory),
              command,
              "--data-dir=" + cluster.getDirectory());
      assertThat(new String(process.getErrorStream().readAllBytes(), UTF_8))
          .contains("has data of PostgreSQL", newerDirectory, "upgrade-postgresql");
      assertThat(process.waitFor()).isNotZero();
    }
    assertThat(cluster.tryCommand("upgrade-postgresql", "--bin", "/etc").errorOutput())
        .contains("it has no initdb");
    assertThat(readPids(cluster)).isEqualTo(pids);
  }

  private void interruptUpgrade(TestCluster cluster, BooleanSupplier condition)
      throws IOException, InterruptedException {
    Process process =
        CommandResult.startProcess(
            "upgrade-postgresql", "--bin", newerDirectory, "--data-dir=" + cluster.getDirectory());
    try {
      Polling.waitUntil(
          "the upgrade has reached the step", Duration.ofMinutes(3), condition::getAsBoolean);
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  private static List<Long> readPids(TestCluster cluster) {
    return cluster.getConfig().nodes().stream().map(node -> cluster.getPid(node.name())).toList();
  }

  private static List<String> listShardNodeNames(TestCluster cluster) {
    return cluster.getConfig().getNodes(Role.SHARD).stream().map(NodeConfig::name).toList();
  }

  private static Map<String, JsonNode> readBuckets(TestCluster cluster) {
    return cluster
        .getStatus()
        .path("shards")
        .valueStream()
        .collect(
            Collectors.toMap(shard -> shard.path("name").asText(), shard -> shard.path("buckets")));
  }
}

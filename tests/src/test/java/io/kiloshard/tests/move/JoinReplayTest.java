package io.kiloshard.tests.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A joining shard gets the schema and the reference rows of the members. */
class JoinReplayTest {
  /** Gives the log the content that release 593509b0 wrote for a session without settings. */
  private static final String REMOVE_SETTINGS_SQL =
      "UPDATE kiloshard.ddl_log SET entry = jsonb_set(entry::jsonb, '{settings}', '{}') WHERE entry LIKE ? RETURNING 1";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().withShards(1).withAgents(1).withProxies(1).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void reproducesWhatDependedOnTheOriginalSession() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          """
          CREATE FUNCTION get_tenant() RETURNS int LANGUAGE sql STABLE AS $$ SELECT current_setting('app.tenant')::int $$;
          CREATE DOMAIN tenant_id AS int DEFAULT get_tenant();
          CREATE TABLE orders (id int PRIMARY KEY, total int) WITH (shard_key = 'id');
          CREATE UNIQUE INDEX by_total ON orders (id, total);
          SET app.tenant = 7;
          ALTER TABLE orders ADD tenant int NOT NULL DEFAULT get_tenant();
          ALTER TABLE orders ADD old_tenant int NOT NULL DEFAULT get_tenant(), ADD old_owner tenant_id;
          CREATE FUNCTION add_tax(net int) RETURNS int LANGUAGE sql IMMUTABLE RETURN net + 19;
          CREATE TABLE products (id int PRIMARY KEY, gross int GENERATED ALWAYS AS (add_tax(id)) STORED) WITH (reference = true);
          INSERT INTO products VALUES (100)
          """);
      assertThat(cluster.queryShards(REMOVE_SETTINGS_SQL, "%old_tenant%")).isNotEmpty();
      replaceTaxFunction();
      leaveInvalidIndex(connection);
      Sql.executeSql(
          connection,
          "CREATE TABLE archive (LIKE orders INCLUDING INDEXES) WITH (shard_key = 'id')",
          "DROP INDEX by_total_ccnew");

      cluster.runCommand("shard", "add", "--no-rebalance");

      Sql.executeSql(connection, "INSERT INTO products VALUES (200)");
      assertThat(
              cluster.queryShards("SELECT string_agg(gross::text, ' ' ORDER BY id) FROM products"))
          .hasSizeGreaterThan(1)
          .containsOnly(List.of("119 221"));
      assertThat(
              cluster.queryShards(
                  "SELECT count(*) FROM pg_attrdef WHERE adrelid = 'orders'::regclass"))
          .containsOnly(List.of("2"));
    }
  }

  @Test
  void joinsOnlyWithTheSamePartitionBounds() throws Exception {
    // The driver sets a time zone at login, which RESET keeps.
    String script =
        """
        CREATE TABLE events (id int, created timestamptz) PARTITION BY RANGE (created) WITH (shard_key = 'id');
        CREATE TABLE january PARTITION OF events FOR VALUES FROM ('2030-01-01') TO ('2030-02-01');
        CREATE TABLE old_march PARTITION OF events FOR VALUES FROM ('2030-03-01') TO ('2030-04-01')
        """;
    PostgresInstallation.runToCompletion(
        new ProcessBuilder(
            PostgresInstallation.findInstallation().getProgram("psql").toString(),
            "-X",
            "-v",
            "ON_ERROR_STOP=1",
            cluster.getUrls().getFirst()),
        script);
    cluster.queryShards(REMOVE_SETTINGS_SQL, "%old_march%");
    cluster.runCommand("down");
    cluster.runCommand("up", "--postgresql", "timezone=Pacific/Chatham");

    var addition =
        CompletableFuture.runAsync(() -> cluster.runCommand("shard", "add", "--no-rebalance"));
    Polling.waitUntil(
        "the join is refused",
        () ->
            addition.isDone()
                || cluster.getStatus().toString().contains("it has [relation public.old_march"));
    assertThat(addition).isNotDone();
    try (Connection connection = cluster.openConnection()) {
      Sql.executeSql(connection, "DROP TABLE old_march");
    }
    addition.join();

    List<List<String>> bounds =
        cluster.queryShards(
            "SELECT pg_get_expr(relpartbound, oid) FROM pg_class WHERE relname = 'january'");
    assertThat(bounds).hasSizeGreaterThan(1).containsOnly(bounds.getFirst());
  }

  @Test
  void waitsForAReferenceWriteWithoutDelayingOthersForTwoSeconds() throws SQLException {
    try (Connection holder = cluster.openConnection();
        Connection writer = cluster.openConnection()) {
      Sql.executeSql(holder, "CREATE TABLE rates (id int PRIMARY KEY) WITH (reference = true)");
      Sql.executeSql(holder, "BEGIN", "INSERT INTO rates VALUES (1)");
      var addition =
          CompletableFuture.runAsync(() -> cluster.runCommand("shard", "add", "--no-rebalance"));
      try (Connection member = cluster.openShardConnection("shard-0")) {
        Polling.waitUntil(
            "the join waits for its lock",
            () ->
                Sql.queryLong(
                        member,
                        "SELECT count(*) FROM pg_locks WHERE mode = 'ShareLock' AND relation = 'rates'::regclass")
                    > 0);
        Sql.executeSql(writer, "SET lock_timeout = '2s'", "INSERT INTO rates VALUES (2)");
      } finally {
        Sql.executeSql(holder, "COMMIT");
        addition.join();
      }
      assertThat(cluster.queryShards("SELECT count(*) FROM rates")).containsOnly(List.of("2"));
    }
  }

  @Test
  void joinsBesideOverlappingReferenceWrites() throws Exception {
    try (Connection first = cluster.openConnection();
        Connection second = cluster.openConnection();
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Sql.executeSql(first, "CREATE TABLE jobs (id serial PRIMARY KEY) WITH (reference = true)");
      var isJoined = new AtomicBoolean();
      for (Connection writer : List.of(first, second)) {
        executor.execute(
            () -> {
              while (!isJoined.get()) {
                Sql.tryExecuteSql(writer, "BEGIN; INSERT INTO jobs DEFAULT VALUES");
                LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(3));
                Sql.tryExecuteSql(writer, "COMMIT");
              }
            });
        Thread.sleep(1500);
      }
      var addition = executor.submit(() -> cluster.runCommand("shard", "add", "--no-rebalance"));
      try {
        Polling.waitUntil("the shard joins", addition::isDone);
      } finally {
        isJoined.set(true);
      }
      addition.get();
    }
    List<List<String>> counts = cluster.queryShards("SELECT count(*) FROM jobs");
    assertThat(counts).containsOnly(counts.getFirst());
  }

  @Test
  void indexesReferenceRowsWithTheFunctionsOfTheirOwnSchema() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          """
          CREATE FUNCTION fold(value text) RETURNS text LANGUAGE sql IMMUTABLE RETURN upper(value);
          CREATE SCHEMA tenant;
          SET search_path = tenant;
          CREATE FUNCTION fold(value text) RETURNS text LANGUAGE sql IMMUTABLE RETURN lower(value);
          CREATE FUNCTION get_key(value text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN fold(value); END';
          CREATE TABLE tags (name text PRIMARY KEY) WITH (reference = true);
          CREATE UNIQUE INDEX ON tags (get_key(name));
          INSERT INTO tags VALUES ('Aa')
          """);
    }
    cluster.runCommand("shard", "add", "--no-rebalance");

    for (var shard : cluster.getStatus().get("shards")) {
      try (Connection connection = cluster.openShardConnection(shard.get("primary").asText())) {
        Sql.executeSql(connection, "SET search_path = tenant", "SET enable_seqscan = off");
        assertThat(
                Sql.queryLong(connection, "SELECT count(*) FROM tags WHERE get_key(name) = 'aa'"))
            .isOne();
      }
    }
  }

  @Test
  void timedOutIndexBuildLeavesNoIndex() throws SQLException {
    try (Connection builder = cluster.openConnection();
        Connection writer = cluster.openConnection()) {
      Sql.executeSql(
          writer,
          "CREATE TABLE codes (id int) WITH (shard_key = 'id')",
          "BEGIN",
          "LOCK codes IN ROW EXCLUSIVE MODE");
      Sql.executeSql(builder, "SET lock_timeout = '200ms'");
      Sql.assertSqlState("55P03", builder, "CREATE UNIQUE INDEX CONCURRENTLY ON codes (id)");
      Sql.executeSql(writer, "COMMIT");
      Polling.waitUntil(
          "the builds are dropped",
          () ->
              cluster
                  .queryShards("SELECT FROM pg_index WHERE indrelid = 'codes'::regclass")
                  .isEmpty());
    }
  }

  private static void replaceTaxFunction() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          "CREATE OR REPLACE FUNCTION add_tax(net int) RETURNS int LANGUAGE sql IMMUTABLE RETURN net + 21");
    }
  }

  private static void leaveInvalidIndex(Connection connection) throws SQLException {
    try (Connection writer = cluster.openConnection()) {
      Sql.executeSql(writer, "BEGIN", "LOCK orders IN ROW EXCLUSIVE MODE");
      Sql.executeSql(connection, "SET lock_timeout = '200ms'");
      Sql.assertSqlState("55P03", connection, "REINDEX INDEX CONCURRENTLY by_total");
      Sql.executeSql(connection, "RESET lock_timeout");
      Sql.executeSql(writer, "ROLLBACK");
    }
  }
}

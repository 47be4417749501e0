package io.kiloshard.tests.ddl;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.testing.TestPostgres;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.harness.TransferLoad;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;
import org.postgresql.PGNotification;

/** A schema with every kind of placement, and with triggers, through dumps and bucket moves. */
class SchemaExportTest {
  private static final String PLACEMENT_QUERY = "SELECT * FROM kiloshard.tables ORDER BY 1, 2";
  private static final String CONTENT_QUERY =
      """
      SELECT o.*, i.revision, r.revision, (SELECT count(*) FROM order_log l WHERE l.buyer = o.buyer)
        FROM orders o JOIN items i ON i.order_id = o.id JOIN regions r ON r.id = o.region ORDER BY o.id
      """;

  private static TestCluster cluster;
  private static Connection connection;

  @BeforeAll
  static void createSchema() throws SQLException {
    cluster = TestCluster.builder().withShards(2).withProxies(1).start();
    connection = cluster.openConnection();
    executeSql(
        connection,
        """
        CREATE TABLE regions (id serial PRIMARY KEY, revision int DEFAULT 0) WITH (reference = true);
        CREATE TABLE orders (id bigserial PRIMARY KEY, buyer int NOT NULL, merchant int NOT NULL,
                             region int REFERENCES regions, code text UNIQUE) WITH (shard_key = 'buyer');
        CREATE TABLE items (order_id bigint REFERENCES orders, revision int DEFAULT 0)
          WITH (shard_key = 'order_id', parent = 'orders');
        CREATE TABLE stock (id int PRIMARY KEY, quantity int NOT NULL) WITH (shard_key = 'id');
        ALTER TABLE stock ALTER COLUMN quantity SET (escrow = true);
        CREATE TABLE order_log (buyer int) WITH (shard_key = 'buyer');
        CREATE INDEX by_merchant ON orders (merchant, id) WITH (global = true);
        CREATE FUNCTION revise() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN NEW.revision := NEW.revision + 1; RETURN NEW; END';
        CREATE FUNCTION log_order() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO order_log VALUES (NEW.buyer); RETURN NULL; END';
        CREATE TRIGGER revise BEFORE INSERT ON regions FOR EACH ROW EXECUTE FUNCTION revise();
        CREATE TRIGGER revise BEFORE INSERT ON items FOR EACH ROW EXECUTE FUNCTION revise();
        CREATE TRIGGER log_order AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION log_order();
        INSERT INTO regions DEFAULT VALUES;
        INSERT INTO orders (buyer, merchant, region, code) SELECT n, n % 3, 1, n FROM generate_series(1, 60) n;
        INSERT INTO items SELECT id FROM orders
        """);
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    connection.close();
    cluster.close();
  }

  @Test
  void dumpUnderLoadRestoresPlacementAndOneState() throws Exception {
    String dump;
    try (var load = TransferLoad.start(cluster, new Properties())) {
      load.waitForProgress();
      dump = cluster.runPostgresProgram("pg_dump", "", "--clean");
      assertThat(load.getErrors()).isEmpty();
    }
    List<List<String>> placement = queryRows(connection, PLACEMENT_QUERY);
    List<List<String>> content = queryRows(connection, CONTENT_QUERY);

    cluster.runPostgresProgram("psql", dump, "--no-psqlrc", "--set=ON_ERROR_STOP=1");

    assertThat(queryRows(connection, PLACEMENT_QUERY)).isEqualTo(placement);
    assertThat(queryRows(connection, CONTENT_QUERY)).isEqualTo(content);
    assertThat(TransferLoad.checkState(connection)).isPositive();
    assertSqlState(
        "23505", connection, "INSERT INTO orders (buyer, merchant, code) VALUES (99, 0, '1')");
  }

  @Test
  void dumpRestoresAVirtualColumn() throws Exception {
    assumeTrue(connection.getMetaData().getDatabaseMajorVersion() >= 18);
    String columns = "(id int PRIMARY KEY, doubled int GENERATED ALWAYS AS (2 * id) VIRTUAL)";
    executeSql(
        connection,
        "CREATE TABLE sharded_values " + columns + " WITH (shard_key = 'id')",
        "CREATE TABLE home_values " + columns,
        "INSERT INTO sharded_values VALUES (1), (2)",
        "INSERT INTO home_values VALUES (3)");
    try {
      String dump = cluster.runPostgresProgram("pg_dump", "", "--clean", "--table=*_values");
      cluster.runPostgresProgram("psql", dump, "--no-psqlrc", "--set=ON_ERROR_STOP=1");

      assertThat(queryLong(connection, "DELETE FROM sharded_values WHERE id = 2 RETURNING doubled"))
          .isEqualTo(4);
      assertThat(queryLong(connection, "DELETE FROM home_values RETURNING doubled")).isEqualTo(6);
      assertSqlState(
          "0A000", connection, "ALTER TABLE home_values DROP CONSTRAINT home_values_pkey");

      // Other sessions' DDL continues while a restore has not added the key yet.
      executeSql(
          connection,
          "SET check_function_bodies = off",
          "ALTER TABLE home_values DROP CONSTRAINT home_values_pkey",
          "RESET check_function_bodies",
          "ALTER TABLE sharded_values ADD note text");
    } finally {
      executeSql(connection, "DROP TABLE IF EXISTS sharded_values, home_values");
    }
  }

  @Test
  void keylessTableWithAVirtualColumnCannotBeShardedAfterItsRestore() throws SQLException {
    restoreKeylessVirtualTable("");
    try {
      String shardingSql = "ALTER TABLE events SET (shard_key = 'id')";
      assertThatThrownBy(() -> executeSql(connection, shardingSql))
          .hasMessageContaining("a virtual generated column without a primary key");

      executeSql(connection, "ALTER TABLE events ADD PRIMARY KEY (id)", shardingSql);
    } finally {
      executeSql(connection, "DROP TABLE events");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"UPDATE events SET amount = 1", "DELETE FROM events WHERE id = 1"})
  void writeOfAKeylessTableWithAVirtualColumnGetsAHint(String sql) throws SQLException {
    restoreKeylessVirtualTable("WITH (shard_key = 'id')");
    try {
      assertSqlState("0A000", connection, sql);
      assertThatThrownBy(() -> executeSql(connection, sql))
          .hasMessageContainingAll("events", "Add a primary key");
    } finally {
      executeSql(connection, "DROP TABLE events");
    }
  }

  @Test
  void statusHasAHintWhileAKeylessTableWithAVirtualColumnBlocksAMove() throws SQLException {
    restoreKeylessVirtualTable("WITH (shard_key = 'id')");
    try {
      executeSql(connection, "INSERT INTO events (id) SELECT generate_series(1, 5000)");
      String bucket = cluster.getStatus().at("/shards/1/buckets/1").asText();
      cluster.runCommand("bucket", "move", bucket, "--to=shard-0");
      waitUntil(
          "status reports the failed deletion",
          () -> cluster.getStatus().toString().contains("cannot delete the rows"));
      assertThat(cluster.runCommand("status")).contains("events", "Add a primary key");

      executeSql(connection, "ALTER TABLE events ADD PRIMARY KEY (id)");

      waitUntil(
          "shard-1 has deleted the moved rows",
          () -> cluster.getStatus().at("/shards/1/foreign_bucket_count").asInt() == 0);
      assertThat(queryLong(connection, "SELECT count(*) FROM events")).isEqualTo(5000);
    } finally {
      executeSql(connection, "DROP TABLE events");
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/virtual-column-cannot-be-restored.md",
      withExceptions = SQLException.class)
  void restoredKeylessTableWithAVirtualColumnAcceptsDelete() throws SQLException {
    restoreKeylessVirtualTable("");
    try {
      executeSql(connection, "INSERT INTO events (id) VALUES (1)");
      assertThat(queryLong(connection, "DELETE FROM events RETURNING id")).isOne();
    } finally {
      executeSql(connection, "DROP TABLE events");
    }
  }

  /** Creates table {@code events} with the setting of a dump. Skips the test before version 18. */
  private static void restoreKeylessVirtualTable(String options) throws SQLException {
    assumeTrue(connection.getMetaData().getDatabaseMajorVersion() >= 18);
    executeSql(
        connection,
        "SET check_function_bodies = off",
        "CREATE TABLE events (id int NOT NULL, amount int, doubled int GENERATED ALWAYS AS (2 * amount) VIRTUAL) "
            + options,
        "RESET check_function_bodies");
  }

  /**
   * pg_restore starts the indexes of one table in name order, and the primary key waits for a
   * running CREATE INDEX, so {@code by_seller} always precedes {@code sales_pkey}.
   */
  @Test
  void parallelRestoreKeepsAGlobalIndex(@TempDir Path directory) throws Exception {
    String dumpFile = directory.resolve("shop.dump").toString();
    executeSql(
        connection,
        "CREATE SCHEMA shop",
        "CREATE TABLE shop.sales (id bigserial PRIMARY KEY, buyer int NOT NULL, seller int NOT NULL) WITH (shard_key = 'buyer')",
        "CREATE INDEX by_seller ON shop.sales (seller, id) WITH (global = true)");
    try {
      cluster.runPostgresProgram(
          "pg_dump", "", "--format=custom", "--schema=shop", "--file=" + dumpFile);
      executeSql(connection, "DROP SCHEMA shop CASCADE");

      cluster.runPostgresProgram("pg_restore", "", "--jobs=2", dumpFile);

      assertThat(cluster.runPostgresProgram("pg_dump", "", "--schema=shop"))
          .containsPattern("by_seller.*global");
    } finally {
      executeSql(connection, "DROP SCHEMA IF EXISTS shop CASCADE");
    }
  }

  @Test
  void dumpKeepsRevokedPrivilegesAndSequenceColumns() throws Exception {
    String privilegesQuery =
        """
        SELECT has_table_privilege('kiloshard_read_only', 'vault.cards', 'SELECT'),
               has_table_privilege('kiloshard_application', 'vault.cards', 'DELETE'),
               has_table_privilege('kiloshard_application', 'vault.cards', 'INSERT'),
               has_sequence_privilege('kiloshard_application', 'vault.cards_number_seq', 'USAGE'),
               has_schema_privilege('kiloshard_read_only', 'vault', 'USAGE'),
               has_table_privilege('kiloshard_read_only', 'orders', 'SELECT')
        """;
    executeSql(
        connection,
        """
        CREATE SCHEMA vault;
        CREATE TABLE vault.cards (buyer int, number serial, revision int GENERATED ALWAYS AS IDENTITY) WITH (shard_key = 'buyer');
        ALTER TABLE vault.cards ALTER number TYPE bigint, ALTER revision TYPE bigint;
        ALTER SEQUENCE vault.cards_number_seq AS bigint;
        INSERT INTO vault.cards VALUES (1);
        REVOKE ALL ON vault.cards FROM kiloshard_read_only;
        REVOKE DELETE ON vault.cards FROM kiloshard_application;
        REVOKE ALL ON SEQUENCE vault.cards_number_seq FROM kiloshard_application;
        REVOKE ALL ON SCHEMA vault FROM kiloshard_read_only;
        ALTER DEFAULT PRIVILEGES REVOKE SELECT ON SEQUENCES FROM kiloshard_read_only;
        ALTER DEFAULT PRIVILEGES REVOKE USAGE ON SEQUENCES FROM kiloshard_application
        """);
    String dump = cluster.runPostgresProgram("pg_dump", "", "--clean");
    String grantDefaultsSql =
        """
        ALTER DEFAULT PRIVILEGES GRANT SELECT ON SEQUENCES TO kiloshard_read_only;
        ALTER DEFAULT PRIVILEGES GRANT USAGE ON SEQUENCES TO kiloshard_application
        """;
    executeSql(connection, grantDefaultsSql);

    cluster.runPostgresProgram("psql", dump, "--no-psqlrc", "--set=ON_ERROR_STOP=1");

    assertThat(queryRows(connection, privilegesQuery))
        .containsExactly(List.of("f", "f", "t", "f", "f", "t"));
    assertThat(
            queryRows(connection, "INSERT INTO vault.cards VALUES (1) RETURNING number, revision"))
        .containsExactly(List.of("2", "2"));
    executeSql(connection, "CREATE SEQUENCE vault.later");
    assertThat(
            queryString(
                connection,
                "SELECT has_sequence_privilege('kiloshard_read_only', 'vault.later', 'SELECT')"))
        .isEqualTo("f");
    executeSql(connection, "DROP SCHEMA vault CASCADE", grantDefaultsSql);
  }

  @Test
  void dumpWithoutPlacementRestoresOnOnePostgresql() throws Exception {
    String dump =
        cluster.runPostgresProgram(
            "pg_dump",
            "",
            "--inserts",
            "--no-owner",
            "--no-privileges",
            "--dbname="
                + cluster.getUrls().getFirst()
                + "?options=-ckiloshard.show_placement%3Doff");
    try (var postgres = TestPostgres.start();
        Connection plain = postgres.openConnection()) {
      executeSql(plain, dump.replaceAll("(?m)^\\\\.*", ""), "RESET search_path");
      assertThat(queryRows(plain, CONTENT_QUERY)).isEqualTo(queryRows(connection, CONTENT_QUERY));
    }
  }

  @Test
  void dumpedTriggerNotifiesOnOnePostgresqlAndThroughAProxy() throws Exception {
    executeSql(
        connection,
        """
        CREATE SCHEMA news;
        CREATE TABLE news.articles (title text);
        CREATE FUNCTION news.announce() RETURNS trigger LANGUAGE plpgsql
          AS $$ BEGIN NOTIFY news, 'first'; PERFORM pg_notify('news', NEW.title); RETURN NULL; END $$;
        CREATE TRIGGER announce AFTER INSERT ON news.articles FOR EACH ROW EXECUTE FUNCTION news.announce()
        """);
    String dump;
    try {
      dump =
          cluster.runPostgresProgram(
              "pg_dump", "", "--schema=news", "--schema-only", "--no-owner", "--no-privileges");
    } finally {
      executeSql(connection, "DROP SCHEMA news CASCADE");
    }
    try (var postgres = TestPostgres.start();
        Connection plain = postgres.openConnection();
        Connection proxied = cluster.openConnection()) {
      for (Connection target : List.of(plain, proxied)) {
        executeSql(
            target,
            dump.replaceAll("(?m)^\\\\.*", ""),
            "LISTEN news",
            "INSERT INTO news.articles VALUES ('second')",
            "DROP SCHEMA news CASCADE");
        assertThat(target.unwrap(PGConnection.class).getNotifications())
            .extracting(PGNotification::getParameter)
            .containsExactly("first", "second");
      }
    }
  }

  @Test
  void activeRecordCarriesPlacementInTheTableComment() throws SQLException {
    String comment =
        queryString(
            connection,
            """
            SELECT pg_catalog.obj_description(c.oid, 'pg_class') FROM pg_catalog.pg_class c
              LEFT JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace WHERE c.relname = 'items'
            """);
    executeSql(
        connection,
        "CREATE TABLE loaded_items (order_id bigint)",
        "COMMENT ON TABLE loaded_items IS " + SqlText.quoteLiteral("first\n" + comment));
    assertThat(
            queryRows(
                connection,
                "SELECT placement, parent, obj_description('loaded_items'::regclass) FROM kiloshard.tables WHERE table_name = 'loaded_items'"))
        .containsExactly(List.of("child", "public.orders", "first"));
  }

  @Test
  void triggersDoNotFireWhenAShardJoins() throws SQLException {
    List<List<String>> content = queryRows(connection, CONTENT_QUERY);
    assertThat(content).hasSize(60).allSatisfy(row -> assertThat(row).endsWith("1", "1", "1"));
    cluster.runCommand("shard", "add");
    assertThat(queryRows(connection, CONTENT_QUERY)).isEqualTo(content);

    executeSql(
        connection,
        "INSERT INTO orders (buyer, merchant) SELECT n, 0 FROM generate_series(101, 160) n");
    assertThat(queryLong(connection, "SELECT count(*) FROM order_log WHERE buyer > 100"))
        .isEqualTo(60);
  }
}

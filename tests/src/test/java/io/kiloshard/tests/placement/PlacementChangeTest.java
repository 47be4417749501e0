package io.kiloshard.tests.placement;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.queryString;
import static io.kiloshard.tests.placement.PlacementFixture.startStatement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.config.AccessLevel;
import io.kiloshard.core.config.Setting;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** ALTER TABLE ... SET changes the placement of a table with rows, while clients use it. */
class PlacementChangeTest {
  private static final String SHARD_SQL = "ALTER TABLE items SET (shard_key = 'owner')";
  private static final String SUCCESS = "success";

  private static TestCluster cluster;
  private static PlacementFixture fixture;
  private Connection connection;
  private Connection migration;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.builder()
            .withShards(3)
            .withProxies(2)
            .withUser("shop", "shop-password", AccessLevel.APPLICATION)
            .withSetting(Setting.MOVE_CHUNK_MILLIS, 100)
            .withSetting(Setting.MOVE_TARGET_CPU_PERCENT, 100)
            .start();
    fixture = new PlacementFixture(cluster);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createTable() throws SQLException {
    connection = cluster.openConnection(0);
    migration = cluster.openConnection(1);
    executeSql(
        connection,
        "CREATE TABLE items (id int PRIMARY KEY, owner int)",
        "INSERT INTO items SELECT n, n % 50 FROM generate_series(1, 2000) n");
  }

  @AfterEach
  void dropTables() throws SQLException {
    migration.close();
    connection.close();
    fixture.resumeCopy();
    fixture.waitForEnd();
    assertThat(fixture.countCopies()).isZero();
    try (Connection other = cluster.openConnection()) {
      executeSql(other, "DROP TABLE IF EXISTS items, orders, other, regions CASCADE");
    }
  }

  @Test
  void keepsConcurrentWritesThroughEachKindOfChange() throws Exception {
    try (var writers = new OrderWriters(cluster, "")) {
      for (String option : List.of("shard_key=buyer", "shard_key=seller", "reference=true")) {
        CompletableFuture<String> change =
            fixture.startHeldChange(migration, "ALTER TABLE orders SET (" + option + ")");
        writers.waitForWrites();
        fixture.resumeCopy();
        assertThat(change.get()).isEqualTo(SUCCESS);
        assertThat(fixture.getOptions("orders")).isEqualTo("{" + option + "}");
        writers.waitForWrites();
      }
      writers.checkRows();
      // As for any schema change, see docs/isolation.md.
      assertThat(writers.getErrors()).allMatch(error -> error.getSQLState().equals("40001"));
      assertThat(cluster.queryShards("SELECT count(*) FROM orders"))
          .containsOnly(List.of("" + OrderWriters.ROW_COUNT));
    }
  }

  @Test
  void keepsEveryClaimOfAGlobalKeyUnderWrites() throws Exception {
    try (var writers = new OrderWriters(cluster, "WITH (shard_key = 'buyer')")) {
      CompletableFuture<String> change =
          fixture.startHeldChange(migration, "ALTER TABLE orders SET (shard_key = 'seller')");
      writers.waitForWrites();
      fixture.resumeCopy();
      assertThat(change.get()).isEqualTo(SUCCESS);
      writers.checkRows();
    }
  }

  @Test
  void followsTheChangesOfATableWithoutAKey() throws Exception {
    executeSql(
        connection,
        "CREATE TABLE other (owner text, note jsonb, size point)",
        "INSERT INTO other SELECT n % 7, '[1]', '(1,2)' FROM generate_series(1, 2100) n");
    CompletableFuture<String> change =
        fixture.startHeldChange(migration, "ALTER TABLE other SET (shard_key = 'owner')");
    executeSql(
        connection,
        "DELETE FROM other WHERE owner = '1'",
        "UPDATE other SET owner = '3', note = NULL WHERE owner = '2'");
    fixture.resumeCopy();

    assertThat(change.get()).isEqualTo(SUCCESS);
    assertThat(queryRows(connection, "SELECT count(*), count(note) FROM other WHERE owner = '3'"))
        .containsExactly(List.of("600", "300"));
    assertThat(queryLong(connection, "SELECT count(*) FROM other")).isEqualTo(1800);
  }

  @Test
  void followsABulkWriteThatNeedsSeveralConditions() throws Exception {
    CompletableFuture<String> change = fixture.startHeldChange(migration, SHARD_SQL);
    executeSql(
        connection,
        "INSERT INTO items SELECT n, 1 FROM generate_series(2001, 30000) n",
        "UPDATE items SET owner = id % 1000");
    fixture.resumeCopy();

    assertThat(change.get()).isEqualTo(SUCCESS);
    assertThat(queryRows(connection, "SELECT count(*), sum(owner) FROM items"))
        .containsExactly(List.of("30000", "14985000"));
    assertThat(queryLong(connection, "SELECT owner FROM items WHERE id = 29777")).isEqualTo(777);
  }

  @Test
  void keepsTheDefinitionAndTheValues() throws Exception {
    executeSql(
        connection,
        "CREATE TABLE regions (id int PRIMARY KEY) WITH (reference = true)",
        "INSERT INTO regions VALUES (1)",
        """
        CREATE TABLE other (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, gone text, "Ow?ner" int NOT NULL,
          region int DEFAULT 1 REFERENCES regions, email text COLLATE "C", body text, page xml, tags jsonb,
          doubled int GENERATED ALWAYS AS ("Ow?ner" * 2) STORED) WITH (fillfactor = 70)""",
        "ALTER TABLE other DROP gone, ALTER body SET STORAGE EXTERNAL",
        "CREATE UNIQUE INDEX ON other (lower(email)) WHERE tags ? 'a'",
        "CREATE INDEX ON other USING gin (tags)",
        "CREATE INDEX ON other (\"Ow?ner\" DESC) INCLUDE (region)",
        """
        INSERT INTO other ("Ow?ner", email, body, page, tags)
        SELECT n % 9, 'User' || n, repeat(E'\\t\\\\' || n, 3000), '<?xml version="1.0"?><a/>', '{"a": 1}'
          FROM generate_series(1, 40) n""",
        "ALTER TABLE other ADD late int DEFAULT 7, ADD CHECK (\"Ow?ner\" > 3) NOT VALID",
        "CREATE VIEW other_view AS SELECT id FROM other",
        "CREATE OR REPLACE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.late = 8; RETURN NEW; END'",
        "CREATE TRIGGER mark BEFORE INSERT ON other FOR EACH ROW EXECUTE FUNCTION mark()",
        "REVOKE DELETE ON other FROM kiloshard_application");
    String rowsSql = "SELECT * FROM other ORDER BY id";
    List<List<String>> rows = queryRows(connection, rowsSql);
    String description = cluster.runPostgresProgram("psql", "\\d other\n\\dp other");

    executeSql(migration, "ALTER TABLE other SET (shard_key = 'Ow?ner')");

    assertThat(fixture.getOptions("other")).isEqualTo("{shard_key=Ow?ner,keep_ids=true}");
    assertThat(queryRows(connection, rowsSql)).isEqualTo(rows);
    assertThat(cluster.runPostgresProgram("psql", "\\d other\n\\dp other")).isEqualTo(description);
    assertThat(cluster.queryShards("SELECT count(*) FROM other")).doesNotContain(List.of("40"));
    assertThat(queryString(connection, "SELECT email FROM other WHERE id = 17"))
        .isEqualTo("User17");
    String insertSql =
        "INSERT INTO other (\"Ow?ner\", email, tags) VALUES (77, '%s', '{\"a\": 2}')";
    assertSqlState("23505", connection, insertSql.formatted("USER17"));
    assertThat(queryLong(connection, insertSql.formatted("new") + " RETURNING late")).isEqualTo(8);
    assertThat(queryLong(connection, "SELECT count(DISTINCT id) FROM other_view")).isEqualTo(41);
    assertSqlState("23503", connection, "DELETE FROM regions");
    for (int index = 0; index < 3; index++) {
      try (Connection shard = cluster.openShardConnection("shard-" + index)) {
        executeSql(shard, "BEGIN", "CREATE EXTENSION amcheck SCHEMA public");
        assertThat(
                queryRows(
                    shard,
                    "SELECT * FROM public.verify_heapam('public.other', check_toast => true)"))
            .isEmpty();
        executeSql(
            shard, "SELECT public.bt_index_parent_check('public.other_pkey', true)", "ROLLBACK");
      }
    }
    executeSql(connection, "VACUUM FULL other", "DELETE FROM other WHERE email = 'new'");
    assertThat(queryRows(connection, rowsSql)).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE items SET owner = NULL WHERE id = 1999     | contains null values
          CREATE TABLE other (item int REFERENCES items)    | a foreign key from [item]
          ALTER TABLE items ALTER owner TYPE numeric        | a shard key of type numeric
          ALTER TABLE items ADD UNIQUE (id) DEFERRABLE      | is deferrable
          ALTER TABLE items RENAME owner TO holder          | does not exist
          BEGIN                                             | in a transaction block
          """)
  void refusesWhatThePlacementCannotKeep(String setupSql, String message) throws SQLException {
    executeSql(migration, setupSql);

    assertThatThrownBy(() -> executeSql(migration, SHARD_SQL)).hasMessageContaining(message);

    executeSql(migration, "ROLLBACK");
    assertUnchanged();
  }

  @Test
  void refusesAParentAndKeepsAChildWithItsParent() throws SQLException {
    executeSql(
        connection,
        "CREATE TABLE orders (id bigserial PRIMARY KEY, buyer int, seller int) WITH (shard_key = 'buyer')",
        "INSERT INTO orders (buyer, seller) SELECT n, n FROM generate_series(1, 30) n",
        "CREATE TABLE other (order_id bigint)",
        "INSERT INTO other SELECT id FROM orders",
        "ALTER TABLE other SET (shard_key = 'order_id', parent = 'orders')",
        "ALTER TABLE other ADD FOREIGN KEY (order_id) REFERENCES orders");

    assertThatThrownBy(
            () -> executeSql(connection, "ALTER TABLE orders SET (shard_key = 'seller')"))
        .hasMessageContaining("has the child table");
    assertThat(queryLong(connection, "SELECT count(*) FROM other")).isEqualTo(30);
  }

  @Test
  void keepsTheShardKeyIfTheOptionsNameNoPlacement() throws SQLException {
    executeSql(
        connection,
        "CREATE TABLE other (id int) WITH (shard_key = 'id')",
        "INSERT INTO other VALUES (1)");

    assertSqlState("22023", connection, "ALTER TABLE other SET (keep_ids = false)");

    assertThat(fixture.getOptions("other")).isEqualTo("{shard_key=id}");
  }

  @Test
  void copiesALargeRowToEveryShardWithinTheControllersHeap() throws SQLException {
    executeSql(
        connection,
        "CREATE TABLE other (id int PRIMARY KEY, body bytea)",
        "INSERT INTO other VALUES (1, convert_to(repeat('x', 45000000), 'UTF8'))");

    executeSql(
        migration, "SET statement_timeout = '90s'", "ALTER TABLE other SET (reference = true)");

    assertThat(cluster.queryShards("SELECT length(body) FROM other"))
        .hasSize(3)
        .containsOnly(List.of("45000000"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          text   | repeat('x', 105000000)
          text[] | array_fill(repeat('x', 1000000), ARRAY[105])
          """)
  void refusesARowThatExceedsTheSizeLimit(String type, String value) throws SQLException {
    executeSql(
        connection,
        "ALTER TABLE items ADD body " + type,
        "UPDATE items SET body = %s WHERE id = 7".formatted(value));

    assertSqlState("54000", migration, SHARD_SQL);

    assertUnchanged();
  }

  @Test
  void sendsTheNoticeOfAWaitWhileTheStatementRuns() throws Exception {
    CompletableFuture<String> change = fixture.startHeldChange(migration, SHARD_SQL);
    executeAfterHeldChange("ALTER TABLE items ADD note text");
    assertThat(change.get()).isEqualTo(SUCCESS);
  }

  @Test
  void restoresTheFormerPlacementAfterARunningChange() throws Exception {
    CompletableFuture<String> change = fixture.startHeldChange(migration, SHARD_SQL);
    executeAfterHeldChange("ALTER TABLE items SET (reference = false)");
    assertThat(change.get()).isEqualTo(SUCCESS);
    assertThat(fixture.getOptions("items")).isEqualTo("{}");
    assertThat(queryLong(connection, "SELECT sum(id) FROM items")).isEqualTo(2_001_000);
  }

  /** Resumes the held change once {@code sql} has the notice that it waits for it. */
  private void executeAfterHeldChange(String sql) throws Exception {
    try (Statement statement = connection.createStatement()) {
      var resume =
          CompletableFuture.runAsync(
              () -> {
                try {
                  waitUntil("the notice arrives", () -> statement.getWarnings() != null);
                } finally {
                  fixture.resumeCopy();
                }
              },
              Thread::startVirtualThread);
      statement.execute(sql);
      resume.get();
      assertThat(statement.getWarnings().getMessage()).contains("wait for its placement change");
    }
  }

  @Test
  void refusesAnApplicationUser() throws SQLException {
    var credentials = new Properties();
    credentials.setProperty("user", "shop");
    credentials.setProperty("password", "shop-password");
    try (Connection application = cluster.openConnection(0, credentials)) {
      assertSqlState("42501", application, SHARD_SQL);
    }
    assertUnchanged();
  }

  @Test
  void cancellationLeavesTheTableAsItWas() throws Exception {
    CompletableFuture<String> change = fixture.startHeldChange(migration, SHARD_SQL);
    assertThat(cluster.runCommand("status")).containsPattern("items +shard_key = 'owner' +COPYING");
    assertThat(cluster.runPostgresProgram("pg_dump", "", "--schema-only"))
        .doesNotContain("placement");
    migration.unwrap(PGConnection.class).cancelQuery();
    assertThat(change.get()).isEqualTo("57014");
    assertUnchanged();

    change = fixture.startHeldChange(migration, SHARD_SQL);
    cluster.runCommand("placement", "cancel", "items");
    assertThat(change.get()).isEqualTo("57014");
    assertUnchanged();
  }

  @Test
  void outlastsItsClientAndMakesSchemaChangesWait() throws Exception {
    CompletableFuture<String> change = fixture.startHeldChange(migration, SHARD_SQL);
    migration.abort(Runnable::run);
    assertThat(change.get()).startsWith("08");

    executeSql(connection, "CREATE TABLE other (items int)", "SET lock_timeout = 100");
    assertThatThrownBy(() -> executeSql(connection, "ALTER TABLE items ADD note text"))
        .hasMessageContaining("wait for its placement change");
    executeSql(connection, "RESET lock_timeout");
    CompletableFuture<String> addition =
        startStatement(connection, "ALTER TABLE items ADD note text");
    fixture.resumeCopy();

    assertThat(addition.get()).isEqualTo(SUCCESS);
    assertThat(fixture.getOptions("items")).isEqualTo("{shard_key=owner}");
  }

  @Test
  void keepsAWriteUnderAnotherSchemaName() throws Exception {
    executeSql(
        connection,
        "CREATE SCHEMA shop",
        "ALTER TABLE items SET SCHEMA shop",
        "BEGIN",
        "LOCK shop.items IN ACCESS SHARE MODE");
    CompletableFuture<String> change =
        startStatement(migration, "ALTER TABLE shop.items SET (shard_key = 'owner')");
    fixture.waitForJob("is verified", job -> job.path("phase").asText().equals("CUTOVER"));
    executeSql(
        connection,
        "ALTER SCHEMA shop RENAME TO store",
        "DELETE FROM store.items WHERE id > 10",
        "ALTER SCHEMA store RENAME TO shop",
        "COMMIT");

    assertThat(change.get()).isEqualTo(SUCCESS);
    assertThat(queryLong(connection, "SELECT sum(id) FROM shop.items")).isEqualTo(55);
    executeSql(connection, "DROP SCHEMA shop CASCADE");
  }

  @Test
  void startsAgainAfterARewrite() throws Exception {
    CompletableFuture<String> change = fixture.startHeldChange(migration, SHARD_SQL);
    executeSql(connection, "DELETE FROM items WHERE id % 2 = 0", "VACUUM FULL items");
    fixture.resumeCopy();

    assertThat(change.get()).isEqualTo(SUCCESS);
    assertThat(queryLong(connection, "SELECT sum(id) FROM items")).isEqualTo(1_000_000);
  }

  @Test
  void excludesBucketMovesAndObeysTheirPause() throws Exception {
    CompletableFuture<String> change = fixture.startHeldChange(migration, SHARD_SQL);
    CompletableFuture<String> move =
        CompletableFuture.supplyAsync(
            () -> cluster.runCommand("bucket", "move", "0", "--to", "shard-2"),
            Thread::startVirtualThread);
    waitUntil(
        "the move waits",
        () -> cluster.runCommand("status").contains("moves wait for the placement change"));
    fixture.resumeCopy();
    assertThat(change.get()).isEqualTo(SUCCESS);
    move.get();

    cluster.runCommand("moves", "pause");
    try (Statement statement = migration.createStatement()) {
      var resume =
          CompletableFuture.runAsync(
              () -> {
                fixture.waitForJob("waits", job -> job.path("wait_reason").isTextual());
                cluster.runCommand("moves", "resume");
              },
              Thread::startVirtualThread);
      statement.execute("ALTER TABLE items SET (shard_key = 'id')");
      resume.get();
    }
    assertThat(queryLong(connection, "SELECT sum(id) FROM items")).isEqualTo(2_001_000);
    assertThat(queryLong(connection, "SELECT owner FROM items WHERE id = 77")).isEqualTo(27);
  }

  @Test
  void waitsForACursorAndKeepsPreparedStatements() throws Exception {
    executeSql(
        connection,
        "PREPARE find (int) AS SELECT owner FROM items WHERE id = $1",
        "EXECUTE find (1)",
        "BEGIN",
        "DECLARE rows CURSOR FOR SELECT id, repeat('x', 5000) FROM items",
        "FETCH 1 FROM rows");
    CompletableFuture<String> change = startStatement(migration, SHARD_SQL);
    fixture.waitForJob("waits", job -> job.path("wait_reason").asText().contains("cursor"));
    try (Connection writer = cluster.openConnection()) {
      executeSql(writer, "INSERT INTO items VALUES (2001, 1)");
    }
    assertThat(queryRows(connection, "FETCH ALL FROM rows")).hasSize(1999);
    executeSql(connection, "COMMIT");

    assertThat(change.get()).isEqualTo(SUCCESS);
    assertThat(queryLong(connection, "EXECUTE find (2001)")).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({
    "REPEATABLE READ, shard_key = 'owner', SELECT count(*) FROM items",
    "REPEATABLE READ, shard_key = 'owner', SELECT owner FROM items WHERE id = 5",
    "REPEATABLE READ, reference = true, SELECT count(*) FROM items",
    "SERIALIZABLE, reference = true, SELECT count(*) FROM items"
  })
  void failsAnOlderSnapshotOnlyForTheChangedTable(String level, String option, String query)
      throws SQLException {
    executeSql(connection, "CREATE TABLE other (id int)", "BEGIN ISOLATION LEVEL " + level);
    assertThat(queryLong(connection, "SELECT count(*) FROM other")).isZero();

    executeSql(migration, "ALTER TABLE items SET (" + option + ")", "INSERT INTO other VALUES (1)");

    assertThat(queryLong(connection, "SELECT count(*) FROM other")).isZero();
    assertSqlState("40001", connection, query);
    executeSql(connection, "ROLLBACK", "BEGIN ISOLATION LEVEL " + level);
    assertThat(queryLong(connection, query)).isIn(5L, 2000L);
  }

  private void assertUnchanged() throws SQLException {
    assertThat(fixture.getOptions("items")).isEqualTo("{}");
    assertThat(queryLong(connection, "SELECT sum(id) FROM items")).isEqualTo(2_001_000);
    assertThat(fixture.countCopies()).isZero();
  }
}

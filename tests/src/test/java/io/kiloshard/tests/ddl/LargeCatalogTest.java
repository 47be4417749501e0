package io.kiloshard.tests.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.catalog.CatalogDelta;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Checks the schema changes that read and store only a part of a catalog with many tables. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LargeCatalogTest {
  private static final String READ_TABLES = "SELECT kiloshard.read_catalog(0)::jsonb -> 'tables'";

  private final TestCluster cluster =
      TestCluster.builder().withShards(2).withAgents(1).withProxies(2).start();
  private final Connection connection;

  LargeCatalogTest() throws SQLException {
    connection = cluster.openConnection(0);
    var sql = new StringBuilder("CREATE SCHEMA unrelated");
    for (int number = 0; number < CatalogDelta.MIN_TABLE_COUNT; number++) {
      sql.append(" CREATE TABLE table_%d (id int)".formatted(number));
    }
    Sql.executeSql(connection, sql.toString());
  }

  @AfterAll
  void stopCluster() throws SQLException {
    try (cluster) {
      connection.close();
    }
  }

  @Test
  void partialReadGivesTheCatalogOfACompleteOne() throws SQLException {
    assertCompleteCatalogs(
        "CREATE TABLE buyers (id bigserial PRIMARY KEY, tenant int) WITH (shard_key = 'tenant')",
        """
            CREATE TABLE orders (buyer bigint REFERENCES buyers ON DELETE CASCADE, day int, merchant int NOT NULL, PRIMARY KEY (buyer, day))
              PARTITION BY RANGE (day) WITH (shard_key = 'buyer', parent = 'buyers')""",
        "CREATE TABLE early PARTITION OF orders FOR VALUES FROM (0) TO (9)",
        "CREATE INDEX by_merchant ON orders (merchant, day) WITH (global = true)",
        "CREATE UNIQUE INDEX by_day ON orders (merchant, day)",
        "CREATE TABLE items (buyer bigint, day int, FOREIGN KEY (buyer, day) REFERENCES orders) WITH (shard_key = 'buyer', parent = 'buyers')",
        "CREATE TABLE late PARTITION OF orders FOR VALUES FROM (9) TO (19)",
        "ALTER TABLE buyers RENAME TO customers",
        "ALTER TABLE orders RENAME day TO hour",
        "ALTER INDEX by_merchant RENAME TO by_seller",
        "CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'",
        "CREATE TRIGGER skip_row BEFORE INSERT ON late FOR EACH ROW EXECUTE FUNCTION skip_row()",
        "ALTER TABLE customers ADD note text",
        "ALTER TABLE orders DETACH PARTITION late",
        "BEGIN; CREATE TABLE brief (id int); SAVEPOINT s; DROP TABLE late; ROLLBACK TO s; DROP TABLE brief; COMMIT",
        "ALTER TABLE orders DETACH PARTITION early",
        "DROP TABLE items, orders");
  }

  @Test
  void renameReachesTheDefaultsAndChecksThatNameTheRelation() throws SQLException {
    assertCompleteCatalogs(
        "CREATE TABLE sources (id int)",
        "CREATE TABLE labels (id int PRIMARY KEY, label text DEFAULT 'sources'::regclass::text) WITH (reference = true)",
        "CREATE TABLE codes (id int, code text UNIQUE CHECK (code <> 'labels'::regclass::text)) WITH (shard_key = 'id')",
        "ALTER TABLE sources RENAME TO origins",
        "ALTER TABLE labels RENAME TO titles");
  }

  @Test
  void renameReachesTheColumnsOfTheRowType() throws SQLException {
    assertCompleteCatalogs(
        "CREATE VIEW point_view AS SELECT 1 AS x",
        "CREATE TABLE shapes (corner point_view)",
        "ALTER TABLE point_view RENAME TO corner_view",
        "CREATE TABLE edges (x int)",
        "ALTER TABLE shapes ADD sides edges[]",
        "ALTER INDEX edges RENAME TO segments",
        // Any ALTER TABLE reads all tables while a column has the row type of a table.
        "DROP TABLE shapes");
  }

  @Test
  void foreignKeyOfANewPartitionReachesTheOtherPartitions() throws SQLException {
    assertCompleteCatalogs(
        "CREATE TABLE nodes (id int PRIMARY KEY, parent_id int) PARTITION BY RANGE (id)",
        "CREATE TABLE roots PARTITION OF nodes FOR VALUES FROM (0) TO (9)",
        "CREATE TABLE leaves PARTITION OF nodes (FOREIGN KEY (parent_id) REFERENCES nodes ON DELETE CASCADE) DEFAULT");
  }

  @Test
  void changeOfOneTableStoresNoOther() throws SQLException {
    Sql.executeSql(connection, "CREATE TABLE single (id int)", "ALTER TABLE single ADD note text");

    assertThat(
            cluster.queryShards(
                "SELECT jsonb_path_query_array(document::jsonb, '$.tables[*].name.name') FROM kiloshard.catalog"))
        .containsOnly(List.of("[\"single\"]"));
  }

  @Test
  void otherProxyRestartedAgentAndNewShardGetAllTables() throws SQLException, IOException {
    try (Connection other = cluster.openConnection(1)) {
      Sql.executeSql(connection, "CREATE TABLE replaced (id int)");
      Sql.executeSql(other, "INSERT INTO replaced VALUES (1)");
      Sql.executeSql(
          connection,
          "DROP TABLE replaced",
          "CREATE TABLE visits (id int) WITH (shard_key = 'id')",
          "CREATE TABLE unrelated.replaced (id int) WITH (shard_key = 'id')");
      Sql.executeSql(
          other,
          "SET search_path = public, unrelated",
          "INSERT INTO replaced SELECT generate_series(1, 100)");
      cluster.killNode("agent-0");
      cluster.waitUntilReady();
      cluster.runCommand("shard", "add");
      Sql.executeSql(
          connection,
          "INSERT INTO visits SELECT id FROM unrelated.replaced",
          "DROP TABLE unrelated.replaced");

      assertThat(Sql.queryLong(other, "SELECT count(*) FROM visits")).isEqualTo(100);
      assertThat(
              Sql.queryRows(
                  other,
                  "SELECT table_name FROM kiloshard.tables WHERE table_name IN ('visits', 'replaced')"))
          .containsExactly(List.of("visits"));
    }
  }

  /** Asserts that each of {@code changes} stores the tables that a complete read gives. */
  private void assertCompleteCatalogs(String... changes) throws SQLException {
    for (String change : changes) {
      Sql.executeSql(connection, change);
      List<List<String>> tables = cluster.queryShards(READ_TABLES);
      // A REVOKE may change anything, and so reads all tables.
      Sql.executeSql(connection, "REVOKE ALL ON unrelated.table_0 FROM PUBLIC");
      assertThat(cluster.queryShards(READ_TABLES))
          .as(change)
          .isEqualTo(tables)
          .containsOnly(tables.getFirst());
    }
  }
}

package io.kiloshard.tests.move;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.testing.TestPostgres;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Every table kind keeps its rows, while they are written, as one shard joins and another leaves.
 */
class TableKindsMoveTest {
  private static final List<String> SCHEMA =
      List.of(
          "CREATE SCHEMA shop",
          "SET search_path = shop",
          "CREATE TYPE grade AS ENUM ('low')",
          "ALTER TYPE grade ADD VALUE 'high'",
          "CREATE TABLE regions (id serial PRIMARY KEY, parent int REFERENCES regions, tags text[], twice int GENERATED ALWAYS AS (id * 2) STORED) WITH (reference = true)",
          "CREATE TABLE carts (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, buyer text, region int REFERENCES regions, grades grade[], body text, revision int DEFAULT 0) WITH (shard_key = 'buyer')",
          "ALTER TABLE carts ALTER body SET STORAGE EXTERNAL",
          "CREATE TABLE items (cart bigint REFERENCES carts ON DELETE CASCADE, line int, code int GENERATED ALWAYS AS (-line) STORED, PRIMARY KEY (cart, code)) WITH (shard_key = 'cart', parent = 'carts')",
          "CREATE TABLE \"Key less\" (device uuid, payload json, flag boolean, ratio float8, seen timestamptz, padded char(4), half float8 GENERATED ALWAYS AS (ratio / 2) STORED) WITH (shard_key = 'device')",
          "CREATE TABLE notes (id serial PRIMARY KEY, body bytea)",
          "CREATE EXTENSION ltree",
          "CREATE EXTENSION btree_gist",
          "CREATE TYPE slot AS (aisle int, level int)",
          "CREATE TABLE shelves (store int, path ltree, slot slot, days int4range, PRIMARY KEY (store, path, slot), EXCLUDE USING gist (store WITH =, days WITH &&)) WITH (shard_key = 'store')",
          "CREATE INDEX CONCURRENTLY ON carts (buyer)",
          "INSERT INTO regions (parent, tags) VALUES (2, '{\"a,b\",NULL}'), (1, NULL)");

  private static final List<String> QUERIES =
      List.of(
          "SELECT * FROM regions",
          "SELECT buyer, region, grades, md5(body), revision FROM carts",
          "SELECT buyer, line FROM carts JOIN items ON cart = id",
          "SELECT count(*) FROM items",
          "SELECT * FROM \"Key less\"",
          "SELECT * FROM shelves",
          "SELECT * FROM notes");

  @Test
  void matchesOnePostgresAfterAddingAndRemovingShards() throws Exception {
    try (TestCluster cluster = TestCluster.builder().withShards(2).start();
        TestPostgres server = TestPostgres.start();
        Connection actual = cluster.openConnection();
        Connection expected = server.openConnection()) {
      for (String sql : SCHEMA) {
        Sql.executeSql(actual, sql);
        Sql.executeSql(expected, sql.replaceAll(" WITH \\(.*", ""));
      }
      int round = 0;
      while (round < 100) {
        writeRound(round++, actual, expected);
      }
      CompletableFuture<Void> resharding =
          CompletableFuture.runAsync(
              () -> {
                cluster.runCommand("shard", "add");
                cluster.runCommand("shard", "remove", "shard-0");
              });
      while (!resharding.isDone()) {
        writeRound(round++, actual, expected);
      }
      resharding.join();
      writeRound(round, actual, expected);
      for (Connection connection : List.of(actual, expected)) {
        Sql.executeSql(
            connection,
            "INSERT INTO regions (parent) VALUES (1)",
            "ALTER TABLE notes ADD extra int");
      }

      for (String sql : QUERIES) {
        assertThat(readSortedRows(actual, sql)).as(sql).isEqualTo(readSortedRows(expected, sql));
      }
      cluster.runCommand("rebalance", "--by", "count");
      for (JsonNode shard : cluster.getStatus().get("shards")) {
        assertThat(shard.get("buckets")).hasSize(Buckets.COUNT / 2);
      }
    }
  }

  private static List<String> readSortedRows(Connection connection, String sql)
      throws SQLException {
    return Sql.queryRows(connection, sql).stream().map(List::toString).sorted().toList();
  }

  private static void writeRound(int round, Connection... connections) throws SQLException {
    String buyer = formatBuyer(round);
    var device = new UUID(0, round % 50);
    for (Connection connection : connections) {
      long cart =
          Sql.queryLong(
              connection,
              "INSERT INTO carts (buyer, region, grades, body) VALUES (?, 1, '{high}', ?) RETURNING id",
              buyer,
              buyer.repeat(500));
      Sql.executeUpdate(connection, "INSERT INTO items VALUES (?, 1), (?, 2)", cart, cart);
      Sql.executeUpdate(connection, "UPDATE items SET line = 3 WHERE cart = ? AND line = 2", cart);
      Sql.executeUpdate(
          connection,
          "UPDATE carts SET revision = revision + 1 WHERE buyer = ?",
          formatBuyer(round / 2));
      Sql.executeUpdate(connection, "DELETE FROM carts WHERE buyer = ?", formatBuyer(round / 5));
      for (int copyIndex = 0; copyIndex < 2; copyIndex++) {
        Sql.executeUpdate(
            connection,
            "INSERT INTO \"Key less\" VALUES (?, '{\"a\": 1}', true, NULL, '2026-01-01 00:00:00.5Z', 'x')",
            device);
      }
      Sql.executeUpdate(
          connection,
          "UPDATE \"Key less\" SET ratio = coalesce(ratio, 0) + 0.1 WHERE device = ?",
          device);
      Sql.executeUpdate(
          connection, "DELETE FROM \"Key less\" WHERE device = ? AND ratio > 0.35", device);
      Sql.executeUpdate(
          connection, "INSERT INTO shelves VALUES (?, 'a.b', '(1,)', '[1,2)')", round);
      Sql.executeUpdate(
          connection, "UPDATE shelves SET days = int4range(1, ? + 2) WHERE store < 20", round);
      Sql.executeUpdate(connection, "INSERT INTO notes (body) VALUES ('\\x005c27')");
    }
  }

  private static String formatBuyer(int round) {
    return "O'Neil\\\t订单;" + round;
  }
}

package io.kiloshard.tests.lifecycle;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.executeUpdate;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.queryString;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.core.config.DatabaseLocale;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Takes one replicated cluster through the locales that a user can have, in order. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LocaleTest {
  private static final String LETTERS = "aAbBeéÉzZßøİı_ -1订";
  private static final String XML_TEXT = "<?xml version=\"1.0\"?><a/>";
  private static final List<String> ORDERED_QUERIES =
      List.of(
          "SELECT name FROM %s ORDER BY name",
          "SELECT name FROM %s WHERE team = 1 ORDER BY name DESC LIMIT 20",
          "SELECT name FROM %s WHERE team = 1 AND name > 'b' ORDER BY name LIMIT 20",
          "SELECT name FROM %s ORDER BY name LIMIT 10 OFFSET 250",
          "SELECT name FROM %s ORDER BY name::varchar COLLATE \"C\" LIMIT 50",
          "SELECT name::char(9) FROM %s ORDER BY 1 LIMIT 50",
          "SELECT min(name), max(name), count(DISTINCT lower(name)) FROM %s",
          "SELECT upper(left(name, 1)), count(*) FROM %s GROUP BY 1 ORDER BY 1");

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster =
        TestCluster.builder().withShards(2).withAgents(1).withProxies(1).withStandbys(1).start();
    var random = new Random(17);
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          """
          CREATE TABLE people (id int PRIMARY KEY, team int NOT NULL, name text NOT NULL,
            folded text GENERATED ALWAYS AS (lower(name)) STORED) WITH (shard_key = 'id')""",
          "CREATE INDEX ON people (team, name)",
          "INSERT INTO people VALUES (0, 0, 'Émile')");
      for (int id = 1; id <= 300; id++) {
        String name =
            random
                .ints(4, 0, LETTERS.length())
                .mapToObj(index -> LETTERS.substring(index, index + 1))
                .collect(joining());
        executeUpdate(connection, "INSERT INTO people VALUES (?, ?, ?)", id, id % 2, name + id);
      }
      executeSql(
          connection,
          "CREATE TABLE unsharded (team int, name text)",
          "INSERT INTO unsharded SELECT team, name FROM people",
          "CREATE EXTENSION citext",
          "CREATE TYPE mood AS ENUM ('calm')",
          "CREATE FUNCTION get_superuser(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN session_user = ''kiloshard_admin''; END'",
          """
          CREATE TABLE samples (id int PRIMARY KEY, number serial, invoice xml, login citext, mood mood,
            is_superuser bool GENERATED ALWAYS AS (get_superuser(id)) STORED) PARTITION BY HASH (id) WITH (shard_key = 'id')""",
          "CREATE TABLE all_samples PARTITION OF samples FOR VALUES WITH (MODULUS 1, REMAINDER 0)",
          "REVOKE SELECT ON samples FROM kiloshard_read_only",
          "INSERT INTO samples (id, invoice, login, mood) VALUES (1, '"
              + XML_TEXT
              + "', 'Ann', 'calm')");
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  @Order(1)
  void newClusterHasUnicodeCaseRules() throws SQLException {
    checkAnswers(1);
    checkLocaleOfAllNodes(DatabaseLocale.DEFAULT);
  }

  @Test
  @Order(2)
  void addedShardTakesTheLocaleOfAClusterThatConfiguresNone() throws Exception {
    cluster.runCommand("locale", "set", "--locale=C");
    ConfigFile.writeConfig(cluster.getConfigFile(), cluster.getConfig().withLocale(null));

    cluster.runCommand("shard", "add");

    checkAnswers(0);
    checkLocaleOfAllNodes(new DatabaseLocale("C", "C", null, null));
    try (Connection connection = cluster.openConnection()) {
      executeSql(connection, "INSERT INTO samples (id, login, mood) VALUES (2, 'ANN', 'calm')");
      assertThat(
              queryRows(
                  connection,
                  "SELECT number, concat(invoice::text), is_superuser FROM samples WHERE login = 'ann' AND mood = 'calm' ORDER BY mood, id"))
          .containsExactly(List.of("1", XML_TEXT, "f"), List.of("2", "", "f"));
      assertThat(
              queryString(
                  connection,
                  "SELECT has_table_privilege('kiloshard_read_only', 'samples', 'SELECT')"))
          .isEqualTo("f");
      executeSql(connection, "DROP EXTENSION citext CASCADE");
    }
  }

  @Test
  @Order(3)
  void changeThatViolatesAConstraintChangesNoShard() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "CREATE TABLE logins (name text)",
          "CREATE UNIQUE INDEX ON logins (lower(name))",
          "INSERT INTO logins VALUES ('é'), ('É')");
    }

    assertThat(cluster.tryCommand("locale", "set", "--icu-locale=en-US").errorOutput())
        .contains("no shard was changed", "logins_lower_idx");

    checkAnswers(0);
    checkLocaleOfAllNodes(new DatabaseLocale("C", "C", null, null));
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "DROP TABLE logins",
          "CREATE UNIQUE INDEX folded_name ON people (lower(name))",
          "CREATE INDEX by_team ON people (team, id) INCLUDE (folded) WITH (global = true)");
    }

    assertThat(cluster.tryCommand("locale", "set", "--icu-locale=en-US").errorOutput())
        .contains("no shard was changed", "folded_name", "by_team");

    cluster.waitUntilReady();
    try (Connection connection = cluster.openConnection()) {
      executeSql(connection, "DROP INDEX folded_name", "DROP INDEX by_team");
    }
  }

  @Test
  @Order(4)
  void changeResumesFromTheConfigurationAndMergesFollowTheNewCollation() throws Exception {
    var locale = new DatabaseLocale("C", "C.UTF-8", "en_US", null);
    cluster.runCommand("down");
    ConfigFile.writeConfig(cluster.getConfigFile(), cluster.getConfig().withLocale(locale));

    cluster.runCommand("locale", "set");
    cluster.runCommand("shard", "remove", "shard-0");

    checkAnswers(1);
    checkLocaleOfAllNodes(locale);
    assertThat(cluster.tryCommand("up", "--locale=C").errorOutput())
        .contains("kiloshard locale set");
    try (Connection connection = cluster.openConnection()) {
      assertThat(queryString(connection, "SELECT ('a' < 'B')::text")).isEqualTo("true");
      executeSql(connection, "CREATE SCHEMA after_change");
      assertThat(
              queryString(
                  connection, "SELECT has_database_privilege('kiloshard', 'TEMPORARY')::text"))
          .isEqualTo("false");
      assertThat(queryString(connection, "SHOW search_path")).isEqualTo("public");
    }
  }

  private static void checkAnswers(int expectedMatchCount) throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      for (String condition : List.of("name ILIKE 'émile%'", "folded = 'émile'")) {
        assertThat(queryLong(connection, "SELECT count(*) FROM people WHERE " + condition))
            .as(condition)
            .isEqualTo(expectedMatchCount);
      }
      for (String query : ORDERED_QUERIES) {
        assertThat(queryRows(connection, query.formatted("people")))
            .as(query)
            .isNotEmpty()
            .isEqualTo(queryRows(connection, query.formatted("unsharded")));
      }
    }
  }

  private static void checkLocaleOfAllNodes(DatabaseLocale expected) {
    for (NodeConfig node : cluster.getConfig().getNodes(Role.SHARD)) {
      Polling.waitUntil(
          node.name() + " has " + expected,
          () -> {
            try (Connection connection = cluster.openShardConnection(node.name())) {
              return DatabaseLocale.readLocale(connection).equals(expected);
            }
          });
    }
  }
}

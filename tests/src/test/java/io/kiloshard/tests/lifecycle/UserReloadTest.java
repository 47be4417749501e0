package io.kiloshard.tests.lifecycle;

import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.AccessLevel;
import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.UserConfig;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Users and passwords change without a restart. */
class UserReloadTest {
  private static final String INVALID_PASSWORD = "28P01";
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster =
        TestCluster.builder()
            .withShards(2)
            .withAgents(2)
            .withProxies(1)
            .withUser("shop", "old", AccessLevel.APPLICATION)
            .start();
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "CREATE TABLE items (id int PRIMARY KEY) WITH (shard_key = 'id')",
          "INSERT INTO items SELECT generate_series(1, 20)");
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void rotatesPasswordDuringOpenTransaction() throws Exception {
    try (Connection shop = openConnection("shop", "old")) {
      executeSql(shop, "BEGIN", "DELETE FROM items WHERE id = 1");
      replaceUser("shop", new UserConfig("shop", "new", AccessLevel.APPLICATION, "old"));
      Polling.waitUntil("the new password works", () -> tryLogin("shop", "new").isEmpty());
      assertThat(tryLogin("shop", "old")).isEmpty();

      replaceUser("shop", new UserConfig("shop", "new", AccessLevel.APPLICATION));
      Polling.waitUntil(
          "the old password fails", () -> tryLogin("shop", "old").equals(INVALID_PASSWORD));
      executeSql(shop, "INSERT INTO items VALUES (1)", "COMMIT");
    }
  }

  @Test
  void addsAndRemovesUser() throws Exception {
    replaceUser("analyst", new UserConfig("analyst", "secret", AccessLevel.READ_ONLY));
    Polling.waitUntil("the user reads all shards", () -> tryLogin("analyst", "secret").isEmpty());
    cluster.stopNode("shard-1");
    cluster.startNode("shard-1");
    Polling.waitUntil(
        "the restarted shard knows the user", () -> tryLogin("analyst", "secret").isEmpty());

    try (Connection analyst = openConnection("analyst", "secret")) {
      assertSqlState("42501", analyst, "DELETE FROM items WHERE id = 2");
      replaceUser("analyst");
      Polling.waitUntil("the session has ended", () -> !analyst.isValid(30));
    }
    assertThat(tryLogin("analyst", "secret")).isEqualTo(INVALID_PASSWORD);
  }

  @Test
  void everyHttpPortAcceptsTheNewPassword() throws Exception {
    String name = cluster.getUser().name();
    replaceUser(name, new UserConfig(name, "rotated", AccessLevel.MIGRATION));
    for (NodeConfig node : cluster.getConfig().nodes()) {
      if (node.role() != Role.SHARD) {
        Polling.waitUntil(
            node.name() + " serves its metrics",
            () -> cluster.readMetrics(node.name()).contains("jvm_heap"));
      }
    }
  }

  /** The first user stays first. */
  private static void replaceUser(String name, UserConfig... replacements) throws IOException {
    var users = new ArrayList<>(cluster.getConfig().users());
    int index = users.getFirst().name().equals(name) ? 0 : 1;
    users.removeIf(user -> user.name().equals(name));
    users.addAll(index, List.of(replacements));
    ConfigFile.writeConfig(cluster.getConfigFile(), cluster.getConfig().withUsers(users));
  }

  /** Returns the SQLSTATE of a failure, or an empty string. */
  private static String tryLogin(String user, String password) {
    try (Connection connection = openConnection(user, password)) {
      assertThat(queryLong(connection, "SELECT count(*) FROM items")).isEqualTo(20);
      return "";
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  private static Connection openConnection(String user, String password) throws SQLException {
    var properties = new Properties();
    properties.setProperty("user", user);
    properties.setProperty("password", password);
    return cluster.openConnection(0, properties);
  }
}

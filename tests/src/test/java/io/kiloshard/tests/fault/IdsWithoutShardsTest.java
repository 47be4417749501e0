package io.kiloshard.tests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.Buckets;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class IdsWithoutShardsTest {
  private static final String NEXT_ID = "SELECT kiloshard.next_id(?)";
  private static final String NEXT_IDS = "SELECT kiloshard.next_ids(?)";

  @Test
  void literalAndPreparedCallsNeedNoShard() throws SQLException {
    var properties = new Properties();
    properties.setProperty("prepareThreshold", "1");
    try (TestCluster cluster =
            TestCluster.builder().withShards(1).withAgents(1).withProxies(1).start();
        Connection connection = cluster.openConnection(0, properties)) {
      var bucketByKey = new HashMap<Object, Long>();
      for (Object key : List.<Object>of(7, -7L, "7", new UUID(1, 2))) {
        bucketByKey.put(key, Sql.queryLong(connection, "SELECT kiloshard.get_bucket(?)", key));
        fetchBucket(connection, key);
      }
      Sql.queryRows(connection, NEXT_IDS, 1);
      assertUntypedKeysHaveTheirType(connection, bucketByKey);

      cluster.runCommand("node", "stop", "shard-0");

      for (var expected : bucketByKey.entrySet()) {
        assertThat(fetchBucket(connection, expected.getKey())).isEqualTo(expected.getValue());
      }
      assertThat(Sql.queryLong(connection, "SELECT kiloshard.next_id(7)") % Buckets.COUNT)
          .isEqualTo(bucketByKey.get(7));
      assertThat(Sql.queryRows(connection, NEXT_IDS, 3)).hasSize(3);
      assertThat(Sql.queryRows(connection, "SELECT kiloshard.next_ids(4)")).hasSize(4);
    }
  }

  private static void assertUntypedKeysHaveTheirType(
      Connection connection, Map<Object, Long> bucketByKey) throws SQLException {
    try (var nextId = connection.prepareStatement(NEXT_ID + " AS untyped")) {
      for (Object key : List.<Object>of(7, -7L, new UUID(1, 2))) {
        nextId.setObject(1, key.toString(), Types.OTHER);
        ResultSet result = nextId.executeQuery();
        assertThat(result.next()).isTrue();
        assertThat(result.getLong(1) % Buckets.COUNT).isEqualTo(bucketByKey.get(key));
        assertThat(Sql.queryLong(connection, "SELECT * FROM kiloshard.get_bucket('" + key + "')"))
            .isEqualTo(bucketByKey.get(key));
      }
    }
    Sql.executeSql(connection, "CREATE TABLE tenants (name text) WITH (shard_key = 'name')");
    assertThat(Sql.queryLong(connection, "SELECT * FROM kiloshard.get_bucket('7')"))
        .isEqualTo(bucketByKey.get("7"));
    assertThat(Sql.queryLong(connection, "SELECT kiloshard.next_id('7')") % Buckets.COUNT)
        .isEqualTo(bucketByKey.get(7));
    Sql.executeSql(connection, "ALTER TABLE tenants ADD id bigserial PRIMARY KEY");
    assertThat(Sql.queryLong(connection, "SELECT kiloshard.next_id('7')") % Buckets.COUNT)
        .isEqualTo(bucketByKey.get("7"));
  }

  /** The alias gives each key type its own prepared statement. */
  private static long fetchBucket(Connection connection, Object key) throws SQLException {
    return Sql.queryLong(connection, NEXT_ID + " AS id_" + key.getClass().getSimpleName(), key)
        % Buckets.COUNT;
  }
}

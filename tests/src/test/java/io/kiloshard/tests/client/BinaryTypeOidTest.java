package io.kiloshard.tests.client;

import static io.kiloshard.core.config.ClusterConfig.DATABASE_NAME;
import static io.kiloshard.core.config.ClusterConfig.SUPERUSER_NAME;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Binary values must carry the OIDs that a client finds in the catalog, which is the home shard's.
 */
class BinaryTypeOidTest {
  private static final TestCluster CLUSTER = TestCluster.getShared();
  private static final int ROW_COUNT = 40;

  private static final String VALUES =
      """
      '{{new,NULL},{paid,new}}'::oid_state[] AS states, '{}'::oid_state[] AS no_states, \
      '(new,,"{paid}")'::oid_detail AS detail, ARRAY['(paid,1,)'::oid_detail, NULL] AS details, \
      '{"{new}"}'::oid_history[] AS histories, \
      oid_spans(oid_span('(new,1,{})', NULL)) AS spans, NULL::oid_detail AS missing""";

  @BeforeAll
  static void createTable() throws SQLException {
    // Each large object consumes an OID.
    CLUSTER.queryShards(
        "SELECT lo_unlink(lo_create(0)) FROM generate_series(1, 100 * (inet_server_port() % 100))");
    try (Connection connection = CLUSTER.openConnection()) {
      executeSql(
          connection,
          "CREATE TYPE oid_state AS ENUM ('new', 'paid')",
          "CREATE DOMAIN oid_history AS oid_state[]",
          "CREATE TYPE oid_detail AS (state oid_state, dropped text, quantity int, history oid_history)",
          "ALTER TYPE oid_detail DROP ATTRIBUTE dropped",
          "CREATE TYPE oid_span AS RANGE (subtype = oid_detail, multirange_type_name = oid_spans)",
          """
          CREATE TABLE oid_items (id int, states oid_state[], no_states oid_state[], detail oid_detail,
            details oid_detail[], histories oid_history[], spans oid_spans, missing oid_detail)
          WITH (shard_key = 'id')""",
          "INSERT INTO oid_items SELECT id, %s FROM generate_series(1, %d) id"
              .formatted(VALUES, ROW_COUNT));
    }
    assertThat(new HashSet<>(CLUSTER.queryShards("SELECT 'oid_state'::regtype::oid")))
        .hasSizeGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT states, no_states, detail, details, histories, spans, missing FROM %s ORDER BY id",
        "SELECT id, detail FROM %s WHERE id = 1",
        "SELECT id, details FROM %s WHERE id = 2",
        "SELECT array_agg(detail ORDER BY id) FROM %s",
        "SELECT ROW(id, detail, ARRAY[ROW(states)]) FROM %s WHERE id = 3",
        "SELECT ROW(id, (detail).state) FROM %s WHERE id = 4"
      })
  void binaryResultsEqualThoseOfTheHomeShard(String query) {
    String source =
        "(SELECT id, %s FROM generate_series(1, %d) id) items".formatted(VALUES, ROW_COUNT);
    List<String> expected = readBinaryRows(getHomeShardUrl(), query.formatted(source));

    assertThat(expected).isNotEmpty().allMatch(line -> line.startsWith("D"));
    assertThat(readBinaryRows(CLUSTER.getUrls().getFirst(), query.formatted("oid_items")))
        .isEqualTo(expected);
  }

  private static String getHomeShardUrl() {
    ClusterConfig config = CLUSTER.getConfig();
    for (JsonNode shard : CLUSTER.getStatus().get("shards")) {
      if (shard.get("buckets").path(0).asInt(-1) == Buckets.HOME_BUCKET) {
        NodeConfig node = config.getNode(shard.get("name").asText());
        return "postgresql://%s:%s@%s:%d/%s"
            .formatted(
                SUPERUSER_NAME,
                config.deriveShardPassword(SUPERUSER_NAME),
                node.host(),
                node.port(),
                DATABASE_NAME);
      }
    }
    throw new AssertionError("no shard owns the home bucket");
  }

  private static List<String> readBinaryRows(String url, String query) {
    try (var client = new WireClient(url)) {
      client.sendBytes(
          MessageScript.encodeScript(
              "Parse - "
                  + query
                  + "\nBindBinaryResults - -\nExecute - 7\nExecute -\nSync\nTerminate"));
      return client.readTranscript().stream().filter(line -> line.matches("[DE] .*")).toList();
    }
  }
}

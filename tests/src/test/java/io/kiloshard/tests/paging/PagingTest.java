package io.kiloshard.tests.paging;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.MirroredSchema;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PagingTest {
  private static final int ROW_COUNT = 40_000;

  private final MirroredSchema schema;

  PagingTest() throws SQLException {
    schema = new MirroredSchema(TestCluster.getShared(), "paging");
    // Merchant 0 has buyers on all shards. One buyer has nearly all orders of merchant 1.
    schema.executeOnBoth(
        "CREATE TABLE orders (id int, buyer int, merchant int, day int, price numeric, note text) WITH (shard_key = 'buyer')",
        "CREATE INDEX ON orders (merchant, day, id)",
        """
        INSERT INTO orders SELECT n, CASE WHEN n %% 2 = 1 AND n %% 11 > 0 THEN 1 ELSE n END, n %% 2, n * 7919 %% 500,
          nullif(n * 31 %% 97, 5) / 8.0 - 3, nullif(left(md5(n::text), 2), 'aa') FROM generate_series(1, %d) n"""
            .formatted(ROW_COUNT),
        "ANALYZE orders");
  }

  @AfterAll
  void dropSchema() throws SQLException {
    schema.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM orders WHERE merchant = 0 ORDER BY day DESC, id DESC",
        "SELECT * FROM orders WHERE merchant = 1 ORDER BY day, id",
        "SELECT id FROM orders ORDER BY price DESC NULLS LAST, note NULLS FIRST, id DESC",
        "SELECT day FROM orders WHERE note > '4' ORDER BY day",
        "SELECT id FROM orders WHERE buyer IN (1, 2, 4, 6) ORDER BY -id"
      })
  void offsetPagesEqualThoseOfPostgres(String query) throws SQLException {
    for (int offset :
        List.of(0, 20, 511, 513, 5_000, 19_990, 20_000, ROW_COUNT - 1, 1_000_000_000)) {
      schema.assertSameRows(query + " LIMIT ? OFFSET ?", 20, offset);
    }
  }

  @Test
  void deepPageTransfersFarFewerRowsThanTheNaivePlan() throws SQLException {
    String query = "SELECT * FROM paging.orders WHERE merchant = 0 ORDER BY day DESC, id DESC";
    TestCluster cluster = TestCluster.getShared();
    long naiveRowCount = 0;
    for (var shard : cluster.getStatus().get("shards")) {
      try (Connection connection = cluster.openShardConnection(shard.get("primary").asText())) {
        naiveRowCount += Sql.queryRows(connection, query + " LIMIT 15000").size();
      }
    }

    int rowCount =
        Sql.countRowsFromShards(schema.getClusterConnection(), query + " LIMIT 20 OFFSET 14980");

    assertThat(naiveRowCount).isGreaterThanOrEqualTo(ROW_COUNT / 2);
    assertThat(rowCount).isBetween(20, 1_500);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      day <= ? AND (day, id) < (?, ?) | day DESC, id DESC
      (day < ? OR day = ? AND id < ?) | day DESC, id DESC
      (day > ? OR day = ? AND id > ?) | day, id
      (day > ? OR day = ? AND id < ?) | day, id DESC
      """)
  void keysetScanVisitsEveryRowOnce(String condition, String order) throws SQLException {
    String query =
        "SELECT day, id FROM orders WHERE merchant = 0 AND %s ORDER BY " + order + " LIMIT 333";
    int rowCount = 0;
    List<List<String>> page = schema.assertSameRows(query.formatted("true"));
    while (!page.isEmpty()) {
      rowCount += page.size();
      int day = Integer.parseInt(page.getLast().getFirst());
      page =
          schema.assertSameRows(
              query.formatted(condition), day, day, Integer.parseInt(page.getLast().getLast()));
    }

    assertThat(rowCount).isEqualTo(ROW_COUNT / 2);
  }

  @Test
  void rewritesTheOrFormOnlyForEqualValues() throws SQLException {
    String query =
        "SELECT id FROM orders WHERE merchant = 0 AND (day < ? OR day = ? AND id < ?) ORDER BY day DESC, id DESC LIMIT 50";

    assertThat(explainQuery(query, 100, 100, 20_000))
        .anyMatch(line -> line.contains("(day, id) < ($1, $3)"));
    schema.assertSameRows(query, 100, 300, 20_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM orders ORDER BY note, id OFFSET 7",
        "SELECT day FROM orders ORDER BY day OFFSET 1000 FETCH FIRST 100 ROWS WITH TIES",
        "SELECT id, repeat(note, 20000) FROM orders WHERE id < 1000 ORDER BY id LIMIT 200 OFFSET 3"
      })
  void streamsWhatDoesNotFitInOnePage(String query) throws SQLException {
    assertThat(schema.assertSameRows(query)).hasSizeGreaterThan(100);
  }

  private List<String> explainQuery(String query, Object... parameters) throws SQLException {
    return Sql.queryRows(schema.getClusterConnection(), "EXPLAIN " + query, parameters).stream()
        .map(List::getFirst)
        .toList();
  }
}

package io.kiloshard.tests.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.MirroredSchema;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recursive queries over a table that is much larger than the part that they reach. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RecursiveLookupTest {
  private static final int ROW_COUNT = 30_000;

  private final MirroredSchema schema =
      new MirroredSchema(TestCluster.getShared(), "recursive_lookup");

  RecursiveLookupTest() throws SQLException {
    schema.executeOnBoth(
        "CREATE TABLE nodes (id bigint PRIMARY KEY, parent_id int, code varchar(20), next_code text, padding text) WITH (shard_key = 'id')",
        "CREATE INDEX ON nodes (parent_id)",
        "CREATE INDEX ON nodes (code)",
        """
        INSERT INTO nodes SELECT n, nullif(n / 3, 0), '{"' || n, '{"' || n %% 5 + n / 5 * 5 + 1 - 5 * (n %% 5 / 4), repeat('x', 100)
          FROM generate_series(1, %d) n"""
            .formatted(ROW_COUNT),
        "ANALYZE nodes");
  }

  @AfterAll
  void dropSchema() throws SQLException {
    schema.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH RECURSIVE up AS (SELECT id, parent_id, 0 AS depth FROM nodes WHERE id = 29000 UNION ALL SELECT n.id, n.parent_id, depth + 1 FROM nodes n JOIN up ON n.id = up.parent_id) SELECT * FROM up ORDER BY depth",
        "WITH RECURSIVE down(id, path) AS (SELECT id, ARRAY[id] FROM nodes WHERE parent_id IN (400, 500) UNION ALL SELECT n.id, path || n.id FROM down d, nodes n WHERE n.parent_id = d.id AND (n.id % 2 = 0 OR n.id % 5 = 0)) SELECT * FROM down ORDER BY path LIMIT 30",
        "WITH RECURSIVE seed AS (SELECT '{\"101'::text AS code), ring AS (TABLE seed UNION SELECT next_code FROM nodes JOIN ring USING (code)) SELECT count(*), min(code), max(code) FROM ring",
        "WITH RECURSIVE down AS (SELECT id FROM nodes WHERE id = -1 UNION SELECT n.id FROM nodes n JOIN down d ON n.parent_id = d.id) TABLE down"
      })
  void readsOnlyTheRowsThatItReaches(String query) throws SQLException {
    schema.assertSameRows(query);

    assertThat(Sql.countRowsFromShards(schema.getClusterConnection(), query))
        .isLessThan(ROW_COUNT / 20);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        // It reaches too many keys.
        "WITH RECURSIVE down AS (SELECT 1::bigint AS id UNION ALL SELECT n.id FROM nodes n JOIN down d ON n.parent_id = d.id) SELECT count(*), sum(id) FROM down",
        // It never ends.
        "WITH RECURSIVE ring AS (SELECT '{\"101'::text AS code UNION ALL SELECT next_code FROM nodes JOIN ring USING (code)) SELECT * FROM ring LIMIT 12",
        // A missing row would add a row.
        "WITH RECURSIVE down AS (SELECT 3000::bigint AS id UNION ALL SELECT n.id FROM down d LEFT JOIN nodes n ON n.parent_id = d.id WHERE d.id IS NOT NULL) SELECT count(*), count(id) FROM down"
      })
  void otherRecursionMatchesPostgresql(String query) throws SQLException {
    schema.assertSameRows(query);
  }

  @Test
  void usesParametersAndTheWritesOfItsTransaction() throws SQLException {
    String query =
        """
        WITH RECURSIVE up AS (SELECT id, parent_id FROM nodes WHERE id = ?
          UNION SELECT n.id, n.parent_id FROM nodes n JOIN up ON n.id = up.parent_id)
        SELECT id + ? FROM up ORDER BY 1""";
    schema.executeOnBoth("BEGIN", "UPDATE nodes SET parent_id = 20000 WHERE id = 11");
    try {
      assertThat(schema.assertSameRows(query, 100, 1)).hasSizeGreaterThan(10);
    } finally {
      schema.executeOnBoth("ROLLBACK");
    }
  }
}

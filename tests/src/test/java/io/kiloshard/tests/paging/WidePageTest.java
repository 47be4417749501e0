package io.kiloshard.tests.paging;

import io.kiloshard.tests.harness.MirroredSchema;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class WidePageTest {
  /** Agents are asked for few surplus rows once a page has been wide, so some need a refill. */
  @Test
  void widePagesMatchPostgres() throws SQLException {
    try (var schema = new MirroredSchema(TestCluster.getShared(), "wide_pages")) {
      schema.executeOnBoth(
          "CREATE TABLE documents (id int PRIMARY KEY, category int, body text) WITH (shard_key = 'id')",
          "CREATE INDEX ON documents (category, id)",
          "INSERT INTO documents SELECT n, n % 40, repeat(md5(n::text), 100) FROM generate_series(1, 2000) n");
      for (int category = 0; category < 40; category++) {
        schema.assertSameRows(
            "SELECT * FROM documents WHERE category = ? ORDER BY id LIMIT 20", category);
      }
    }
  }
}

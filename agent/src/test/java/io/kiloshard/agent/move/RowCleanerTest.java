package io.kiloshard.agent.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.testing.TestPostgres;
import io.kiloshard.core.testing.TestTables;
import java.sql.Connection;
import org.junit.jupiter.api.Test;

class RowCleanerTest {
  @Test
  void deletesARowThatACascadeMovesToAScannedPage() throws Exception {
    var table = TestTables.createUnshardedTable("items");
    try (TestPostgres postgres = TestPostgres.start();
        Connection connection = postgres.openConnection()) {
      Queries.execute(
          connection,
          """
          CREATE TABLE regions (id int PRIMARY KEY);
          INSERT INTO regions VALUES (1);
          CREATE TABLE items (region int REFERENCES regions ON DELETE SET NULL);
          INSERT INTO items SELECT CASE n WHEN 80000 THEN 1 END FROM generate_series(1, 200000) n
          """);

      RowCleaner.deleteRows(
          connection,
          /* catalogCondition= */ "true",
          table,
          BucketSet.of(0),
          _ -> {
            Queries.execute(connection, "VACUUM items");
            Queries.execute(connection, "DELETE FROM regions");
          });

      assertThat(Queries.queryValue(connection, Long.class, "SELECT count(*) FROM items")).isZero();
    }
  }
}

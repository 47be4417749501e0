package io.kiloshard.tests.query;

import io.kiloshard.tests.harness.StatementScripts;
import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryScriptTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "merge",
        "dependent-writes",
        "implied-conditions",
        "page-joins",
        "outer-joins",
        "orm-statements",
        "merge-clauses",
        "write-visibility",
        "moved-values",
        "divided-inserts",
        "rejected-statements",
        "removed-parents",
        "returning-order",
        "view-rows",
        "view-writes",
        "functions-after-writes",
        "composite-values",
        "skipped-values",
        "materialized-entries",
        "freed-keys"
      })
  void matchesOnePostgresql(String name) throws SQLException, IOException {
    StatementScripts.assertSameOutcomes(getClass(), name);
  }
}

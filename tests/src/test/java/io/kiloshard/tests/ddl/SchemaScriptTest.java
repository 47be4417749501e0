package io.kiloshard.tests.ddl;

import io.kiloshard.tests.harness.StatementScripts;
import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaScriptTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "sequences",
        "options",
        "partitions",
        "unique_keys",
        "routines",
        "equal-names",
        "procedures",
        "assigned-columns",
        "table-from-query",
        "materialized-views",
        "temporary-tables"
      })
  void matchesOnePostgresql(String name) throws SQLException, IOException {
    StatementScripts.assertSameOutcomes(getClass(), name);
  }
}

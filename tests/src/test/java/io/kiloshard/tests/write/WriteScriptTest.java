package io.kiloshard.tests.write;

import io.kiloshard.tests.harness.StatementScripts;
import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteScriptTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "function-writes",
        "copy-values",
        "session-settings",
        "cursor-effects",
        "deferred-triggers",
        "copy-freeze"
      })
  void matchesOnePostgresql(String name) throws SQLException, IOException {
    StatementScripts.assertSameOutcomes(getClass(), name);
  }
}

package io.kiloshard.core.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import org.junit.jupiter.api.Test;

class TestPostgresTest {
  @Test
  void keepsCommittedRowsAcrossRestart() throws Exception {
    try (TestPostgres postgres = TestPostgres.start()) {
      try (Connection connection = postgres.openConnection()) {
        connection
            .createStatement()
            .execute("CREATE TABLE numbers AS SELECT generate_series(1, 3)");
      }
      postgres.stopServer();
      postgres.startServer();
      try (Connection connection = postgres.openConnection()) {
        assertThat(connection.createStatement().executeUpdate("DELETE FROM numbers")).isEqualTo(3);
      }
    }
  }
}

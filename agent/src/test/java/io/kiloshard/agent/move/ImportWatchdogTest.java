package io.kiloshard.agent.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.core.testing.TestPostgres;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

class ImportWatchdogTest {
  private final ImportWatchdog watchdog = new ImportWatchdog("shard-0");

  @Test
  void terminatesOnlyAnAttemptWithoutProgressForThirtySeconds() throws Exception {
    try (TestPostgres postgres = TestPostgres.start();
        Connection agent = postgres.openConnection();
        Connection client = postgres.openConnection();
        Connection stalled = openImport(postgres, "stalled");
        Connection stalledSibling = openImport(postgres, "stalled");
        Connection progressing = openImport(postgres, "progressing");
        Connection idle = openImport(postgres, "idle")) {
      Queries.execute(agent, "CREATE TABLE items (id int)");
      Queries.execute(client, "BEGIN");
      startCopy(stalled, agent);
      CopyIn firstBatch = startCopy(progressing, agent);

      checkBackends(agent, 0);
      checkBackends(agent, 30);
      finishCopy(firstBatch);
      CopyIn secondBatch = startCopy(progressing, agent);
      assertThat(stalledSibling.isValid(0)).isTrue();

      checkBackends(agent, 31);
      Polling.waitUntil(
          "both backends of the stalled attempt exit",
          () -> countBackends(agent, "application_name LIKE '% stalled'") == 0);
      finishCopy(secondBatch);
      assertThat(idle.isValid(0)).isTrue();
      assertThat(client.isValid(0)).isTrue();
    }
  }

  private void checkBackends(Connection agent, long nowSeconds) throws SQLException {
    assertThat(watchdog.checkBackends(agent, TimeUnit.SECONDS.toNanos(nowSeconds))).isTrue();
  }

  private static Connection openImport(TestPostgres postgres, String attemptId)
      throws SQLException {
    Connection connection = postgres.openConnection();
    connection.setClientInfo("ApplicationName", ImportWatchdog.APPLICATION_NAME_PREFIX + attemptId);
    return connection;
  }

  private static CopyIn startCopy(Connection importer, Connection agent) throws SQLException {
    PGConnection backend = importer.unwrap(PGConnection.class);
    String condition = "wait_event_type = 'Client' AND pid = " + backend.getBackendPID();
    CopyIn copy = backend.getCopyAPI().copyIn("COPY items FROM STDIN");
    Polling.waitUntil("the COPY waits for rows", () -> countBackends(agent, condition) == 1);
    return copy;
  }

  private static void finishCopy(CopyIn copy) throws SQLException {
    byte[] row = "1\n".getBytes(StandardCharsets.UTF_8);
    copy.writeToCopy(row, 0, row.length);
    assertThat(copy.endCopy()).isOne();
  }

  private static long countBackends(Connection agent, String condition) throws SQLException {
    return Queries.queryValue(
        agent, Long.class, "SELECT count(*) FROM pg_stat_activity WHERE " + condition);
  }
}

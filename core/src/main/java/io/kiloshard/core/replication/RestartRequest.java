package io.kiloshard.core.replication;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.Address;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * Tells a shard node's launcher to start it again as a standby of {@code primary}. The controller
 * leaves it in the node's data directory and stops the server.
 */
public record RestartRequest(int formatVersion, Repair repair, Address primary) {
  public static final int FORMAT_VERSION = 1;
  public static final String FILE_NAME = "kiloshard_restart.json";

  /** What happens to the data directory before the start. */
  public enum Repair {
    NONE,
    /** Runs pg_rewind, and rebuilds the node if that fails. */
    REWIND,
    /** Replaces the data directory with a base backup. */
    REBUILD
  }

  public RestartRequest {
    Json.checkFormatVersion(FILE_NAME, formatVersion, FORMAT_VERSION);
  }

  /** SQL has no shutdown command, so a program in the data directory signals the postmaster. */
  public void sendTo(Connection server) throws SQLException {
    String program =
        "cat > %1$s.tmp && mv %1$s.tmp %1$s && kill -INT $(head -n 1 postmaster.pid)"
            .formatted(FILE_NAME);
    String json = new String(Json.encode(this), StandardCharsets.UTF_8);
    try (Statement statement = server.createStatement()) {
      statement.execute(
          "COPY (SELECT %s) TO PROGRAM %s"
              .formatted(SqlText.quoteLiteral(json), SqlText.quoteLiteral(program)));
    } catch (SQLException e) {
      // The shutdown usually ends the session before the command returns.
      if (!String.valueOf(e.getSQLState()).matches("57P01|08...|38000")) {
        throw e;
      }
    }
  }
}

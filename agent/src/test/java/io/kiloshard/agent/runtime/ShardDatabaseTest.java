package io.kiloshard.agent.runtime;

import static io.kiloshard.core.testing.Polling.waitUntil;

import io.kiloshard.agent.AgentFixture;
import io.kiloshard.core.postgres.Queries;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ShardDatabaseTest extends AgentFixture {
  @Test
  void probesAnIdleConnectionWithinSeconds() throws Exception {
    var database =
        new ShardDatabase(agent.getConfig(), agent.getRuntime().getInfo().getPrimaryNode());
    try (Connection connection = database.openConnection()) {
      int port = Queries.queryValue(connection, Integer.class, "SELECT inet_client_port()");
      // The local port, three fields, and a keepalive timer below 0x1000 hundredths of a second.
      Pattern timer = Pattern.compile(":%04X \\S+ \\S+ \\S+ 02:00000".formatted(port));
      waitUntil(
          "the keepalive timer expires within 41 s",
          () -> timer.matcher(readSockets("tcp") + readSockets("tcp6")).find());
    }
  }

  private static String readSockets(String protocol) throws Exception {
    Path file = Path.of("/proc/net", protocol);
    return Files.exists(file) ? Files.readString(file) : "";
  }
}

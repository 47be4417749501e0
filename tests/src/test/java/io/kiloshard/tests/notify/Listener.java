package io.kiloshard.tests.notify;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.PGConnection;
import org.postgresql.PGNotification;

/** An idle pgjdbc connection that listens to one channel. */
record Listener(Connection connection) implements AutoCloseable {
  static final String END = "end";
  private static final int TIMEOUT_MILLIS = 120_000;

  static Listener open(TestCluster cluster, int proxyIndex, String channel) throws SQLException {
    Connection connection = cluster.openConnection(proxyIndex);
    Sql.executeSql(connection, "LISTEN " + channel);
    return new Listener(connection);
  }

  /** Waits for at least one notification. */
  List<PGNotification> readNotifications() throws SQLException {
    PGNotification[] received =
        connection.unwrap(PGConnection.class).getNotifications(TIMEOUT_MILLIS);
    assertThat(received).as("notifications within %d ms", TIMEOUT_MILLIS).isNotEmpty();
    return List.of(received);
  }

  /** Returns the payloads that precede {@link #END}, which must be the last one. */
  List<String> readUntilEnd() throws SQLException {
    var payloads = new ArrayList<String>();
    while (payloads.isEmpty() || !payloads.getLast().equals(END)) {
      readNotifications().forEach(notification -> payloads.add(notification.getParameter()));
    }
    return payloads.subList(0, payloads.size() - 1);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}

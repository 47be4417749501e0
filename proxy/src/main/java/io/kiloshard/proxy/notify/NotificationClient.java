package io.kiloshard.proxy.notify;

import io.kiloshard.core.error.SqlException;

/** The connection of a session that listens or notifies. It is called on its event loop. */
public interface NotificationClient {
  /** Returns the process ID that BackendKeyData announced. */
  int getProcessId();

  /** Sends the session's queued notifications, if it is idle. */
  void deliverNotifications();

  void sendNotice(SqlException notice);

  /** Sends {@code reason} as a FATAL error and closes the connection. */
  void terminate(SqlException reason);
}

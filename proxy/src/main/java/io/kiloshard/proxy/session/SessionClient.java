package io.kiloshard.proxy.session;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.notify.NotificationClient;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The client's end of a session. The COPY methods are those of {@code QueryContext}. */
public interface SessionClient extends NotificationClient {
  /** Creates the error that ends the work of a session whose client is gone. */
  static SqlException createDisconnectError() {
    return new SqlException(SqlState.QUERY_CANCELED, "the client connection was closed");
  }

  /** Sends the buffered messages now, instead of at the end of the response. */
  void flushOutput();

  /** Reads {@code result} into a file, as far as there is space, and returns the same rows. */
  CompletableFuture<Result> spoolResult(Result result);

  void startCopyIn(boolean isBinary, int columnCount);

  CompletableFuture<byte @Nullable []> readCopyData();

  void startCopyOut(boolean isBinary, int columnCount);

  default void sendWarning(String sqlState, String message) {
    sendNotice(new SqlException(sqlState, message).withSeverity("WARNING"));
  }
}

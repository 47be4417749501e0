package io.kiloshard.proxy.frontend;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.pgwire.server.BackendMessages;
import io.kiloshard.proxy.session.SessionClient;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The COPY sub-protocol of one connection. */
final class CopyStream {
  private final MessageInput input;
  private final MessageOutput output;
  private @Nullable CompletableFuture<byte @Nullable []> pendingRead;

  /** Why no more data can be read; null only during COPY FROM STDIN. */
  private @Nullable SqlException readError = SessionClient.createDisconnectError();

  private boolean isCopyingOut;

  CopyStream(MessageInput input, MessageOutput output) {
    this.input = input;
    this.output = output;
  }

  void startCopyIn(boolean isBinary, int columnCount) {
    readError = null;
    BackendMessages.writeCopyInResponse(output.getBuffer(), isBinary, columnCount);
    output.flush();
  }

  /** The caller writes its own CopyData and CopyDone. */
  void startCopyBoth() {
    readError = null;
    BackendMessages.writeCopyBothResponse(output.getBuffer());
    output.flush();
  }

  void startCopyOut(boolean isBinary, int columnCount) {
    isCopyingOut = true;
    BackendMessages.writeCopyOutResponse(output.getBuffer(), isBinary, columnCount);
  }

  /** Called after the last row of every statement. */
  void finishCopyOut() {
    if (isCopyingOut) {
      isCopyingOut = false;
      BackendMessages.writeCopyDone(output.getBuffer());
    }
  }

  CompletableFuture<byte @Nullable []> readData() {
    if (readError != null) {
      return failedFuture(readError);
    }
    var read = new CompletableFuture<byte @Nullable []>();
    pendingRead = read;
    processInput();
    return read;
  }

  /** Completes a pending read if its message has arrived. */
  void processInput() {
    while (pendingRead != null && input.peekMessage() != null) {
      switch (requireNonNull(input.readMessage())) {
        case ClientMessage.CopyData(byte[] data) -> takePendingRead().complete(data);
        case ClientMessage.Signal.COPY_DONE -> takePendingRead().complete(null);
        case ClientMessage.CopyFail(String reason) ->
            failReads(
                new SqlException(SqlState.QUERY_CANCELED, "COPY from stdin failed: " + reason));
        case ClientMessage.RefusedCopyData(SqlException error) -> failReads(error);
        // Drivers send these after Execute without knowing that the statement is a COPY.
        case ClientMessage.Signal.SYNC, ClientMessage.Signal.FLUSH -> {}
        default ->
            failReads(MessageDecoder.createViolation("unexpected message during COPY from stdin"));
      }
    }
  }

  void failReads(SqlException error) {
    readError = error;
    if (pendingRead != null) {
      takePendingRead().completeExceptionally(error);
    }
  }

  /** Leaves the sub-protocol, as an ErrorResponse does. */
  void abortCopy(SqlException error) {
    isCopyingOut = false;
    failReads(error);
  }

  private CompletableFuture<byte @Nullable []> takePendingRead() {
    var read = requireNonNull(pendingRead);
    pendingRead = null;
    return read;
  }
}

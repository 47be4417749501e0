package io.kiloshard.proxy.frontend;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.pgwire.server.BackendMessages;
import io.kiloshard.proxy.session.PublicationQueries;
import io.kiloshard.proxy.session.Session;
import io.kiloshard.proxy.stream.BlockingCalls;
import io.kiloshard.proxy.stream.ChangeSender;
import io.kiloshard.proxy.stream.SlotHolder;
import io.kiloshard.replication.stream.LoggedRelation.Attribute;
import io.kiloshard.replication.stream.PgOutputEncoder;
import io.kiloshard.sql.command.ReplicationCommand.StartReplication;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One START_REPLICATION. The event loop reads the client's status updates, while a virtual thread
 * merges the changes.
 */
final class ReplicationStream implements ChangeSender.Consumer {
  /** PostgreSQL's default of {@code wal_sender_timeout}. */
  private static final long SILENCE_TIMEOUT_SECONDS = 60;

  private static final long KEEPALIVE_SECONDS = 10;
  private static final int STATUS_BYTES = 2 + 4 * Long.BYTES;

  private final ClientConnection connection;
  private final PublicationQueries queries;
  private final MessageOutput output;
  private final CopyStream copyStream;
  private final SlotHolder holder;
  private final BlockingCalls calls;
  private volatile boolean hasReadCopyDone;
  private volatile @Nullable Throwable readFailure;
  private long sentLsn;
  private long replyNanos = Environment.getNanos();
  private boolean hasStarted;

  ReplicationStream(
      ClientConnection connection,
      Session session,
      MessageOutput output,
      CopyStream copyStream,
      SlotHolder holder) {
    this.connection = connection;
    this.output = output;
    this.copyStream = copyStream;
    this.holder = holder;
    queries = new PublicationQueries(session);
    calls = new BlockingCalls(connection.getEventLoop());
  }

  /** Completes after the first of the command's two CommandComplete messages. */
  CompletableFuture<Void> runStream(StartReplication command) {
    sentLsn = command.lsn();
    var timer =
        connection
            .getEventLoop()
            .scheduleWithFixedDelay(
                this::checkClient, KEEPALIVE_SECONDS, KEEPALIVE_SECONDS, TimeUnit.SECONDS);
    return queries
        .checkPublications(command.publicationNames())
        .thenCompose(
            _ ->
                calls.runOffLoop(
                    () -> {
                      holder.streamChanges(
                          command.slotName(),
                          command.lsn(),
                          command.publicationNames(),
                          this,
                          () -> calls.awaitOnLoop(this::startCopy));
                      return true;
                    }))
        .whenComplete((_, _) -> timer.cancel(false))
        .thenRun(
            () -> {
              BackendMessages.writeCopyDone(output.getBuffer());
              BackendMessages.writeCommandComplete(output.getBuffer(), "COPY 0");
            });
  }

  @Override
  public void sendMessages(byte[] messages, long endLsn) {
    calls.awaitOnLoop(
        () -> {
          throwReadFailure();
          sentLsn = Math.max(sentLsn, endLsn);
          output.getBuffer().writeBytes(messages);
          output.flush();
          return output.awaitWritable();
        });
  }

  @Override
  public PgOutputEncoder.Oids resolveOids(TableName table, List<Attribute> attributes) {
    return calls.awaitOnLoop(() -> queries.resolveOids(table, attributes));
  }

  @Override
  public boolean hasEndedStream() {
    throwReadFailure();
    return hasReadCopyDone;
  }

  private void throwReadFailure() {
    Throwable failure = readFailure;
    if (failure != null) {
      throw SqlException.from(failure);
    }
  }

  private CompletableFuture<Void> startCopy() {
    if (connection.isActive()) {
      hasStarted = true;
      copyStream.startCopyBoth();
    }
    readMessages();
    return CompletableFuture.allOf();
  }

  private void readMessages() {
    while (!hasReadCopyDone && readFailure == null) {
      CompletableFuture<?> read =
          copyStream
              .readData()
              .thenAccept(this::handleMessage)
              .exceptionally(
                  failure -> {
                    readFailure = failure;
                    return null;
                  });
      if (!read.isDone()) {
        read.thenRun(this::readMessages);
        return;
      }
    }
  }

  /** Ignores hot standby feedback, as PostgreSQL does for a logical slot's rows. */
  private void handleMessage(byte @Nullable [] message) {
    replyNanos = Environment.getNanos();
    if (message == null) {
      hasReadCopyDone = true;
    } else if (message.length == STATUS_BYTES && message[0] == 'r') {
      holder.confirmPosition(Math.min(sentLsn, ByteBuffer.wrap(message).getLong(1 + Long.BYTES)));
      if (message[STATUS_BYTES - 1] != 0) {
        sendKeepalive(false);
      }
    } else if (message.length == 0 || message[0] != 'h') {
      throw MessageDecoder.createViolation("unexpected message in the replication stream");
    }
  }

  private void checkClient() {
    long silentSeconds = TimeUnit.NANOSECONDS.toSeconds(Environment.getNanos() - replyNanos);
    if (!hasStarted) {
      replyNanos = Environment.getNanos();
    } else if (silentSeconds >= SILENCE_TIMEOUT_SECONDS) {
      connection.terminate(
          new SqlException(
              SqlState.ADMIN_SHUTDOWN,
              "terminating the replication stream after %d s without a status update"
                  .formatted(silentSeconds)));
    } else if (!hasReadCopyDone) {
      sendKeepalive(silentSeconds >= KEEPALIVE_SECONDS);
    }
  }

  private void sendKeepalive(boolean requestsReply) {
    PgOutputEncoder.writeKeepalive(output.getBuffer(), sentLsn, requestsReply);
    output.flush();
  }
}

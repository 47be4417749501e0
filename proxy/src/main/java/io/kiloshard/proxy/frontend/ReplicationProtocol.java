package io.kiloshard.proxy.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.stream.Lsn;
import io.kiloshard.pgwire.server.BackendMessages;
import io.kiloshard.proxy.session.Session;
import io.kiloshard.proxy.session.SessionClient;
import io.kiloshard.proxy.session.SlotSnapshots;
import io.kiloshard.proxy.stream.BlockingCalls;
import io.kiloshard.proxy.stream.ReplicationSlots;
import io.kiloshard.proxy.stream.SlotHolder;
import io.kiloshard.sql.command.ReplicationCommand;
import io.kiloshard.sql.command.ReplicationCommand.CreateSlot;
import io.kiloshard.sql.command.ReplicationCommand.SnapshotAction;
import io.kiloshard.sql.command.ReplicationParser;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The commands of a connection with {@code replication=database}, which also runs SQL. */
final class ReplicationProtocol {
  private final ClientConnection connection;
  private final Session session;
  private final MessageOutput output;
  private final CopyStream copyStream;
  private final ReplicationSlots slots;
  private final SlotHolder holder;
  private final SlotSnapshots snapshots;
  private final BlockingCalls calls;
  private volatile @Nullable SqlException cancellation;
  private @Nullable ReplicationStream stream;

  ReplicationProtocol(
      ClientConnection connection,
      Session session,
      MessageOutput output,
      CopyStream copyStream,
      ReplicationSlots slots) {
    this.connection = connection;
    this.session = session;
    this.output = output;
    this.copyStream = copyStream;
    this.slots = slots;
    holder = new SlotHolder(slots, connection.getProcessId());
    snapshots = new SlotSnapshots(session);
    calls = new BlockingCalls(connection.getEventLoop());
  }

  /** Returns null if {@code message} is no replication command. ReadyForQuery must follow. */
  @Nullable CompletableFuture<Void> handleMessage(ClientMessage message) {
    // As in PostgreSQL, an exported snapshot lasts until the next command.
    snapshots.releaseExport();
    ReplicationCommand command =
        message instanceof ClientMessage.Query(String text)
            ? ReplicationParser.parseCommand(text)
            : null;
    if (command == null) {
      return null;
    }
    if (session.getTransaction().hasFailed()) {
      throw new SqlException(
          SqlState.IN_FAILED_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
    cancellation = null;
    session.clearCancellation();
    return executeCommand(command)
        .thenAccept(tag -> BackendMessages.writeCommandComplete(output.getBuffer(), tag));
  }

  boolean isStreaming() {
    return stream != null;
  }

  void cancelCommand(SqlException reason) {
    cancellation = reason;
  }

  void close() {
    cancelCommand(SessionClient.createDisconnectError());
    snapshots.releaseExport();
    holder.close();
  }

  private void checkNotCancelled() {
    SqlException reason = cancellation;
    if (reason != null) {
      throw reason;
    }
  }

  /** Returns the command tag. */
  private CompletableFuture<String> executeCommand(ReplicationCommand command) {
    return switch (command) {
      case ReplicationCommand.IdentifySystem _ ->
          calls
              .runOffLoop(slots::readCurrentLsn)
              .thenApply(
                  lsn -> {
                    writeRow(
                        List.of("systemid", "timeline", "xlogpos", "dbname"),
                        Long.toString(slots.getSystemId()),
                        "1",
                        Lsn.format(lsn),
                        ClusterConfig.DATABASE_NAME);
                    return "IDENTIFY_SYSTEM";
                  });
      case CreateSlot create -> createSlot(create).thenApply(_ -> "CREATE_REPLICATION_SLOT");
      case ReplicationCommand.DropSlot(String name, boolean waits) ->
          calls.runOffLoop(
              () -> {
                holder.dropSlot(name, waits, this::checkNotCancelled);
                return "DROP_REPLICATION_SLOT";
              });
      case ReplicationCommand.AlterSlot(String name) ->
          calls.runOffLoop(
              () -> {
                holder.checkExists(name);
                return "ALTER_REPLICATION_SLOT";
              });
      case ReplicationCommand.StartReplication start -> {
        stream = new ReplicationStream(connection, session, output, copyStream, holder);
        yield stream
            .runStream(start)
            .whenComplete((_, _) -> stream = null)
            .thenApply(_ -> "START_REPLICATION");
      }
    };
  }

  private CompletableFuture<Void> createSlot(CreateSlot command) {
    SnapshotAction action = command.snapshotAction();
    snapshots.checkAction(action);
    return calls
        .runOffLoop(
            () ->
                holder.createSlot(
                    command.name(),
                    command.isTemporary(),
                    this::checkNotCancelled,
                    minTimestamp ->
                        calls.awaitOnLoop(
                            () -> {
                              checkNotCancelled();
                              return action == SnapshotAction.NOTHING
                                  ? completedFuture(minTimestamp)
                                  : snapshots.takeSnapshot(action, minTimestamp);
                            })))
        .whenComplete(
            (_, failure) -> {
              if (failure != null || cancellation != null) {
                snapshots.releaseExport();
              }
            })
        .thenAccept(
            lsn ->
                writeRow(
                    List.of("slot_name", "consistent_point", "snapshot_name", "output_plugin"),
                    command.name(),
                    Lsn.format(lsn),
                    action == SnapshotAction.EXPORT
                        ? slots.formatSnapshotName(Lsn.toTimestamp(lsn))
                        : null,
                    "pgoutput"));
  }

  private void writeRow(List<String> columnNames, @Nullable String... values) {
    BackendMessages.writeRowDescription(
        output.getBuffer(),
        columnNames.stream()
            .map(
                name ->
                    name.equals("timeline")
                        ? new Description.Field(name, 0, (short) 0, TypeOids.INT4, (short) 4, -1)
                        : new Description.Field(name, 0, (short) 0, TypeOids.TEXT, (short) -1, -1))
            .toList(),
        Parameters.EMPTY);
    byte[][] row =
        Stream.of(values)
            .map(value -> value == null ? null : value.getBytes(UTF_8))
            .toArray(byte[][]::new);
    output.writeRows(RowBatch.encodeRows(List.<byte[][]>of(row)));
  }
}

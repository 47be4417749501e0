package io.kiloshard.proxy.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.proxy.notify.SessionNotifications;
import io.kiloshard.proxy.routing.SessionGateway;
import io.kiloshard.proxy.session.setting.TransactionalSettings;
import io.kiloshard.sql.command.Command;
import io.kiloshard.sql.command.TransactionModes;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/** A session's transaction state, with PostgreSQL's rules for implicit and failed transactions. */
public final class TransactionBlock {
  private static final int MAX_SAVEPOINT_COUNT = 100_000;

  private enum State {
    /** A statement commits by itself, which lets shards batch it. */
    AUTOCOMMIT,
    /** Several statements of one Query message, or before one Sync. */
    IMPLICIT,
    EXPLICIT,
    FAILED
  }

  private record Savepoint(
      String name,
      TransactionalSettings.Snapshot settings,
      boolean isReadOnly,
      SessionNotifications.Mark notifications,
      long sequenceNumber,
      int creationIndex) {}

  private final SessionGateway gateway;
  private final TransactionalSettings settings;
  private final PortalRegistry portals;
  private final SessionNotifications notifications;
  private final SessionClient client;
  private final Supplier<CompletableFuture<?>> commitPreparation;
  private final List<Savepoint> savepoints = new ArrayList<>();
  private State state = State.AUTOCOMMIT;
  private String isolationLevel = "";
  private boolean isReadOnly;
  private boolean isDeferrable;
  private boolean hasRunQuery;
  private boolean isAdmitted;

  /** Zero until the transaction starts or an autocommit statement asks for it. */
  private long startMicros;

  /** {@code commitPreparation} runs before each commit on shards. */
  TransactionBlock(
      SessionGateway gateway,
      TransactionalSettings settings,
      PortalRegistry portals,
      SessionNotifications notifications,
      SessionClient client,
      Supplier<CompletableFuture<?>> commitPreparation) {
    this.commitPreparation = commitPreparation;
    this.gateway = gateway;
    this.settings = settings;
    this.portals = portals;
    this.notifications = notifications;
    this.client = client;
    resetState();
  }

  public boolean isOpen() {
    return state != State.AUTOCOMMIT;
  }

  /** Makes the rest of an autocommit statement one transaction, which commits after its result. */
  void beginImplicit() {
    if (state == State.AUTOCOMMIT) {
      state = State.IMPLICIT;
      beginOnShards();
    }
  }

  /** Runs the first part of a statement. If that writes or locks, it commits with the rest. */
  <T> CompletableFuture<T> runFirstPart(Supplier<CompletableFuture<T>> action) {
    if (gateway.isInTransaction() || isOpen()) {
      return action.get();
    }
    beginImplicit();
    return action
        .get()
        .thenCompose(
            result -> {
              if (gateway.hasWritten()) {
                return completedFuture(result);
              }
              state = State.AUTOCOMMIT;
              return gateway.rollback().thenApply(_ -> result);
            });
  }

  boolean hasRunQuery() {
    return hasRunQuery;
  }

  public boolean hasFailed() {
    return state == State.FAILED;
  }

  /** Commits unless BEGIN opened the transaction. Called at Sync and after a Query message. */
  public CompletableFuture<Void> commitImplicit() {
    return isExplicit() ? CompletableFuture.allOf() : commit();
  }

  /** Applies the consequences of an error. The future never fails. */
  public CompletableFuture<Void> abortStatement() {
    if (!isExplicit()) {
      return rollback();
    }
    state = State.FAILED;
    if (savepoints.isEmpty()) {
      return rollBackShards();
    }
    // As in PostgreSQL, the failed subtransaction releases its locks now. If that fails, so does
    // the
    // client's ROLLBACK TO.
    portals.rollBackTo(savepoints.getLast().sequenceNumber());
    return gateway.rollbackToSavepoint(savepoints.getLast().creationIndex()).handle((_, _) -> null);
  }

  void checkStatementAllowed(StatementText text) {
    Command command = text.command();
    if (state == State.FAILED
        && !(command instanceof Command.Commit
            || command instanceof Command.Rollback
            || command instanceof Command.RollbackToSavepoint
            || text.sql().isEmpty())) {
      throw new SqlException(
          SqlState.IN_FAILED_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
    // A session call may release a lock, and a command may end a transaction.
    if (!isAdmitted && command == null && text.sessionCalls().isEmpty()) {
      gateway.admitTransaction();
      isAdmitted = true;
    }
  }

  void admitStatement(StatementText text, boolean isLastStatement) {
    checkStatementAllowed(text);
    if (!isLastStatement) {
      beginImplicit();
    }
    Command command = text.command();
    if (command == null
        || command instanceof Command.Execute
        || command instanceof Command.Declare) {
      hasRunQuery = true;
      // DDL reads the newest rows at every level.
      if (state == State.AUTOCOMMIT
          && getIsolation() != Isolation.READ_COMMITTED
          && !text.isDdl()) {
        beginOnShards();
      }
    }
  }

  /** Returns the command tag. */
  CompletableFuture<String> executeCommand(Command.TransactionCommand command) {
    return switch (command) {
      case Command.Begin(TransactionModes modes, String commandTag) -> {
        begin(modes);
        yield completedFuture(commandTag);
      }
      case Command.SetTransaction(TransactionModes modes) -> {
        if (isOpen()) {
          applyModes(modes);
        } else {
          client.sendWarning(
              SqlState.NO_ACTIVE_TRANSACTION,
              "SET TRANSACTION can only be used in transaction blocks");
        }
        yield completedFuture("SET");
      }
      case Command.Commit(boolean chains) -> endTransaction(state != State.FAILED, chains);
      case Command.Rollback(boolean chains) -> endTransaction(false, chains);
      case Command.Savepoint(String name) -> {
        createSavepoint(name);
        yield completedFuture("SAVEPOINT");
      }
      case Command.ReleaseSavepoint(String name) ->
          releaseSavepoint(name).thenApply(_ -> "RELEASE");
      case Command.RollbackToSavepoint(String name) ->
          rollBackToSavepoint(name).thenApply(_ -> "ROLLBACK");
    };
  }

  /** Throws unless the transaction can still import a snapshot. */
  void checkSnapshotImport(String commandName) {
    if (!isExplicit() || getIsolation() != Isolation.REPEATABLE_READ) {
      throw SqlException.unsupported(
          commandName + " needs a transaction block at isolation level repeatable read",
          "Start it with BEGIN ISOLATION LEVEL REPEATABLE READ.");
    }
    if (hasRunQuery || !savepoints.isEmpty()) {
      throw new SqlException(
          SqlState.ACTIVE_TRANSACTION, commandName + " must be called before any query");
    }
  }

  CompletableFuture<?> importSnapshot(long timestamp) {
    hasRunQuery = true;
    return gateway.importSnapshot(timestamp);
  }

  String getIsolationLevel() {
    return isolationLevel;
  }

  boolean isDeferrable() {
    return isDeferrable;
  }

  /** Whether DEFERRABLE has an effect. */
  boolean awaitsSafeSnapshot() {
    return isDeferrable && isReadOnly && getIsolation() == Isolation.SERIALIZABLE;
  }

  boolean isReadOnly() {
    return isReadOnly;
  }

  /**
   * Forgets a time that a late request of a failed statement has read after its transaction ended.
   */
  public void clearStartTimeIfIdle() {
    if (!isOpen()) {
      startMicros = 0;
    }
  }

  /** Returns 0 if no statement has needed that time yet. */
  public long findStartMicros() {
    return startMicros;
  }

  long getStartMicros() {
    if (startMicros == 0) {
      startMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Environment.getInstant());
    }
    return startMicros;
  }

  private void begin(TransactionModes modes) {
    if (isExplicit()) {
      client.sendWarning(SqlState.ACTIVE_TRANSACTION, "there is already a transaction in progress");
    }
    state = State.EXPLICIT;
    beginOnShards();
    applyModes(modes);
  }

  private void beginOnShards() {
    if (!gateway.isInTransaction()) {
      startMicros = getStartMicros();
      gateway.begin(getIsolation());
    }
  }

  private void applyModes(TransactionModes modes) {
    boolean hasStarted = hasRunQuery || !savepoints.isEmpty();
    String level = modes.isolationLevel();
    if (level != null && !level.equals(isolationLevel)) {
      if (hasStarted) {
        throw new SqlException(
            SqlState.ACTIVE_TRANSACTION,
            "SET TRANSACTION ISOLATION LEVEL must be called before any query");
      }
      isolationLevel = level;
      gateway.setIsolation(getIsolation());
    }
    Boolean requestsDeferrable = modes.isDeferrable();
    if (requestsDeferrable != null) {
      if (hasStarted) {
        throw new SqlException(
            SqlState.ACTIVE_TRANSACTION,
            "SET TRANSACTION [NOT] DEFERRABLE must be called before any query");
      }
      isDeferrable = requestsDeferrable;
    }
    Boolean requestsReadOnly = modes.isReadOnly();
    if (requestsReadOnly != null) {
      if (hasStarted && isReadOnly && !requestsReadOnly) {
        throw new SqlException(
            SqlState.ACTIVE_TRANSACTION,
            "transaction read-write mode must be set before any query");
      }
      isReadOnly = requestsReadOnly;
    }
  }

  private CompletableFuture<String> endTransaction(boolean commits, boolean chains) {
    String commandTag = commits ? "COMMIT" : "ROLLBACK";
    if (chains) {
      requireExplicit(commandTag + " AND CHAIN");
    } else if (!isExplicit()) {
      client.sendWarning(SqlState.NO_ACTIVE_TRANSACTION, "there is no transaction in progress");
    }
    var modes = new TransactionModes(isolationLevel, isReadOnly, isDeferrable);
    return (commits ? commit() : rollback())
        .thenApply(
            _ -> {
              if (chains) {
                begin(modes);
              }
              return commandTag;
            });
  }

  private CompletableFuture<Void> commit() {
    CompletableFuture<Void> portalsClosed = portals.prepareForCommit();
    if (!gateway.isInTransaction()
        && !notifications.hasUncommittedCommands()
        && portalsClosed.state() == Future.State.SUCCESS) {
      finishCommit();
      return portalsClosed;
    }
    // An error from here on ends the transaction instead of leaving it failed.
    state = State.IMPLICIT;
    return portalsClosed
        .thenCompose(_ -> releaseReadOnlySavepoints())
        .thenCompose(_ -> commitPreparation.get())
        .thenCompose(
            _ ->
                notifications.hasUncommittedCommands()
                    ? notifications.commitCommands(gateway::commit)
                    : gateway.commit())
        .thenRun(this::finishCommit);
  }

  /** As in PostgreSQL, deferred triggers run in the access mode from before the open savepoints. */
  private CompletableFuture<Void> releaseReadOnlySavepoints() {
    return isReadOnly && !savepoints.isEmpty() && !savepoints.getFirst().isReadOnly()
        ? releaseSavepointAt(0)
        : CompletableFuture.allOf();
  }

  private void finishCommit() {
    portals.finishCommit();
    settings.commit();
    resetState();
  }

  private CompletableFuture<Void> rollback() {
    settings.rollback();
    notifications.discardCommands();
    resetState();
    return rollBackShards();
  }

  private CompletableFuture<Void> rollBackShards() {
    portals.rollBackTo(0);
    return gateway.rollback();
  }

  private void resetState() {
    state = State.AUTOCOMMIT;
    savepoints.clear();
    isolationLevel = settings.getCurrentValues().getDefaultIsolationLevel();
    isReadOnly = settings.getCurrentValues().isReadOnlyByDefault();
    isDeferrable = settings.getCurrentValues().isDeferrableByDefault();
    hasRunQuery = false;
    isAdmitted = false;
    gateway.clearCommittedWrites();
    startMicros = 0;
  }

  private void createSavepoint(String name) {
    requireExplicit("SAVEPOINT");
    if (savepoints.size() == MAX_SAVEPOINT_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can have at most " + MAX_SAVEPOINT_COUNT + " savepoints");
    }
    savepoints.add(
        new Savepoint(
            name,
            settings.takeSnapshot(),
            isReadOnly,
            notifications.createMark(),
            portals.allocateSequenceNumber(),
            gateway.createSavepoint()));
  }

  private CompletableFuture<Void> releaseSavepoint(String name) {
    return releaseSavepointAt(findSavepoint("RELEASE SAVEPOINT", name));
  }

  private CompletableFuture<Void> releaseSavepointAt(int index) {
    Savepoint savepoint = savepoints.get(index);
    isReadOnly = savepoint.isReadOnly();
    savepoints.subList(index, savepoints.size()).clear();
    return gateway.releaseSavepoint(savepoint.creationIndex());
  }

  private CompletableFuture<Void> rollBackToSavepoint(String name) {
    int index = findSavepoint("ROLLBACK TO SAVEPOINT", name);
    Savepoint savepoint = savepoints.get(index);
    savepoints.subList(index + 1, savepoints.size()).clear();
    settings.restoreSnapshot(savepoint.settings());
    notifications.rollBackTo(savepoint.notifications());
    isReadOnly = savepoint.isReadOnly();
    portals.rollBackTo(savepoint.sequenceNumber());
    return gateway
        .rollbackToSavepoint(savepoint.creationIndex())
        .thenRun(() -> state = State.EXPLICIT);
  }

  private int findSavepoint(String commandName, String name) {
    requireExplicit(commandName);
    for (int index = savepoints.size() - 1; index >= 0; index--) {
      if (savepoints.get(index).name().equals(name)) {
        return index;
      }
    }
    throw new SqlException(SqlState.INVALID_SAVEPOINT, "savepoint \"" + name + "\" does not exist");
  }

  private void requireExplicit(String commandName) {
    if (!isExplicit()) {
      throw new SqlException(
          SqlState.NO_ACTIVE_TRANSACTION, commandName + " can only be used in transaction blocks");
    }
  }

  public boolean isExplicit() {
    return state == State.EXPLICIT || state == State.FAILED;
  }

  private Isolation getIsolation() {
    return switch (isolationLevel) {
      case "serializable" -> Isolation.SERIALIZABLE;
      case "repeatable read" -> Isolation.REPEATABLE_READ;
      default -> Isolation.READ_COMMITTED;
    };
  }
}

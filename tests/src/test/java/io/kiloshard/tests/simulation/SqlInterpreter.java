package io.kiloshard.tests.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.tests.simulation.MvccStore.Snapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Runs the statements of one backend on the {@link MvccStore}. It recognizes those of the {@link
 * Workload} and of the agent by their text. Any other statement fails the simulation, and needs a
 * case here.
 */
final class SqlInterpreter {
  /** Every lock wait of this length counts as a deadlock, in place of the agents' detector. */
  private static final long DEADLOCK_TIMEOUT_MILLIS = 300;

  private static final String DECISION_KEY_PREFIX = "decision ";
  private static final Pattern ARRAY_ELEMENT = Pattern.compile("[^{},]+");

  record QueryResult(String commandTag, List<List<String>> rows) {
    static QueryResult ofRow(Object... values) {
      return new QueryResult(
          "SELECT 1", List.of(List.of(values).stream().map(Object::toString).toList()));
    }
  }

  private static final QueryResult NO_ROWS = new QueryResult("SELECT 0", List.of());

  private record Savepoint(String name, int writeCount) {}

  private final SimulatedPostgres server;
  private final int pid;
  private final List<Savepoint> savepoints = new ArrayList<>();
  private final Map<String, String> sessionSettings = new HashMap<>();
  private final Map<String, String> localSettings = new HashMap<>();
  private MvccStore.Transaction transaction;
  private boolean isInBlock;
  private boolean hasFailed;
  private boolean isRunningUpdate;
  private boolean isTerminated;
  private CompletableFuture<Void> lockWait = CompletableFuture.allOf();

  SqlInterpreter(SimulatedPostgres server, int pid) {
    this.pid = pid;
    this.server = server;
    startTransaction();
  }

  char getTransactionStatus() {
    return !isInBlock ? 'I' : hasFailed ? 'E' : 'T';
  }

  /** Lets time pass. It never completes in a terminated backend. */
  CompletableFuture<Void> awaitStep() {
    var step = new CompletableFuture<Void>();
    server.loop.schedule(
        () -> !isTerminated && step.complete(null),
        server.loop.hosts.network.drawStepNanos(server.loop.node),
        TimeUnit.NANOSECONDS);
    return step;
  }

  /** Returns the statement's execution. A query takes its snapshot now, and an UPDATE then. */
  Supplier<CompletableFuture<QueryResult>> bindStatement(String sql, List<String> parameters) {
    if (hasFailed && !sql.startsWith("ROLLBACK") && !sql.equals("COMMIT")) {
      throw new SqlException(SqlState.IN_FAILED_TRANSACTION, "current transaction is aborted");
    }
    if (sql.equals(Workload.SELECT_SQL)) {
      List<List<String>> rows = readRows(parameters.getFirst(), transaction.takeSnapshot());
      return () -> completedFuture(new QueryResult("SELECT " + rows.size(), rows));
    }
    if (sql.equals(Workload.UPDATE_SQL)) {
      return () -> runUpdate(parameters);
    }
    return () ->
        completedFuture(
            sql.matches("(?s)(/\\*|SELECT|INSERT).*")
                ? runAgentQuery(sql, parameters)
                : new QueryResult(runCommand(sql), List.of()));
  }

  CompletableFuture<Void> endImplicitTransaction() {
    return isInBlock ? CompletableFuture.allOf() : awaitStep().thenRun(this::commit);
  }

  /** Undoes the innermost subtransaction after an error, which releases its locks. */
  void abortStatement() {
    isRunningUpdate = false;
    if (isInBlock) {
      hasFailed = true;
      transaction.undoWrites(savepoints.isEmpty() ? 0 : savepoints.getLast().writeCount());
    } else {
      rollBack();
    }
  }

  /** Only a lock wait lasts long enough for a cancel request. */
  void cancelStatement() {
    lockWait.completeExceptionally(
        new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request"));
  }

  void terminate() {
    isTerminated = true;
    rollBack();
  }

  private List<List<String>> readRows(String keys, Snapshot snapshot) {
    return parseArray(keys).stream()
        .map(key -> List.of(key, transaction.readRow(key, snapshot).orElse("")))
        .toList();
  }

  private CompletableFuture<QueryResult> runUpdate(List<String> parameters) {
    Snapshot snapshot = transaction.takeSnapshot();
    isRunningUpdate = true;
    List<List<String>> joinedRows = readRows(parameters.get(2), snapshot);
    List<String> keys = parseArray(parameters.getFirst());
    CompletableFuture<Void> writes = CompletableFuture.allOf();
    for (String key : keys) {
      writes = writes.thenCompose(_ -> appendToRow(key, snapshot, parameters.get(1), null));
    }
    return writes.thenApply(
        _ -> {
          isRunningUpdate = false;
          return new QueryResult("UPDATE " + keys.size(), joinedRows);
        });
  }

  /** {@code timeout} is null before the first wait for this row. */
  private CompletableFuture<Void> appendToRow(
      String key, Snapshot snapshot, String writeId, CompletableFuture<Void> timeout) {
    return awaitStep()
        .thenCompose(
            _ -> {
              if (transaction.tryWriteRow(
                  key, snapshot, ids -> ids == null ? writeId : ids + "," + writeId)) {
                return CompletableFuture.allOf();
              }
              CompletableFuture<Void> started = timeout == null ? startLockTimeout() : timeout;
              lockWait = server.store.awaitLockRelease().acceptEither(started, _ -> {});
              return lockWait.thenCompose(_ -> appendToRow(key, snapshot, writeId, started));
            });
  }

  private CompletableFuture<Void> startLockTimeout() {
    String value = localSettings.getOrDefault("lock_timeout", sessionSettings.get("lock_timeout"));
    long millis = value == null ? 0 : Long.parseLong(value.replace("ms", ""));
    SqlException error =
        millis == 0
            ? new SqlException(SqlState.DEADLOCK_DETECTED, "deadlock detected")
            : new SqlException(
                SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
    var timeout = new CompletableFuture<Void>();
    server.loop.schedule(
        () -> !isTerminated && timeout.completeExceptionally(error),
        millis == 0 ? DEADLOCK_TIMEOUT_MILLIS : millis,
        TimeUnit.MILLISECONDS);
    return timeout;
  }

  /** Runs a utility statement, and returns its command tag. */
  private String runCommand(String sql) {
    String argument = sql.substring(sql.lastIndexOf(' ') + 1).replace("'", "");
    if (sql.startsWith("BEGIN") || sql.startsWith("SET TRANSACTION ISOLATION")) {
      isInBlock = true;
      transaction.isRepeatableRead |= sql.endsWith("REPEATABLE READ");
    } else if (sql.startsWith("SET TRANSACTION SNAPSHOT")) {
      if (server.defect != Defect.SNAPSHOT_IMPORT_IS_IGNORED) {
        transaction.importSnapshot(argument);
      }
    } else if (sql.equals("ROLLBACK") || sql.equals("COMMIT") && hasFailed) {
      rollBack();
      return "ROLLBACK";
    } else if (sql.equals("COMMIT")) {
      commit();
    } else if (sql.startsWith("PREPARE TRANSACTION")) {
      transaction.assignXid();
      server.preparedByName.put(argument, transaction);
      startTransaction();
    } else if (sql.startsWith("COMMIT PREPARED")) {
      removePrepared(argument).commit();
    } else if (sql.startsWith("ROLLBACK PREPARED")) {
      removePrepared(argument).rollBack();
    } else if (sql.startsWith("COPY") && sql.contains("pg_snapshots/")) {
      transaction.writeSnapshotFile(SnapshotFiles.parseName(sql), SnapshotFiles.parseSnapshot(sql));
    } else if (sql.startsWith("SAVEPOINT")) {
      savepoints.add(new Savepoint(argument, transaction.getWriteCount()));
    } else if (sql.startsWith("RELEASE")) {
      discardLaterSavepoints(argument);
      savepoints.removeLast();
    } else if (sql.startsWith("ROLLBACK TO")) {
      discardLaterSavepoints(argument);
      hasFailed = false;
      if (server.defect != Defect.SAVEPOINT_UNDOES_NOTHING) {
        transaction.undoWrites(savepoints.getLast().writeCount());
      }
    } else if (!sql.startsWith("SET LOCAL synchronous_commit") && !sql.equals("DISCARD PLANS")) {
      throw new UnsupportedOperationException("unknown command: " + sql);
    }
    return sql.split(" ", 2)[0];
  }

  private QueryResult runAgentQuery(String sql, List<String> parameters) {
    Snapshot snapshot = transaction.takeSnapshot();
    if (sql.contains("record_commit(")) {
      return transaction.getXid() == MvccStore.NO_XID
          ? NO_ROWS
          : QueryResult.ofRow(server.allocateMark(), transaction.getXid());
    }
    if (sql.contains("record_decision(") || sql.startsWith("INSERT INTO kiloshard.decisions")) {
      List<String> ids = parseArray(parameters.get(1));
      List<String> timestamps = parseArray(parameters.get(2));
      for (int index = 0; index < ids.size(); index++) {
        String timestamp = timestamps.get(index);
        transaction.tryWriteRow(DECISION_KEY_PREFIX + ids.get(index), snapshot, _ -> timestamp);
      }
      return QueryResult.ofRow(server.allocateMark(), transaction.assignXid());
    }
    if (sql.contains("FROM kiloshard.decisions")) {
      return transaction
          .readRow(DECISION_KEY_PREFIX + parameters.getFirst(), snapshot)
          .map(QueryResult::ofRow)
          .orElse(NO_ROWS);
    }
    if (sql.contains("pg_export_snapshot()")) {
      String name = transaction.exportSnapshot(snapshot);
      return sql.contains("pg_read_file(")
          ? QueryResult.ofRow(SnapshotFiles.formatExportRow(pid, snapshot).toArray())
          : QueryResult.ofRow(name);
    }
    if (sql.contains("pg_current_snapshot()")) {
      return QueryResult.ofRow(snapshot, pid, transaction.getXid() == MvccStore.NO_XID ? "t" : "f");
    }
    if (sql.contains("pg_stat_get_activity(")) {
      SimulatedBackend backend = server.backendsByPid.get(Integer.parseInt(parameters.getFirst()));
      return backend != null
              && backend.interpreter.showsProgress(
                  Boolean.parseBoolean(parameters.get(1)), Boolean.parseBoolean(parameters.get(2)))
          ? QueryResult.ofRow()
          : NO_ROWS;
    }
    if (sql.contains("is_current_epoch(")) {
      return QueryResult.ofRow(
          sql.endsWith("(" + server.startMarkByEpoch.lastKey() + ")") ? "t" : "f");
    }
    if (sql.contains("timestamp_ceiling")) {
      server.timestampCeiling = Long.parseLong(parameters.getFirst());
    } else if (sql.contains("set_config($1, $2,")) {
      (sql.endsWith("true)") ? localSettings : sessionSettings)
          .put(parameters.get(0), parameters.get(1));
    } else if (!sql.equals("SELECT") && !sql.contains("write_wal()")) {
      throw new UnsupportedOperationException("unknown query: " + sql);
    }
    return QueryResult.ofRow();
  }

  /** The condition of the agent's SnapshotProbes. */
  private boolean showsProgress(boolean acceptsXid, boolean acceptsXmin) {
    return !lockWait.isDone()
        || acceptsXid && transaction.getXid() != MvccStore.NO_XID
        || acceptsXmin && (isRunningUpdate || transaction.hasTransactionSnapshot());
  }

  private MvccStore.Transaction removePrepared(String name) {
    MvccStore.Transaction prepared = server.preparedByName.remove(name);
    if (prepared == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "prepared transaction " + name + " does not exist");
    }
    return prepared;
  }

  private void discardLaterSavepoints(String name) {
    while (!savepoints.getLast().name().equals(name)) {
      savepoints.removeLast();
    }
  }

  private void commit() {
    transaction.commit();
    startTransaction();
  }

  private void rollBack() {
    transaction.rollBack();
    startTransaction();
  }

  private void startTransaction() {
    transaction = server.store.new Transaction();
    isInBlock = false;
    hasFailed = false;
    savepoints.clear();
    localSettings.clear();
  }

  private static List<String> parseArray(String text) {
    return ARRAY_ELEMENT.matcher(text).results().map(MatchResult::group).toList();
  }
}

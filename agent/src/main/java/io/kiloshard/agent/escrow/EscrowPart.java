package io.kiloshard.agent.escrow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.agent.admission.PendingRequest;
import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.RowKey;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.escrow.RequestWait.Obstacle;
import io.kiloshard.agent.escrow.ShardEscrow.Writer;
import io.kiloshard.agent.isolation.WriteSet;
import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.RowTarget;
import io.kiloshard.core.shard.SavepointCommand;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The reservations of one transaction on one shard. All its statements pass through here, one at a
 * time. Confined to the event loop.
 */
public final class EscrowPart {
  /** The transaction's own backend, which it pins on first use. Errors fail the futures. */
  public interface OwnBackend {
    boolean isPinned();

    CompletableFuture<Void> runCommands(
        PendingRequest request, SessionSettings settings, List<Command> commands);

    /** Runs {@code command}, and leaves neither its effects nor its locks nor a new pin. */
    CompletableFuture<Void> runAndRollBack(PendingStatement statement, Command command);
  }

  private record Savepoint(String name, long sequenceNumber) {}

  private enum Step {
    RESERVED,
    NO_MATCH,
    LOAD,
    RUN_ORDINARY
  }

  private final ShardEscrow escrow;
  private final TransactionId id;
  private final OwnBackend backend;
  private final NavigableMap<EscrowRow, Reservation> reservations =
      new TreeMap<>(EscrowRow.LOCK_ORDER);
  private final List<Savepoint> savepoints = new ArrayList<>(0);

  /**
   * The open portals that lock rows, or whose functions can read the transaction's later writes.
   */
  private final Map<Integer, PendingStatement> statementsByPortalId = new HashMap<>(0);

  /** Those of the last statement, which are also those of a fetch. */
  private @Nullable SessionSettings lastSettings;

  /** Each ends a suspension of reservations, which lasts for one attempt at a statement. */
  private final List<Runnable> suspensions = new ArrayList<>(0);

  /** A load would see these uncommitted writes. */
  private final WriteSet ordinaryWrites = new WriteSet();

  /** The settings of the first statement answered here, whose role applies all reservations. */
  private @Nullable SessionSettings settings;

  private @Nullable RequestWait wait;
  private long sequenceNumber;
  private boolean sharesRow;

  /** If so, the committed definitions of the escrow tables may not be the transaction's. */
  private boolean changesCatalog;

  public EscrowPart(ShardEscrow escrow, TransactionId id, OwnBackend backend) {
    this.escrow = escrow;
    this.id = id;
    this.backend = backend;
  }

  public boolean hasReservations() {
    return !reservations.isEmpty();
  }

  /** Whether another transaction has a reservation on the row of the last reservation. */
  public boolean sharesRow() {
    return sharesRow;
  }

  /** Whether some statement was answered without PostgreSQL. */
  public boolean isUsed() {
    return settings != null;
  }

  /** Forgets the transaction's only statement, which the proxy will send again. */
  public void reset() {
    releaseReservations(false);
    settings = null;
  }

  /** Whether the commit must use {@link #commitInGroup}, as PostgreSQL has no transaction. */
  public boolean commitsInGroup() {
    return isUsed() && !backend.isPinned();
  }

  /** Returns the transactions for which the current request waits in the agent. */
  public Set<TransactionId> findBlockers() {
    return wait == null
        ? Set.of()
        : wait.listBlockers().stream()
            .filter(other -> !other.equals(id))
            .collect(Collectors.toSet());
  }

  /** Answers {@code statement} by a reservation, or runs {@code ordinary} once that is exact. */
  public CompletableFuture<ShardReply> runStatement(
      PendingStatement statement, Supplier<CompletableFuture<ShardReply>> ordinary) {
    if (statement.getAccess() == Access.TRANSACTION_CONTROL) {
      endSuspensions();
      return ordinary.get().thenApply(reply -> followSavepoint(statement, reply));
    }
    changesCatalog |= statement.getAccess().changesCatalog();
    lastSettings = statement.request.settings();
    if (statement.describeOnly || (!hasReservations() && escrow.getTables().isEmpty())) {
      return ordinary.get();
    }
    return runIncrement(statement)
        .<@Nullable ShardReply>thenCompose(
            reply ->
                reply != null
                    ? completedFuture(reply)
                    : prepareOrdinary(statement).thenApply(_ -> null))
        .exceptionally(failure -> new ShardReply.Failed(SqlException.from(failure)))
        .thenCompose(reply -> reply != null ? completedFuture(reply) : ordinary.get())
        .thenApply(
            reply -> {
              if (reply instanceof ShardReply.Completed batch
                  && batch.portalId() != 0
                  && (escrow.changesRows(statement)
                      || statement.profile.statement.effects().readTables() == null)) {
                statementsByPortalId.put(batch.portalId(), statement);
              }
              return reply;
            });
  }

  /** A locking query locks its rows as they are fetched, so each fetch waits like the statement. */
  public CompletableFuture<ShardReply> runFetch(
      PendingRequest request, int portalId, Supplier<CompletableFuture<ShardReply>> fetch) {
    PendingStatement statement = statementsByPortalId.get(portalId);
    if (statement == null) {
      return fetch.get();
    }
    CompletableFuture<Void> drained =
        escrow.changesRows(statement)
            ? awaitWriterTurn(request, statement)
            : CompletableFuture.allOf();
    return drained
        .thenCompose(_ -> applyBeforeFetch(request, statement))
        .handle(
            (_, failure) ->
                failure == null
                    ? fetch.get()
                    : CompletableFuture.<ShardReply>completedFuture(
                        new ShardReply.Failed(SqlException.from(failure))))
        .thenCompose(reply -> reply)
        .thenApply(
            reply -> {
              escrow.removeWriter(statement);
              if (reply instanceof ShardReply.Completed batch && batch.portalId() == 0) {
                forgetPortal(portalId);
              }
              return reply;
            });
  }

  private CompletableFuture<Void> applyBeforeFetch(PendingRequest request, PendingStatement query) {
    return hasReservations()
        ? applyReservations(request, row -> row.isReachedBy(query, query.getFootprint()))
            .thenCompose(
                _ -> backend.runCommands(request, Objects.requireNonNull(lastSettings), List.of()))
        : CompletableFuture.allOf();
  }

  public void forgetPortal(int portalId) {
    statementsByPortalId.remove(portalId);
  }

  /**
   * Completes when the commit can no longer wait for an escrow row. Without {@code allowsGroup}, or
   * with a backend, the reservations are then ordinary writes. The result is the error, if any.
   */
  public CompletableFuture<@Nullable SqlException> prepareCommit(
      PendingRequest request, boolean allowsGroup) {
    return lockOrApply(request, allowsGroup)
        .handle((_, failure) -> failure == null ? null : SqlException.from(failure));
  }

  private CompletableFuture<Void> lockOrApply(PendingRequest request, boolean allowsGroup) {
    if (!commitsInGroup() || (!allowsGroup && hasReservations())) {
      return applyReservations(request, _ -> true);
    }
    return allowsGroup
        ? lockRows(request, reservations.keySet(), true)
        : backend.runCommands(request, Objects.requireNonNull(settings), List.of());
  }

  /** Commits the reservations and any {@code decisions}, after {@link #prepareCommit}. */
  public CompletableFuture<ShardReply> commitInGroup(WriteSet writes, List<End> decisions) {
    if (decisions.isEmpty() && !hasReservations()) {
      return completedFuture(ShardReply.Completed.ofCommand("COMMIT", 0));
    }
    return escrow.committer.commitMember(
        extractRole(Objects.requireNonNull(settings)),
        List.copyOf(reservations.values()),
        writes,
        decisions,
        () -> releaseReservations(true));
  }

  /** Must be called when the transaction has ended, before its fence is removed. */
  public void releaseReservations(boolean isCommitted) {
    releaseAfter(0, isCommitted);
    endSuspensions();
  }

  private void endSuspensions() {
    suspensions.forEach(Runnable::run);
    suspensions.clear();
  }

  private void releaseAfter(long lastKeptNumber, boolean isCommitted) {
    reservations.values().forEach(own -> own.releaseAfter(lastKeptNumber, isCommitted));
    reservations.values().removeIf(Reservation::isEmpty);
  }

  private ShardReply followSavepoint(PendingStatement statement, ShardReply reply) {
    if (reply instanceof ShardReply.Completed) {
      var command = SavepointCommand.decodeCall(statement.request.call());
      if (command.action() == SavepointCommand.Action.SAVEPOINT) {
        savepoints.add(new Savepoint(command.name(), sequenceNumber));
        return reply;
      }
      while (!savepoints.getLast().name().equals(command.name())) {
        savepoints.removeLast();
      }
      if (command.action() == SavepointCommand.Action.RELEASE) {
        savepoints.removeLast();
      } else {
        releaseAfter(savepoints.getLast().sequenceNumber(), false);
      }
    }
    return reply;
  }

  /** Completes with null if PostgreSQL must run the statement. */
  private CompletableFuture<@Nullable ShardReply> runIncrement(PendingStatement statement) {
    ShardCall call = statement.request.call();
    RowTarget target = call.statement().effects().rowTarget();
    RowKey key = statement.findRowKey();
    EscrowTable table = key == null ? null : escrow.getTables().get(key.table());
    Increment increment =
        target != null && table != null && mayReserve(statement)
            ? table.decodeIncrement(call, target)
            : null;
    if (key == null || table == null || increment == null) {
      return completedFuture(null);
    }
    EscrowRow row = escrow.getRow(key, table, statement);
    row.requestCount++;
    return new IncrementRequest(statement, row, increment)
        .decideIncrement()
        .whenComplete((_, _) -> row.requestCount--)
        .thenCompose(
            step ->
                switch (step) {
                  case RESERVED -> answerStatement(statement, "UPDATE 1");
                  case NO_MATCH -> answerStatement(statement, "UPDATE 0");
                  case LOAD, RUN_ORDINARY -> completedFuture(null);
                });
  }

  private boolean mayReserve(PendingStatement statement) {
    Execute request = statement.request;
    return request.call().statement().effects().hasIncrements()
        && !changesCatalog
        && (request.transaction() == null
            || request.transaction().isolation() == Isolation.READ_COMMITTED)
        && request.readScope() == null
        && request.startTimes() == null
        && !"on".equals(request.settings().getValues().get("default_transaction_read_only"))
        && (settings == null || extractRole(settings).equals(extractRole(request.settings())))
        && !ordinaryWrites.overlaps(statement.getWrittenFootprint());
  }

  private CompletableFuture<@Nullable ShardReply> answerStatement(
      PendingStatement statement, String commandTag) {
    settings = Objects.requireNonNullElse(settings, statement.request.settings());
    ShardReply reply = ShardReply.Completed.ofCommand(commandTag, 0);
    if (statement.request.transaction() != null) {
      return completedFuture(reply);
    }
    // The next statement for the row need not wait for this one's commit.
    statement.beginExecution(WaitReason.COMMIT);
    if (statement.rowWaiter != null) {
      statement.rowWaiter.passTurn();
    }
    return lockOrApply(statement, true).thenApply(_ -> reply);
  }

  /**
   * Waits for the reservations that {@code statement} could break, and applies those it can see.
   */
  private CompletableFuture<Void> prepareOrdinary(PendingStatement statement) {
    if (statement.mayWrite()) {
      ordinaryWrites.addRows(statement.getWrittenFootprint());
    }
    if (statement.readsCut() && statement.awaitsSnapshot() && escrow.changesRows(statement)) {
      suspensions.add(escrow.suspendReservations(statement.getWrittenFootprint()));
      if (findForeignReservations(statement) != null) {
        statement.endCutHold();
      }
    }
    CompletableFuture<Void> drained =
        escrow.changesRows(statement)
            ? awaitWriterTurn(statement, statement)
            : CompletableFuture.allOf();
    return hasReservations() && (changesCatalog || ShardEscrow.usesExistingRows(statement))
        ? drained.thenCompose(
            _ ->
                applyReservations(
                    statement,
                    row -> changesCatalog || row.isReachedBy(statement, statement.getFootprint())))
        : drained;
  }

  private CompletableFuture<Void> awaitWriterTurn(
      PendingRequest request, PendingStatement statement) {
    Writer writer = escrow.addWriter(statement, id);
    return awaitObstacles(request, () -> findForeignReservations(statement))
        .thenRun(() -> escrow.startWriter(writer));
  }

  /** Two holders of one row that waited for each other would deadlock, unlike in PostgreSQL. */
  private @Nullable Obstacle findForeignReservations(PendingStatement statement) {
    List<EscrowRow> held =
        escrow.listWrittenRows(statement).stream()
            .filter(row -> !row.holders.isEmpty() && !row.holders.contains(id))
            .toList();
    return held.isEmpty()
        ? null
        : new Obstacle(
            held.getFirst().changes,
            () -> held.stream().flatMap(row -> row.holders.stream()).toList());
  }

  private CompletableFuture<Void> applyReservations(
      PendingRequest request, Predicate<EscrowRow> isNeeded) {
    List<Reservation> pending =
        reservations.values().stream()
            .filter(own -> !own.listUnapplied().isEmpty() && isNeeded.test(own.row))
            .toList();
    if (pending.isEmpty()) {
      return CompletableFuture.allOf();
    }
    List<Command> updates =
        pending.stream()
            .map(own -> own.row.table.createUpdate(own.row.key, own.listUnapplied()))
            .toList();
    return lockRows(request, pending.stream().map(own -> own.row).toList(), false)
        .thenCompose(_ -> backend.runCommands(request, Objects.requireNonNull(settings), updates))
        .handle(
            (_, failure) -> {
              if (failure != null) {
                releaseAfter(sequenceNumber, false);
                throw EscrowTable.translateError(SqlException.from(failure));
              }
              sequenceNumber++;
              for (int index = 0; index < pending.size(); index++) {
                pending.get(index).recordApplication(updates.get(index), sequenceNumber);
              }
              return null;
            });
  }

  private CompletableFuture<Void> lockRows(
      PendingRequest request, Collection<EscrowRow> rows, boolean shares) {
    return awaitObstacles(
        request,
        () -> {
          for (EscrowRow row : rows) {
            if (!row.lock.acquireLock(id, shares)) {
              return new Obstacle(row.changes, row.lock::getOwners);
            }
          }
          return null;
        });
  }

  private CompletableFuture<Void> awaitObstacles(
      PendingRequest request, Supplier<@Nullable Obstacle> check) {
    var started = new RequestWait(escrow.shard, request, check);
    wait = started;
    started.checkObstacle();
    return started.end;
  }

  private static SessionSettings extractRole(SessionSettings all) {
    String role = all.getValues().get("role");
    return new SessionSettings(all.getUser(), role == null ? Map.of() : Map.of("role", role));
  }

  /** Decides one increment, after loading the row's values if necessary. */
  private final class IncrementRequest {
    private final PendingStatement statement;
    private final EscrowRow row;
    private final Increment increment;
    private final Reservation own;
    private final SessionSettings role;
    private Step step = Step.LOAD;

    IncrementRequest(PendingStatement statement, EscrowRow row, Increment increment) {
      this.statement = statement;
      this.row = row;
      this.increment = increment;
      own = Objects.requireNonNullElseGet(reservations.get(row), () -> new Reservation(id, row));
      role = extractRole(statement.request.settings());
    }

    CompletableFuture<Step> decideIncrement() {
      return awaitObstacles(statement, this::chooseStep)
          .thenCompose(_ -> step == Step.LOAD ? loadValues() : completedFuture(step));
    }

    private @Nullable Obstacle chooseStep() {
      // A waiting writer may be waiting for this transaction.
      Writer writer = escrow.findWriter(row, !hasReservations());
      if (writer != null && row.isNamedBy(writer.statement)) {
        return new Obstacle(
            writer.end,
            () -> writer.transactionId == null ? List.of() : List.of(writer.transactionId));
      }
      long[] values = row.ledger.values;
      if (writer != null || escrow.isSuspended(statement.getWrittenFootprint())) {
        step = Step.RUN_ORDINARY;
      } else if (values == null
          || !row.verifiedRoles.contains(role)
          || (row.holders.isEmpty() && !hasFreshValues())) {
        step = own.isApplied() ? Step.RUN_ORDINARY : Step.LOAD;
      } else if (row.table.mayOverflowInGuard(statement.request.call(), own.addOwnDeltas(values))) {
        step = Step.RUN_ORDINARY;
      } else {
        switch (own.tryReserve(values, increment, ++sequenceNumber)) {
          case GRANTED -> {
            reservations.put(row, own);
            sharesRow = row.holders.size() > 1;
            step = Step.RESERVED;
          }
          case NO_MATCH -> step = hasFreshValues() ? Step.NO_MATCH : Step.LOAD;
          case UNCERTAIN -> {
            if (row.holders.size() > (own.isEmpty() ? 0 : 1)) {
              return new Obstacle(row.changes, () -> row.holders);
            }
            step = Step.RUN_ORDINARY;
          }
        }
      }
      return null;
    }

    /** Whether the values include every commit before the statement's arrival, by any writer. */
    private boolean hasFreshValues() {
      return row.isApplied || row.loadNanos - statement.receivedNanos > 0;
    }

    /**
     * An update by zero waits for the holders of the row's lock, and checks the role's privileges.
     * If it finds no row or a NULL, or is refused, the statement itself gives the exact answer.
     */
    private CompletableFuture<Step> loadValues() {
      long requestNanos = Environment.getNanos();
      long writeCount = row.writeCount;
      Command load = row.table.createUpdate(row.key, List.of());
      return lockRows(statement, List.of(row), false)
          .thenCompose(
              _ -> {
                if (row.loadNanos - requestNanos > 0 && row.verifiedRoles.contains(role)) {
                  return CompletableFuture.allOf();
                }
                long startNanos = Environment.getNanos();
                return backend
                    .runAndRollBack(statement, load)
                    .thenRun(
                        () -> {
                          if (row.writeCount == writeCount) {
                            row.ledger.values = row.table.readValues(load);
                            row.loadNanos = startNanos;
                            row.verifiedRoles.add(role);
                          }
                        });
              })
          .handle(
              (_, failure) -> {
                row.releaseLock(id);
                if (failure == null) {
                  return decideIncrement();
                }
                SqlException error = SqlException.from(failure);
                if (statement.abortError != null) {
                  throw statement.abortError;
                }
                if (error.hasTimeoutSqlState() || error.hasSqlState(SqlState.DEADLOCK_DETECTED)) {
                  throw error;
                }
                return completedFuture(Step.RUN_ORDINARY);
              })
          .thenCompose(next -> next);
    }
  }
}

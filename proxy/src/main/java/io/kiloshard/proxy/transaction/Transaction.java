package io.kiloshard.proxy.transaction;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.ForeignKeyLocality;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.DeferrableTables;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SavepointCommand;
import io.kiloshard.core.shard.SavepointCommand.Action;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The proxy's state of a distributed transaction: its participants and savepoints. */
public final class Transaction {
  private static final String READ_ONLY_SETTING = "default_transaction_read_only";
  private static final String DEFERRABLE_SETTING = "default_transaction_deferrable";

  private record Savepoint(int creationIndex, @Nullable Catalog stagedCatalog, long changeCount) {}

  private record InitialCall(ShardCall call, SessionSettings settings) {}

  private final ShardClient client;
  private final long sessionId;
  private final TransactionId id =
      new TransactionId(Environment.getEpochMillis(), Environment.getRandom().nextLong());
  private final Map<Integer, Participant> participants = new LinkedHashMap<>();
  private final List<Savepoint> savepoints = new ArrayList<>();
  private final List<InitialCall> initialCalls = new ArrayList<>(0);
  private int createdSavepointCount;
  private int statementSavepointIndex = -1;

  private final EarlyClaims earlyClaims = new EarlyClaims();

  private SessionSettings settings;
  private Isolation isolation;

  /** Null under READ COMMITTED. */
  private @Nullable TransactionSnapshot snapshot;

  private @Nullable Catalog stagedCatalog;

  /** Once set, no further statement is sent and the transaction cannot commit. */
  private @Nullable SqlException terminalError;

  private boolean ended;
  private Set<Transaction> cancellableCommits = new HashSet<>(0);
  private @Nullable SqlException commitCancellation;

  /** The requests that can have changed data, and that no savepoint has undone. */
  private long changeCount;

  /** See {@link #takeChangedTables}. */
  private TableSet changedTables = TableSet.EMPTY;

  private boolean hasChangedClientData;
  private Runnable commitListener = () -> {};

  public Transaction(
      ShardClient client, long sessionId, SessionSettings settings, Isolation isolation) {
    this.client = client;
    this.sessionId = sessionId;
    this.settings = settings;
    this.isolation = isolation;
    snapshot = createSnapshot();
  }

  private @Nullable TransactionSnapshot createSnapshot() {
    return isolation == Isolation.READ_COMMITTED
        ? null
        : new TransactionSnapshot(client, isolation);
  }

  public CompletableFuture<?> importSnapshot(long timestamp) {
    return Objects.requireNonNull(snapshot).importSnapshot(timestamp);
  }

  public CompletableFuture<?> takeSnapshot(SessionSettings currentSettings) {
    return snapshot == null
        ? CompletableFuture.allOf()
        : snapshot.takeSnapshot(isDeferrable(currentSettings));
  }

  private static boolean isDeferrable(SessionSettings currentSettings) {
    return currentSettings.getValues().containsKey(DEFERRABLE_SETTING);
  }

  /** Sets the action that runs once changes of a client's data statement have committed. */
  public void setCommitListener(Runnable listener) {
    commitListener = listener;
  }

  public long getChangeCount() {
    return changeCount;
  }

  /**
   * Throws 40001 if the transaction has written or locked one of {@code buckets} on another shard
   * than {@code shardId}. A cutover has then rolled that part back.
   */
  public void checkBucketOwner(int shardId, BucketSet buckets) {
    for (Participant participant : participants.values()) {
      if (participant.shardId != shardId && participant.pinnedBuckets.intersects(buckets)) {
        terminalError =
            new SqlException(
                SqlState.SERIALIZATION_FAILURE,
                "the transaction was rolled back because a bucket that it had written has moved");
        throw terminalError;
      }
    }
  }

  /** Records that shard {@code shardId} has completed a write or lock in {@code buckets}. */
  public void pinBuckets(int shardId, BucketSet buckets) {
    Participant participant = Objects.requireNonNull(participants.get(shardId));
    participant.pinnedBuckets = participant.pinnedBuckets.union(buckets);
  }

  public TransactionId getId() {
    return id;
  }

  /** Whether a new transaction could replace this one. */
  public boolean isUnused() {
    return participants.isEmpty() && savepoints.isEmpty() && initialCalls.isEmpty();
  }

  public boolean isSerializable() {
    return isolation == Isolation.SERIALIZABLE;
  }

  /** No rollback to a savepoint can undo an initial call. */
  public void checkInitialCallAllowed() {
    if (!savepoints.isEmpty()) {
      throw SqlException.unsupported(
          "at isolation level serializable, SET CONSTRAINTS cannot follow SAVEPOINT before the first use of a table",
          "Set the constraints before the first savepoint.");
    }
  }

  /** Makes {@code call} precede the transaction's first request to each shard. */
  public void addInitialCall(ShardCall call, SessionSettings callSettings) {
    initialCalls.add(new InitialCall(call, callSettings));
  }

  public boolean hasSnapshot() {
    return hasSingleSnapshot() && findPinnedShard().isPresent();
  }

  public void setIsolation(Isolation newIsolation) {
    if (newIsolation != isolation && !participants.isEmpty()) {
      throw new SqlException(
          SqlState.ACTIVE_TRANSACTION,
          "SET TRANSACTION ISOLATION LEVEL must be called before any query");
    }
    if (newIsolation != isolation) {
      if (snapshot != null) {
        snapshot.release();
      }
      isolation = newIsolation;
      snapshot = createSnapshot();
    }
  }

  public @Nullable Catalog getStagedCatalog() {
    return stagedCatalog;
  }

  public void stageCatalog(Catalog catalog) {
    stagedCatalog = catalog;
    // TRUNCATE and REINDEX replace all claims.
    earlyClaims.forgetAllKeys();
  }

  public EarlyClaims getEarlyClaims() {
    return earlyClaims;
  }

  /** Whether a read on this shard could see something else outside the transaction. */
  public boolean affectsReads(int shardId) {
    return hasSingleSnapshot() || hasWritten(shardId);
  }

  public boolean affectsAnyRead() {
    return isolation != Isolation.READ_COMMITTED || hasWritten();
  }

  public boolean hasWritten(int shardId) {
    Participant participant = participants.get(shardId);
    return participant != null && participant.written;
  }

  /** Whether it has written or locked one of {@code tables} on the shard. */
  public boolean hasWritten(int shardId, TableSet tables) {
    Participant participant = participants.get(shardId);
    return participant != null && participant.writtenTables.intersects(tables);
  }

  public boolean hasWrittenInReadWriteMode(int shardId) {
    Participant participant = participants.get(shardId);
    return participant != null && participant.hasWrittenInReadWriteMode;
  }

  /**
   * Returns the tables that it has written or locked, including those that a savepoint has undone.
   */
  public TableSet getWrittenTables() {
    TableSet tables = TableSet.EMPTY;
    for (Participant participant : participants.values()) {
      tables = tables.union(participant.writtenTables);
    }
    return tables;
  }

  /** Returns the {@link WriteEffects#findChangedTables} since the last call of this method. */
  public TableSet takeChangedTables() {
    TableSet tables = changedTables;
    changedTables = TableSet.EMPTY;
    return tables;
  }

  public boolean hasWritten() {
    return participants.values().stream().anyMatch(participant -> participant.written);
  }

  /** Returns a shard that has the transaction's snapshot or writes, and so its reference rows. */
  public Optional<Integer> findPinnedShard() {
    return participants.values().stream()
        .filter(this::isPinned)
        .map(participant -> participant.shardId)
        .findFirst();
  }

  /**
   * A SERIALIZABLE transaction that only reads can still fail at its commit. A READ ONLY one has
   * nothing but locks, which a rollback releases too, as has a part that has matched no row.
   */
  private boolean needsCommit(Participant participant) {
    return isolation == Isolation.SERIALIZABLE
        ? isPinned(participant)
        : participant.hasWritesToCommit;
  }

  private boolean isPinned(Participant participant) {
    return participant.written || hasSingleSnapshot() && participant.statementCount > 0;
  }

  public boolean hasSingleSnapshot() {
    return isolation != Isolation.READ_COMMITTED;
  }

  /** Sends a request in this transaction, after the savepoints that the shard lacks. */
  public CompletableFuture<ShardReply> sendRequest(
      int shardId,
      ShardStatement statement,
      boolean writes,
      SessionSettings currentSettings,
      Function<Participation, ShardRequest> requestFactory) {
    TransactionSnapshot current = snapshot;
    if (current == null) {
      return enqueueRequest(shardId, statement, writes, currentSettings, requestFactory);
    }
    current.discardUnusableExports(isDeferrable(currentSettings));
    return Futures.callSafely(
            () ->
                Futures.discardValue(
                    current.admitStatement(shardId, statement, hasLastingSavepoint())))
        .thenCompose(
            _ -> enqueueRequest(shardId, statement, writes, currentSettings, requestFactory));
  }

  /** A portal's further rows can write, lock or fail, so they too follow the savepoints. */
  public CompletableFuture<ShardReply> sendFetch(ShardRequest.Fetch request) {
    Participant participant = Objects.requireNonNull(participants.get(request.shardId()));
    CompletableFuture<ShardReply> reply =
        participant.lastRequest.thenCompose(_ -> sendAfterSavepoints(participant, _ -> request));
    participant.lastRequest = reply;
    return reply;
  }

  /**
   * Returns the shards that have written one of {@code tables}, and may have other settings than
   * {@code expected}.
   */
  public List<Integer> listShardsWithOtherSettings(TableSet tables, SessionSettings expected) {
    return participants.values().stream()
        .filter(participant -> participant.writtenTables.intersects(tables))
        .filter(participant -> !expected.equals(participant.settings))
        .map(participant -> participant.shardId)
        .toList();
  }

  /** Returns those of {@code shardIds} that may have other settings than {@code expected}. */
  public List<Integer> listShardsWithOtherSettings(
      List<Integer> shardIds, SessionSettings expected) {
    return participants.values().stream()
        .filter(participant -> !expected.equals(participant.settings))
        .map(participant -> participant.shardId)
        .filter(shardIds::contains)
        .toList();
  }

  private CompletableFuture<ShardReply> enqueueRequest(
      int shardId,
      ShardStatement statement,
      boolean writes,
      SessionSettings currentSettings,
      Function<Participation, ShardRequest> requestFactory) {
    settings = currentSettings;
    Participant participant = participants.computeIfAbsent(shardId, Participant::new);
    participant.statementCount++;
    boolean isReadOnly = "on".equals(currentSettings.getValues().get(READ_ONLY_SETTING));
    participant.mayBeReadOnly |= isReadOnly;
    participant.settings = currentSettings;
    CompletableFuture<ShardReply> reply =
        participant
            .lastRequest
            .thenCompose(
                _ ->
                    sendAfterSavepoints(
                        participant,
                        writes
                            ? requestFactory.andThen(participant::recordBuckets)
                            : requestFactory))
            .thenApply(
                received -> {
                  if (received instanceof ShardReply.NotExecuted) {
                    participant.settings = null;
                    participant.statementCount--;
                    if (snapshot != null && !hasSnapshot()) {
                      snapshot.forgetLocalShard();
                    }
                  } else if (writes) {
                    participant.recordWrite(statement, received, isReadOnly);
                    changeCount += WriteEffects.mayHaveChangedData(statement, received) ? 1 : 0;
                    changedTables =
                        changedTables.union(WriteEffects.findChangedTables(statement, received));
                    hasChangedClientData |=
                        WriteEffects.mayHaveChangedClientData(statement, received);
                  }
                  return received;
                });
    participant.lastRequest = reply;
    return reply;
  }

  private CompletableFuture<ShardReply> sendAfterSavepoints(
      Participant participant, Function<Participation, ShardRequest> requestFactory) {
    if (participant.initialCallCount < initialCalls.size()) {
      InitialCall initial = initialCalls.get(participant.initialCallCount);
      // The access mode can have changed since the call.
      SessionSettings callSettings =
          initial.settings().equals(settings) ? settings : allowWrites(initial.settings());
      return sendCommand(participant, initial.call(), callSettings)
          .thenCompose(
              reply -> {
                if (!(reply instanceof ShardReply.Completed)) {
                  return CompletableFuture.completedFuture(reply);
                }
                participant.initialCallCount++;
                return sendAfterSavepoints(participant, requestFactory);
              });
    }
    if (participant.savepointCount >= savepoints.size()) {
      return sendNow(participant, requestFactory);
    }
    return sendSavepointCommand(participant, Action.SAVEPOINT, participant.savepointCount)
        .thenCompose(
            reply -> {
              if (!(reply instanceof ShardReply.Completed)) {
                return CompletableFuture.completedFuture(reply);
              }
              participant.savepointCount++;
              return sendAfterSavepoints(participant, requestFactory);
            });
  }

  private CompletableFuture<ShardReply> sendSavepointCommand(
      Participant participant, Action command, int savepointIndex) {
    ShardCall call = new SavepointCommand(command, "level_" + savepointIndex).createCall();
    return sendCommand(participant, call, getSavepointSettings());
  }

  private CompletableFuture<ShardReply> sendCommand(
      Participant participant, ShardCall call, SessionSettings callSettings) {
    long catalogVersion = client.getView().getCatalog().version();
    return sendNow(
        participant,
        participation ->
            new ShardRequest.Execute(
                participant.shardId,
                call,
                callSettings,
                null,
                BucketSet.EMPTY,
                catalogVersion,
                participation,
                sessionId,
                0,
                0));
  }

  /** A savepoint may begin the shard's transaction, and a rollback to it may undo READ ONLY. */
  private SessionSettings getSavepointSettings() {
    return allowWrites(settings);
  }

  public static SessionSettings allowWrites(SessionSettings settings) {
    return settings.getValues().containsKey(READ_ONLY_SETTING)
        ? settings.withValues(Map.of(READ_ONLY_SETTING, "off"))
        : settings;
  }

  private CompletableFuture<ShardReply> sendNow(
      Participant participant, Function<Participation, ShardRequest> requestFactory) {
    if (ended && terminalError == null) {
      terminalError =
          new SqlException(SqlState.NO_ACTIVE_TRANSACTION, "the transaction has already ended");
    }
    if (terminalError != null) {
      return CompletableFuture.completedFuture(new ShardReply.Failed(terminalError));
    }
    return client
        .sendRequest(
            requestFactory.apply(
                new Participation(
                    id,
                    isolation,
                    !participant.begun,
                    participants.size() - 1,
                    snapshot == null ? 0 : snapshot.getCutId())))
        .thenApply(
            reply -> {
              participant.begun |= !(reply instanceof ShardReply.NotExecuted);
              return reply.isOutcomeUnknown()
                  ? new ShardReply.Failed(recordLostShard(participant.shardId))
                  : reply;
            });
  }

  /** Prevents the commit, which turns an unknown outcome of one statement into a known rollback. */
  public SqlException recordLostShard(int shardId) {
    terminalError =
        new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "the transaction was rolled back because shard " + shardId + " became unavailable");
    return terminalError;
  }

  /**
   * Returns the savepoint's index among all that this transaction has created. It never names
   * another savepoint, whichever others are left open or released.
   */
  public int createSavepoint() {
    savepoints.add(new Savepoint(createdSavepointCount, stagedCatalog, changeCount));
    return createdSavepointCount++;
  }

  /** As {@link #createSavepoint}, for one that is released before the next statement. */
  public int createStatementSavepoint() {
    statementSavepointIndex = createSavepoint();
    return statementSavepointIndex;
  }

  private boolean hasLastingSavepoint() {
    return savepoints.stream()
        .anyMatch(savepoint -> savepoint.creationIndex() != statementSavepointIndex);
  }

  public CompletableFuture<Void> releaseSavepoint(int creationIndex) {
    int index = findSavepoint(creationIndex);
    return truncateSavepoints(Action.RELEASE, index, index);
  }

  private int findSavepoint(int creationIndex) {
    for (int index = savepoints.size() - 1; index >= 0; index--) {
      if (savepoints.get(index).creationIndex() == creationIndex) {
        return index;
      }
    }
    throw new IllegalStateException("savepoint " + creationIndex + " is no longer open");
  }

  public CompletableFuture<Void> rollbackToSavepoint(int creationIndex) {
    int index = findSavepoint(creationIndex);
    Savepoint savepoint = savepoints.get(index);
    stagedCatalog = savepoint.stagedCatalog();
    // A failed statement can leave requests in flight, and those must be undone too.
    return awaitRequests()
        .thenCompose(_ -> truncateSavepoints(Action.ROLLBACK_TO, index, index + 1))
        .thenRun(() -> changeCount = savepoint.changeCount());
  }

  private CompletableFuture<Void> truncateSavepoints(
      Action command, int index, int remainingCount) {
    savepoints.subList(remainingCount, savepoints.size()).clear();
    List<Participant> affected =
        participants.values().stream()
            .filter(participant -> participant.savepointCount > index)
            .toList();
    for (Participant participant : affected) {
      participant.savepointCount = remainingCount;
      if (command == Action.ROLLBACK_TO) {
        participant.settings = null;
      }
    }
    return Futures.discardValue(
        Futures.mapConcurrently(
            affected,
            participant ->
                sendSavepointCommand(participant, command, index)
                    .thenAccept(
                        reply -> {
                          if (!(reply instanceof ShardReply.Completed)) {
                            throw recordLostShard(participant.shardId);
                          }
                        })));
  }

  private CompletableFuture<Void> awaitRequests() {
    return CompletableFuture.allOf(
        participants.values().stream()
            .map(participant -> participant.lastRequest)
            .toArray(CompletableFuture<?>[]::new));
  }

  public CompletableFuture<Void> commit() {
    return awaitRequests().thenCompose(_ -> commitIdle());
  }

  /** Sets where the transaction is listed while {@link #cancelCommit} can end its commit. */
  public void setCancellableCommits(Set<Transaction> commits) {
    cancellableCommits = commits;
  }

  /** Ends a commit's waits for rows, unless it has passed them. */
  public void cancelCommit(SqlException reason) {
    commitCancellation = reason;
    participants.values().forEach(this::sendRollback);
  }

  private CompletableFuture<Void> commitIdle() {
    List<Participant> waiting =
        participants.values().stream().filter(this::mayWaitInCommit).toList();
    if (waiting.isEmpty()) {
      return commitParticipants();
    }
    cancellableCommits.add(this);
    CompletableFuture<Void> commit =
        participants.size() == 1
            ? commitParticipants()
            : acquireCommitLocks(waiting)
                .thenCompose(
                    _ -> {
                      cancellableCommits.remove(this);
                      terminalError =
                          commitCancellation != null ? commitCancellation : terminalError;
                      return commitParticipants();
                    });
    return commit
        .whenComplete((_, _) -> cancellableCommits.remove(this))
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    commitCancellation != null
                            && SqlException.from(failure)
                                .hasSqlState(SqlState.SERIALIZATION_FAILURE)
                        ? commitCancellation
                        : failure));
  }

  private boolean mayWaitInCommit(Participant participant) {
    return needsCommit(participant)
        && (hasReservations(participant)
            || client
                .getService(DeferrableTables.class, _ -> new DeferrableTables())
                .find(stagedCatalog != null ? stagedCatalog : client.getView().getCatalog())
                .intersects(participant.writtenTables));
  }

  private static boolean hasReservations(Participant participant) {
    return participant.hints.contains(ShardReply.CommitHint.HAS_RESERVATIONS);
  }

  /**
   * A commit locks the reserved rows, which cannot deadlock in ascending order of shards, and runs
   * the deferred checks. No part is prepared yet, so recovery does not end a wait, and the wait
   * graph has all of its edges.
   */
  private CompletableFuture<?> acquireCommitLocks(List<Participant> waiting) {
    var reservedShardIds = new TreeSet<Integer>();
    var otherShardIds = new ArrayList<Integer>();
    waiting.forEach(
        participant ->
            (hasReservations(participant) ? reservedShardIds : otherShardIds)
                .add(participant.shardId));
    int decisionShardId =
        CommitPlan.choose(participants.values().stream().filter(this::needsCommit).toList())
            .decisionShardIds()
            .getFirst();
    return Futures.mapConcurrently(
            otherShardIds, shardId -> lockShardReservations(shardId, decisionShardId))
        .thenCompose(
            _ ->
                Futures.runSequentially(
                    reservedShardIds, shardId -> lockShardReservations(shardId, decisionShardId)));
  }

  private CompletableFuture<Void> lockShardReservations(int shardId, int decisionShardId) {
    if (terminalError != null) {
      return CompletableFuture.allOf();
    }
    return client
        .sendRequest(
            new ShardRequest.End(shardId, ShardRequest.Step.LOCK_RESERVATIONS, id, decisionShardId))
        .thenAccept(
            reply -> {
              if (terminalError != null) {
                return;
              }
              if (reply instanceof ShardReply.Failed failed && !reply.isOutcomeUnknown()) {
                terminalError = failed.error();
              } else if (!(reply instanceof ShardReply.Completed)) {
                recordLostShard(shardId);
              }
              if (terminalError != null) {
                // Another shard's check may be waiting for a row.
                participants.values().forEach(this::sendRollback);
              }
            });
  }

  private CompletableFuture<Void> commitParticipants() {
    SqlException error =
        terminalError != null || stagedCatalog == null
            ? terminalError
            : ForeignKeyLocality.findViolation(stagedCatalog).orElse(null);
    if (error != null) {
      return rollback().thenCompose(_ -> CompletableFuture.failedFuture(error));
    }
    markEnded();
    var parts = new ArrayList<Participant>(participants.size());
    var lockHolders = new ArrayList<Participant>(0);
    for (Participant participant : participants.values()) {
      if (needsCommit(participant)) {
        parts.add(participant);
      } else if (participant.written) {
        lockHolders.add(participant);
      } else {
        sendRollback(participant);
      }
    }
    CompletableFuture<Void> commit =
        parts.isEmpty() ? CompletableFuture.allOf() : commitParts(parts);
    if (lockHolders.isEmpty()) {
      return commit;
    }
    // The next holder of a lock must see the commit, and the client's next statement no lock.
    return commit
        .handle((_, _) -> Futures.mapConcurrently(lockHolders, this::sendRollback))
        .thenCompose(rollbacks -> rollbacks)
        .thenCompose(_ -> commit);
  }

  private CompletableFuture<Void> commitParts(List<Participant> parts) {
    CompletableFuture<Void> commit =
        new CommitCoordinator(client, id, CommitPlan.choose(parts)).commit();
    if (hasChangedClientData) {
      commit = commit.thenRun(commitListener);
    }
    Catalog catalog = stagedCatalog;
    return catalog == null ? commit : commit.thenRun(() -> client.getView().updateCatalog(catalog));
  }

  /** Never fails: an agent that misses the request rolls back when the connection closes. */
  public CompletableFuture<Void> rollback() {
    markEnded();
    earlyClaims.deleteClaims();
    return Futures.discardValue(
        Futures.mapConcurrently(List.copyOf(participants.values()), this::sendRollback));
  }

  private void markEnded() {
    ended = true;
    if (snapshot != null) {
      snapshot.release();
    }
  }

  private CompletableFuture<ShardReply> sendRollback(Participant participant) {
    return client.sendRequest(
        new ShardRequest.End(
            participant.shardId, ShardRequest.Step.ROLLBACK, id, participant.shardId));
  }

  /**
   * Commits when the result has ended or is closed. Rolls back when it fails, or when {@code
   * statement} has been cancelled, as by a disconnect.
   */
  public CompletableFuture<Result> endAfter(
      CompletableFuture<Result> batch, Supplier<@Nullable SqlException> cancellationSource) {
    return rollbackOnFailure(batch)
        .thenCompose(
            result -> {
              Result.Continuation continuation = result.continuation();
              return continuation == null
                  ? commitUnlessCancelled(cancellationSource).thenApply(_ -> result)
                  : CompletableFuture.completedFuture(
                      new Result(
                          result.rows(),
                          result.commandTag(),
                          new CommittingContinuation(continuation, cancellationSource)));
            });
  }

  private CompletableFuture<Void> commitUnlessCancelled(
      Supplier<@Nullable SqlException> cancellationSource) {
    SqlException cancellation = cancellationSource.get();
    return cancellation != null && hasWritten()
        ? rollbackOnFailure(CompletableFuture.failedFuture(cancellation))
        : commit();
  }

  private <T> CompletableFuture<T> rollbackOnFailure(CompletableFuture<T> future) {
    return future.exceptionallyCompose(
        failure -> rollback().thenCompose(_ -> CompletableFuture.failedFuture(failure)));
  }

  private final class CommittingContinuation implements Result.Continuation {
    private final Result.Continuation source;

    private final Supplier<@Nullable SqlException> cancellationSource;

    CommittingContinuation(
        Result.Continuation source, Supplier<@Nullable SqlException> cancellationSource) {
      this.source = source;
      this.cancellationSource = cancellationSource;
    }

    @Override
    public CompletableFuture<Result> fetchNext() {
      return endAfter(Futures.callSafely(source::fetchNext), cancellationSource);
    }

    @Override
    public CompletableFuture<Result> fetchNext(long maxRowCount) {
      return endAfter(Futures.callSafely(() -> source.fetchNext(maxRowCount)), cancellationSource);
    }

    @Override
    public CompletableFuture<Void> close() {
      return rollbackOnFailure(source.close())
          .thenCompose(_ -> commitUnlessCancelled(cancellationSource));
    }
  }
}

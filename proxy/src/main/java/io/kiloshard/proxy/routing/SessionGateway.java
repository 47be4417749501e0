package io.kiloshard.proxy.routing;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.DeferrableTables;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.QueryIds;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.StartTimes;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.proxy.transaction.ReadPlan;
import io.kiloshard.proxy.transaction.Transaction;
import io.kiloshard.proxy.transport.ClientPools;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The gateway of one client session, with its transaction and its current statement. The session
 * tracks whether the transaction has failed, and must then not commit it.
 */
public final class SessionGateway extends RoutingGateway {
  /** The effects of a session up to some time. It changes with each that has not been undone. */
  public record EffectMark(long irreversibleCount, long transactionChangeCount) {}

  /** Learns the size of each reply's rows, and may throw to reject them. */
  public interface ReplyListener {
    void recordReply(int shardId, int byteCount);
  }

  /** Does nothing but carry the session's settings to a backend. */
  public static final ShardCall APPLY_SETTINGS =
      ShardCall.ofText(ShardStatement.Access.READ, "SELECT WHERE false")
          .withEffects(Effects.READS_SETTINGS);

  private static final ShardCall FIRE_DEFERRED_EVENTS =
      ShardCall.ofText(ShardStatement.Access.WRITE, "SET CONSTRAINTS ALL IMMEDIATE")
          .withWriteScope(WriteScope.EMPTY);

  private final ShardClient client;
  private final long sessionId;
  private final Set<Transaction> cancellableCommits = new HashSet<>(0);
  private long statementCount;
  private final Consumer<SqlException> noticeConsumer;
  private SessionSettings settings;
  private StatementState statement;
  private @Nullable Transaction transaction;
  private long irreversibleEffectCount;
  private boolean hasCommittedWrites;
  private boolean isTransactionReserved;
  boolean readsFromStandby;
  private OptionalInt oidShardId = OptionalInt.empty();
  private BooleanSupplier definitionReadTest = () -> false;
  private ReplyListener replyListener = (_, _) -> {};

  /** Null in a gateway without a client, whose statements use each shard's own time. */
  private @Nullable Supplier<StartTimes> clock;

  private ClientPools.@Nullable Member poolMember;
  final StatementDeadline deadline = new StatementDeadline();

  public SessionGateway(
      ShardClient client, SessionSettings settings, Consumer<SqlException> noticeConsumer) {
    this(client, settings, noticeConsumer, QueryIds.createSessionId());
  }

  private SessionGateway(
      ShardClient client,
      SessionSettings settings,
      Consumer<SqlException> noticeConsumer,
      long sessionId) {
    this.client = client;
    this.sessionId = sessionId;
    this.settings = settings;
    this.noticeConsumer = noticeConsumer;
    statement = new StatementState(this, null, new StatementSavepoint());
  }

  /**
   * Returns a gateway for another transaction of the same client, such as that of an advisory lock.
   */
  public SessionGateway createSibling(SessionSettings siblingSettings) {
    return new SessionGateway(client, siblingSettings, noticeConsumer, sessionId);
  }

  public void setClock(Supplier<StartTimes> clock) {
    this.clock = clock;
  }

  /** The caller must close the result. */
  public ClientPools.Member joinPool(ClientPools.Key key) {
    poolMember = client.getView().clientPools.addSession(key);
    return poolMember;
  }

  public void exemptFromSlowShardLimit() {
    if (poolMember != null) {
      poolMember.exemptStatement();
    }
  }

  ClientPools.@Nullable Member getPoolMember() {
    return poolMember;
  }

  /** Tells shards not to start the statement's requests after {@code millis}. 0 removes that. */
  public void setStatementTimeout(long millis) {
    if (millis == 0) {
      deadline.clear();
    } else {
      deadline.start(client.getView().readClusterTime(), millis);
    }
  }

  /** Makes {@link #getHomeShardId} return the present owner of the home bucket from now on. */
  public void pinOidShard() {
    oidShardId = OptionalInt.of(findOwner(Buckets.HOME_BUCKET));
  }

  OptionalInt getOidShardId() {
    return oidShardId;
  }

  /** Sets the test of whether the client's statement reads only what every member has. */
  public void setDefinitionReadTest(BooleanSupplier test) {
    definitionReadTest = test;
  }

  boolean readsOnlyDefinitions() {
    return definitionReadTest.getAsBoolean();
  }

  public void setReplyListener(ReplyListener listener) {
    replyListener = listener;
  }

  /**
   * While this is set, earlier statements have yet to run, and each request in the transaction
   * fails.
   */
  public void setTransactionReserved(boolean isReserved) {
    isTransactionReserved = isReserved;
  }

  boolean isTransactionReserved() {
    return isTransactionReserved;
  }

  public void setReadsFromStandby(boolean value) {
    readsFromStandby = value;
  }

  public void setSettings(SessionSettings settings) {
    this.settings = settings;
  }

  /**
   * Adopts the newest catalog, and clears the statistics and any cancellation. Call it before each
   * attempt to plan or run a statement.
   */
  public void startStatement() {
    statement = new StatementState(this, null, new StatementSavepoint());
  }

  /**
   * Starts a statement and runs {@code attempt}, again after a stale catalog, a read conflict or a
   * deadlock of its own making. Once an attempt has had an effect that cannot be undone, including
   * one of a nested statement, it fails with no error that lets a caller repeat it.
   */
  public <T> CompletableFuture<T> runStatement(Supplier<CompletableFuture<T>> attempt) {
    return StatementExecutor.runStatement(this, attempt);
  }

  /** Prevents any repetition of the running statement, and of those that enclose it. */
  public void recordIrreversibleEffect() {
    irreversibleEffectCount++;
  }

  /** Records that the client's writes have committed apart from the session's transaction. */
  void recordCommittedWrites() {
    recordIrreversibleEffect();
    hasCommittedWrites = true;
  }

  /** Whether writes have committed since {@link #clearCommittedWrites}, ahead of their replies. */
  public boolean hasCommittedWrites() {
    return hasCommittedWrites;
  }

  public void clearCommittedWrites() {
    hasCommittedWrites = false;
  }

  @Override
  public EffectMark markEffects() {
    return new EffectMark(
        irreversibleEffectCount, transaction == null ? 0 : transaction.getChangeCount());
  }

  /** Fixes the snapshot of a REPEATABLE READ transaction whose first query has used no shard. */
  public CompletableFuture<?> takeSnapshot() {
    return transaction == null ? CompletableFuture.allOf() : transaction.takeSnapshot(settings);
  }

  /** Gives a REPEATABLE READ transaction the state at {@code timestamp}, which is retained. */
  public CompletableFuture<?> importSnapshot(long timestamp) {
    return Objects.requireNonNull(transaction).importSnapshot(timestamp);
  }

  StatementState startAttempt(@Nullable ReadPlan readPlan, StatementSavepoint savepoint) {
    statement = new StatementState(this, readPlan, savepoint);
    return statement;
  }

  long allocateQueryId() {
    return QueryIds.createQueryId(sessionId, statementCount++);
  }

  /** Creates a transaction that ends within the current statement. */
  Transaction createImplicitTransaction(SessionSettings initialSettings) {
    var implicit = new Transaction(client, sessionId, initialSettings, Isolation.READ_COMMITTED);
    implicit.setCancellableCommits(cancellableCommits);
    implicit.setCommitListener(this::recordCommittedWrites);
    return implicit;
  }

  /** Fails the current statement with {@code reason}, unless it finishes first. */
  public void cancelStatement(SqlException reason) {
    statement.cancellation = reason;
    deadline.clear();
    statement.contactedShardIds.stream()
        .forEach(
            shardId -> client.sendRequest(new ShardRequest.Cancel(shardId, statement.queryId)));
  }

  /** Fails a commit that is waiting for a row. As in PostgreSQL, no timeout may do that. */
  public void cancelCommits(SqlException reason) {
    List.copyOf(cancellableCommits).forEach(commit -> commit.cancelCommit(reason));
  }

  /** Fails with 53300 if the proxy is too busy to start another transaction. */
  public void admitTransaction() {
    client.getLoadShedder().admitTransaction();
  }

  @Override
  public Optional<SessionGateway> findAutocommitSession() {
    return transaction == null ? Optional.of(this) : Optional.empty();
  }

  @Override
  public Optional<SessionGateway> findRestartableSession() {
    return transaction != null && transaction.isUnused() && !transaction.hasSingleSnapshot()
        ? Optional.of(this)
        : Optional.empty();
  }

  /**
   * Undoes the current statement, before which {@link #findRestartableSession} was present. Fails
   * if the client has disconnected.
   */
  public CompletableFuture<Void> restartTransaction() {
    if (statement.cancellation != null) {
      return CompletableFuture.failedFuture(statement.cancellation);
    }
    CompletableFuture<Void> rollback = rollback();
    begin(Isolation.READ_COMMITTED);
    statement.transactionWriteCount = 0;
    return rollback;
  }

  public boolean isInTransaction() {
    return transaction != null;
  }

  /** Starts a transaction. It reaches a shard only when a statement needs that. */
  public void begin(Isolation isolation) {
    if (transaction != null) {
      throw new IllegalStateException("a transaction is already open");
    }
    transaction = new Transaction(client, sessionId, settings, isolation);
    transaction.setCancellableCommits(cancellableCommits);
  }

  public void setIsolation(Isolation isolation) {
    requireTransaction().setIsolation(isolation);
  }

  /** Returns the shards whose deferred triggers would run under other settings than these. */
  public List<Integer> listShardsWithOtherSettings(SessionSettings expected) {
    if (transaction == null) {
      return List.of();
    }
    List<Integer> shardIds = transaction.listShardsWithOtherSettings(TableSet.ALL, expected);
    return shardIds.isEmpty()
        ? shardIds
        : transaction.listShardsWithOtherSettings(
            TableSet.of(
                getCatalog().tables().stream()
                    .filter(
                        table ->
                            table.hasDeferrableConstraints()
                                && table.hasTrait(Table.Trait.TRIGGERS))
                    .map(Table::name)
                    .toList()),
            expected);
  }

  /** Runs the SET CONSTRAINTS {@code call} on every shard that the transaction can use. */
  public CompletableFuture<?> setConstraintModes(ShardCall call) {
    Transaction current = transaction;
    if (current == null || !current.isSerializable()) {
      return executeOnShards(getCatalog().shardIds(), call);
    }
    if (current.hasSnapshot()) {
      return executeOnAnyShard(call);
    }
    current.checkInitialCallAllowed();
    SessionSettings callSettings = settings;
    // The transaction has no shard yet, so another one checks the constraints' names.
    return withoutTransaction()
        .runAtomically(check -> check.executeOnAnyShard(call))
        .thenRun(() -> current.addInitialCall(call, callSettings));
  }

  /** Returns the shards on which the transaction may have queued deferred checks or triggers. */
  public List<Integer> listShardsWithDeferredEvents() {
    Transaction current = transaction;
    if (current == null || !current.hasWritten()) {
      return List.of();
    }
    TableSet tables =
        client.getService(DeferrableTables.class, _ -> new DeferrableTables()).find(getCatalog());
    return getCatalog().shardIds().stream()
        .filter(id -> current.hasWrittenInReadWriteMode(id) && current.hasWritten(id, tables))
        .toList();
  }

  /**
   * Runs the deferred checks and triggers under the current settings. The end of the savepoint
   * undoes READ ONLY, so that each part can still store a decision.
   */
  public CompletableFuture<List<Result>> fireDeferredEvents() {
    return runInSavepoint(
        () -> executeOnShards(listShardsWithDeferredEvents(), FIRE_DEFERRED_EVENTS));
  }

  /** Returns the portals that the current statement has left open so far. */
  public OpenPortals getOpenPortals() {
    return statement.getOpenPortals();
  }

  /** Gives the current settings to those of {@code shardIds} whose backend may have others. */
  public CompletableFuture<?> applySettings(List<Integer> shardIds) {
    List<Integer> outdatedIds =
        transaction == null
            ? List.of()
            : transaction.listShardsWithOtherSettings(shardIds, settings);
    // A call with a fetch size runs inside the transaction, also on a shard that it has only read.
    return outdatedIds.isEmpty()
        ? CompletableFuture.allOf()
        : executeOnShards(outdatedIds, APPLY_SETTINGS.withFetchSize(1));
  }

  /** See {@link Transaction#getWrittenTables}. */
  public TableSet getWrittenTables() {
    return transaction == null ? TableSet.EMPTY : transaction.getWrittenTables();
  }

  /** See {@link Transaction#takeChangedTables}. */
  public TableSet takeChangedTables() {
    return transaction == null ? TableSet.EMPTY : transaction.takeChangedTables();
  }

  /** Commits the transaction, if any. It has ended afterwards, also when the future fails. */
  public CompletableFuture<Void> commit() {
    return endTransaction(Transaction::commit);
  }

  /** Rolls back the transaction, if any. The future never fails. */
  public CompletableFuture<Void> rollback() {
    return endTransaction(Transaction::rollback);
  }

  private CompletableFuture<Void> endTransaction(
      Function<Transaction, CompletableFuture<Void>> action) {
    Transaction ending = transaction;
    transaction = null;
    return ending == null ? CompletableFuture.completedFuture(null) : action.apply(ending);
  }

  /** See {@link Transaction#createSavepoint}. */
  public int createSavepoint() {
    return requireTransaction().createSavepoint();
  }

  public CompletableFuture<Void> releaseSavepoint(int index) {
    return Futures.callSafely(() -> requireTransaction().releaseSavepoint(index));
  }

  public CompletableFuture<Void> rollbackToSavepoint(int index) {
    return Futures.callSafely(() -> requireTransaction().rollbackToSavepoint(index));
  }

  /**
   * Runs {@code read} so that its failure aborts no shard's transaction. Only the shards that it
   * asks inside the transaction get a savepoint.
   */
  public <T> CompletableFuture<T> runInSavepoint(Supplier<CompletableFuture<T>> read) {
    Transaction current = requireTransaction();
    int index = current.createStatementSavepoint();
    return Futures.callSafely(read)
        .exceptionallyCompose(
            failure ->
                current
                    .rollbackToSavepoint(index)
                    .thenCompose(_ -> current.releaseSavepoint(index))
                    .handle(
                        (_, _) -> {
                          throw SqlException.from(failure);
                        }))
        .thenCompose(value -> current.releaseSavepoint(index).thenApply(_ -> value));
  }

  /** Cancels the running statement and rolls back. A commit in progress continues. */
  public void close() {
    cancelStatement(new SqlException(SqlState.QUERY_CANCELED, "the client connection was closed"));
    rollback();
  }

  Result convertReply(
      @Nullable Transaction owner, int shardId, int rowLimit, ShardReply.Completed reply) {
    replyListener.recordReply(shardId, reply.rows().length());
    statement.statistics.recordReply(shardId, reply);
    statement.isMultiRound = true;
    if (reply.portalId() != 0) {
      statement.recordPortal(shardId, owner != null && owner.equals(transaction), rowLimit != 0);
    }
    statement.forwardNotices(reply.notices(), noticeConsumer);
    return new Result(
        reply.rows(),
        reply.commandTag(),
        reply.portalId() == 0
            ? null
            : new ShardPortal(
                this, Objects.requireNonNull(owner), shardId, reply.portalId(), rowLimit));
  }

  private Transaction requireTransaction() {
    return Objects.requireNonNull(transaction, "no transaction is open");
  }

  @Nullable StartTimes readClock() {
    return clock == null ? null : clock.get();
  }

  StatementState getStatement() {
    return statement;
  }

  @Override
  ShardClient getClient() {
    return client;
  }

  @Override
  SessionGateway getSession() {
    return this;
  }

  @Override
  @Nullable Transaction getTransaction() {
    return transaction;
  }

  @Override
  SessionSettings getSettings() {
    return settings;
  }
}

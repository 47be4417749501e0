package io.kiloshard.proxy.routing;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.error.ReadConflictException;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ExchangeLimits;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardGroup.Assignment;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.transaction.EarlyClaims;
import io.kiloshard.proxy.transaction.Transaction;
import io.kiloshard.proxy.transport.DescribeCoalescer;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.RoutingIndex;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Routes gateway calls to shards. Subclasses supply the transaction and the settings. */
abstract class RoutingGateway implements ShardGateway {

  abstract SessionGateway getSession();

  abstract @Nullable Transaction getTransaction();

  abstract SessionSettings getSettings();

  /** Returns what identifies the calls of one {@link #asOneRead} gateway, or null. */
  @Nullable Object getReadKey() {
    return null;
  }

  @Override
  public ScatterGateway asOneRead() {
    return getReadKey() != null && !(getReadKey() instanceof CommitWatch)
        ? this
        : new ScopedGateway(getSession(), getTransaction(), getSettings(), new Object());
  }

  @Override
  public ShardGateway withoutValidation() {
    return new ScopedGateway(getSession(), getTransaction(), getSettings(), Round.UNVALIDATED_KEY);
  }

  @Override
  public Catalog getCatalog() {
    return findStagedCatalog(getSession().getStatement().catalogs.newest());
  }

  @Override
  public Catalog getPlanningCatalog() {
    return findStagedCatalog(getSession().getStatement().catalogs.planning());
  }

  @Override
  public List<Catalog> listEarlierCatalogs() {
    return hasStagedCatalog() ? List.of() : getSession().getStatement().catalogs.earlier();
  }

  @Override
  public boolean hasStagedCatalog() {
    Transaction transaction = getTransaction();
    return transaction != null && transaction.getStagedCatalog() != null;
  }

  private Catalog findStagedCatalog(Catalog fallback) {
    Transaction transaction = getTransaction();
    Catalog staged = transaction == null ? null : transaction.getStagedCatalog();
    return staged != null ? staged : fallback;
  }

  @Override
  public void stageCatalog(Catalog catalog) {
    Objects.requireNonNull(getTransaction()).stageCatalog(catalog);
  }

  @Override
  public Executor getEventLoop() {
    return getClient().getEventLoop();
  }

  @Override
  public StatementStatistics getStatistics() {
    return getSession().getStatement().statistics;
  }

  @Override
  public int getHomeShardId() {
    return getSession().getOidShardId().orElse(findOwner(Buckets.HOME_BUCKET));
  }

  @Override
  public boolean isHomeShardResponsive() {
    return getClient().isResponsive(getHomeShardId());
  }

  private boolean usesFormerHomeShard() {
    return getHomeShardId() != findOwner(Buckets.HOME_BUCKET);
  }

  @Override
  public void adoptNewestCatalog() {
    getSession().getStatement().catalogs = getClient().getView().getCatalogs();
  }

  @Override
  public List<BucketSet> splitByShard(BucketSet buckets) {
    return getRouting().assignBuckets(buckets).stream().map(Assignment::buckets).toList();
  }

  @Override
  public int findOwner(int bucket) {
    return getRouting().getOwner(bucket);
  }

  @Override
  public int countAgents() {
    return (int)
        getClient().getView().getRoutingTable().shards().stream()
            .map(shard -> shard.getPrimaryNode().agentName())
            .distinct()
            .count();
  }

  @Override
  public ExchangeLimits getExchangeLimits() {
    return getClient().getView().getExchangeLimits();
  }

  @Override
  public int countShards(BucketSet buckets) {
    return getRouting().assignBuckets(buckets).size();
  }

  @Override
  public CompletableFuture<Description> describeStatement(ShardStatement statement) {
    if (hasWritten() || usesFormerHomeShard() || statement.needsStartTimes(getCatalog())) {
      return sendDescribe(statement);
    }
    var key = new DescribeCoalescer.Key(statement, getSettings(), getCatalog().version());
    return getClient().getDescribeCoalescer().describeStatement(key, () -> sendDescribe(statement));
  }

  private CompletableFuture<Description> sendDescribe(ShardStatement statement) {
    Dispatcher dispatcher = createDispatcher();
    return repeatUntilExecuted(
        () -> {
          int homeShardId = getHomeShardId();
          if (getClient().isResponsive(homeShardId)) {
            // A transaction's own DDL and locks can affect a description.
            return hasWritten() || usesFormerHomeShard()
                ? dispatcher.tryDescribe(homeShardId, statement)
                : getClient()
                    .balanceDescribe(
                        getCatalog().schemaVersion(),
                        shardId -> dispatcher.tryDescribe(shardId, statement));
          }
          int shardId = getClient().chooseShard();
          // Clients look up user-defined types by OID in the home shard's catalog.
          return dispatcher
              .tryDescribe(shardId, statement)
              .thenApply(
                  described ->
                      described.filter(
                          description ->
                              shardId == homeShardId || !description.hasUserDefinedType()))
              .thenCompose(
                  described ->
                      described.isPresent() || shardId == homeShardId
                          ? CompletableFuture.completedFuture(described)
                          : dispatcher.tryDescribe(homeShardId, statement));
        });
  }

  @Override
  public CompletableFuture<Result> execute(int bucket, ShardCall call) {
    if (bucket == Buckets.HOME_BUCKET
        && call.statement().effects().hasFlag(Effects.Flag.PLANNED)
        && call.statement().effects().hasFlag(Effects.Flag.DEPENDS_ON_ANY_TABLE)) {
      // The test follows each redirect, which can reveal a move of the home bucket.
      Dispatcher dispatcher = createDispatcher();
      return repeatUntilExecuted(
              () ->
                  usesFormerHomeShard() && getSession().readsOnlyDefinitions()
                      ? dispatcher.tryExecute(getHomeShardId(), BucketSet.EMPTY, call)
                      : dispatcher.tryExecute(findOwner(bucket), BucketSet.of(bucket), call))
          .whenComplete((_, _) -> dispatcher.finishRound());
    }
    return executeOn(() -> getRouting().getOwner(bucket), BucketSet.of(bucket), call);
  }

  @Override
  public CompletableFuture<Result> executeOnAnyShard(ShardCall call) {
    Optional<Integer> pinnedShardId =
        Optional.ofNullable(getTransaction()).flatMap(Transaction::findPinnedShard);
    if (pinnedShardId.isPresent()) {
      return executeOnShard(pinnedShardId.get(), call);
    }
    Supplier<CompletableFuture<Result>> attempt =
        () -> executeOn(getClient()::chooseShard, BucketSet.EMPTY, call);
    return call.statement().access() == ShardStatement.Access.READ
        ? retryOnAvailableShard(attempt)
        : attempt.get();
  }

  /** A read that was sent before its shard fell silent has used up its wait when it learns that. */
  private <T> CompletableFuture<T> retryOnAvailableShard(Supplier<CompletableFuture<T>> read) {
    return read.get()
        .exceptionallyCompose(
            failure ->
                SqlException.from(failure).hasSqlState(SqlState.UNAVAILABLE)
                        && getClient().getOutageNanos(getClient().chooseShard()) < 0
                    ? read.get()
                    : CompletableFuture.failedFuture(failure));
  }

  @Override
  public CompletableFuture<Result> executeOnShard(int shardId, ShardCall call) {
    return executeOn(() -> shardId, BucketSet.EMPTY, call);
  }

  private CompletableFuture<Result> executeOn(
      IntSupplier router, BucketSet buckets, ShardCall call) {
    Dispatcher dispatcher = createDispatcher();
    return repeatUntilExecuted(() -> dispatcher.tryExecute(router.getAsInt(), buckets, call))
        .whenComplete((_, _) -> dispatcher.finishRound());
  }

  private static <T> CompletableFuture<T> repeatUntilExecuted(
      Supplier<CompletableFuture<Optional<T>>> attempt) {
    return attempt
        .get()
        .thenCompose(
            result ->
                result.isPresent()
                    ? CompletableFuture.completedFuture(result.get())
                    : repeatUntilExecuted(attempt));
  }

  @Override
  public CompletableFuture<List<ShardResult>> scatterCall(
      BucketSet buckets, Function<BucketSet, ShardCall> callFactory) {
    return Scatter.run(getClient().getView(), createDispatcher(), buckets, callFactory);
  }

  @Override
  public CompletableFuture<Optional<RowBatch>> tryReadAgentPage(
      BucketSet buckets, PageCall call, PageMerge merge) {
    return needsShardRequests(call.query())
            || getSession().getStatement().readsAtTimestamp()
            || !getSession().getStatement().reads.admitPage(getReadKey(), call.query().statement())
        ? CompletableFuture.completedFuture(Optional.empty())
        : AgentPageReader.tryReadPage(
            getClient().getView(), createDispatcher(), buckets, call, merge);
  }

  @Override
  public ScatterGateway restrictToPartition(long partitionHash) {
    if (getReadKey() instanceof CommitWatch) {
      return this;
    }
    var gateway = (RoutingGateway) asOneRead();
    getSession()
        .getStatement()
        .reads
        .readSet
        .restrictToPartition(gateway.getReadKey(), partitionHash);
    return gateway;
  }

  @Override
  public <T> CompletableFuture<T> runPageFallback(String sql, Supplier<CompletableFuture<T>> read) {
    return getClient().getPageLimits().runPageFallback(getTransaction() == null ? sql : null, read);
  }

  /** A page request to an agent carries neither a transaction nor start times. */
  private boolean needsShardRequests(PageQuery query) {
    Transaction transaction = getTransaction();
    if (transaction != null && transaction.affectsAnyRead()) {
      return true;
    }
    // A projection has only plain columns and keys of built-in types, so it casts to no domain.
    PageQuery.Prefix prefix = query.prefix();
    return (prefix == null || prefix.projection() == null)
        && query.statement().needsStartTimes(getCatalog());
  }

  @Override
  public CompletableFuture<Result> runAtomically(
      Function<ShardGateway, CompletableFuture<Result>> body) {
    expectWrite();
    if (getTransaction() == null) {
      Transaction implicit = getSession().createImplicitTransaction(getSettings());
      var scope = new ScopedGateway(getSession(), implicit, getSettings());
      ReadValidator reads = getSession().getStatement().reads;
      return implicit.endAfter(
          Futures.callSafely(() -> body.apply(scope))
              .thenApply(
                  result -> {
                    if (implicit.hasWritten()) {
                      // The cut must not hold the statement's own commit.
                      reads.releaseCut();
                    }
                    return result;
                  }),
          getSession().getStatement()::getCancellation);
    }
    // The fixed scope keeps a late call out of autocommit after the session's transaction has
    // ended.
    var scope = new ScopedGateway(getSession(), getTransaction(), getSettings());
    return Futures.callSafely(() -> body.apply(scope));
  }

  @Override
  public final boolean hasSingleSnapshot() {
    Transaction transaction = getTransaction();
    return transaction != null && transaction.hasSingleSnapshot();
  }

  @Override
  public boolean hasWritten() {
    Transaction transaction = getTransaction();
    return transaction != null && transaction.hasWritten();
  }

  public boolean hasWrittenOnShard(int shardId) {
    Transaction transaction = getTransaction();
    return transaction != null && transaction.hasWritten(shardId);
  }

  @Override
  public EarlyClaims getEarlyClaims() {
    Transaction transaction = getTransaction();
    return transaction == null ? new EarlyClaims() : transaction.getEarlyClaims();
  }

  @Override
  public void expectMoreRounds() {
    getSession().getStatement().isMultiRound = true;
  }

  @Override
  public boolean canSpeculate() {
    StatementState statement = getSession().getStatement();
    return statement.reads.isUnused() && !statement.readsAtTimestamp();
  }

  @Override
  public void expectLaterQueries() {
    TimestampRead timestampRead = getSession().getStatement().timestampRead;
    if (timestampRead != null) {
      timestampRead.expectLaterQueries();
    }
  }

  @Override
  public boolean readsAtTimestamp() {
    return getSession().getStatement().readsAtTimestamp();
  }

  @Override
  public void expectWrite() {
    getSession().getStatement().excludeTimestamps();
  }

  @Override
  public void requestRepetition() {
    ReadValidator reads = getSession().getStatement().reads;
    if (reads.canRepeatAttempt() && reads.needs.tryConsumeRepetition()) {
      throw new ReadConflictException();
    }
  }

  @Override
  public void validateNextLock() {
    ReadValidator reads = getSession().getStatement().reads;
    if (reads.canRepeatAttempt()) {
      reads.steps.setScannedUnlockedRows(true);
    }
  }

  @Override
  public void supersedeReads() {
    getSession().getStatement().reads.readSet.supersedeRounds();
  }

  @Override
  public void forgetReads() {
    getSession().getStatement().reads.forgetRounds();
  }

  @Override
  public boolean maySkipKeyLocks() {
    ReadValidator reads = getSession().getStatement().reads;
    return !reads.needs.locksExistingKeys && reads.canRepeatAttempt();
  }

  @Override
  public void requireKeyLocks() {
    getSession().getStatement().reads.needs.locksExistingKeys = true;
  }

  @Override
  public int getDeadlockCount() {
    return getSession().getStatement().deadlockCount;
  }

  @Override
  public void separateSteps() {
    getSession().getStatement().reads.steps.separateSteps();
  }

  @Override
  public void finishStep() {
    getSession().getStatement().reads.steps.finishStep();
  }

  @Override
  public ShardGateway withWatch(CommitWatch watch) {
    return new ScopedGateway(getSession(), getTransaction(), getSettings(), watch);
  }

  @Override
  public void makeWritesUndoable() {
    expectWrite();
    getSession().getStatement().reads.createSavepoint(getTransaction());
  }

  @Override
  public ShardGateway withoutTransaction() {
    return new ScopedGateway(getSession(), null, getSettings());
  }

  @Override
  public ShardGateway createBackgroundGateway() {
    return new SessionGateway(getClient(), getSettings(), _ -> {});
  }

  @Override
  public ShardGateway withSettings(Map<String, String> overrides) {
    return new ScopedGateway(getSession(), getTransaction(), getSettings().withValues(overrides));
  }

  ShardClient getClient() {
    return getSession().getClient();
  }

  private RoutingIndex getRouting() {
    return getClient().getView().getRouting();
  }

  private Dispatcher createDispatcher() {
    return new Dispatcher(getSession(), getTransaction(), getSettings(), getReadKey());
  }
}

package io.kiloshard.agent.move;

import io.kiloshard.agent.durability.CommitMarker;
import io.kiloshard.agent.isolation.ShardIsolation;
import io.kiloshard.agent.ownership.Ownership;
import io.kiloshard.agent.ownership.Ownership.Release;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.move.BucketReport;
import io.kiloshard.core.move.CancelMoves;
import io.kiloshard.core.move.StartMove;
import io.kiloshard.core.placement.PlacementPlan;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.shard.MoveAttempt;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The moves out of and into one shard, during one agent epoch. Thread-safe. */
public final class ShardMoves {
  private static final Logger LOG = LoggerFactory.getLogger(ShardMoves.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** Each attempt uses one of the shard's replication slots. */
  private static final int MAX_EXPORT_COUNT = 8;

  private final ShardRuntime runtime;
  private final OwnershipStore store;
  private final MovePeers peers;
  private final RowCleaner cleaner;
  private final CopyScheduler scheduler;
  private final DdlHold ddlHold;
  private final Map<MoveAttempt, Export> exports = new ConcurrentHashMap<>();
  private volatile @Nullable String lastError;

  private ShardMoves(ShardRuntime runtime, CopyScheduler scheduler) throws SQLException {
    this.runtime = runtime;
    this.scheduler = scheduler;
    store = new OwnershipStore(runtime);
    peers = new MovePeers(runtime);
    cleaner = new RowCleaner(runtime, store, scheduler);
    ddlHold = new DdlHold(runtime);
  }

  public static void install(AgentContext agent) {
    var scheduler = new CopyScheduler(agent);
    agent.addActivationHook(runtime -> new ShardMoves(runtime, scheduler).start());
    IntFunction<ShardMoves> shards =
        shardId -> agent.getShard(shardId).getService(ShardMoves.class);
    agent
        .getControlMethods()
        .registerMethod(
            StartMove.METHOD,
            StartMove.class,
            request -> shards.apply(request.sourceShardId()).startMove(request))
        .registerMethod(
            CancelMoves.METHOD,
            CancelMoves.class,
            request -> shards.apply(request.sourceShardId()).cancelMoves())
        .registerMethod(BucketReport.METHOD, Empty.class, _ -> createReports(agent))
        .registerMethod(
            MovePeers.BEGIN_IMPORT,
            MovePeers.BeginImport.class,
            request -> shards.apply(request.attempt().targetShardId()).beginImport(request))
        .registerMethod(
            MovePeers.GET_STREAM_COUNT,
            MovePeers.GetStreamCount.class,
            request ->
                scheduler.getStreamsPerImport(request.baselineLateShare(), request.isRelief()))
        .registerMethod(
            PlacementPlan.STREAM_COUNT_METHOD,
            Empty.class,
            _ -> scheduler.getStreamsPerExport(/* isRelief= */ false))
        .registerMethod(
            MovePeers.CHECK_IMPORT,
            MovePeers.CheckImport.class,
            request ->
                shards
                    .apply(request.attempt().targetShardId())
                    .confirmImport(request.attempt(), request.batchCount()))
        .registerMethod(
            MovePeers.WARM_TARGET,
            MovePeers.WarmTarget.class,
            request -> {
              TargetWarmer.openBackends(agent.getShard(request.shardId()), request.profiles());
              return true;
            })
        .registerMethod(
            MovePeers.ACTIVATE,
            MovePeers.Activate.class,
            request ->
                shards.apply(request.release().attempt().targetShardId()).activateBuckets(request))
        .registerMethod(
            MovePeers.IS_ABANDONED,
            MoveAttempt.class,
            attempt -> shards.apply(attempt.sourceShardId()).isAbandoned(attempt));
  }

  int countCopyingExports() {
    return (int)
        exports.values().stream()
            .filter(export -> export.getProgress().phase() != BucketReport.Phase.STARTING)
            .count();
  }

  int countImports() {
    return store.getOwnership().imports().size();
  }

  int countImportedBuckets() {
    return store.getOwnership().imports().stream()
        .mapToInt(attempt -> attempt.buckets().size())
        .sum();
  }

  private void start() {
    store.publishToGate();
    runtime.putService(ShardMoves.class, this);
    runtime.startThread("move-resolver", new PeriodicTask(POLL_INTERVAL, this::resolveAttempts));
    runtime.startThread("row-cleaner", new PeriodicTask(POLL_INTERVAL, cleaner::deleteForeignRows));
    var watchdog = new ImportWatchdog(runtime.getInfo().name());
    runtime.startThread(
        "import-watchdog",
        new PeriodicTask(POLL_INTERVAL, () -> watchdog.terminateStalledBackends(runtime, store)));
  }

  private synchronized Empty startMove(StartMove request) {
    runtime.getAgent().updateRoutingTable(request.routingTable());
    // Exports are read first: one that has ended has already changed the ownership.
    BucketSet moving =
        exports.keySet().stream()
            .map(MoveAttempt::buckets)
            .reduce(BucketSet.EMPTY, BucketSet::union);
    BucketSet buckets =
        request.buckets().subtract(moving).intersect(store.getOwnership().getOwned());
    exports.values().forEach(export -> export.setMaxRowsPerSecond(request.maxRowsPerSecond()));
    if (!buckets.isEmpty()
        && exports.size() < MAX_EXPORT_COUNT
        && request.targetShardId() != runtime.getShardId()) {
      var attempt =
          new MoveAttempt(
              UUID.randomUUID(), runtime.getShardId(), request.targetShardId(), buckets);
      var export = new Export(runtime, store, peers, scheduler, attempt);
      export.setMaxRowsPerSecond(request.maxRowsPerSecond());
      exports.put(attempt, export);
      runtime.startThread("export", () -> runExport(attempt, export));
    }
    return new Empty();
  }

  private void runExport(MoveAttempt attempt, Export export) {
    boolean isComplete = false;
    ddlHold.beginAttempt();
    try {
      export.moveBuckets();
      isComplete = true;
      lastError = null;
    } catch (SQLException | InterruptedException | ExecutionException | RuntimeException e) {
      if (export.isCancelled()) {
        return;
      }
      lastError = Objects.requireNonNullElse(e.getMessage(), e.toString());
      LOG.warn(
          "The move from {} to shard {} failed",
          runtime.getInfo().name(),
          attempt.targetShardId(),
          e);
    } finally {
      ddlHold.endAttempt(/* hasFailed= */ !isComplete && !export.isCancelled());
      cleaner.deferDeletion();
      exports.remove(attempt);
    }
  }

  private Empty cancelMoves() {
    exports.values().forEach(Export::cancel);
    return new Empty();
  }

  private static BucketReport.Reply createReports(AgentContext agent) {
    return new BucketReport.Reply(
        agent.listShards().stream()
            .collect(
                Collectors.toMap(
                    ShardRuntime::getShardId,
                    shard -> shard.getService(ShardMoves.class).createReport())));
  }

  private BucketReport createReport() {
    List<BucketReport.Progress> moves = exports.values().stream().map(Export::getProgress).toList();
    Ownership ownership = store.getOwnership();
    String error = lastError;
    if (error != null && ddlHold.isActive()) {
      error += "; new schema changes now wait for the move";
    }
    return new BucketReport(
        ownership.listOwnClaims(),
        ownership.present().subtract(ownership.getOwned()),
        moves,
        error != null ? error : cleaner.getLastError());
  }

  /**
   * The order matters: a release is recorded, or the runtime closed, before its export is removed.
   */
  private boolean isAbandoned(MoveAttempt attempt) {
    boolean abandoned =
        !exports.containsKey(attempt) && store.getOwnership().findRelease(attempt).isEmpty();
    // A deposed primary knows neither the attempts nor the releases of its successor.
    runtime.confirmPrimary();
    return abandoned;
  }

  private boolean beginImport(MovePeers.BeginImport request) {
    runtime.getAgent().updateRoutingTable(request.routingTable());
    if (runtime.getCatalog().getRowHistory().baseVersion() != request.baseVersion()) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          runtime.getInfo().name()
              + " does not have the row history of catalog version "
              + request.baseVersion());
    }
    if (!store
        .applyTransition(ownership -> ownership.beginImport(request.attempt()))
        .imports()
        .contains(request.attempt())) {
      cleaner.expediteDeletion();
      return false;
    }
    // A statement that was admitted without a bucket filter must not see imported rows.
    store.waitForAdmittedStatements();
    return true;
  }

  /** The source releases on this reply, so a disk that lacks a batch must then count as stale. */
  private boolean confirmImport(MoveAttempt attempt, long expectedBatchCount) throws SQLException {
    checkImport(attempt, expectedBatchCount);
    CommitMarker.commitMark(runtime);
    return true;
  }

  private void checkImport(MoveAttempt attempt, long expectedBatchCount) throws SQLException {
    List<Long> batchCounts =
        runtime.withConnection(
            connection ->
                Queries.queryColumn(
                    connection,
                    Long.class,
                    "SELECT batch_count FROM kiloshard.imports WHERE attempt = ?",
                    attempt.id()));
    if (!batchCounts.contains(expectedBatchCount)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%s has %s of the %d batches of buckets %s"
              .formatted(
                  runtime.getInfo().name(), batchCounts, expectedBatchCount, attempt.buckets()));
    }
  }

  private synchronized boolean activateBuckets(MovePeers.Activate request) throws SQLException {
    Release release = request.release();
    if (store.getOwnership().imports().contains(release.attempt())) {
      checkImport(release.attempt(), release.batchCount());
      ShardIsolation isolation = runtime.getService(ShardIsolation.class);
      runtime.awaitOnLoop(
          () -> isolation.admitRelease(request.timestamp(), release.attempt().buckets()));
    }
    return store
        .applyTransition(ownership -> ownership.activateBuckets(release))
        .hasActivated(release);
  }

  /** Finishes what a lost message or a restart has interrupted, without the controller. */
  private void resolveAttempts() throws InterruptedException {
    store.waitForForeignBuckets();
    if (!exports.isEmpty()) {
      cleaner.deferDeletion();
    }
    store
        .getOwnership()
        .resolveAttempts(peers::tryActivate, peers::isAbandoned)
        .forEach(store::applyTransition);
  }
}

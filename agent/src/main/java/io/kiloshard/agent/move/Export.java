package io.kiloshard.agent.move;

import io.kiloshard.agent.cache.ShardPublisher;
import io.kiloshard.agent.ownership.BucketGate;
import io.kiloshard.agent.ownership.Ownership;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.schema.ShardSchema;
import io.kiloshard.agent.server.AgentLoad;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.move.BucketReport;
import io.kiloshard.core.move.BucketReport.Phase;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.MoveAttempt;
import io.kiloshard.replication.TransferSettings;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The source's side of one attempt: copy, stream, cut over. It runs on its own thread. */
final class Export {
  private static final Logger LOG = LoggerFactory.getLogger(Export.class);

  /** The hold ends after this long even if this thread is blocked on the target. */
  private static final long HOLD_TIMEOUT_MILLIS = 900;

  /** A shorter wait is an ordinary part of a move, and is not reported. */
  private static final long MIN_REPORTED_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Wait(String reason, long startNanos) {}

  private final ShardRuntime runtime;
  private final OwnershipStore store;
  private final MovePeers peers;
  private final CopyScheduler scheduler;
  private final MoveAttempt attempt;

  private final StreamShares shares = new StreamShares(this::sampleShares);
  private final SnapshotCopier copier;
  private volatile Phase phase = Phase.STARTING;
  private volatile @Nullable Wait currentWait;
  private @Nullable Thread interruptibleThread;
  private boolean cancelled;

  Export(
      ShardRuntime runtime,
      OwnershipStore store,
      MovePeers peers,
      CopyScheduler scheduler,
      MoveAttempt attempt) {
    this.runtime = runtime;
    this.store = store;
    this.peers = peers;
    this.scheduler = scheduler;
    this.attempt = attempt;
    copier = new SnapshotCopier(runtime, attempt.buckets(), shares);
  }

  /**
   * Tests whether the move takes load from an overloaded host. Yielding to its clients would only
   * prolong the overload, so such a move has a guaranteed share. See journal/move-throttle.md.
   */
  private boolean isRelief() {
    return AgentLoad.isOverloaded(runtime) && !peers.isOnThisHost(attempt.targetShardId());
  }

  private StreamShares.Sample sampleShares() throws InterruptedException {
    boolean isRelief = isRelief();
    if (!isRelief) {
      CopyScheduler.yieldToClients(runtime);
    }
    double sourceCount = scheduler.getStreamsPerExport(isRelief);
    double targetCount =
        peers.fetchStreamCount(attempt, scheduler.getBaselineLateShare(), isRelief);
    // On one host, the target's inserts can delay the source's clients.
    return new StreamShares.Sample(
        sourceCount,
        peers.isOnThisHost(attempt.targetShardId())
            ? Math.min(sourceCount, targetCount)
            : targetCount);
  }

  BucketReport.Progress getProgress() {
    Wait wait = currentWait;
    return new BucketReport.Progress(
        attempt.targetShardId(),
        attempt.buckets(),
        phase,
        copier.getCopiedRowCount(),
        copier.getMaxRowsPerSecond(),
        wait != null && Environment.getNanos() - wait.startNanos >= MIN_REPORTED_WAIT_NANOS
            ? wait.reason
            : null);
  }

  void setMaxRowsPerSecond(int maxRowsPerSecond) {
    copier.setMaxRowsPerSecond(maxRowsPerSecond);
  }

  /** Has no effect from the seal on, because an interrupt would break the release's connection. */
  synchronized void cancel() {
    cancelled = true;
    if (interruptibleThread != null) {
      interruptibleThread.interrupt();
    }
  }

  synchronized boolean isCancelled() {
    return cancelled;
  }

  private synchronized void setInterruptible(boolean interruptible) {
    if (cancelled) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the move was cancelled");
    }
    interruptibleThread = interruptible ? Thread.currentThread() : null;
  }

  void moveBuckets() throws SQLException, InterruptedException, ExecutionException {
    setInterruptible(true);
    beginWait("other moves or client statements use the source's capacity");
    scheduler.waitForAdmission(runtime, isRelief());
    Catalog initialCatalog = runtime.getCatalog();
    long baseVersion = initialCatalog.getRowHistory().baseVersion();
    beginWait(
        "the target first deletes its old rows of these buckets, and lets its running statements end");
    while (!peers.beginImport(attempt, baseVersion)) {
      Thread.sleep(50);
    }
    try (var writer =
            new ImportWriter(
                peers.getDatabase(attempt.targetShardId()), attempt.id(), initialCatalog);
        Connection replication = runtime.openReplicationConnection();
        Connection source = runtime.openMoverConnection();
        var _ = SnapshotWatchdog.watchConnection(runtime, source)) {
      TransferSettings.applyMoverSettings(source);
      source.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      source.setAutoCommit(false);
      var translator =
          new ChangeTranslator(baseVersion, attempt.buckets(), this::describeChangedTables);
      beginWait("write transactions that are open or prepared on the source must end first");
      var changes =
          new MoveStream(runtime, replication, source, attempt.buckets(), translator, writer);
      currentWait = null;
      // The stream has exactly the catalog changes that this snapshot lacks.
      Catalog catalog = ShardSchema.readCatalog(source);
      translator.adoptCatalog(catalog);
      PartitionRoots roots = PartitionRoots.queryRoots(source, catalog);
      translator.setPartitionRoots(roots);
      List<MovingTable> tables =
          MovingTable.describeTables(
              source,
              catalog,
              roots.replacePartitions(catalog, BucketRows.listTables(catalog, attempt.buckets())));
      translator.addTables(tables);
      translator.getProgress().addTables(tables);

      phase = Phase.COPYING;
      long copyStartNanos = Environment.getNanos();
      while (!copier.copyChunk(
          source, translator, writer, changes.getRangeNanos(), changes.computeChunkDeadline(0))) {
        changes.advanceSnapshot(_ -> {});
      }
      writer.flushCommits();
      phase = Phase.VERIFYING;
      long copyEndNanos = Environment.getNanos();
      new CopyVerifier(
              runtime,
              attempt,
              peers,
              source,
              changes,
              translator,
              writer,
              compared ->
                  new TableChecksums(
                      compared,
                      attempt.buckets(),
                      changes.getRangeNanos(),
                      shares,
                      new ObsoleteTables(runtime, writer)))
          .verifyCopy();
      LOG.info(
          "Copied {} rows of {} to shard {} in {} ms and compared them in {} ms, with {}",
          copier.getCopiedRowCount(),
          runtime.getInfo().name(),
          attempt.targetShardId(),
          TimeUnit.NANOSECONDS.toMillis(copyEndNanos - copyStartNanos),
          TimeUnit.NANOSECONDS.toMillis(Environment.getNanos() - copyEndNanos),
          shares.formatMeans());
      phase = Phase.WARMING;
      TargetWarmer.analyzeTables(writer, copier.getRowCountsByTable());
      peers.warmTarget(attempt, TargetWarmer.describeBackends(runtime));
      phase = Phase.STREAMING;
      try (var sequences = new SequenceCopier(runtime, writer)) {
        Cutover.run(new CutoverSteps(changes, translator, writer, sequences));
      }
    }
  }

  /** Waits until {@code catalog} is visible, which can be after its commit was decoded. */
  private List<MovingTable> describeChangedTables(Catalog catalog, List<Table> tables)
      throws SQLException {
    while (runtime.getCatalog().version() < catalog.version()) {
      if (!runtime.isOpen() || isCancelled()) {
        throw createSchemaChangeError();
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
    return runtime.withConnection(
        connection -> MovingTable.describeTables(connection, catalog, tables));
  }

  private void beginWait(String reason) {
    Wait previous = currentWait;
    currentWait =
        new Wait(
            reason,
            previous != null && phase != Phase.STARTING
                ? previous.startNanos
                : Environment.getNanos());
  }

  static SqlException createSchemaChangeError() {
    return new SqlException(SqlState.SERIALIZATION_FAILURE, "the schema changed during the move");
  }

  private final class CutoverSteps implements Cutover.Steps {
    private final MoveStream changes;
    private final ChangeTranslator translator;
    private final ImportWriter writer;
    private final SequenceCopier sequences;
    private final ShardPublisher publisher = runtime.getService(ShardPublisher.class);
    private BucketGate.@Nullable Hold hold;
    private @Nullable Future<?> holdTimeout;
    private long holdStartNanos;
    private long lagMillis;
    private @Nullable CompletableFuture<Void> leaseReplacement;

    CutoverSteps(
        MoveStream changes,
        ChangeTranslator translator,
        ImportWriter writer,
        SequenceCopier sequences) {
      this.sequences = sequences;
      this.translator = translator;
      this.changes = changes;
      this.writer = writer;
    }

    @Override
    public long catchUp() throws SQLException, InterruptedException, ExecutionException {
      if (phase != Phase.CUTOVER && movesSequences()) {
        sequences.tryCopyPositions();
      }
      long startNanos = Environment.getNanos();
      changes.catchUp();
      lagMillis = TimeUnit.NANOSECONDS.toMillis(Environment.getNanos() - startNanos);
      return lagMillis;
    }

    private boolean movesSequences() {
      return attempt.buckets().contains(Buckets.HOME_BUCKET);
    }

    @Override
    public void holdWrites() {
      phase = Phase.CUTOVER;
      holdStartNanos = Environment.getNanos();
      BucketGate.Hold started =
          runtime.callOnLoop(() -> runtime.getGate().holdWrites(attempt.buckets()));
      hold = started;
      holdTimeout =
          runtime
              .getEventLoop()
              .schedule(started::cancel, HOLD_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public boolean waitForDrain(long timeoutMillis) {
      return runtime.awaitOnLoop(
          () ->
              Objects.requireNonNull(hold)
                  .awaitDrain()
                  .handle((_, failure) -> failure == null)
                  .completeOnTimeout(false, timeoutMillis, TimeUnit.MILLISECONDS));
    }

    @Override
    public void abortBlockers(int minBlockedCount) {
      beginWait(
          "transactions that use the buckets outlast the write hold, and get 40001 if they keep doing so");
      BucketGate.Hold current = Objects.requireNonNull(hold);
      runtime.getEventLoop().execute(() -> current.abortBlockers(minBlockedCount));
    }

    @Override
    public void prepareTarget() throws SQLException, InterruptedException, ExecutionException {
      while (changes.hasDeferredChanges()) {
        changes.catchUp();
      }
      leaseReplacement = runtime.callOnLoop(() -> publisher.beginExport(attempt));
      if (movesSequences()) {
        sequences.copyPositions();
      }
      peers.checkImport(attempt, writer.getBatchCount());
    }

    @Override
    public boolean sealHold() {
      // DDL writes every bucket, so the version cannot change while the drained hold is intact.
      if (runtime.getCatalog().version() != translator.getCatalog().version()) {
        throw createSchemaChangeError();
      }
      beginWait(
          "the cutover exceeds the write hold of %d ms; applying the last changes took %d ms"
              .formatted(HOLD_TIMEOUT_MILLIS, lagMillis));
      // The hold's timeout still applies while an unreachable subscriber's lease runs out.
      runtime.awaitOnLoop(() -> Objects.requireNonNull(leaseReplacement));
      setInterruptible(false);
      return runtime.callOnLoop(
          () ->
              Objects.requireNonNull(holdTimeout).cancel(false)
                  && Objects.requireNonNull(hold).trySeal());
    }

    @Override
    public void commitRelease() {
      currentWait = null;
      Ownership released =
          store.commitTransition(
              ownership -> ownership.releaseBuckets(attempt, writer.getBatchCount()));
      try {
        // Redirecting first would send the held requests to a target that still refuses them.
        released.findRelease(attempt).ifPresent(peers::tryActivate);
      } finally {
        store.publishToGate();
      }
      LOG.info(
          "Released {} buckets of {} to shard {} after holding writes for {} ms",
          attempt.buckets().size(),
          runtime.getInfo().name(),
          attempt.targetShardId(),
          TimeUnit.NANOSECONDS.toMillis(Environment.getNanos() - holdStartNanos));
    }

    @Override
    public void cancelHold() {
      // After an unknown outcome of the release the runtime is closed, and must admit nothing.
      if (runtime.isOpen()) {
        Objects.requireNonNull(holdTimeout).cancel(false);
        runtime.getEventLoop().execute(Objects.requireNonNull(hold)::cancel);
        if (leaseReplacement != null) {
          leaseReplacement = null;
          runtime.getEventLoop().execute(() -> publisher.endExport(attempt));
        }
      }
    }

    @Override
    public void sleep(long millis) throws InterruptedException {
      phase = Phase.STREAMING;
      setInterruptible(true);
      Thread.sleep(millis);
    }
  }
}

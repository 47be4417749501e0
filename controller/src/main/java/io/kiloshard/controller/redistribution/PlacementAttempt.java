package io.kiloshard.controller.redistribution;

import io.kiloshard.controller.state.MovePlan;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.placement.PlacementCutover;
import io.kiloshard.core.placement.PlacementJob;
import io.kiloshard.core.placement.PlacementJob.Phase;
import io.kiloshard.core.placement.PlacementPlan;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.rpc.Empty;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt at a job: copy, compare checksums, cut over. It changes nothing that clients see
 * before the cutover commits, and cannot be resumed.
 */
final class PlacementAttempt {
  private static final Logger LOG = LoggerFactory.getLogger(PlacementAttempt.class);
  private static final long MAX_CUTOVER_DELAY_MILLIS = 5000;
  private static final long SLOW_OPENING_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final PlacementRunner.Services services;
  private final PlacementJob job;
  private final ShardConnections connections;
  private final UUID id = UUID.randomUUID();
  private final long chunkNanos;
  private volatile List<ShardInfo> shards = List.of();
  private volatile PlacementJob progress;

  /** Set while the replication slots are being created. */
  private volatile @Nullable Long openingStartNanos;

  PlacementAttempt(
      PlacementRunner.Services services, PlacementJob job, ShardConnections connections) {
    this.services = services;
    this.job = job;
    this.connections = connections;
    progress = job.withProgress(Phase.COPYING, 0, 0, null);
    chunkNanos = TimeUnit.MILLISECONDS.toNanos(services.config().getInt(Setting.MOVE_CHUNK_MILLIS));
  }

  PlacementJob getProgress() {
    Long startNanos = openingStartNanos;
    return startNanos != null && System.nanoTime() - startNanos > SLOW_OPENING_NANOS
        ? job.withProgress(
            Phase.COPYING, 0, 0, "the copy starts once the shards' open write transactions end")
        : progress;
  }

  /** A connection to a replaced primary can hang. */
  boolean hasLostPrimary(RoutingTable table) {
    return shards.stream()
        .anyMatch(
            shard ->
                table.findShard(shard.id()).filter(now -> now.term() == shard.term()).isEmpty());
  }

  /** Returns once the table has its new placement. */
  void changePlacement() throws SQLException, InterruptedException {
    PlacementPlan plan = services.proxy().callProxy(PlacementPlan.METHOD, job, PlacementPlan.class);
    shards =
        services.state().readTable().shards().stream()
            .filter(shard -> plan.bucketsByShard().containsKey(shard.id()))
            .toList();
    if (shards.size() < plan.bucketsByShard().size()) {
      throw new SQLException("a shard is leaving the cluster");
    }
    var disks = new DiskCheck(plan, shards);
    checkDiskSpace(plan, disks);
    long startNanos = System.nanoTime();
    openingStartNanos = startNanos;
    var copy =
        new TableCopy(
            plan, id, shards, connections, new CopyThrottle(services.client()), chunkNanos / 8);
    openingStartNanos = null;
    long catchUpNanos = 0;
    long copyNanos = 0;
    while (!copy.isSummed()) {
      MovePlan moves = services.state().getCachedPlan();
      // A catch-up can take a scan, which must leave the pages a share of the time.
      long deadlineNanos = System.nanoTime() + Math.max(chunkNanos, 2 * catchUpNanos);
      reportProgress(copy, moves.paused() ? PlacementRunner.PAUSED_REASON : null);
      if (moves.paused()) {
        TimeUnit.NANOSECONDS.sleep(chunkNanos / 8);
      } else if (copy.isCopied()) {
        copy.sumPages(deadlineNanos);
      } else {
        copy.copyPages(
            deadlineNanos,
            Objects.requireNonNullElse(
                moves.maxRowsPerSecond(),
                services.config().getInt(Setting.MOVE_MAX_ROWS_PER_SECOND)));
        copyNanos = System.nanoTime() - startNanos;
      }
      copy.checkStorageVersions();
      catchUpNanos = timeCatchUp(copy);
      disks.checkRemainingSpace(services.loadMonitor().getLoad());
    }
    copy.compareChecksums();
    LOG.info(
        "Copied {} rows of {} in {} ms, and compared them in {} ms",
        copy.getCopiedRowCount(),
        job.table(),
        TimeUnit.NANOSECONDS.toMillis(copyNanos),
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos - copyNanos));
    cutOver(plan, copy);
  }

  private void checkDiskSpace(PlacementPlan plan, DiskCheck disks)
      throws SQLException, InterruptedException {
    var tableBytes = new AtomicLong();
    var rowCount = new AtomicLong();
    ShardConnections.runConcurrently(
        shards,
        shard -> {
          try (Connection connection = connections.openSuperuserConnection(shard)) {
            List<Long> sizes =
                Queries.queryColumn(
                    connection,
                    Long.class,
                    "SELECT unnest(ARRAY[pg_total_relation_size(oid), greatest(reltuples, 0)::int8]) FROM pg_class WHERE oid = ?::regclass",
                    plan.source().name().toSql());
            tableBytes.addAndGet(sizes.getFirst());
            rowCount.addAndGet(sizes.getLast());
          }
        });
    disks.checkEstimate(services.loadMonitor().sampleLoad(), tableBytes.get(), rowCount.get());
  }

  private void reportProgress(TableCopy copy, @Nullable String waitReason) {
    long rowCount = copy.getCopiedRowCount();
    progress =
        !copy.isCopied()
            ? job.withProgress(Phase.COPYING, copy.computeCopiedPercent(), rowCount, waitReason)
            : copy.isSummed()
                ? job.withProgress(Phase.CUTOVER, 100, rowCount, waitReason)
                : job.withProgress(
                    Phase.VERIFYING, copy.computeSummedPercent(), rowCount, waitReason);
  }

  private static long timeCatchUp(TableCopy copy) throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    copy.catchUp();
    return System.nanoTime() - startNanos;
  }

  /** Each try holds the table's writes, so the tries become rarer. */
  private void cutOver(PlacementPlan plan, TableCopy copy)
      throws SQLException, InterruptedException {
    reportProgress(copy, null);
    for (long delayMillis = 100;
        ;
        delayMillis = Math.min(2 * delayMillis, MAX_CUTOVER_DELAY_MILLIS)) {
      copy.checkStorageVersions();
      long previousNanos;
      long elapsedNanos = Long.MAX_VALUE;
      do {
        previousNanos = elapsedNanos;
        elapsedNanos = timeCatchUp(copy);
      } while (elapsedNanos < previousNanos * 0.8);
      try {
        tryCutover(new PlacementCutover(job, plan, id, UUID.randomUUID()), copy);
        return;
      } catch (SqlException e) {
        if (!e.hasTimeoutSqlState() && !e.hasSqlState(SqlState.DEADLOCK_DETECTED)) {
          throw e;
        }
        reportProgress(copy, "the cutover is repeated after: " + e.getMessage());
      }
      Thread.sleep(delayMillis);
    }
  }

  private void tryCutover(PlacementCutover cutover, TableCopy copy)
      throws SQLException, InterruptedException {
    // Whoever ends a job sets its error, then drops the copies, and then reads the catalog.
    if (services.state().readPlacementJobs().findJob(job.id()).stream()
        .noneMatch(stored -> stored.errorFields() == null && !stored.isFinished())) {
      throw new SQLException("the job has been stopped");
    }
    services.proxy().callProxy(PlacementCutover.LOCK_METHOD, cutover, Empty.class);
    long lockedNanos = System.nanoTime();
    copy.finishCopy(cutover.lockId());
    long caughtUpNanos = System.nanoTime();
    services.proxy().callProxy(PlacementCutover.COMMIT_METHOD, cutover.lockId(), Empty.class);
    LOG.info(
        "The cutover of {} took {} ms for the last changes, and {} ms for the schema change",
        job.table(),
        TimeUnit.NANOSECONDS.toMillis(caughtUpNanos - lockedNanos),
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - caughtUpNanos));
  }
}

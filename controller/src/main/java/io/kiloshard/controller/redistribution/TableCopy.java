package io.kiloshard.controller.redistribution;

import static io.kiloshard.controller.redistribution.ShardConnections.runConcurrently;

import io.kiloshard.controller.redistribution.CopyLayout.Projection;
import io.kiloshard.controller.redistribution.CopyTarget.Claim;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.placement.PlacementPlan;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.replication.Checksum;
import io.kiloshard.replication.RowCopier;
import io.kiloshard.replication.RunningChecksum;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.postgresql.copy.CopyOut;

/**
 * The copies of one attempt on all shards. After each {@link #catchUp}, they have exactly the rows
 * that the sources' snapshots see in the scanned pages, each on its new shard, and their claims.
 */
final class TableCopy {
  static final String DATA_CORRUPTED = "XX001";

  /** For all sources together. Each can exceed its share by one row. */
  private static final int MAX_BUFFERED_BYTES = 32 << 20;

  /** The object headers and references of a buffered row. */
  private static final int ROW_OVERHEAD_BYTES = 80;

  /**
   * For one row, and for the sources' largest rows together. The escapes of COPY can double it,
   * which the controller's heap of 512 MB still holds.
   */
  private static final int MAX_ROW_BYTES = 100 << 20;

  private final PlacementPlan plan;
  private final CopyLayout layout;
  private final CopyThrottle throttle;
  private final ChangedKeys changedKeys;
  private final List<CopySource> sources = new CopyOnWriteArrayList<>();
  private final Map<CopyTarget, RunningChecksum> checksumsByTarget = new ConcurrentHashMap<>();
  private final Set<CopyTarget> targets = checksumsByTarget.keySet();
  private final List<List<CopyTarget>> targetsByBucket = new ArrayList<>();
  private final AtomicLong copiedRowCount = new AtomicLong();
  private final Semaphore rowMemory = new Semaphore(MAX_ROW_BYTES, /* fair= */ true);

  /** From then on, a catch-up corrects no checksum and leaves no snapshot open. */
  private volatile boolean isCompared;

  /** Creates the empty copies on {@code shards}, and starts to follow the table's changes. */
  TableCopy(
      PlacementPlan plan,
      UUID attemptId,
      List<ShardInfo> shards,
      ShardConnections connections,
      CopyThrottle throttle,
      long rangeNanos)
      throws SQLException, InterruptedException {
    this.plan = plan;
    this.throttle = throttle;
    try (Connection connection = connections.openMoverConnection(shards.getFirst())) {
      layout = CopyLayout.describeTable(connection, plan, attemptId);
      changedKeys =
          new ChangedKeys(
              plan.source(),
              Set.copyOf(
                  CopyLayout.listColumns(
                      connection,
                      plan.source(),
                      "(typcategory = 'C' OR kiloshard.has_inexact_output(atttypid))")));
    }
    runConcurrently(shards, shard -> openShard(shard, connections, rangeNanos));
    for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
      BucketSet single = BucketSet.of(bucket);
      targetsByBucket.add(
          targets.stream()
              .filter(target -> plan.getBuckets(target.shard.id()).intersects(single))
              .toList());
    }
    targetsByBucket.add(CopyLayout.ALL_SHARDS, List.copyOf(targets));
  }

  private void openShard(ShardInfo shard, ShardConnections connections, long rangeNanos)
      throws SQLException {
    BucketSet buckets = plan.getBuckets(shard.id());
    var target = new CopyTarget(shard, connections, layout);
    checksumsByTarget.put(
        target,
        new RunningChecksum(
            layout.getRowCopy(),
            layout.formatValues(),
            layout.formatTargetRows(buckets),
            rangeNanos));
    if (plan.source().isDistributed()
        ? !buckets.isEmpty()
        : buckets.contains(Buckets.HOME_BUCKET)) {
      sources.add(new CopySource(shard, connections, layout, changedKeys, rangeNanos));
    }
  }

  long getCopiedRowCount() {
    return copiedRowCount.get();
  }

  boolean isCopied() {
    return sources.stream().allMatch(source -> source.scan.isComplete());
  }

  int computeCopiedPercent() {
    return (int)
        (100 * sources.stream().mapToDouble(source -> source.scan.getProgress()).min().orElse(1));
  }

  /** Copies pages until {@code deadlineNanos}. A {@code maxRowsPerSecond} of 0 is unlimited. */
  void copyPages(long deadlineNanos, int maxRowsPerSecond)
      throws SQLException, InterruptedException {
    runConcurrently(
        sources,
        source -> {
          while (!source.scan.isComplete()
              && source.waitForRate(maxRowsPerSecond, deadlineNanos)
              && throttle.waitForCapacity(deadlineNanos)) {
            source.scan.readRanges(
                source.getReader(),
                System.nanoTime(),
                range -> {
                  long startNanos = System.nanoTime();
                  long rowCount = copyRows(source, range, /* isCharged= */ true);
                  copiedRowCount.addAndGet(rowCount);
                  source.recordRange(startNanos, rowCount);
                });
          }
        });
  }

  /** Takes new snapshots, and replaces the rows that have changed. */
  void catchUp() throws SQLException, InterruptedException {
    runConcurrently(sources, CopySource::advanceSnapshot);
    // A row can have left one shard for another, so each condition applies to all of them.
    List<String> conditions = changedKeys.takeConditions();
    for (String condition : conditions) {
      deleteRows(condition);
      runConcurrently(
          sources,
          source -> {
            copyRows(
                source,
                " AND " + condition + source.scan.formatScannedCondition(),
                /* isCharged= */ false);
            if (!isCompared) {
              source.correctChecksum(condition);
            }
          });
      if (!isCompared) {
        runConcurrently(
            targets, target -> getChecksum(target).addRows(target.connection, condition));
      }
    }
    runConcurrently(sources, CopySource::releaseOldSnapshot);
    if (isCompared) {
      runConcurrently(sources, CopySource::releaseSnapshot);
    }
  }

  private void deleteRows(String condition) throws SQLException, InterruptedException {
    Queue<Claim> claims = new ConcurrentLinkedQueue<>();
    runConcurrently(
        targets,
        target -> {
          if (!isCompared) {
            getChecksum(target).subtractRows(target.connection, condition);
          }
          claims.addAll(target.deleteRows(condition));
        });
    Map<CopyTarget, List<Claim>> claimsByTarget =
        claims.stream()
            .collect(
                Collectors.groupingBy(claim -> targetsByBucket.get(claim.bucket()).getFirst()));
    runConcurrently(
        claimsByTarget.entrySet(),
        entry -> {
          if (entry.getKey().deleteClaims(entry.getValue()) != entry.getValue().size()) {
            throw new SqlException(
                DATA_CORRUPTED,
                "a unique index of table %s gives one row different keys"
                    .formatted(plan.source().name()));
          }
        });
  }

  /** Returns the number of the table's rows that match {@code conditionSuffix}. */
  private long copyRows(CopySource source, String conditionSuffix, boolean isCharged)
      throws SQLException, InterruptedException {
    long measureStartNanos = System.nanoTime();
    long rowBytes = source.measureLargestRow(conditionSuffix);
    if (isCharged) {
      throttle.chargeStatement(source.shard, System.nanoTime() - measureStartNanos);
    }
    if (rowBytes > MAX_ROW_BYTES) {
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "a row of table %s has %d bytes as text, and a placement change allows %d"
                  .formatted(plan.source().name(), rowBytes, MAX_ROW_BYTES))
          .withHint("Move the largest rows to another table, and insert them again afterwards.");
    }
    rowMemory.acquire((int) rowBytes);
    try {
      long rowCount = 0;
      for (Projection projection : source.projections) {
        rowCount =
            Math.max(rowCount, copyProjection(source, projection, conditionSuffix, isCharged));
      }
      return rowCount;
    } finally {
      rowMemory.release((int) rowBytes);
    }
  }

  private long copyProjection(
      CopySource source, Projection projection, String conditionSuffix, boolean isCharged)
      throws SQLException, InterruptedException {
    long readStartNanos = System.nanoTime();
    CopyOut rows =
        RowCopier.startCopy(source.getReader(), layout.formatQuery(projection, conditionSuffix));
    long rowCount = 0;
    while (rows.isActive()) {
      var buffers = new HashMap<CopyTarget, List<ByteBuffer>>();
      rowCount += bufferRows(rows, buffers);
      if (isCharged) {
        throttle.chargeStatement(source.shard, System.nanoTime() - readStartNanos);
      }
      runConcurrently(
          buffers.entrySet(),
          entry -> {
            long nanos = entry.getKey().writeRows(projection, entry.getValue());
            if (isCharged) {
              throttle.chargeStatement(entry.getKey().shard, nanos);
            }
          });
      buffers.clear();
      readStartNanos = System.nanoTime();
    }
    return rowCount;
  }

  /** Reads up to one source's share of {@link #MAX_BUFFERED_BYTES}, and returns the row count. */
  private long bufferRows(CopyOut rows, Map<CopyTarget, List<ByteBuffer>> buffers)
      throws SQLException {
    long rowCount = 0;
    long bufferedBytes = 0;
    byte[] row;
    while (bufferedBytes < MAX_BUFFERED_BYTES / sources.size()
        && (row = rows.readFromCopy()) != null) {
      rowCount++;
      bufferedBytes += routeRow(row, buffers);
    }
    return rowCount;
  }

  /** Buffers {@code row}, whose first field is its bucket. Returns the number of added bytes. */
  private long routeRow(byte[] row, Map<CopyTarget, List<ByteBuffer>> buffers) {
    if (row[0] == '\\') {
      throw new SqlException(
              SqlState.NOT_NULL_VIOLATION,
              "column \"%s\" of table %s contains null values, so it cannot be the shard key"
                  .formatted(plan.target().shardKey(), plan.source().name()))
          .withHint("Give those rows a value, and add a NOT NULL constraint.");
    }
    int bucket = 0;
    int offset = 0;
    while (row[offset++] != '\t') {
      bucket = 10 * bucket + row[offset - 1] - '0';
    }
    List<CopyTarget> owners = targetsByBucket.get(bucket);
    ByteBuffer fields = ByteBuffer.wrap(row, offset, row.length - offset);
    for (CopyTarget owner : owners) {
      buffers.computeIfAbsent(owner, _ -> new ArrayList<>()).add(fields);
    }
    return (long) owners.size() * (row.length + ROW_OVERHEAD_BYTES);
  }

  boolean isSummed() {
    return sources.stream().allMatch(source -> source.checksum.isComplete())
        && checksumsByTarget.values().stream().allMatch(RunningChecksum::isComplete);
  }

  int computeSummedPercent() {
    return (int)
        (100
            * checksumsByTarget.values().stream()
                .mapToDouble(RunningChecksum::getProgress)
                .min()
                .orElse(1));
  }

  /** Adds pages of the table and of its copies to the checksums, until {@code deadlineNanos}. */
  void sumPages(long deadlineNanos) throws SQLException, InterruptedException {
    record Side(ShardInfo shard, Connection connection, RunningChecksum checksum) {}
    var sides = new ArrayList<Side>();
    sources.forEach(
        source -> sides.add(new Side(source.shard, source.getReader(), source.checksum)));
    checksumsByTarget.forEach(
        (target, checksum) -> sides.add(new Side(target.shard, target.connection, checksum)));
    runConcurrently(
        sides,
        side -> {
          while (!side.checksum.isComplete() && throttle.waitForCapacity(deadlineNanos)) {
            side.checksum.addRanges(
                side.connection,
                System.nanoTime(),
                nanos -> throttle.chargeStatement(side.shard, nanos));
          }
        });
  }

  /** Requires {@link #isSummed}. A copied row counts only on the shard that must have it. */
  void compareChecksums() {
    Checksum expected =
        sources.stream()
            .map(source -> source.checksum.getTotal())
            .reduce(Checksum::add)
            .orElseThrow();
    List<Checksum> sums =
        checksumsByTarget.values().stream().map(RunningChecksum::getTotal).toList();
    boolean isReference = plan.target().kind() == Table.Kind.REFERENCE;
    for (Checksum actual :
        isReference ? sums : sums.stream().reduce(Checksum::add).stream().toList()) {
      if (!actual.equals(expected)) {
        throw new SqlException(
            DATA_CORRUPTED, actual.formatDifference(plan.source().name(), expected));
      }
    }
    isCompared = true;
  }

  void checkStorageVersions() throws SQLException, InterruptedException {
    runConcurrently(targets, CopyTarget::checkStorageVersion);
  }

  /** Copies the last changes while writes are held. */
  void finishCopy(UUID lockId) throws SQLException, InterruptedException {
    do {
      catchUp();
    } while (sources.stream().anyMatch(CopySource::hasDeferredChanges));
    runConcurrently(targets, target -> target.markComplete(lockId));
  }

  private RunningChecksum getChecksum(CopyTarget target) {
    return Objects.requireNonNull(checksumsByTarget.get(target));
  }
}

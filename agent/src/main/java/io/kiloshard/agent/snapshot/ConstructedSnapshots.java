package io.kiloshard.agent.snapshot;

import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.agent.isolation.ShardIsolation;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.snapshot.SnapshotFile.Layout;
import io.kiloshard.agent.standby.StandbySession;
import io.kiloshard.agent.standby.Standbys;
import io.kiloshard.core.clock.AgentClock;
import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.SnapshotErrors;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Constructs the snapshots of a shard's reads at a timestamp. While there are such reads, it keeps
 * one {@link SnapshotHolder} that is one to two times as old as the {@link HistoryLength}. Confined
 * to the event loop.
 */
public final class ConstructedSnapshots {
  private static final Logger LOG = LoggerFactory.getLogger(ConstructedSnapshots.class);

  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int CURRENT_HOLDER_COUNT = 2;
  private static final int MAX_HOLDER_COUNT = 4;

  /** Holders may use half of the backends of batches. */
  private static final int CONNECTIONS_PER_HOLDER = 10;

  /**
   * A file lists the commits between its timestamp and its base, which may fill this share of it.
   */
  private static final int XID_COUNT_DIVISOR = 4;

  /** A snapshot that can be imported from {@link #writeFile} until {@link #release}. */
  public final class Snapshot {
    private final SnapshotHolder holder;
    private final int fileIndex = usedFileIndexes.nextClearBit(0);
    private String writeSql = "";
    private @Nullable CompletableFuture<Boolean> isWritten;
    private @Nullable StandbySnapshot standbyCopy;
    private boolean isReleased;

    private Snapshot(SnapshotHolder holder) {
      this.holder = holder;
      holder.readerCount++;
      usedFileIndexes.set(fileIndex);
    }

    public String getName() {
      return SnapshotFile.formatName(fileIndex);
    }

    /** Returns null unless a standby had a holder at the snapshot's timestamp, and still has it. */
    public @Nullable StandbySnapshot getStandbyCopy() {
      return standbyCopy != null && standbyCopy.isUsable() ? standbyCopy : null;
    }

    /** Must follow the end of the snapshot's readers. */
    public void release() {
      isReleased = true;
      // Another holder may get the index, and its write must not be overtaken.
      CompletableFuture.allOf(
              Objects.requireNonNullElse(isWritten, CompletableFuture.completedFuture(false)),
              standbyCopy == null ? CompletableFuture.allOf() : standbyCopy.awaitWrite())
          .thenRun(
              () -> {
                usedFileIndexes.clear(fileIndex);
                holder.readerCount--;
                closeRetiredHolders();
              });
    }

    private CompletableFuture<Boolean> writeFile() {
      if (isReleased) {
        return CompletableFuture.completedFuture(false);
      }
      if (isWritten == null) {
        isWritten = holder.writeFile(writeSql).handle((_, failure) -> checkHolder(holder, failure));
      }
      return isWritten;
    }
  }

  private final ShardRuntime runtime;
  private final BackendPool pool;
  private final ShardIsolation isolation;
  private final AgentClock agentClock;
  private final Standbys standbys;

  /** Those that take new reads, oldest first. */
  private final List<SnapshotHolder> holders = new ArrayList<>();

  private final List<SnapshotHolder> retiredHolders = new ArrayList<>();
  private final Set<Integer> holderPids = ConcurrentHashMap.newKeySet();
  private final BitSet usedFileIndexes = new BitSet();
  private final HistoryLength historyLength = new HistoryLength(Environment::getNanos);

  /** With this many, long reads keep the current holders from being replaced. */
  private final int maxHolderCount;

  /** PostgreSQL accepts one for each backend and each prepared transaction that it can have. */
  private volatile int maxXidCount;

  /** Null until the self-test has passed. */
  private volatile @Nullable Layout layout;

  private volatile @Nullable String selfTestError;

  private boolean isRotating;
  private long lastReadNanos;
  private long lastStandbyReadNanos = Environment.getNanos() - IDLE_TIMEOUT_NANOS;
  private long commitCount;

  public ConstructedSnapshots(
      ShardRuntime runtime, BackendPool pool, ShardIsolation isolation, Standbys standbys) {
    this.standbys = standbys;
    this.runtime = runtime;
    this.pool = pool;
    this.isolation = isolation;
    agentClock = runtime.getAgent().getClock(runtime.getEventLoop());
    int maxConnections = runtime.getAgent().getConfig().getInt(Setting.SHARD_MAX_CONNECTIONS);
    maxHolderCount =
        Math.clamp(maxConnections / CONNECTIONS_PER_HOLDER, CURRENT_HOLDER_COUNT, MAX_HOLDER_COUNT);
    usedFileIndexes.set(SnapshotSelfTest.FILE_INDEX);
    isolation.getTimestampHistory().setCommitListener(this::recordCommit);
  }

  /** Blocks the caller, which may be any thread. No snapshot is constructed unless it passes. */
  public void runSelfTest() {
    try (Connection holder = runtime.openConnection();
        Connection client = runtime.openConnection()) {
      maxXidCount = SnapshotSelfTest.findMaxXidCount(client);
      layout = SnapshotSelfTest.findLayout(holder, client);
    } catch (SQLException | RuntimeException e) {
      if (runtime.isOpen()) {
        selfTestError = String.valueOf(e.getMessage());
        LOG.warn(
            "{} cannot construct snapshots, so its reads use cuts: {}",
            runtime.getInfo().name(),
            e.getMessage());
      }
    }
  }

  /** Thread-safe. */
  public boolean isAvailable() {
    return layout != null;
  }

  /** Returns the PIDs of the backends with a holder's transaction. Thread-safe. */
  public List<Integer> listHolderPids() {
    return List.copyOf(holderPids);
  }

  /** Must be called for each read at a timestamp, because a later one may need a holder. */
  public void recordRead() {
    lastReadNanos = Environment.getNanos();
    if (!isRotating && isAvailable()) {
      isRotating = true;
      rotateHolders();
    }
  }

  /** Extends the history if a read still needs it long after its {@code timestamp}. */
  public void recordReadAge(long timestamp) {
    long latest = agentClock.readTime().latest();
    if (latest != ClusterClock.UNKNOWN) {
      historyLength.recordReadAge(latest - timestamp);
    }
  }

  /** See {@link HistoryLength#getBacklogNanos}. */
  public long getBacklogNanos() {
    return historyLength.getBacklogNanos();
  }

  /**
   * Must follow {@link #recordRead} for a read that prefers a standby. Returns false if no standby
   * can serve it.
   */
  public boolean recordStandbyRead() {
    lastStandbyReadNanos = Environment.getNanos();
    return openStandbyHolders();
  }

  /** Whether a holder on the standby has begun by {@code timestamp}. */
  public boolean hasStandbyHistory(long timestamp) {
    return holders.stream().anyMatch(holder -> holder.getStartTimestamp(true) <= timestamp);
  }

  /** Completes when the oldest holder on the standby has begun, or has failed to. */
  public CompletableFuture<?> awaitStandbyHolder() {
    StandbyHolder oldest = holders.isEmpty() ? null : holders.getFirst().standbyHolder;
    return oldest == null ? CompletableFuture.allOf() : oldest.export.handle((file, _) -> file);
  }

  private boolean hasStandbyReads() {
    return Environment.getNanos() - lastStandbyReadNanos < IDLE_TIMEOUT_NANOS;
  }

  private boolean openStandbyHolders() {
    StandbySession session =
        hasStandbyReads() && !holders.isEmpty() ? standbys.findSession() : null;
    if (session != null) {
      holders.forEach(holder -> holder.openOnStandby(session, isolation.getClock()));
    }
    return session != null;
  }

  /** Returns the failed self-tests of the shards that {@code agent} serves. Thread-safe. */
  public static SnapshotErrors listErrors(AgentContext agent) {
    var errorsByShardName = new HashMap<String, String>();
    for (ShardRuntime shard : agent.listShards()) {
      String error = shard.getService(ConstructedSnapshots.class).selfTestError;
      if (error != null) {
        errorsByShardName.put(shard.getInfo().name(), error);
      }
    }
    return new SnapshotErrors(errorsByShardName);
  }

  /** Whether the self-test has passed, and the agent has a clock. */
  boolean canConstruct() {
    return isAvailable() && findClockHorizon(0) != Long.MAX_VALUE;
  }

  /** See {@link AgentClock#findHorizon}. {@code timestamp} is that of a read. */
  public long findClockHorizon(long timestamp) {
    return agentClock.findHorizon(Math.max(timestamp, isolation.getClock().getLastTimestamp()));
  }

  /** Prepares for timestamps that arrive late, for the next second. */
  void extendHistory() {
    historyLength.renewLease();
    recordRead();
  }

  /** Whether the shard can serve every timestamp that any shard issues from now on. */
  boolean hasPassedHistoryStart() {
    long earliest = agentClock.readTime().earliest();
    return !holders.isEmpty()
        && earliest != ClusterClock.UNKNOWN
        && earliest >= findClockHorizon(0)
        && earliest >= holders.getFirst().startTimestamp
        && earliest >= isolation.getTimestampHistory().getStartTimestamp();
  }

  /**
   * Returns a snapshot in which {@code rows} have no commit above {@code timestamp}, if there is
   * one. The future never fails.
   *
   * @param earlierCommits completes when the commits up to {@code timestamp} on {@code rows} have
   *     ended
   */
  public CompletableFuture<Optional<Snapshot>> constructSnapshot(
      long timestamp, Footprint rows, CompletableFuture<?> earlierCommits) {
    if (holders.isEmpty()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    boolean isForStandby = hasStandbyHistory(timestamp);
    SnapshotHolder holder =
        holders.reversed().stream()
            .filter(candidate -> candidate.getStartTimestamp(isForStandby) <= timestamp)
            .findFirst()
            .orElse(holders.getFirst());
    var snapshot = new Snapshot(holder);
    return earlierCommits
        .thenCompose(_ -> holder.findBase(timestamp))
        .thenCompose(
            base ->
                isolation
                    .getTimestampHistory()
                    .awaitXidsAfter(timestamp, rows)
                    .thenApply(
                        hiddenXids ->
                            hiddenXids.flatMap(
                                xids -> {
                                  if (isForStandby) {
                                    addStandbyCopy(snapshot, timestamp, rows, base, xids);
                                  }
                                  return holder
                                      .getFile()
                                      .formatWrite(snapshot.fileIndex, base, xids, maxXidCount);
                                })))
        .handle(
            (writeSql, failure) -> {
              if (checkHolder(holder, failure) && writeSql.isPresent()) {
                snapshot.writeSql = writeSql.get();
                return Optional.of(snapshot);
              }
              snapshot.release();
              return Optional.empty();
            });
  }

  private void addStandbyCopy(
      Snapshot snapshot, long timestamp, Footprint rows, List<String> base, long[] hiddenXids) {
    StandbyHolder standby = Objects.requireNonNull(snapshot.holder.standbyHolder);
    isolation
        .getTimestampHistory()
        .listRecentXidsUpTo(timestamp, rows)
        .map(shownXids -> SnapshotFile.describeSnapshot(base, hiddenXids, shownXids))
        .ifPresent(
            source ->
                snapshot.standbyCopy =
                    new StandbySnapshot(
                        standbys, standby, source, snapshot.getName(), snapshot::writeFile));
  }

  /** Writes the file of {@code snapshot} once. The result is empty if that has failed. */
  public static CompletableFuture<Optional<Snapshot>> writeFile(Optional<Snapshot> snapshot) {
    return snapshot.isEmpty()
        ? CompletableFuture.completedFuture(snapshot)
        : snapshot.get().writeFile().thenApply(isWritten -> snapshot.filter(_ -> isWritten));
  }

  /** Returns whether {@code failure} is null, and otherwise retires {@code holder}. */
  private boolean checkHolder(SnapshotHolder holder, @Nullable Throwable failure) {
    if (failure != null && holders.remove(holder)) {
      LOG.warn(
          "{} cannot write a snapshot: {}",
          runtime.getInfo().name(),
          SqlException.from(failure).getMessage());
      retiredHolders.add(holder);
    }
    return failure == null;
  }

  private void recordCommit() {
    if (!holders.isEmpty()
        && (historyLength.isLeased() || getBacklogNanos() > 0)
        && ++commitCount > maxXidCount / XID_COUNT_DIVISOR) {
      commitCount = 0;
      LongPredicate hasCommitsUpTo = isolation.markEndedCommits();
      holders.forEach(holder -> holder.saveBase(hasCommitsUpTo));
    }
  }

  private boolean isIdle() {
    return !runtime.isOpen() || Environment.getNanos() - lastReadNanos >= IDLE_TIMEOUT_NANOS;
  }

  private void rotateHolders() {
    List.copyOf(holders).forEach(holder -> checkHolder(holder, holder.findFailure()));
    boolean isIdle = isIdle();
    if (isIdle) {
      // A holder with a reader stays open anyway, and may be the only one that the limit allows.
      holders.removeIf(holder -> holder.readerCount == 0 && retiredHolders.add(holder));
    }
    closeRetiredHolders();
    if (!isIdle) {
      replaceOldestHolder();
    }
    isRotating = !isIdle || !holders.isEmpty() && runtime.isOpen();
    if (isRotating) {
      runtime
          .getEventLoop()
          .schedule(this::rotateHolders, HistoryLength.DEFAULT_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  private void replaceOldestHolder() {
    if (!holders.isEmpty() && !holders.getLast().isOlderThan(historyLength)) {
      return;
    }
    if (holders.size() == CURRENT_HOLDER_COUNT
        && (holders.getFirst().readerCount == 0 || countHolders() < maxHolderCount)) {
      retiredHolders.add(holders.removeFirst());
      closeRetiredHolders();
    }
    if (holders.size() < CURRENT_HOLDER_COUNT && countHolders() < maxHolderCount) {
      holders.add(
          new SnapshotHolder(
              pool, holderPids, isolation.getClock(), Objects.requireNonNull(layout)));
      openStandbyHolders();
    }
  }

  private int countHolders() {
    return holders.size() + retiredHolders.size();
  }

  /** Closing the runtime ends all backends instead. */
  private void closeRetiredHolders() {
    List<SnapshotHolder> unused =
        retiredHolders.stream().filter(holder -> holder.readerCount == 0).toList();
    retiredHolders.removeAll(unused);
    if (runtime.isOpen()) {
      unused.forEach(SnapshotHolder::close);
    }
  }
}

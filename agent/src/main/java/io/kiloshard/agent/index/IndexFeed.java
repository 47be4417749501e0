package io.kiloshard.agent.index;

import io.kiloshard.agent.cache.IndexBacklog;
import io.kiloshard.agent.cache.ShardPublisher;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.GlobalIndexSql;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.config.AccessLevel;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.move.ExactText;
import io.kiloshard.core.routing.BucketOwner;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.pgwire.value.PartitionHashes;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Empties one shard's outboxes into the global indexes, whenever the commit observer has reported a
 * change. It runs on a thread of its own. See {@link GlobalIndexSql}.
 */
public final class IndexFeed {
  private static final Logger LOG = LoggerFactory.getLogger(IndexFeed.class);

  static final int HOLD_BUDGET_MILLIS = 60_000;

  /** Longer intervals make larger batches, but more pages then query a lagging shard. */
  private static final long ROUND_INTERVAL_MILLIS = 100;

  /** A round costs three batches, so a shard with few lags waits for one interval in so many. */
  private static final int SLOW_ROUND_DIVISOR = 4;

  private static final int FAST_ROUND_LAG_COUNT = 48;

  /**
   * A transfer waits for a slot and a flush on every shard, so a backlog gets several reads in
   * each. The second limit bounds the memory of an agent with many shards.
   */
  private static final int MAX_READS_PER_TRANSFER = 16;

  private static final int MAX_READS_PER_AGENT = 128;

  private static final int FAILURES_PER_WARNING = 100;

  /** An outbox's statistics say nothing about its size now. */
  private static final Map<String, String> PLANNER_SETTINGS =
      Map.of(
          "enable_seqscan",
          "off",
          "enable_bitmapscan",
          "off",
          "enable_hashjoin",
          "off",
          "enable_mergejoin",
          "off",
          "jit",
          "off",
          "plan_cache_mode",
          "force_generic_plan");

  private final ShardRuntime runtime;
  private final EntrySender sender;
  private final SessionSettings settings;
  private final IndexBacklog backlog;

  private List<Outbox> outboxes = List.of();
  private long schemaVersion = -1;
  private long catalogVersion = -1;
  private List<BucketOwner> owners = List.of();
  private final long[] ownerEpochs = new long[Buckets.COUNT];
  private BucketSet ownedBuckets = BucketSet.EMPTY;
  private long lastVersion;

  private IndexFeed(ShardRuntime runtime, EntrySender sender, SessionSettings settings) {
    this.runtime = runtime;
    this.sender = sender;
    this.settings = settings;
    backlog = runtime.getService(ShardPublisher.class).getIndexBacklog();
    lastVersion = runtime.getEpoch() << Integer.SIZE;
  }

  /**
   * Starts a feed for each shard of {@code agent}. Only a migration user can have created an index.
   */
  public static void install(AgentContext agent) {
    agent.getConfig().users().stream()
        .filter(user -> user.access() == AccessLevel.MIGRATION)
        .findFirst()
        .ifPresent(
            owner -> {
              SessionSettings entrySettings =
                  new SessionSettings(owner.name(), ExactText.SETTINGS)
                      .withValues(PLANNER_SETTINGS);
              Map<EventLoop, EntrySender> senders =
                  agent.getEventLoops().stream()
                      .collect(
                          Collectors.toMap(
                              loop -> loop, loop -> new EntrySender(agent, loop, entrySettings)));
              agent.addActivationHook(
                  runtime ->
                      runtime.startThread(
                          "index-feed",
                          new IndexFeed(
                                  runtime,
                                  Objects.requireNonNull(senders.get(runtime.getEventLoop())),
                                  entrySettings)
                              ::runRounds));
              agent.addActivationHook(runtime -> TombstoneSweeper.start(runtime, entrySettings));
            });
  }

  static ShardReply.Completed requireCompleted(ShardReply reply) {
    return switch (reply) {
      case ShardReply.Completed completed -> completed;
      case ShardReply.Failed(SqlException error) -> throw error;
      default -> throw new SqlException(SqlState.UNAVAILABLE, "a shard replied " + reply);
    };
  }

  private void runRounds() {
    int failureCount = 0;
    boolean isBuilding = false;
    while (runtime.isOpen()) {
      try {
        if (failureCount > 0) {
          runtime.awaitOnLoop(this::awaitRoundStart);
        } else if (!isBuilding) {
          runtime.awaitOnLoop(() -> backlog.awaitChange().thenCompose(_ -> awaitRoundStart()));
        }
        try {
          runRound();
        } finally {
          isBuilding = continueBuilds();
        }
        failureCount = 0;
      } catch (RuntimeException e) {
        if (++failureCount % FAILURES_PER_WARNING == 0) {
          LOG.warn(
              "Cannot update the global indexes from {}: {}",
              runtime.getInfo().name(),
              e.getMessage());
        }
      }
    }
  }

  /** All shards start within one cycle of slots, so that their entries share statements. */
  private CompletableFuture<Boolean> awaitRoundStart() {
    long nowMillis =
        Environment.getEpochMillis()
            - FeedSlots.computeOffsetMillis(runtime.getShardId(), runtime.getAgent().countShards());
    long intervalNumber = nowMillis / ROUND_INTERVAL_MILLIS + 1;
    var start = new CompletableFuture<Boolean>();
    runtime
        .getEventLoop()
        .schedule(
            () -> start.complete(true),
            intervalNumber * ROUND_INTERVAL_MILLIS - nowMillis,
            TimeUnit.MILLISECONDS);
    return intervalNumber % SLOW_ROUND_DIVISOR == 0
        ? start
        : start.thenCompose(
            _ -> backlog.countLags() >= FAST_ROUND_LAG_COUNT ? start : awaitRoundStart());
  }

  private void runRound() {
    List<BucketOwner> currentOwners =
        runtime.callOnLoop(
            () -> {
              backlog.beginRound();
              return runtime.getGate().getKnownOwners();
            });
    Catalog catalog = runtime.getCatalog();
    if (catalog.version() != catalogVersion || !currentOwners.equals(owners)) {
      loadState(catalog, currentOwners);
    }
    drainOutboxes(/* isReady= */ true, Long.MAX_VALUE);
    if (!runtime.callOnLoop(() -> backlog.finishRound(ownedBuckets, schemaVersion))) {
      throw new SqlException(SqlState.UNAVAILABLE, "a bucket move is in progress");
    }
  }

  /**
   * Returns true if records remain. A build stops after one interval, so that the ready indexes
   * stay current.
   */
  private boolean continueBuilds() {
    return drainOutboxes(
        /* isReady= */ false, TimeUnit.MILLISECONDS.toNanos(ROUND_INTERVAL_MILLIS));
  }

  /**
   * Returns true if records remain. The failure of one outbox is thrown after the others' turns.
   */
  private boolean drainOutboxes(boolean isReady, long timeoutNanos) {
    boolean hasRecords = false;
    SqlException failure = null;
    for (Outbox outbox : outboxes) {
      if (outbox.isReady != isReady) {
        continue;
      }
      if (isReady) {
        outbox.restartScan();
      }
      try {
        hasRecords |= !drainOutbox(outbox, timeoutNanos);
      } catch (SqlException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
    return hasRecords;
  }

  /**
   * Imported records have the transaction IDs of another shard, so each outbox is read from its
   * start.
   */
  private void loadState(Catalog catalog, List<BucketOwner> currentOwners) {
    outboxes =
        GlobalIndexSql.listIndexes(catalog)
            .filter(sql -> sql.index().hasOutbox())
            .map(index -> new Outbox(catalog, index))
            .toList();
    schemaVersion = catalog.schemaVersion();
    catalogVersion = catalog.version();
    owners = currentOwners;
    owners.forEach(owner -> ownerEpochs[owner.bucket()] = owner.epoch());
    ownedBuckets =
        BucketSet.of(
            owners.stream()
                .filter(owner -> owner.shardId() == runtime.getShardId())
                .mapToInt(BucketOwner::bucket)
                .toArray());
  }

  /** Returns false if records remain after {@code timeoutNanos}. */
  private boolean drainOutbox(Outbox outbox, long timeoutNanos) {
    long startNanos = Environment.getNanos();
    while (!ownedBuckets.isEmpty()) {
      Map<Integer, Long> generations = sender.getGenerations();
      Outbox.Change start = outbox.getPosition();
      List<List<Outbox.Change>> reads;
      try {
        reads = readChanges(outbox);
        if (!reads.getFirst().isEmpty()) {
          transferChanges(outbox, reads, generations);
        }
      } catch (RuntimeException e) {
        outbox.setPosition(start);
        if (generations.equals(sender.getGenerations())) {
          throw e;
        }
        continue;
      }
      if (outbox.advancePosition(reads.getLast())) {
        break;
      }
      if (Environment.getNanos() - startNanos > timeoutNanos) {
        return false;
      }
    }
    return true;
  }

  /** Returns at least one read, and moves the position past all but the last. */
  private List<List<Outbox.Change>> readChanges(Outbox outbox) {
    int maxReadCount =
        Math.clamp(
            MAX_READS_PER_AGENT / Math.max(runtime.getAgent().countShards(), 1),
            1,
            MAX_READS_PER_TRANSFER);
    var reads = new ArrayList<List<Outbox.Change>>();
    while (true) {
      ShardReply reply = executeLocally(outbox.createReadCall(ownedBuckets), ownedBuckets);
      if (reply instanceof ShardReply.NotExecuted refusal
          && refusal.reason() == ShardReply.Reason.NEEDS_PORTAL
          && outbox.reduceLimit()) {
        continue;
      }
      reads.add(
          requireCompleted(reply).rows().decodeRows().stream().map(outbox::decodeChange).toList());
      if (reads.size() == maxReadCount || !outbox.canReadAhead(reads.getLast())) {
        return reads;
      }
      outbox.advancePosition(reads.getLast());
    }
  }

  private void transferChanges(
      Outbox outbox, List<List<Outbox.Change>> reads, Map<Integer, Long> generations) {
    long firstVersion = lastVersion + 1;
    for (int count = 0; count < reads.size(); count++) {
      if ((int) ++lastVersion == -1) {
        runtime.restart("the entry versions need a new epoch");
      }
    }
    Set<Long> partitionHashes =
        outbox.isReady
            ? reads.stream()
                .flatMap(List::stream)
                .map(Outbox.Change::partitionHash)
                .collect(Collectors.toSet())
            : Set.of();
    runtime.awaitOnLoop(
        () -> {
          // A bucket that has left and returned has a higher epoch, and a deposed primary has old
          // rows.
          if (!runtime.getGate().getKnownOwners().equals(owners)) {
            throw new SqlException(SqlState.UNAVAILABLE, "a bucket has moved");
          }
          return runtime
              .getLease()
              .awaitValidity()
              .thenCompose(_ -> backlog.announceEntries(outbox.table, partitionHashes))
              .thenCompose(_ -> sendEntries(outbox, reads, firstVersion, generations));
        });
    for (List<Outbox.Change> changes : reads) {
      if (!changes.isEmpty()) {
        requireCompleted(
            executeLocally(
                outbox.createDeleteCall(changes),
                BucketSet.of(changes.stream().mapToInt(Outbox.Change::rowBucket).toArray())));
      }
    }
  }

  /** A later read can have a newer state of the same row, so each has its own version. */
  private CompletableFuture<Void> sendEntries(
      Outbox outbox,
      List<List<Outbox.Change>> reads,
      long firstVersion,
      Map<Integer, Long> generations) {
    var stores = new HashSet<CompletableFuture<Void>>();
    for (int index = 0; index < reads.size(); index++) {
      for (Outbox.Change change : reads.get(index)) {
        stores.add(
            sender.sendEntry(
                outbox.store,
                schemaVersion,
                generations,
                PartitionHashes.getEntryBucket(change.partitionHash()),
                change.formatEntry(ownerEpochs[change.rowBucket()], firstVersion + index)));
      }
    }
    return CompletableFuture.allOf(stores.toArray(CompletableFuture<?>[]::new));
  }

  private ShardReply executeLocally(ShardCall call, BucketSet buckets) {
    return new LocalSession(runtime, settings).executeCall(call, buckets, schemaVersion);
  }
}

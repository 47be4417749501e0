package io.kiloshard.agent.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.agent.cache.IndexBacklog;
import io.kiloshard.agent.cache.ShardPublisher;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.server.ShardExecutor;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.CoveringIndex;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.config.AccessLevel;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.move.ExactText;
import io.kiloshard.core.routing.BucketOwner;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.pgwire.value.PartitionHashes;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Empties one shard's outboxes into its covering indexes, whenever the commit observer has reported
 * a change. It runs on a thread of its own. See {@link CoveringIndex}.
 */
public final class IndexFeed {
  private static final Logger LOG = LoggerFactory.getLogger(IndexFeed.class);

  static final int HOLD_BUDGET_MILLIS = 60_000;

  /**
   * Longer intervals make larger batches, but keep pages off the index for longer after a write.
   */
  private static final long ROUND_INTERVAL_MILLIS = 100;

  private static final int FAILURES_PER_WARNING = 100;
  private static final int RECORD_LIMIT = 1000;

  /** So many of the largest entries fit in one reply. */
  private static final int WIDE_RECORD_LIMIT = 16;

  private static final String FIRST_RECORD_ID = new UUID(0, 0).toString();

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
          "off");

  /** A row of {@link CoveringIndex#formatReadOutbox}. */
  private record OutboxRecord(
      String transactionId,
      String recordId,
      String oldestTransactionId,
      int rowBucket,
      int entryBucket,
      byte[] partitionValue,
      String entry) {
    static OutboxRecord decode(byte[][] row) {
      List<String> values = Stream.of(row).map(value -> new String(value, UTF_8)).toList();
      return new OutboxRecord(
          values.get(0),
          values.get(1),
          values.get(2),
          Integer.parseInt(values.get(3)),
          Integer.parseInt(values.get(4)),
          row[5],
          values.get(6));
    }
  }

  /** The statements of one index under one catalog, and the progress in its outbox. */
  private static final class Outbox {
    final TableName table;
    final WriteScope.PartitionColumn partitionColumn;
    final ShardStatement read;
    final ShardStatement readWide;
    final ShardStatement delete;
    final ShardStatement store;

    /** No earlier transaction has a record. */
    String firstTransactionId = "0";

    Outbox(Catalog catalog, CoveringIndex sql) {
      table = sql.table().name();
      partitionColumn = WriteScope.PartitionColumn.of(sql.table(), sql.getPartitionColumn());
      TableName outbox = sql.index().deriveOutboxName();
      read =
          createStatement(
              Access.READ,
              sql.formatReadOutbox(catalog, RECORD_LIMIT),
              3,
              List.of(outbox),
              List.of());
      readWide =
          createStatement(
              Access.READ,
              sql.formatReadOutbox(catalog, WIDE_RECORD_LIMIT),
              3,
              List.of(outbox),
              List.of());
      delete =
          createStatement(
              Access.BATCHED_WRITE, sql.formatDeleteRecords(), 2, List.of(outbox), List.of(outbox));
      // Naming the table makes a rebuild, which changes its definition, reject entries from before
      // it.
      store =
          createStatement(
              Access.BATCHED_WRITE,
              sql.formatStoreEntries(),
              1,
              List.of(table, sql.index().entries()),
              List.of(sql.index().entries()));
    }

    private static ShardStatement createStatement(
        Access access,
        String sql,
        int parameterCount,
        List<TableName> readTables,
        List<TableName> writtenTables) {
      return new ShardStatement(
          sql,
          null,
          new int[parameterCount],
          access,
          WriteScope.EMPTY,
          new Effects(readTables, writtenTables, Set.of()));
    }
  }

  private final ShardRuntime runtime;
  private final EntrySender sender;
  private final SessionSettings settings;
  private final IndexBacklog backlog;

  private List<Outbox> outboxes = List.of();
  private long schemaVersion = -1;
  private List<BucketOwner> claims = List.of();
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
    while (runtime.isOpen()) {
      try {
        boolean isRetry = failureCount > 0;
        runtime.awaitOnLoop(() -> backlog.awaitChange().thenCompose(_ -> awaitRoundStart(isRetry)));
        runRound();
        failureCount = 0;
      } catch (RuntimeException e) {
        if (++failureCount % FAILURES_PER_WARNING == 0) {
          LOG.warn(
              "Cannot update the covering indexes from {}: {}",
              runtime.getInfo().name(),
              e.getMessage());
        }
      }
    }
  }

  /** All shards start together, so that their entries share statements and commits. */
  private CompletableFuture<Object> awaitRoundStart(boolean isRetry) {
    var tick = new CompletableFuture<Object>();
    runtime
        .getEventLoop()
        .schedule(
            () -> tick.complete(true),
            ROUND_INTERVAL_MILLIS - System.currentTimeMillis() % ROUND_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
    return isRetry ? tick : CompletableFuture.anyOf(tick, backlog.awaitTableChange());
  }

  private void runRound() {
    List<BucketOwner> currentClaims =
        runtime.callOnLoop(
            () -> {
              backlog.beginRound();
              return runtime.getGate().getKnownOwners();
            });
    Catalog catalog = runtime.getCatalog();
    if (catalog.schemaVersion() != schemaVersion || !currentClaims.equals(claims)) {
      loadState(catalog, currentClaims);
    }
    if (!ownedBuckets.isEmpty()) {
      outboxes.forEach(this::drainOutbox);
    }
    if (!runtime.callOnLoop(() -> backlog.finishRound(ownedBuckets))) {
      throw new SqlException(SqlState.UNAVAILABLE, "a bucket move is in progress");
    }
  }

  /**
   * Imported records have the transaction IDs of another shard, so each outbox is read from its
   * start.
   */
  private void loadState(Catalog catalog, List<BucketOwner> currentClaims) {
    outboxes =
        CoveringIndex.listIndexes(catalog).stream()
            .map(index -> new Outbox(catalog, index))
            .toList();
    schemaVersion = catalog.schemaVersion();
    claims = currentClaims;
    claims.forEach(claim -> ownerEpochs[claim.bucket()] = claim.epoch());
    ownedBuckets =
        BucketSet.of(
            claims.stream()
                .filter(claim -> claim.shardId() == runtime.getShardId())
                .mapToInt(BucketOwner::bucket)
                .toArray());
  }

  private void drainOutbox(Outbox outbox) {
    List<OutboxRecord> records = List.of();
    String nextFirstId = null;
    int limit = RECORD_LIMIT;
    do {
      Parameters position =
          (records.isEmpty()
                  ? Parameters.ofText(outbox.firstTransactionId, FIRST_RECORD_ID)
                  : Parameters.ofText(
                      records.getLast().transactionId(), records.getLast().recordId()))
              .appendValue(Parameters.BINARY_FORMAT, ownedBuckets.toBitmap());
      ShardReply reply =
          executeLocally(
              limit == RECORD_LIMIT ? outbox.read : outbox.readWide, position, ownedBuckets);
      if (reply instanceof ShardReply.NotExecuted refusal
          && refusal.reason() == ShardReply.Reason.NEEDS_PORTAL) {
        limit = WIDE_RECORD_LIMIT;
        reply = executeLocally(outbox.readWide, position, ownedBuckets);
      }
      records =
          requireCompleted(reply).rows().decodeRows().stream().map(OutboxRecord::decode).toList();
      if (!records.isEmpty()) {
        nextFirstId =
            Objects.requireNonNullElse(nextFirstId, records.getFirst().oldestTransactionId());
        transferRecords(outbox, records);
      }
    } while (records.size() == limit);
    outbox.firstTransactionId = Objects.requireNonNullElse(nextFirstId, outbox.firstTransactionId);
  }

  private void transferRecords(Outbox outbox, List<OutboxRecord> records) {
    if ((int) ++lastVersion == -1) {
      runtime.restart("the entry versions need a new epoch");
    }
    Set<Long> partitionHashes =
        records.stream()
            .map(
                record ->
                    PartitionHashes.hashValue(
                            outbox.partitionColumn,
                            outbox.partitionColumn.typeOid(),
                            false,
                            record.partitionValue())
                        .orElseThrow())
            .collect(Collectors.toSet());
    runtime.awaitOnLoop(
        () -> {
          // A bucket that has left and returned has a higher epoch, and a deposed primary has old
          // rows.
          if (!runtime.getGate().getKnownOwners().equals(claims)) {
            throw new SqlException(SqlState.UNAVAILABLE, "a bucket has moved");
          }
          return runtime
              .getLease()
              .awaitValidity()
              .thenCompose(_ -> backlog.announceEntries(outbox.table, partitionHashes))
              .thenCompose(_ -> sendEntries(outbox, records));
        });
    requireCompleted(
        executeLocally(
            outbox.delete,
            Parameters.ofText(
                SqlText.formatArray(records.stream().map(OutboxRecord::transactionId)),
                SqlText.formatArray(records.stream().map(OutboxRecord::recordId))),
            BucketSet.of(records.stream().mapToInt(OutboxRecord::rowBucket).toArray())));
  }

  private CompletableFuture<Void> sendEntries(Outbox outbox, List<OutboxRecord> records) {
    return CompletableFuture.allOf(
        records.stream()
            .map(
                record ->
                    sender.sendEntry(
                        outbox.store,
                        schemaVersion,
                        record.entryBucket(),
                        record.entry().substring(0, record.entry().length() - 1)
                            + ','
                            + ownerEpochs[record.rowBucket()]
                            + ','
                            + lastVersion
                            + ')'))
            .distinct()
            .toArray(CompletableFuture<?>[]::new));
  }

  private ShardReply executeLocally(
      ShardStatement statement, Parameters parameters, BucketSet buckets) {
    var request =
        new Execute(
            runtime.getShardId(),
            new ShardCall(statement, parameters),
            settings,
            null,
            buckets,
            schemaVersion,
            null,
            0,
            HOLD_BUDGET_MILLIS,
            0);
    return runtime.awaitOnLoop(
        () -> {
          ShardExecutor executor = runtime.getService(ShardExecutor.class);
          if (!executor.acceptsNewWork()
              || !runtime.equals(runtime.getAgent().findShard(runtime.getShardId()))) {
            throw runtime.createClosedError();
          }
          var reply = new CompletableFuture<ShardReply>();
          executor.handleRequest(this, request, reply::complete);
          return reply;
        });
  }
}

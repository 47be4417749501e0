package io.kiloshard.agent.index;

import io.kiloshard.agent.admission.EntryFence;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketOwner;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.LoopAddress;
import io.kiloshard.core.rpc.RpcConnection;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.protocol.ShardConnection;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Stores entries of global indexes on the shards that own them. Entries from all shards of this
 * agent share statements. Confined to the event loop.
 */
final class EntrySender {
  private static final int MAX_STATEMENT_CHARACTERS = 48 * 1024;

  /**
   * The statements that store one index's entries.
   *
   * @param unchecked runs the text of {@code checked} while the constraints of domains are
   *     suspended. It excludes schema changes on its shard, so it only follows a violation
   */
  record Store(ShardStatement checked, ShardStatement unchecked) {}

  private record Destination(int shardId, Store store, long catalogVersion, long generation) {}

  private static final class Batch {
    final List<String> entries = new ArrayList<>();
    final BitSet buckets = new BitSet();
    final CompletableFuture<Void> result = new CompletableFuture<>();
    int characterCount;
  }

  private final AgentContext agent;
  private final EventLoop loop;
  private final RpcSecurity security;
  private final SessionSettings settings;
  private final Map<Destination, Batch> batches = new HashMap<>();
  private final Map<LoopAddress, CompletableFuture<ShardConnection>> connections = new HashMap<>();

  /** The redirects that the routing table may lack. */
  private final Map<Integer, BucketOwner> ownersByBucket = new HashMap<>();

  /** They expose an entry shard whose disk has lost entries. */
  private final Map<Integer, Long> commitCountersByShard = new HashMap<>();

  private volatile Map<Integer, Long> generationsByShard = Map.of();

  EntrySender(AgentContext agent, EventLoop loop, SessionSettings settings) {
    this.loop = loop;
    this.agent = agent;
    this.settings = settings;
    security = RpcSecurity.from(agent.getConfig());
  }

  /**
   * Returns the last known generation of each shard's {@link EntryFence}. Any thread may call it.
   */
  Map<Integer, Long> getGenerations() {
    return generationsByShard;
  }

  /**
   * Completes once {@code store} has durably stored {@code entry}. After a failure it may still do
   * so.
   *
   * @param generations the result of {@link #getGenerations} before the entry's row was read
   */
  CompletableFuture<Void> sendEntry(
      Store store, long catalogVersion, Map<Integer, Long> generations, int bucket, String entry) {
    int shardId = findOwner(bucket);
    var destination =
        new Destination(
            shardId,
            store,
            catalogVersion,
            generations.getOrDefault(shardId, EntryFence.UNKNOWN_GENERATION));
    Batch batch = batches.computeIfAbsent(destination, this::scheduleBatch);
    batch.entries.add(entry);
    batch.buckets.set(bucket);
    batch.characterCount += entry.length();
    if (batch.characterCount > MAX_STATEMENT_CHARACTERS) {
      sendBatch(destination, batch);
    }
    return batch.result;
  }

  private int findOwner(int bucket) {
    BucketOwner routed = agent.getRoutingTable().getOwner(bucket);
    BucketOwner redirected = ownersByBucket.getOrDefault(bucket, routed);
    return (redirected.epoch() > routed.epoch() ? redirected : routed).shardId();
  }

  private Batch scheduleBatch(Destination destination) {
    var batch = new Batch();
    loop.schedule(
        () -> sendBatch(destination, batch),
        FeedSlots.computeDelayMillis(
            destination.shardId(), agent.countShards(), Environment.getEpochMillis()),
        TimeUnit.MILLISECONDS);
    return batch;
  }

  /** Does nothing if {@code batch} has been sent. */
  private void sendBatch(Destination destination, Batch batch) {
    if (!batches.remove(destination, batch)) {
      return;
    }
    Store store = destination.store();
    String entries = SqlText.formatArray(batch.entries.stream());
    BucketSet buckets = BucketSet.copyOf(batch.buckets);
    sendCall(destination, buckets, new ShardCall(store.checked(), Parameters.ofText(entries)))
        .exceptionallyCompose(
            failure ->
                SqlState.mayBeViolation(SqlException.from(failure).getSqlState())
                    ? sendCall(
                        destination,
                        buckets,
                        new ShardCall(
                            store.unchecked(), Parameters.ofText(entries, store.checked().sql())))
                    : CompletableFuture.failedFuture(failure))
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                batch.result.complete(null);
              } else {
                batch.result.completeExceptionally(failure);
              }
            });
  }

  private CompletableFuture<Void> sendCall(
      Destination destination, BucketSet buckets, ShardCall call) {
    int shardId = destination.shardId();
    var request =
        new Execute(
            shardId,
            call,
            settings,
            null,
            buckets,
            destination.catalogVersion(),
            null,
            0,
            IndexFeed.HOLD_BUDGET_MILLIS,
            commitCountersByShard.getOrDefault(shardId, 0L),
            null,
            destination.generation(),
            /* isMultiRound= */ false,
            /* deadlineTime= */ 0);
    return CompletableFuture.completedFuture(shardId)
        .thenCompose(
            id ->
                getConnection(
                    LoopAddress.of(
                        agent.getRoutingTable().findShard(id).orElseThrow().getPrimaryNode(),
                        id,
                        agent.getEventLoops().size())))
        .thenCompose(connection -> connection.sendRequest(request))
        .thenAccept(reply -> handleReply(shardId, reply));
  }

  private void handleReply(int shardId, ShardReply reply) {
    if (reply instanceof ShardReply.NotExecuted refusal) {
      refusal.owners().forEach(owner -> ownersByBucket.put(owner.bucket(), owner));
      if (refusal.reason() == ShardReply.Reason.STALE_ENTRIES) {
        var generations = new HashMap<>(generationsByShard);
        generations.put(shardId, refusal.entryGeneration());
        generationsByShard = generations;
      }
    }
    // An operator may accept the loss, after which the old counter would be refused forever.
    Long counter = commitCountersByShard.remove(shardId);
    commitCountersByShard.put(
        shardId,
        Math.max(IndexFeed.requireCompleted(reply).commitCounter(), counter == null ? 0 : counter));
  }

  private CompletableFuture<ShardConnection> getConnection(LoopAddress address) {
    CompletableFuture<ShardConnection> connection = connections.get(address);
    if (connection == null
        || connection.isCompletedExceptionally()
        || connection.isDone() && !connection.join().isOpen()) {
      connection =
          RpcConnection.connect(loop, address, security)
              .thenApply(opened -> new ShardConnection(opened, agent.getClusterClock()));
      connections.put(address, connection);
    }
    return connection;
  }
}

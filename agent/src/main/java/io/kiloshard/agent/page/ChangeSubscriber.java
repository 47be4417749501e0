package io.kiloshard.agent.page;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.Address;
import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.core.shard.ChangePoll;
import io.kiloshard.core.shard.RowFormat;
import io.netty.channel.EventLoop;
import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Polls the agents of all shards, applies their changes to a cache, and holds their leases. While a
 * shard's lease is valid, the cache has recorded every write that the shard has acknowledged.
 * Confined to the event loop.
 */
final class ChangeSubscriber {
  private static final long RECONNECT_DELAY_MILLIS = 100;

  /** Without reads for this long, writes should no longer wait for this agent. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final long FORMAT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_FORMAT_COUNT = 16;

  /** Reaches the agents of a shard. */
  interface Network {
    /** Returns the agents of the shard's primary and standbys, or none if the shard is unknown. */
    List<Address> listAgents(int shardId);

    CompletableFuture<PublisherConnection> connect(Address agent);
  }

  private final EventLoop loop;
  private final PageCache cache;
  private final Network network;
  private final Runnable leaseListener;
  private final Set<Address> connectedAgents = new HashSet<>();
  private final IntObjectHashMap<HeldLease> leases = new IntObjectHashMap<>();
  private final Map<RowFormat, Long> readNanosByFormat = new HashMap<>();
  private long lastUseNanos;
  private long batchCount;

  /** {@code leaseListener} runs when a shard that had no valid lease gets one. */
  ChangeSubscriber(EventLoop loop, PageCache cache, Network network, Runnable leaseListener) {
    this.loop = loop;
    this.cache = cache;
    this.network = network;
    this.leaseListener = leaseListener;
  }

  long getBatchCount() {
    return batchCount;
  }

  /** Returns the shard's newest lease, which may have expired. */
  @Nullable HeldLease findLease(int shardId) {
    return leases.get(shardId);
  }

  /** Returns the shard's valid lease. Without one, it subscribes to the shard's agents. */
  @Nullable HeldLease requestLease(int shardId, long nowNanos) {
    lastUseNanos = nowNanos;
    HeldLease lease = leases.get(shardId);
    if (lease != null && lease.isValid(nowNanos)) {
      return lease;
    }
    for (Address agent : network.listAgents(shardId)) {
      if (connectedAgents.add(agent)) {
        network
            .connect(agent)
            .thenCompose(connection -> new Poller(connection).start())
            .whenComplete(
                (_, _) ->
                    loop.schedule(
                        () -> connectedAgents.remove(agent),
                        RECONNECT_DELAY_MILLIS,
                        TimeUnit.MILLISECONDS));
      }
    }
    return null;
  }

  /** Must follow a successful query, which proves that writes may return the same columns. */
  void recordRead(RowFormat format) {
    if (readNanosByFormat.size() < MAX_FORMAT_COUNT) {
      readNanosByFormat.put(format, lastUseNanos);
    }
  }

  /** Keeps one poll pending on one connection. */
  private final class Poller {
    private final PublisherConnection connection;
    private final CompletableFuture<Void> end = new CompletableFuture<>();
    private final List<HeldLease> grantedLeases = new ArrayList<>();

    Poller(PublisherConnection connection) {
      this.connection = connection;
    }

    /** Completes when the subscription has ended. */
    CompletableFuture<Void> start() {
      sendPoll(List.of());
      return end;
    }

    private void sendPoll(List<Long> uncachedHashes) {
      long sendNanos = loop.ticker().nanoTime();
      if (sendNanos - lastUseNanos > IDLE_TIMEOUT_NANOS) {
        stop();
        return;
      }
      readNanosByFormat.values().removeIf(nanos -> sendNanos - nanos > FORMAT_TIMEOUT_NANOS);
      connection
          .pollChanges(new ChangePoll(uncachedHashes, List.copyOf(readNanosByFormat.keySet())))
          .thenAccept(
              batch -> {
                batchCount++;
                boolean hasNewLease = replaceLeases(batch.leases(), sendNanos);
                // No read may run before the poll, which ends the watches of absent listings.
                sendPoll(applyChanges(batch.changes()));
                if (hasNewLease) {
                  leaseListener.run();
                }
              })
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  stop();
                }
              });
    }

    private void stop() {
      replaceLeases(List.of(), 0);
      connection.unsubscribe();
      end.complete(null);
    }

    /** Returns the hashes of the changed partitions that are not cached. */
    private List<Long> applyChanges(List<ChangeBatch.Change> changes) {
      var uncachedHashes = new ArrayList<Long>();
      for (ChangeBatch.Change change : changes) {
        switch (change) {
          case ChangeBatch.PartitionChange(int shardId, long partitionHash, var row) -> {
            // A row from the shard's previous agent may be older than the cached one.
            HeldLease lease = leases.get(shardId);
            boolean isOrdered = lease != null && lease.connection.equals(connection);
            cache.recordWrite(shardId, partitionHash, isOrdered ? row : null);
            if (cache.evictUnreadListings(partitionHash)) {
              uncachedHashes.add(partitionHash);
            }
          }
          case ChangeBatch.TableChange(int shardId, TableName table) ->
              cache.invalidateTable(shardId, table);
          case ChangeBatch.ShardChange(int shardId) -> cache.invalidateShard(shardId);
        }
      }
      return uncachedHashes;
    }

    /** Returns whether a shard without a valid lease has got one. */
    private boolean replaceLeases(List<ChangeBatch.Lease> grants, long pollNanos) {
      long nowNanos = loop.ticker().nanoTime();
      long expiryNanos = pollNanos + ChangeBatch.Lease.DURATION_NANOS;
      boolean hasNewLease = false;
      for (ChangeBatch.Lease grant : grants) {
        HeldLease lease = findContinuedLease(grant);
        hasNewLease |= lease == null || !lease.isValid(nowNanos);
      }
      grantedLeases.forEach(lease -> lease.expiryNanos = nowNanos);
      grantedLeases.clear();
      for (ChangeBatch.Lease grant : grants) {
        HeldLease lease = findContinuedLease(grant);
        if (lease == null) {
          lease = new HeldLease(connection, grant.epoch(), nowNanos);
          leases.put(grant.shardId(), lease);
          cache.invalidateShard(grant.shardId());
        }
        lease.buckets = grant.buckets();
        lease.expiryNanos = expiryNanos;
        grantedLeases.add(lease);
      }
      return hasNewLease;
    }

    /** Returns null if changes from before {@code grant} may be missing. */
    private @Nullable HeldLease findContinuedLease(ChangeBatch.Lease grant) {
      HeldLease lease = leases.get(grant.shardId());
      return lease != null && lease.connection.equals(connection) && lease.epoch == grant.epoch()
          ? lease
          : null;
    }
  }
}

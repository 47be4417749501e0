package io.kiloshard.proxy.transaction;

import io.kiloshard.core.shard.ShardRequest.ReserveCut;
import io.kiloshard.core.shard.TableSet;
import java.util.Collection;
import java.util.Set;

/**
 * What a cut must cover.
 *
 * @param heldShardIds the shards that keep the cut by holding commits, because the reader's
 *     transaction has begun there and cannot import a snapshot
 * @param holdsAllCommits whether the held shards must show the same state to several reads, or the
 *     cut is a transaction's. New commits on {@code tables} wait for every cut, so that it respects
 *     their order in real time
 * @param holdMillis how long the reader may need the held shards
 */
public record CutRequest(
    Collection<Integer> shardIds,
    TableSet tables,
    Set<Integer> heldShardIds,
    boolean holdsAllCommits,
    int holdMillis) {

  /** The snapshot of a REPEATABLE READ transaction. */
  public static CutRequest forTransaction(Collection<Integer> shardIds) {
    return new CutRequest(shardIds, TableSet.ALL, Set.of(), true, 0);
  }

  ReserveCut createReservation(int shardId, long cutId, int timeoutMillis) {
    boolean isHeld = heldShardIds.contains(shardId);
    return new ReserveCut(
        shardId,
        cutId,
        tables,
        holdsAllCommits && (isHeld || heldShardIds.isEmpty()),
        /* ordersAllCommits= */ true,
        !isHeld,
        timeoutMillis + (isHeld ? holdMillis : 0),
        /* isSerializable= */ false,
        /* isDeferrable= */ false);
  }
}

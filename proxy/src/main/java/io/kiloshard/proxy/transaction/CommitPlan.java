package io.kiloshard.proxy.transaction;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardReply.CommitHint;
import io.kiloshard.core.shard.TableSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * How a transaction commits.
 *
 * @param tablesByShard the tables that it wrote on each shard
 * @param decisionShardIds one of those shards, or all of them for a one-round commit
 * @param bucketsByShard the buckets that it wrote on each shard. Without an entry they are unknown
 * @param changesCatalog whether it has DDL, which no fence covers
 */
public record CommitPlan(
    SequencedMap<Integer, TableSet> tablesByShard,
    List<Integer> decisionShardIds,
    Map<Integer, BucketSet> bucketsByShard,
    boolean changesCatalog) {
  /** Bounds the name of a prepared transaction, and the shards that its recovery needs. */
  private static final int MAX_ONE_ROUND_SHARD_COUNT = 8;

  public CommitPlan(
      SequencedMap<Integer, TableSet> tablesByShard,
      List<Integer> decisionShardIds,
      Map<Integer, BucketSet> bucketsByShard) {
    this(tablesByShard, decisionShardIds, bucketsByShard, false);
  }

  /**
   * One round is faster by a flush. A decision shard needs less CPU time, and releases its own
   * locks without a further round trip. See journal/one-round-commit.md.
   */
  static CommitPlan choose(List<Participant> participants) {
    var tablesByShard = new LinkedHashMap<Integer, TableSet>();
    var bucketsByShard = new HashMap<Integer, BucketSet>();
    Participant decider =
        Collections.max(participants, Comparator.comparingInt(CommitPlan::rankAsDecider));
    boolean isOneRound = participants.size() <= MAX_ONE_ROUND_SHARD_COUNT;
    for (Participant participant : participants) {
      tablesByShard.put(participant.shardId, participant.writtenTables);
      bucketsByShard.put(participant.shardId, participant.writtenBuckets);
      isOneRound &= participant.hints.isEmpty();
    }
    return new CommitPlan(
        tablesByShard,
        isOneRound ? List.copyOf(tablesByShard.keySet()) : List.of(decider.shardId),
        bucketsByShard,
        participants.stream().anyMatch(participant -> participant.changesCatalog));
  }

  /** Only a decision shard can commit reservations in a group, without locking their rows. */
  private static int rankAsDecider(Participant participant) {
    return (participant.mayBeReadOnly ? 0 : 4)
        + (participant.hints.contains(CommitHint.CONTENDED) ? 2 : 0)
        + (participant.hints.contains(CommitHint.HAS_RESERVATIONS) ? 1 : 0);
  }

  boolean isOneRound() {
    return decisionShardIds.size() > 1;
  }

  List<Integer> listPreparedShardIds() {
    return isOneRound()
        ? decisionShardIds
        : tablesByShard.keySet().stream().filter(id -> !decisionShardIds.contains(id)).toList();
  }

  BucketSet findRemoteBuckets(int shardId) {
    BucketSet buckets = BucketSet.EMPTY;
    for (int otherId : tablesByShard.keySet()) {
      buckets =
          otherId == shardId
              ? buckets
              : bucketsByShard.getOrDefault(otherId, BucketSet.ALL).union(buckets);
    }
    return buckets;
  }

  TableSet findRemoteTables(int shardId) {
    TableSet tables = TableSet.EMPTY;
    for (Map.Entry<Integer, TableSet> part : tablesByShard.entrySet()) {
      tables = part.getKey() == shardId ? tables : tables.union(part.getValue());
    }
    return tables;
  }
}

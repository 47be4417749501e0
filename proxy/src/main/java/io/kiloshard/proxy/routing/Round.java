package io.kiloshard.proxy.routing;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.ShardGroup.Assignment;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.transaction.Transaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The calls of one gateway method. Rounds with equal keys replace each other's rows. */
final class Round {
  /** The key of the rounds that are no part of the statement's result. */
  static final Object UNVALIDATED_KEY = new Object();

  final Object key;
  final @Nullable Transaction transaction;

  /** The shards that the round asks at once, if it is a scatter. */
  List<Integer> shardIds = List.of();

  /** The parts that the round asks for at once, if it is a scatter. */
  private List<Assignment> firstParts = List.of();

  /** Set by a redirect, after which the round may ask one shard twice. */
  boolean isRedirected;

  StepClassifier.Validation validation = StepClassifier.Validation.NONE;

  /** Whether validation can fail even without a redirect. */
  boolean canBeRejected;

  /** Whether the round imports a snapshot, and so must run outside the transaction. */
  boolean importsSnapshot;

  /** Whether the round opens portals that must see the transaction's later writes. */
  boolean staysInTransaction;

  /** See {@link AnchoredReads}. */
  boolean precedesAnchor;

  /** The exported cut with which the round must agree, although it cannot read that. */
  @Nullable ReadScope exportScope;

  /** Set if the round must agree only with itself. */
  @Nullable ReadValidator ownValidator;

  @Nullable CompletableFuture<ReadScope> scope;
  final CompletableFuture<Void> end = new CompletableFuture<>();

  Round(@Nullable Object key, @Nullable Transaction transaction) {
    this.key = key == null ? this : key;
    this.transaction = transaction;
  }

  boolean isScatter() {
    return shardIds.size() > 1;
  }

  void recordParts(List<Assignment> parts) {
    // An only part that is sent again as a whole has had no effect.
    isRedirected |= isScatter() || !shardIds.isEmpty() && parts.size() > 1;
    if (!isRedirected) {
      firstParts = parts;
      shardIds = parts.stream().map(Assignment::shardId).toList();
    }
  }

  BucketSet findBuckets() {
    int count = 0;
    for (Assignment part : firstParts) {
      count += part.buckets().size();
    }
    return count == 0 || count == Buckets.COUNT
        ? BucketSet.ALL
        : firstParts.stream().map(Assignment::buckets).reduce(BucketSet.EMPTY, BucketSet::union);
  }

  /** Whether {@code statement} writes, or must see the transaction's writes on that shard. */
  boolean dependsOnTransaction(int shardId, ShardStatement statement) {
    return statement.access() != ShardStatement.Access.READ
        || staysInTransaction
        || transaction != null
            && transaction.hasWritten(shardId, statement.effects().getAccessedTables());
  }
}

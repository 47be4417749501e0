package io.kiloshard.agent.cache;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.MoveAttempt;
import io.kiloshard.core.shard.ShardGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** The bucket owners of a {@link PageSimulation}. Each step of a move is one of its events. */
final class MoveSimulation {
  static final int BUCKETS_PER_SHARD = 2;

  /** Buckets that every lease claims, as one from an old disk can. */
  private BucketSet wronglyClaimedBuckets = BucketSet.EMPTY;

  private final PageSimulation simulation;
  private final int[] owners;
  private final int[] routedOwners;
  private final List<MoveAttempt> imports = new ArrayList<>();

  /** The attempts whose target has activated, while their source still claims the buckets. */
  private final List<MoveAttempt> unpublishedReleases = new ArrayList<>();

  private BucketSet movingBuckets = BucketSet.EMPTY;
  private BucketSet heldBuckets = BucketSet.EMPTY;
  private BucketSet sealedBuckets = BucketSet.EMPTY;
  private int attemptCount;

  /** Further buckets of the first shard, which never move. */
  private BucketSet fixedBuckets = BucketSet.EMPTY;

  MoveSimulation(PageSimulation simulation, int shardCount) {
    this.simulation = simulation;
    owners =
        IntStream.range(0, shardCount * BUCKETS_PER_SHARD)
            .map(bucket -> bucket / BUCKETS_PER_SHARD)
            .toArray();
    routedOwners = owners.clone();
  }

  int getBucketCount() {
    return owners.length;
  }

  int getOwner(int bucket) {
    return owners[bucket];
  }

  void addFixedBuckets(BucketSet buckets) {
    fixedBuckets = buckets;
    publishOwnership(0);
  }

  BucketSet findOwnedBuckets(int shardId) {
    return findBuckets(owners, shardId);
  }

  boolean admitsRequest(int shardId, BucketSet buckets, boolean isWrite) {
    return findBuckets(owners, shardId).containsAll(buckets)
        && !buckets.intersects(isWrite ? heldBuckets : sealedBuckets);
  }

  /** Returns the group of a proxy, which learns of each move some time after it. */
  ShardGroup createRoutedGroup(BucketSet buckets) {
    return new ShardGroup(
        IntStream.concat(IntStream.of(0), IntStream.of(routedOwners))
            .distinct()
            .sorted()
            .mapToObj(
                id ->
                    new ShardGroup.Assignment(id, findBuckets(routedOwners, id).intersect(buckets)))
            .filter(assignment -> !assignment.buckets().isEmpty())
            .toList());
  }

  /** Returns the buckets that a proxy routes to the first agent. */
  BucketSet findFirstAgentBuckets() {
    return BucketSet.of(
        IntStream.range(0, routedOwners.length)
            .filter(bucket -> routedOwners[bucket] % simulation.publishers.size() == 0)
            .toArray());
  }

  void claimOnAllShards(BucketSet buckets) {
    wronglyClaimedBuckets = buckets;
    IntStream.range(0, simulation.shardPublishers.size()).forEach(this::publishOwnership);
  }

  void publishOwnership(int shardId) {
    BucketSet claimed =
        unpublishedReleases.stream()
            .filter(attempt -> attempt.sourceShardId() == shardId)
            .map(MoveAttempt::buckets)
            .reduce(findBuckets(owners, shardId).union(wronglyClaimedBuckets), BucketSet::union);
    simulation
        .shardPublishers
        .get(shardId)
        .setOwnership(
            claimed,
            imports.stream().filter(attempt -> attempt.targetShardId() == shardId).toList());
  }

  void startRandomMove() {
    startMove(
        simulation.random.nextInt(1 + simulation.random.nextInt(owners.length)),
        simulation.random.nextInt(simulation.shardPublishers.size()),
        simulation.random.nextInt(5) == 0);
  }

  /** Does nothing if the bucket is moving, or the target still has its rows. */
  void startMove(int bucket, int targetId, boolean isAbandoned) {
    BucketSet buckets = BucketSet.of(bucket);
    if (movingBuckets.contains(bucket)
        || simulation.shardPublishers.get(targetId).findReachableBuckets().contains(bucket)) {
      return;
    }
    var attempt = new MoveAttempt(new UUID(0, ++attemptCount), owners[bucket], targetId, buckets);
    movingBuckets = movingBuckets.union(buckets);
    imports.add(attempt);
    publishOwnership(targetId);
    simulation.events.add(() -> drainWrites(attempt, isAbandoned));
  }

  private void drainWrites(MoveAttempt attempt, boolean isAbandoned) {
    heldBuckets = heldBuckets.union(attempt.buckets());
    if (simulation.runningWrites.stream().anyMatch(attempt.buckets()::intersects)) {
      simulation.events.add(() -> drainWrites(attempt, isAbandoned));
      return;
    }
    Runnable nextStep = isAbandoned ? () -> abandonAttempt(attempt) : () -> sealHold(attempt);
    getSource(attempt).beginExport(attempt).thenRun(() -> simulation.events.add(nextStep));
  }

  private void abandonAttempt(MoveAttempt attempt) {
    endHold(attempt);
    getSource(attempt).endExport(attempt);
    simulation.events.add(
        () -> {
          imports.remove(attempt);
          publishOwnership(attempt.targetShardId());
        });
  }

  private void sealHold(MoveAttempt attempt) {
    sealedBuckets = sealedBuckets.union(attempt.buckets());
    simulation.events.add(() -> activateBuckets(attempt));
  }

  private void activateBuckets(MoveAttempt attempt) {
    int bucket = attempt.buckets().findNext(0);
    owners[bucket] = attempt.targetShardId();
    imports.remove(attempt);
    unpublishedReleases.add(attempt);
    publishOwnership(attempt.targetShardId());
    endHold(attempt);
    simulation.events.add(() -> routedOwners[bucket] = owners[bucket]);
    simulation.events.add(
        () -> {
          unpublishedReleases.remove(attempt);
          publishOwnership(attempt.sourceShardId());
          getSource(attempt).endExport(attempt);
        });
  }

  private void endHold(MoveAttempt attempt) {
    movingBuckets = movingBuckets.subtract(attempt.buckets());
    heldBuckets = heldBuckets.subtract(attempt.buckets());
    sealedBuckets = sealedBuckets.subtract(attempt.buckets());
  }

  private ShardPublisher getSource(MoveAttempt attempt) {
    return simulation.shardPublishers.get(attempt.sourceShardId());
  }

  private BucketSet findBuckets(int[] bucketOwners, int shardId) {
    return BucketSet.of(
            IntStream.range(0, bucketOwners.length)
                .filter(bucket -> bucketOwners[bucket] == shardId)
                .toArray())
        .union(shardId == 0 ? fixedBuckets : BucketSet.EMPTY);
  }
}

package io.kiloshard.agent.ownership;

import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.BucketOwner;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.shard.MoveAttempt;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A shard's stored bucket states, and the transitions between them.
 *
 * @param claims the owner of each bucket that this shard owns or has released
 * @param present the buckets that the shard may have rows of
 * @param releases those whose target has not confirmed its activation yet
 */
public record Ownership(
    int formatVersion,
    int shardId,
    List<BucketOwner> claims,
    BucketSet present,
    List<MoveAttempt> imports,
    List<Release> releases) {
  private static final int FORMAT_VERSION = 1;

  /**
   * The proof that an attempt has passed its commit point.
   *
   * @param batchCount the transactions that the target must have, which exposes a stale disk
   */
  public record Release(MoveAttempt attempt, List<BucketOwner> claims, long batchCount) {}

  public Ownership {
    Json.checkFormatVersion("the ownership record", formatVersion, FORMAT_VERSION);
  }

  public static Ownership createInitial(int shardId, BucketSet buckets) {
    List<BucketOwner> claims =
        buckets.stream()
            .mapToObj(bucket -> new BucketOwner(bucket, shardId, RoutingTable.INITIAL_EPOCH))
            .toList();
    return new Ownership(FORMAT_VERSION, shardId, claims, buckets, List.of(), List.of());
  }

  public List<BucketOwner> listOwnClaims() {
    return claims.stream().filter(claim -> claim.shardId() == shardId).toList();
  }

  public BucketSet getOwned() {
    return BucketSet.of(listOwnClaims().stream().mapToInt(BucketOwner::bucket).toArray());
  }

  public boolean hasForeignRows() {
    return !getOwned().containsAll(present);
  }

  /** Returns the buckets whose rows are of no further use. */
  public BucketSet getDeletable() {
    return Stream.concat(imports.stream(), releases.stream().map(Release::attempt))
        .map(MoveAttempt::buckets)
        .reduce(present.subtract(getOwned()), BucketSet::subtract);
  }

  public Optional<Release> findRelease(MoveAttempt attempt) {
    return releases.stream().filter(release -> release.attempt().equals(attempt)).findAny();
  }

  /** False on a disk that is older than the import, so that the source keeps its rows. */
  public boolean hasActivated(Release release) {
    BucketOwner released = release.claims().getFirst();
    return claims.stream()
        .anyMatch(
            claim -> claim.bucket() == released.bucket() && claim.epoch() >= released.epoch());
  }

  /** Changes nothing while the shard still has rows of one of the buckets. */
  public Ownership beginImport(MoveAttempt attempt) {
    return present.intersects(attempt.buckets())
        ? this
        : new Ownership(
            formatVersion,
            shardId,
            claims,
            present.union(attempt.buckets()),
            append(imports, attempt),
            releases);
  }

  private Ownership endImport(MoveAttempt attempt) {
    return new Ownership(
        formatVersion, shardId, claims, present, removeElement(imports, attempt), releases);
  }

  /** Changes nothing for a repeated proof, since the buckets may have moved on. */
  public Ownership activateBuckets(Release release) {
    return imports.contains(release.attempt())
        ? endImport(release.attempt()).withClaims(release, releases)
        : this;
  }

  public Ownership releaseBuckets(MoveAttempt attempt, long batchCount) {
    if (!getOwned().containsAll(attempt.buckets())) {
      throw new IllegalStateException("shard " + shardId + " does not own " + attempt.buckets());
    }
    List<BucketOwner> nextClaims =
        claims.stream()
            .filter(claim -> attempt.buckets().contains(claim.bucket()))
            .map(
                claim ->
                    new BucketOwner(claim.bucket(), attempt.targetShardId(), claim.epoch() + 1))
            .toList();
    var release = new Release(attempt, nextClaims, batchCount);
    return withClaims(release, append(releases, release));
  }

  private Ownership confirmRelease(Release release) {
    return new Ownership(
        formatVersion, shardId, claims, present, imports, removeElement(releases, release));
  }

  /**
   * Asks the peer of each unfinished attempt, and returns the transitions that the answers allow.
   */
  public List<UnaryOperator<Ownership>> resolveAttempts(
      Predicate<Release> tryActivate, Predicate<MoveAttempt> isAbandoned) {
    var transitions = new ArrayList<UnaryOperator<Ownership>>();
    releases.stream()
        .filter(tryActivate)
        .forEach(release -> transitions.add(current -> current.confirmRelease(release)));
    imports.stream()
        .filter(isAbandoned)
        .forEach(attempt -> transitions.add(current -> current.endImport(attempt)));
    return transitions;
  }

  /**
   * Takes over the moves that an old disk has missed, so that each bucket has one owner again. A
   * bucket that has moved here keeps only the rows that the disk has.
   */
  public Ownership adoptMoves(RoutingTable table) {
    var newClaims = new TreeMap<Integer, BucketOwner>();
    table.getBuckets(shardId).stream()
        .forEach(bucket -> newClaims.put(bucket, table.getOwner(bucket)));
    RoutingTable newest = table.withOwners(claims);
    claims.forEach(claim -> newClaims.put(claim.bucket(), newest.getOwner(claim.bucket())));
    BucketSet owned = newest.getBuckets(shardId);
    return new Ownership(
        formatVersion,
        shardId,
        List.copyOf(newClaims.values()),
        present.union(owned),
        imports.stream().filter(attempt -> !attempt.buckets().intersects(owned)).toList(),
        releases);
  }

  /** Returns the buckets that {@link #adoptMoves} would own with a partial import or deletion. */
  public BucketSet findIncompleteBuckets(RoutingTable table) {
    BucketSet incomplete =
        releases.stream()
            .map(release -> release.attempt().buckets())
            .reduce(present.subtract(getOwned()), BucketSet::subtract);
    return incomplete.subtract(BucketSet.ALL.subtract(adoptMoves(table).getOwned()));
  }

  public Ownership recordDeletion(BucketSet buckets) {
    return new Ownership(
        formatVersion, shardId, claims, present.subtract(buckets), imports, releases);
  }

  private Ownership withClaims(Release release, List<Release> newReleases) {
    Stream<BucketOwner> unchanged =
        claims.stream().filter(claim -> !release.attempt().buckets().contains(claim.bucket()));
    return new Ownership(
        formatVersion,
        shardId,
        Stream.concat(unchanged, release.claims().stream()).toList(),
        present,
        imports,
        newReleases);
  }

  private static <T> List<T> append(List<T> list, T element) {
    return Stream.concat(list.stream(), Stream.of(element)).toList();
  }

  private static <T> List<T> removeElement(List<T> list, T element) {
    return list.stream().filter(other -> !other.equals(element)).toList();
  }
}

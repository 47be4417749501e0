package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.shard.AcceptDataLoss;
import io.kiloshard.core.shard.InternalCall;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.transport.Futures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * The transaction that returns shards to service after {@code node accept-data-loss}. It first
 * replays the schema changes that they lack. It then replaces their reference rows and their
 * catalog, advances their sequences, rebuilds the claims of unique keys, and marks every global
 * index as not ready.
 */
final class DataLossRepair {
  /** If every member lost commits, proxies may cache catalog versions that no shard stores. */
  private static final long LOST_VERSION_GAP = 1_000_000;

  private final CatalogAccess access;
  private final RoutingTable routingTable;
  private final AcceptDataLoss request;
  private final Map<Integer, Catalog> catalogsByShardId = new HashMap<>();
  private final Comparator<Integer> byVersion =
      Comparator.comparingLong(shardId -> Math.abs(getCatalog(shardId).version()));

  DataLossRepair(CatalogAccess access, RoutingTable routingTable, AcceptDataLoss request) {
    this.access = access;
    this.request = request;
    this.routingTable = routingTable;
  }

  /** Repairs every member whose catalog {@linkplain Catalog#needsRepair needs it}, if any. */
  CompletableFuture<Void> repairShards() {
    return replayLostSchemaChanges()
        .thenCompose(_ -> lockCatalogs(access))
        .thenCompose(_ -> repairMembers());
  }

  /**
   * The first member's catalog may be outdated, so all are read. Ascending order locks that member
   * first, as other catalog changes do.
   */
  private CompletableFuture<Void> lockCatalogs(CatalogAccess transaction) {
    List<Integer> shardIds =
        routingTable.shards().stream()
            .filter(shard -> shard.state() != ShardInfo.State.CREATING)
            .map(ShardInfo::id)
            .sorted()
            .toList();
    return Futures.runSequentially(
        shardIds,
        shardId ->
            transaction
                .lockShardCatalog(shardId)
                .thenAccept(catalog -> catalogsByShardId.put(shardId, catalog)));
  }

  /** Each change commits by itself. No new one can commit while a member needs the repair. */
  private CompletableFuture<Void> replayLostSchemaChanges() {
    var outside = new CatalogAccess(access.gateway().withoutTransaction());
    return outside
        .gateway()
        .runAtomically(
            transaction ->
                lockCatalogs(new CatalogAccess(transaction)).thenApply(_ -> Result.ofCommand("")))
        .thenCompose(
            _ -> {
              int sourceId = Collections.max(catalogsByShardId.keySet(), byVersion);
              int homeId = routingTable.getOwner(Buckets.HOME_BUCKET).shardId();
              return Futures.runSequentially(
                  routingTable.shards().stream()
                      .filter(
                          shard ->
                              shard.id() != sourceId
                                  && catalogsByShardId.containsKey(shard.id())
                                  && getCatalog(shard.id()).needsRepair())
                      .toList(),
                  shard ->
                      ShardJoiner.replayLostEntries(
                          outside,
                          sourceId,
                          shard,
                          List.of(getCatalog(shard.id()), getCatalog(sourceId)),
                          shard.id() == homeId,
                          shard.getPrimaryNode().name().equals(request.nodeName())
                              ? request.acceptedDropVersion()
                              : 0));
            });
  }

  private CompletableFuture<Void> repairMembers() {
    Catalog newest = getCatalog(Collections.max(catalogsByShardId.keySet(), byVersion));
    List<Integer> memberIds = newest.shardIds().stream().filter(id -> !isRemoved(id)).toList();
    if (!catalogsByShardId.keySet().containsAll(memberIds)) {
      throw new SqlException(
          SqlState.UNAVAILABLE, "not all of the member shards " + memberIds + " are active");
    }
    List<Integer> targetIds =
        memberIds.stream().filter(id -> getCatalog(id).needsRepair()).toList();
    if (targetIds.isEmpty()) {
      return CompletableFuture.allOf();
    }
    int sourceId =
        memberIds.stream()
            .filter(id -> !targetIds.contains(id))
            .findFirst()
            .orElseGet(() -> Collections.max(memberIds, byVersion));
    long version =
        Math.max(Math.abs(newest.version()), access.gateway().getCatalog().version())
            + (targetIds.contains(sourceId) ? LOST_VERSION_GAP : 1);
    return Futures.runSequentially(targetIds, targetId -> repairShard(newest, sourceId, targetId))
        .thenCompose(_ -> isHomeBucketIntact(targetIds))
        .thenCompose(
            isIntact ->
                isIntact ? CompletableFuture.allOf() : advanceSequences(memberIds, targetIds))
        .thenCompose(
            _ ->
                access.replaceCatalog(
                    memberIds, newest.changeMembers(memberIds).withVersion(version)))
        .thenCompose(_ -> GlobalIndexBuilder.invalidateIndexes(access))
        .thenCompose(_ -> new ClaimTables(access).refillAfterDataLoss(listBuckets(targetIds)));
  }

  private CompletableFuture<Void> repairShard(Catalog catalog, int sourceId, int targetId) {
    return checkSchema(sourceId, targetId)
        .thenCompose(
            _ ->
                OldRowPlacement.checkRows(
                    access,
                    getCatalog(targetId),
                    catalog,
                    routingTable.findShard(targetId).orElseThrow(),
                    routingTable.getBuckets(targetId)))
        // This also disables the trigger require_repair, and keeps deletes from cascading.
        .thenCompose(_ -> access.suspendConstraints(targetId))
        .thenCompose(
            _ ->
                sourceId == targetId
                    ? CompletableFuture.allOf()
                    : ShardJoiner.replaceReferenceRows(access, catalog, sourceId, targetId));
  }

  /** The routing table may be outdated, but a shard that needs the repair answers no query. */
  private CompletableFuture<Boolean> isHomeBucketIntact(List<Integer> targetIds) {
    return targetIds.contains(routingTable.getOwner(Buckets.HOME_BUCKET).shardId())
        ? CompletableFuture.completedFuture(false)
        : access
            .gateway()
            .withoutTransaction()
            .execute(Buckets.HOME_BUCKET, ShardCall.ofText(ShardStatement.Access.READ, "SELECT"))
            .handle((_, failure) -> failure == null);
  }

  /** Advances the sequences of {@code targetIds} past the values that any member's rows hold. */
  private CompletableFuture<Void> advanceSequences(
      List<Integer> memberIds, List<Integer> targetIds) {
    return Futures.mapConcurrently(
            memberIds,
            shardId -> access.queryValue(shardId, "SELECT kiloshard.find_used_sequence_values()"))
        .thenCompose(
            valuesByMember ->
                Futures.runSequentially(
                    valuesByMember,
                    values ->
                        Futures.mapConcurrently(
                            targetIds,
                            targetId ->
                                access.execute(
                                    targetId, "SELECT kiloshard.advance_sequences($1)", values))));
  }

  /** The replay leaves a difference only if the disk is from another history than the source. */
  private CompletableFuture<Void> checkSchema(int sourceId, int targetId) {
    return Futures.mapConcurrently(List.of(sourceId, targetId), this::listLogVersions)
        .thenAccept(
            versions -> {
              if (!versions.getFirst().equals(versions.getLast())) {
                throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the disk of %s has other schema changes than %s; restore a disk from the cluster's current history"
                        .formatted(
                            routingTable.findShard(targetId).orElseThrow().name(),
                            routingTable.findShard(sourceId).orElseThrow().name()));
              }
            });
  }

  private CompletableFuture<List<Long>> listLogVersions(int shardId) {
    List<Long> versions = new ArrayList<>();
    return access
        .visitValues(
            access.execute(shardId, InternalCall.createSql("read_ddl_log($1)"), "0"),
            json -> {
              versions.add(Json.decode(json, DdlLogEntry.class).catalogVersion());
              return CompletableFuture.allOf();
            })
        .thenApply(_ -> versions);
  }

  /** Every disk may predate a removal. An outdated table lacks only IDs that it has not issued. */
  private boolean isRemoved(int shardId) {
    return routingTable.version() > 0
        && shardId < routingTable.nextShardId()
        && routingTable.findShard(shardId).isEmpty();
  }

  private BucketSet listBuckets(List<Integer> shardIds) {
    return shardIds.stream()
        .map(routingTable::getBuckets)
        .reduce(BucketSet.EMPTY, BucketSet::union);
  }

  private Catalog getCatalog(int shardId) {
    return Objects.requireNonNull(catalogsByShardId.get(shardId));
  }
}

package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.MembershipChange;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.rpc.ControlMethods;
import io.kiloshard.core.shard.AcceptDataLoss;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.proxy.routing.OwnerSession;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Serves the control requests that add, remove or repair the catalog's member shards. */
public final class MembershipService {
  private final OwnerSession session;
  private final DdlEngine engine;
  private final ShardClient client;

  private MembershipService(ClusterConfig config, ShardClient client) {
    session = new OwnerSession(config, client);
    this.client = client;
    engine = new DdlEngine();
  }

  public static void registerMethods(
      ControlMethods methods, ClusterConfig config, ShardClient client) {
    var service = new MembershipService(config, client);
    methods.registerMethod(
        MembershipChange.ADD_METHOD,
        MembershipChange.class,
        change -> service.setMembership(change, true));
    methods.registerMethod(
        MembershipChange.REMOVE_METHOD,
        MembershipChange.class,
        change -> service.setMembership(change, false));
    methods.registerMethod(
        AcceptDataLoss.REPAIR_METHOD, AcceptDataLoss.class, service::repairDataLoss);
  }

  private MembershipChange.Reply setMembership(MembershipChange change, boolean member) {
    client.getView().updateRouting(change.routingTable());
    if (member) {
      addMembers(change);
    } else {
      removeMembers(change);
    }
    return new MembershipChange.Reply(client.getView().getCatalog().version());
  }

  private void addMembers(MembershipChange change) {
    try (MetadataStore metadata = MetadataStore.connect(session.config())) {
      session.runAction((gateway, settings) -> prepareJoin(gateway, settings, change));
      runWithCatalogLock(
          (access, catalog) ->
              checkNotDraining(metadata, change.shardIds())
                  .thenCompose(_ -> joinShards(access, catalog, change)));
    }
  }

  /** A shard that has lost its disk can leave too, because it owns no bucket. */
  private void removeMembers(MembershipChange change) {
    try {
      runWithCatalogLock(
          (access, catalog) -> dropShards(access, catalog, change, change.shardIds()));
    } catch (CompletionException e) {
      if (!SqlException.from(e).hasSqlState(SqlState.UNAVAILABLE)) {
        throw e;
      }
      runWithCatalogLock((access, catalog) -> dropShards(access, catalog, change, List.of()));
    }
  }

  private void runWithCatalogLock(BiFunction<CatalogAccess, Catalog, CompletableFuture<?>> action) {
    session.runAction(
        (gateway, settings) ->
            engine.changeCatalog(
                gateway,
                settings,
                (access, catalog) ->
                    action.apply(access, catalog).thenApply(_ -> Result.ofCommand(""))));
  }

  /**
   * A removal marks its shard in the routing table, and then takes the catalog lock. Under that
   * lock, a join therefore either sees the mark or precedes the removal.
   */
  private CompletableFuture<Void> checkNotDraining(MetadataStore metadata, List<Integer> shardIds) {
    return CompletableFuture.supplyAsync(
            () -> metadata.readRoutingTable().orElseThrow(), Thread::startVirtualThread)
        .whenCompleteAsync((_, _) -> {}, client.getEventLoop())
        .thenAccept(
            table -> {
              for (int shardId : shardIds) {
                if (table
                    .findShard(shardId)
                    .filter(shard -> shard.state() != ShardInfo.State.DRAINING)
                    .isEmpty()) {
                  throw new SqlException(
                      SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                      "shard " + shardId + " cannot join, because it is being removed");
                }
              }
            });
  }

  /** Copies the schema without the catalog lock, so that DDL waits only for the later entries. */
  private CompletableFuture<Void> prepareJoin(
      ShardGateway gateway, SessionSettings settings, MembershipChange change) {
    var catalog = new CompletableFuture<Catalog>();
    return engine
        .changeCatalog(
            gateway,
            settings,
            (_, locked) -> {
              catalog.complete(locked);
              return CompletableFuture.completedFuture(Result.ofCommand(""));
            })
        .thenCompose(
            _ ->
                Futures.discardValue(
                    copySchemas(new CatalogAccess(gateway), catalog.join(), change)));
  }

  private static CompletableFuture<?> copySchemas(
      CatalogAccess access, Catalog catalog, MembershipChange change) {
    return runByAgent(
        change.routingTable(),
        change.shardIds().stream().filter(id -> !catalog.shardIds().contains(id)).toList(),
        id -> ShardJoiner.copySchema(access, catalog, id));
  }

  /**
   * Concurrent repairs would replay the same schema changes, and drop each other's index builds.
   */
  private AcceptDataLoss.RepairReply repairDataLoss(AcceptDataLoss request) {
    try (MetadataStore metadata = MetadataStore.connect(session.config())) {
      metadata.acquireLock("data-loss-repair");
      return runRepairSteps(request);
    }
  }

  /** Each step finds its remaining work in the shards' catalogs, so a repeated call resumes. */
  private AcceptDataLoss.RepairReply runRepairSteps(AcceptDataLoss request) {
    session.runAction(
        (gateway, settings) ->
            engine.runCatalogTransaction(
                gateway,
                settings,
                access ->
                    new DataLossRepair(access, client.getView().getRoutingTable(), request)
                        .repairShards()
                        .thenApply(_ -> Result.ofCommand(""))));
    // If this proxy's catalog is stale, the description reloads it and fails, and the caller
    // retries.
    session.runAction(
        (gateway, _) ->
            gateway.describeStatement(ShardStatement.of(ShardStatement.Access.READ, "SELECT")));
    session.runAction(
        (gateway, settings) ->
            new GlobalIndexBuilder(engine, gateway, settings)
                .rebuildIndexes(index -> !index.isReady(), /* isConcurrent= */ true));
    return new AcceptDataLoss.RepairReply(
        session.runAction(
            (gateway, _) ->
                DataLossReport.listWarnings(
                    gateway, client.getView().getRoutingTable(), request.nodeName())));
  }

  /** All shards of {@code change} join with one catalog version. */
  private static CompletableFuture<?> joinShards(
      CatalogAccess access, Catalog catalog, MembershipChange change) {
    List<Integer> joiningIds =
        change.shardIds().stream().filter(id -> !catalog.shardIds().contains(id)).toList();
    List<Integer> memberIds =
        Stream.concat(streamMembers(catalog, change), joiningIds.stream()).toList();
    return copySchemas(access, catalog, change)
        .thenCompose(
            _ ->
                Futures.mapConcurrently(
                    joiningIds,
                    id ->
                        SchemaComparison.compareSchemas(access, catalog.shardIds().getFirst(), id)))
        // Writes to reference tables wait from here on, so all shards copy them at once.
        .thenCompose(
            _ ->
                Futures.mapConcurrently(
                    joiningIds, id -> ShardJoiner.copyReferenceRows(access, catalog, id)))
        .thenCompose(_ -> storeMembers(access, catalog, change, memberIds, List.of()));
  }

  /** Of the shards that leave, only {@code notifiedIds} store the new catalog. */
  private static CompletableFuture<?> dropShards(
      CatalogAccess access, Catalog catalog, MembershipChange change, List<Integer> notifiedIds) {
    return storeMembers(
        access,
        catalog,
        change,
        streamMembers(catalog, change).filter(id -> !change.shardIds().contains(id)).toList(),
        streamMembers(catalog, change).filter(notifiedIds::contains).toList());
  }

  /** Omits the members that have left the routing table. */
  private static Stream<Integer> streamMembers(Catalog catalog, MembershipChange change) {
    return catalog.shardIds().stream().filter(id -> !change.routingTable().isRemoved(id));
  }

  private static CompletableFuture<?> storeMembers(
      CatalogAccess access,
      Catalog catalog,
      MembershipChange change,
      List<Integer> memberIds,
      List<Integer> leavingIds) {
    if (memberIds.equals(catalog.shardIds())) {
      return CompletableFuture.allOf();
    }
    Catalog next = catalog.changeMembers(memberIds);
    ShardCall storeCall =
        access
            .createStoreCall(ShardStatement.Access.MEMBERSHIP, next)
            .withWriteScope(WriteScope.EMPTY);
    Function<Integer, CompletableFuture<?>> store =
        id -> access.gateway().executeOnShard(id, storeCall);
    return runByAgent(change.routingTable(), leavingIds, store)
        // The change stream needs each shard to have all of a transaction's reference rows or none.
        .thenCompose(
            _ ->
                leavingIds.isEmpty() || memberIds.isEmpty()
                    ? CompletableFuture.allOf()
                    : ShardJoiner.lockReferenceTables(access, catalog, memberIds.getFirst()))
        .thenCompose(_ -> runByAgent(change.routingTable(), memberIds, store))
        .thenRun(() -> access.gateway().stageCatalog(next));
  }

  /**
   * Runs {@code action} for one shard of each agent at a time, which leaves its host's CPUs to
   * clients.
   */
  private static CompletableFuture<?> runByAgent(
      RoutingTable table, List<Integer> shardIds, Function<Integer, CompletableFuture<?>> action) {
    Map<Optional<String>, List<Integer>> shardIdsByAgent =
        shardIds.stream()
            .collect(
                Collectors.groupingBy(
                    id -> table.findShard(id).map(shard -> shard.getPrimaryNode().agentName())));
    return Futures.mapConcurrently(
        shardIdsByAgent.values(), agentShardIds -> Futures.runSequentially(agentShardIds, action));
  }
}

package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.MembershipChange;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.rpc.ControlMethods;
import io.kiloshard.core.shard.AcceptDataLoss;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.proxy.routing.OwnerSession;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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
      session.runAction((gateway, settings) -> prepareJoin(gateway, settings, change));
    }
    session.runAction(
        (gateway, settings) ->
            engine.changeCatalog(
                gateway,
                settings,
                (access, catalog) ->
                    applyChange(access, catalog, change, member)
                        .thenApply(_ -> Result.ofCommand(""))));
    return new MembershipChange.Reply(client.getView().getCatalog().version());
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

  /** Each step finds its remaining work in the shards' catalogs, so a repeated call resumes. */
  private AcceptDataLoss.RepairReply repairDataLoss(AcceptDataLoss request) {
    session.runAction(
        (gateway, settings) ->
            engine.runCatalogTransaction(
                gateway,
                settings,
                access ->
                    new DataLossRepair(access, client.getView().getRoutingTable())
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
                .rebuildIndexes(index -> !index.isReady()));
    return new AcceptDataLoss.RepairReply(
        session.runAction(
            (gateway, _) ->
                DataLossReport.listWarnings(
                    gateway, client.getView().getRoutingTable(), request.nodeName())));
  }

  /** All shards of {@code change} join or leave with one catalog version. */
  private static CompletableFuture<?> applyChange(
      CatalogAccess access, Catalog catalog, MembershipChange change, boolean member) {
    List<Integer> changedIds =
        change.shardIds().stream().filter(id -> catalog.shardIds().contains(id) != member).toList();
    if (changedIds.isEmpty()) {
      return CompletableFuture.allOf();
    }
    List<Integer> joiningIds = member ? changedIds : List.of();
    List<Integer> allIds = Stream.concat(catalog.shardIds().stream(), joiningIds.stream()).toList();
    Catalog next =
        catalog.changeMembers(
            allIds.stream().filter(id -> member || !changedIds.contains(id)).toList());
    RoutingTable table = change.routingTable();
    ShardCall storeCall =
        access
            .createStoreCall(ShardStatement.Access.MEMBERSHIP, next)
            .withWriteScope(WriteScope.EMPTY);
    return (member ? copySchemas(access, catalog, change) : CompletableFuture.allOf())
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
        .thenCompose(
            _ -> runByAgent(table, allIds, id -> access.gateway().executeOnShard(id, storeCall)))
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

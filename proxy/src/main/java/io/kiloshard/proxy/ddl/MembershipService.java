package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.MembershipChange;
import io.kiloshard.core.config.AccessLevel;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.UserConfig;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.rpc.ControlMethods;
import io.kiloshard.core.shard.AcceptDataLoss;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.proxy.gateway.SessionGateway;
import io.kiloshard.proxy.gateway.ShardClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Serves the control requests that add, remove or repair the catalog's member shards. */
public final class MembershipService {
  private final ClusterConfig config;
  private final DdlEngine engine;
  private final ShardClient client;

  private MembershipService(ClusterConfig config, ShardClient client) {
    this.config = config;
    this.client = client;
    engine = new DdlEngine(config);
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
    runAsOwner(
        (gateway, settings) ->
            engine.changeCatalog(
                gateway,
                settings,
                (access, catalog) ->
                    applyChange(access, catalog, change.shardIds(), member)
                        .thenApply(_ -> Result.ofCommand(""))));
    return new MembershipChange.Reply(client.getView().getCatalog().version());
  }

  /** Each step finds its remaining work in the shards' catalogs, so a repeated call resumes. */
  private AcceptDataLoss.RepairReply repairDataLoss(AcceptDataLoss request) {
    runAsOwner(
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
    runAsOwner(
        (gateway, _) ->
            gateway.describeStatement(ShardStatement.of(ShardStatement.Access.READ, "SELECT")));
    runAsOwner(
        (gateway, settings) -> GlobalIndexBuilder.completeIndexes(engine, gateway, settings));
    return new AcceptDataLoss.RepairReply(
        runAsOwner(
            (gateway, _) ->
                DataLossReport.listWarnings(
                    gateway, client.getView().getRoutingTable(), request.nodeName())));
  }

  /** Runs {@code action} on the event loop as a migration user, and blocks until it completes. */
  private <T> T runAsOwner(
      BiFunction<SessionGateway, SessionSettings, CompletableFuture<T>> action) {
    UserConfig owner =
        config.users().stream()
            .filter(user -> user.access() == AccessLevel.MIGRATION)
            .findFirst()
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.INSUFFICIENT_PRIVILEGE,
                        "changing the shards requires a user with access level migration"));
    var settings = new SessionSettings(owner.name(), Map.of());
    return CompletableFuture.supplyAsync(
            () -> action.apply(new SessionGateway(client, settings, _ -> {}), settings),
            client.getEventLoop())
        .join()
        .join();
  }

  private static CompletableFuture<Void> applyChange(
      CatalogAccess access, Catalog catalog, List<Integer> shardIds, boolean member) {
    List<Integer> changedIds =
        shardIds.stream().filter(id -> catalog.shardIds().contains(id) != member).toList();
    if (changedIds.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    if (member) {
      return ShardJoiner.joinShards(access, catalog, changedIds);
    }
    List<Integer> remaining =
        catalog.shardIds().stream().filter(id -> !changedIds.contains(id)).toList();
    return access.storeCatalog(
        catalog.shardIds(), catalog.changeMembers(remaining), WriteScope.EMPTY);
  }
}

package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.MembershipChange;
import io.kiloshard.core.config.AccessLevel;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.UserConfig;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.rpc.ControlMethods;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.proxy.gateway.SessionGateway;
import io.kiloshard.proxy.gateway.ShardClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Serves the controller's requests to add shards to the catalog's members or to remove them. */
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
  }

  private MembershipChange.Reply setMembership(MembershipChange change, boolean member) {
    client.getView().updateRouting(change.routingTable());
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
    CompletableFuture.supplyAsync(
            () -> {
              var gateway = new SessionGateway(client, settings, _ -> {});
              return engine.changeCatalog(
                  gateway,
                  settings,
                  (access, catalog) ->
                      applyChange(access, catalog, change.shardIds(), member)
                          .thenApply(_ -> Result.ofCommand("")));
            },
            client.getEventLoop())
        .join()
        .join();
    return new MembershipChange.Reply(client.getView().getCatalog().version());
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
    return access.storeCatalog(catalog.shardIds(), catalog.changeMembers(remaining));
  }
}

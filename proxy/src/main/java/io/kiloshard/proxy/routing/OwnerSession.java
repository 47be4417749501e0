package io.kiloshard.proxy.routing;

import io.kiloshard.core.config.AccessLevel;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.UserConfig;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Runs the statements of control requests as a migration user. */
public record OwnerSession(ClusterConfig config, ShardClient client) {
  /** Runs {@code action} on the event loop, and blocks until it completes. */
  public <T> T runAction(BiFunction<SessionGateway, SessionSettings, CompletableFuture<T>> action) {
    UserConfig owner =
        config.users().stream()
            .filter(user -> user.access() == AccessLevel.MIGRATION)
            .findFirst()
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.INSUFFICIENT_PRIVILEGE,
                        "this command requires a user with access level migration"));
    var settings = new SessionSettings(owner.name(), Map.of());
    return CompletableFuture.supplyAsync(
            () -> action.apply(new SessionGateway(client, settings, _ -> {}), settings),
            client.getEventLoop())
        .join()
        .join();
  }
}

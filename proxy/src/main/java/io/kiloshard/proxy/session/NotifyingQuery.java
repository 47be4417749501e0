package io.kiloshard.proxy.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.json.Json;
import io.kiloshard.core.notify.Notification;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.notify.SessionNotifications.TriggerNotification;
import io.kiloshard.proxy.routing.SessionGateway;
import io.kiloshard.proxy.transport.Futures;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A statement that can fire a trigger that notifies. It runs in a transaction, whose shards queue
 * the notifications until the proxy takes them before the commit.
 */
record NotifyingQuery(PreparedQuery source, Session session) implements PreparedQuery {
  private static final int MAX_QUEUE_BYTES = 64 << 20;
  private static final ShardCall TAKE_NOTIFICATIONS =
      ShardCall.ofText(ShardStatement.Access.READ, "SELECT kiloshard.take_notifications()")
          .withEffects(Effects.READS_SETTINGS);

  static PreparedQuery wrapIfNeeded(PreparedQuery query, Session session, String sql) {
    return session
            .getServices()
            .shardClient()
            .getService(NotifyingNames.class, _ -> new NotifyingNames())
            .mayNotify(session.getGateway().getPlanningCatalog(), sql)
        ? new NotifyingQuery(query, session)
        : query;
  }

  /** Moves the shards' queues to the session. No trigger of the transaction can notify later. */
  static CompletableFuture<Void> takeNotifications(Session session) {
    SessionGateway gateway = session.getGateway();
    List<Integer> shardIds =
        gateway.getCatalog().shardIds().stream().filter(gateway::hasWrittenOnShard).toList();
    if (shardIds.isEmpty()) {
      return completedFuture(null);
    }
    return session
        .runStatement(() -> gateway.executeOnShards(shardIds, TAKE_NOTIFICATIONS))
        .thenCompose(
            results ->
                Futures.mapConcurrently(
                    results, result -> Results.collectRows(result, MAX_QUEUE_BYTES)))
        .thenAccept(
            results ->
                session
                    .getNotifications()
                    .mergeTriggerNotifications(
                        results.stream()
                            .flatMap(result -> result.rows().decodeRows().stream())
                            .flatMap(row -> Arrays.stream(Json.decode(row[0], String[][].class)))
                            .map(
                                fields ->
                                    new TriggerNotification(
                                        Integer.parseInt(fields[0]),
                                        new Notification(fields[1], fields[2])))
                            .toList()));
  }

  @Override
  public Description getDescription() {
    return source.getDescription();
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    session.getNotifications().startTriggerStatement();
    session.getGateway().setSettings(session.getSettings());
    session.getTransaction().beginImplicit();
    return source.execute(context, parameters);
  }
}

package io.kiloshard.proxy.session;

import io.kiloshard.proxy.routing.SessionGateway;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The statements that a session runs before each commit on shards. */
record CommitPreparation(Session session) {
  CompletableFuture<?> prepareCommit() {
    boolean mayHaveQueues = session.getNotifications().hasTriggerStatement();
    if (mayHaveQueues && !session.getGateway().listShardsWithDeferredEvents().isEmpty()) {
      // The notifications of deferred triggers follow all others.
      session.getNotifications().startTriggerStatement();
    }
    return applyCommitSettings()
        .thenCompose(_ -> fireDeferredEvents())
        .thenCompose(
            _ ->
                mayHaveQueues
                    ? NotifyingQuery.takeNotifications(session)
                    : CompletableFuture.allOf())
        .thenCompose(_ -> session.getTemporaryRelations().prepareCommit());
  }

  /** A deferred trigger runs with the settings of its shard's last statement. */
  private CompletableFuture<?> applyCommitSettings() {
    SessionGateway gateway = session.getGateway();
    List<Integer> shardIds = gateway.listShardsWithOtherSettings(session.getSettings());
    return shardIds.isEmpty()
        ? CompletableFuture.allOf()
        : session.runStatement(
            () -> gateway.executeOnShards(shardIds, SessionGateway.APPLY_SETTINGS));
  }

  /** A deferred trigger can notify or wait for a lock, which must precede the intent to notify. */
  private CompletableFuture<?> fireDeferredEvents() {
    SessionGateway gateway = session.getGateway();
    return (session.isReadOnly() || session.getNotifications().hasUncommittedCommands())
            && !gateway.listShardsWithDeferredEvents().isEmpty()
        ? session.runStatement(gateway::fireDeferredEvents)
        : CompletableFuture.allOf();
  }
}

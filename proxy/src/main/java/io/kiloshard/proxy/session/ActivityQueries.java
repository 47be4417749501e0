package io.kiloshard.proxy.session;

import io.kiloshard.core.activity.ActivitySection;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.activity.ActivityDocument;
import io.kiloshard.proxy.activity.ActivityGatherer;
import io.kiloshard.proxy.engine.ActivityAccess;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.stream.BlockingCalls;
import io.kiloshard.proxy.transport.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Serves a session's statements on {@code pg_stat_activity} and the like. */
record ActivityQueries(Session session, ActionNotices notices) implements ActivityAccess {
  @Override
  public CompletableFuture<Snapshot> gatherActivity(Set<ActivitySection> sections) {
    String user = session.getSettings().getUser();
    int processId = session.getClient().getProcessId();
    List<String> warnings = new ArrayList<>();
    return createCalls()
        .runOffLoop(() -> getGatherer().gatherActivity(sections, user, processId, warnings))
        .thenApply(
            document -> {
              finishCall(warnings);
              return new DocumentSnapshot(this, document);
            });
  }

  @Override
  public String getShardName(int shardId) {
    return session.getServices().shardClient().getView().getRoutingTable().getShardName(shardId);
  }

  private BlockingCalls createCalls() {
    return new BlockingCalls(session.getServices().shardClient().getEventLoop());
  }

  private ActivityGatherer getGatherer() {
    return session.getServices().activityGatherer();
  }

  private void finishCall(List<String> warnings) {
    warnings.forEach(message -> session.getClient().sendWarning(SqlState.WARNING, message));
    session.checkNotCancelled();
  }

  /**
   * A client's function can raise the same notices, so {@code document} decides what is allowed.
   */
  private CompletableFuture<?> performActions(ActivityDocument document, List<String> actions) {
    session.getGateway().recordIrreversibleEffect();
    List<String> warnings = new ArrayList<>();
    if (actions.size() >= ActivitySection.MAX_ACTION_COUNT) {
      warnings.add("only the first %d signals were sent".formatted(actions.size()));
    }
    return createCalls()
        .runOffLoop(
            () -> {
              if (actions.contains("reset") && document.isPrivileged()) {
                getGatherer().resetStatements(warnings);
              }
              for (String action : List.of("cancel", "terminate")) {
                getGatherer()
                    .interruptSessions(
                        actions.stream()
                            .filter(text -> text.matches(action + " [0-9]{1,10}"))
                            .map(text -> (int) Long.parseLong(text.substring(action.length() + 1)))
                            .filter(document::maySignal)
                            .distinct()
                            .toList(),
                        action.equals("terminate"),
                        warnings);
              }
              return warnings;
            })
        .thenAccept(this::finishCall);
  }

  private record DocumentSnapshot(ActivityQueries queries, ActivityDocument document)
      implements Snapshot {
    @Override
    public byte[] getDocument() {
      return document.getJson();
    }

    @Override
    public List<Integer> getMissingShardIds() {
      return document.getMissingShardIds();
    }

    @Override
    public CompletableFuture<Result> runActions(Supplier<CompletableFuture<Result>> read) {
      List<String> actions = queries.notices.startCollecting();
      return Futures.callSafely(read)
          .whenComplete((_, _) -> queries.notices.stopCollecting())
          .thenCompose(
              result ->
                  actions.isEmpty()
                      ? CompletableFuture.completedFuture(result)
                      : Results.cleanUpOnFailure(
                          queries.performActions(document, actions).thenApply(_ -> result),
                          () -> Results.closeAll(List.of(result))));
    }
  }
}

package io.kiloshard.agent.backend;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The role, settings and recent statements of a backend, which another shard can prepare for. */
public record BackendProfile(
    String user, Map<String, String> settings, List<ShardStatement> statements) {
  /**
   * Prepares and plans each statement without running it, which loads the backend's catalog caches.
   * Errors are ignored, because a client's statement will report them.
   */
  CompletableFuture<?> warmBackend(Backend backend) {
    CompletableFuture<?> steps = backend.applySettings(new SessionSettings(user, settings));
    for (ShardStatement statement : statements) {
      var preparation = new Command(statement);
      preparation.describeOnly = true;
      // The plan for NULL parameters is cheap, and must not count among the statement's own.
      Command planning =
          new Command(statement, Parameters.ofText(new String[statement.parameterTypes().length]))
              .withUnnamedStatement()
              .withPortal(0, ShardCall.NO_ROWS);
      steps = steps.thenCompose(_ -> backend.runExchange(List.of(preparation, planning)));
    }
    return steps.exceptionally(_ -> null);
  }
}

package io.kiloshard.agent;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.schema.ShardExtensions;
import io.kiloshard.core.concurrent.PeriodicTask;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/** Installs the extensions that the configuration has gained, and repeats failed installations. */
final class AddedExtensions {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final int ROUNDS_PER_RETRY = 30;

  private final ShardRuntime runtime;
  private List<String> attemptedNames = List.of();
  private long roundCount;

  private AddedExtensions(ShardRuntime runtime) {
    this.runtime = runtime;
  }

  static void install(AgentContext agent) {
    agent.addActivationHook(
        runtime ->
            runtime.startThread(
                "added-extensions",
                new PeriodicTask(INTERVAL, new AddedExtensions(runtime)::installExtensions)));
  }

  private void installExtensions() throws SQLException {
    List<String> names = runtime.getAgent().getReloadedConfig().extensions();
    if (!names.isEmpty()
        && (!names.equals(attemptedNames) || ++roundCount % ROUNDS_PER_RETRY == 0)) {
      try (Connection connection = runtime.openConnection()) {
        ShardExtensions.installExtensions(connection, runtime.getInfo().name(), names);
      }
    }
    attemptedNames = names;
  }
}

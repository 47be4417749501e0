package io.kiloshard.agent;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.schema.ShardRoles;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.config.ClusterConfig;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/** Creates a served shard's roles for the users that the configuration has gained. */
final class AddedUsers {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  private final ShardRuntime runtime;
  private int userCount;

  private AddedUsers(ShardRuntime runtime) {
    this.runtime = runtime;
    // A reload can have overlapped the activation.
    userCount = runtime.getAgent().getConfig().users().size();
  }

  static void install(AgentContext agent) {
    agent.addActivationHook(
        runtime ->
            runtime.startThread(
                "added-users", new PeriodicTask(INTERVAL, new AddedUsers(runtime)::createRoles)));
  }

  private void createRoles() throws SQLException {
    ClusterConfig config = runtime.getAgent().getRoleConfig();
    if (config.users().size() != userCount) {
      try (Connection connection = runtime.openConnection()) {
        ShardRoles.addRoles(
            connection, config, config.users().subList(userCount, config.users().size()));
      }
      userCount = config.users().size();
    }
  }
}

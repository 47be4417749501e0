package io.kiloshard.controller.replication;

import io.kiloshard.core.replication.Replication;
import io.kiloshard.core.routing.Address;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tracks which agents answer. It counts unanswered pings instead of time, so that a pause of the
 * controller is not attributed to an agent. Thread-safe.
 */
final class AgentMonitor {
  static final Duration PING_INTERVAL = Duration.ofMillis(250);

  /** An agent that is merely restarted should be back before its shards fail over. */
  private static final Duration RESTART_GRACE_PERIOD = Duration.ofSeconds(2);

  private final ControlClient client;
  private final Duration timeout;
  private final Map<Address, Integer> unansweredCounts = new ConcurrentHashMap<>();
  private final Set<Address> answeredAgents = ConcurrentHashMap.newKeySet();

  AgentMonitor(ControlClient client, Duration failoverTimeout) {
    this.client = client;
    this.timeout = failoverTimeout.plus(RESTART_GRACE_PERIOD);
  }

  void pingAgents(Set<Address> agents) {
    unansweredCounts.keySet().retainAll(agents);
    for (Address agent : agents) {
      unansweredCounts.merge(agent, 1, Integer::sum);
      client
          .callAsync(
              agent.toSocketAddress(), Replication.PING_METHOD, new Empty(), Empty.class, timeout)
          .thenRun(
              () -> {
                answeredAgents.add(agent);
                unansweredCounts.remove(agent);
              });
    }
  }

  /** As {@link #isResponsive}, but false until the agent has answered once. */
  boolean isKnownToRun(Address agent) {
    return answeredAgents.contains(agent) && isResponsive(agent);
  }

  boolean isResponsive(Address agent) {
    return unansweredCounts.getOrDefault(agent, 0) < timeout.dividedBy(PING_INTERVAL);
  }
}

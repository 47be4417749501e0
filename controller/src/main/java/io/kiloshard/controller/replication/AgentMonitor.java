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
  private final Map<Address, Integer> formatVersions = new ConcurrentHashMap<>();

  /** Their last ping failed, so they may return with another release. */
  private final Set<Address> failedAgents = ConcurrentHashMap.newKeySet();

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
              agent.toSocketAddress(),
              Replication.PING_METHOD,
              new Empty(),
              Replication.AgentVersion.class,
              timeout)
          .whenComplete(
              (version, failure) -> {
                if (failure != null) {
                  failedAgents.add(agent);
                  return;
                }
                formatVersions.put(agent, version.formatVersion());
                failedAgents.remove(agent);
                unansweredCounts.remove(agent);
              });
    }
  }

  /** Also false unless the agent has reported that it can open {@code formatVersion}. */
  boolean isKnownToRun(Address agent, int formatVersion) {
    return formatVersions.getOrDefault(agent, -1) >= formatVersion && isResponsive(agent);
  }

  /** Tests whether the agent runs a release that cannot open {@code formatVersion}. */
  boolean isOutdated(Address agent, int formatVersion) {
    return !failedAgents.contains(agent)
        && formatVersions.getOrDefault(agent, formatVersion) < formatVersion;
  }

  boolean isResponsive(Address agent) {
    return unansweredCounts.getOrDefault(agent, 0) < timeout.dividedBy(PING_INTERVAL);
  }
}

package io.kiloshard.proxy.transport;

import java.util.Collection;

/**
 * Rejects new statements for a shard that has stayed slow, while it delays requests and has its
 * share of the client's pool, or while it has a standing queue. See journal/slow-shard-share.md.
 * Confined to the event loop.
 */
final class SlowShardLimit {
  /** This many sessions of a pool may wait for a machine that the controller reports as slow. */
  private static final int MIN_WAITER_COUNT = 4;

  /** The same for an agent that only this event loop has seen stall, which is weaker evidence. */
  private static final int MIN_UNCONFIRMED_WAITER_COUNT = 32;

  /** If more than one agent in this many is late, the cause is the load or the proxy itself. */
  private static final int AGENTS_PER_LATE_AGENT = 4;

  private final ClusterView view;
  private final Collection<AgentConnection> agents;

  /** {@code agents} is a view of the event loop's connections. */
  SlowShardLimit(ClusterView view, Collection<AgentConnection> agents) {
    this.view = view;
    this.agents = agents;
  }

  boolean isSlow(String agentName, AgentLoad load) {
    return load.stalls.hasRecentStall()
        || view.getSlowMachines().reasonsByAgent().containsKey(agentName);
  }

  boolean admitsStatement(ClientPools.Member session, String agentName, AgentLoad load) {
    if (session.isExempt()) {
      return true;
    }
    boolean isRejected;
    if (view.getSlowMachines().reasonsByAgent().containsKey(agentName)) {
      isRejected =
          !load.permitsSlowStatement()
              || !session.permitsSlowWait(MIN_WAITER_COUNT) && load.isDelayingRequests();
    } else {
      load.removeQueueLimit();
      isRejected =
          load.stalls.hasRecentStall()
              && load.stalls.isStalled()
              && !session.permitsSlowWait(MIN_UNCONFIRMED_WAITER_COUNT)
              && areMostAgentsPrompt();
    }
    if (isRejected) {
      session.recordRejection();
    }
    return !isRejected;
  }

  private boolean areMostAgentsPrompt() {
    long lateCount = agents.stream().filter(agent -> agent.getLoad().stalls.hasBeenLate()).count();
    return lateCount * AGENTS_PER_LATE_AGENT <= agents.size();
  }
}

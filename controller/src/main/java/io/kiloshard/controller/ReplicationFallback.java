package io.kiloshard.controller;

import io.kiloshard.controller.replication.ReplicationManager;
import io.kiloshard.controller.replication.ShardHealth;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.metadata.Election;
import io.kiloshard.metadata.MetadataStore;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs in each agent's process. While no controller runs, one elected agent manages the standbys
 * and failovers. An overlap with a controller is as safe as that of two controllers.
 */
public final class ReplicationFallback {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicationFallback.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** After an outage of ZooKeeper, the controllers get this many polls to join their election. */
  private static final int START_POLL_COUNT = 10;

  private final ClusterConfig config;
  private final MetadataStore store;
  private final ControlClient client;

  /** Created on first use, since it watches and decodes the routing table. */
  private @Nullable ReplicationManager replication;

  private ReplicationFallback(ClusterConfig config, MetadataStore store, ControlClient client) {
    this.config = config;
    this.store = store;
    this.client = client;
  }

  /** The caller must already own the RPC address of {@code agent}. */
  public static Election joinElection(
      ClusterConfig config, NodeConfig agent, MetadataStore store, ControlClient client) {
    var fallback = new ReplicationFallback(config, store, client);
    return store.joinElection(
        "replication-fallback", agent.host() + ":" + agent.rpcPort(), fallback::runAsLeader);
  }

  private void runAsLeader() throws InterruptedException {
    while (true) {
      int absentCount = 0;
      while (absentCount < START_POLL_COUNT) {
        absentCount = pollController() ? 0 : absentCount + 1;
      }
      LOG.info("No controller runs, so this agent manages the standbys");
      if (replication == null) {
        replication = new ReplicationManager(config, store, client, _ -> ShardHealth.UNKNOWN);
      }
      Thread thread = Thread.ofVirtual().name("replication").start(replication::runAsLeader);
      try {
        boolean hasController = false;
        while (!hasController) {
          hasController = pollController();
        }
      } finally {
        thread.interrupt();
      }
      LOG.info("A controller manages the standbys again");
    }
  }

  private boolean pollController() throws InterruptedException {
    Thread.sleep(POLL_INTERVAL);
    return store.hasCandidate(ControllerServer.ELECTION_NAME);
  }
}

package io.kiloshard.metadata;

import java.nio.charset.StandardCharsets;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.leader.LeaderSelector;
import org.apache.curator.framework.recipes.leader.LeaderSelectorListenerAdapter;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's candidacy in a leader election. A paused leader can overlap with its successor, so every
 * action of a leader must be idempotent or guarded by a compare-and-set.
 */
public final class Election implements AutoCloseable {
  /** Runs on its own thread, which is interrupted when leadership is in doubt. */
  @FunctionalInterface
  public interface LeaderTask {
    /** Returning or throwing gives up the leadership; the node then rejoins the election. */
    void runAsLeader() throws Exception;
  }

  private static final Logger LOG = LoggerFactory.getLogger(Election.class);

  private final LeaderSelector selector;
  private final Thread cleaner;

  Election(CuratorFramework client, String path, String candidateId, LeaderTask task) {
    var listener =
        new LeaderSelectorListenerAdapter() {
          @Override
          public void takeLeadership(CuratorFramework unused) throws Exception {
            task.runAsLeader();
          }
        };
    selector = new LeaderSelector(client, path, listener);
    selector.setId(candidateId);
    selector.autoRequeue();
    selector.start();
    cleaner = Thread.startVirtualThread(() -> removePredecessor(client, path, candidateId));
  }

  public boolean isLeader() {
    return selector.hasLeadership();
  }

  @Override
  public void close() {
    cleaner.interrupt();
    selector.close();
  }

  /** A killed process would otherwise keep its leadership until its session expires. */
  private static void removePredecessor(CuratorFramework client, String path, String candidateId) {
    try {
      client.blockUntilConnected();
      for (String child : client.getChildren().forPath(path)) {
        String childPath = ZKPaths.makePath(path, child);
        var stat = new Stat();
        byte[] id = client.getData().storingStatIn(stat).forPath(childPath);
        if (candidateId.equals(new String(id, StandardCharsets.UTF_8))
            && stat.getEphemeralOwner()
                != client.getZookeeperClient().getZooKeeper().getSessionId()) {
          client.delete().forPath(childPath);
        }
      }
    } catch (Exception e) {
      LOG.debug("An earlier candidacy of {} is left to expire: {}", candidateId, e.toString());
    }
  }
}

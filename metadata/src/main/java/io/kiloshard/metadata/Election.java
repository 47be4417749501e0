package io.kiloshard.metadata;

import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.leader.LeaderSelector;
import org.apache.curator.framework.recipes.leader.LeaderSelectorListenerAdapter;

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

  private final LeaderSelector selector;

  Election(CuratorFramework client, String path, String nodeName, LeaderTask task) {
    var listener =
        new LeaderSelectorListenerAdapter() {
          @Override
          public void takeLeadership(CuratorFramework unused) throws Exception {
            task.runAsLeader();
          }
        };
    selector = new LeaderSelector(client, path, listener);
    selector.setId(nodeName);
    selector.autoRequeue();
    selector.start();
  }

  public boolean isLeader() {
    return selector.hasLeadership();
  }

  @Override
  public void close() {
    selector.close();
  }
}

package io.kiloshard.tests.harness;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.testing.Polling;
import java.io.IOException;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;

/** Simulates the loss of single records in ZooKeeper. */
public final class MetadataRecords {
  private MetadataRecords() {}

  public static void deleteRecord(ClusterConfig config, String path)
      throws IOException, InterruptedException, KeeperException {
    var client = new ZooKeeper(config.getMetadataConnectString(), 30_000, _ -> {});
    try {
      client.addAuthInfo("digest", config.getMetadataCredentials());
      Polling.waitUntil("ZooKeeper is connected", () -> client.getState().isConnected());
      client.delete("/kiloshard/" + path, /* version= */ -1);
    } finally {
      client.close();
    }
  }
}

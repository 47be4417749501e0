package io.kiloshard.metadata;

import io.kiloshard.core.config.ClusterConfig;
import java.util.List;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.api.ACLProvider;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.data.ACL;

/** Builds authenticated ZooKeeper clients. */
final class ZooKeeperClients {
  /** Also the time until a dead controller loses its leadership. */
  private static final int SESSION_TIMEOUT_MILLIS = 4000;

  private static final int CONNECTION_TIMEOUT_MILLIS = 2000;

  private ZooKeeperClients() {}

  static CuratorFramework startClient(ClusterConfig config, String connectString) {
    CuratorFramework client =
        CuratorFrameworkFactory.builder()
            .connectString(connectString)
            .ensembleTracker(false)
            .sessionTimeoutMs(SESSION_TIMEOUT_MILLIS)
            .connectionTimeoutMs(CONNECTION_TIMEOUT_MILLIS)
            // After a retry, a version conflict could mean that the first attempt succeeded.
            .retryPolicy(new RetryNTimes(0, 0))
            .authorization("digest", config.getMetadataCredentials())
            .aclProvider(new CreatorAclProvider())
            .zkClientConfig(createClientConfig(config))
            .build();
    client.start();
    return client;
  }

  private static ZKClientConfig createClientConfig(ClusterConfig config) {
    var clientConfig = new ZKClientConfig();
    clientConfig.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
    if (config.tls().internal()) {
      clientConfig.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
      clientConfig.setProperty(
          ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
      clientConfig.setProperty("zookeeper.ssl.trustStore.location", config.tls().caFile());
      clientConfig.setProperty("zookeeper.ssl.trustStore.type", "PEM");
    }
    return clientConfig;
  }

  private static final class CreatorAclProvider implements ACLProvider {
    @Override
    public List<ACL> getDefaultAcl() {
      return ZooDefs.Ids.CREATOR_ALL_ACL;
    }

    @Override
    public List<ACL> getAclForPath(String path) {
      return getDefaultAcl();
    }
  }
}

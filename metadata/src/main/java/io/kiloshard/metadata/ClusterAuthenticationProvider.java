package io.kiloshard.metadata;

import java.security.MessageDigest;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.auth.DigestAuthenticationProvider;
import org.jspecify.annotations.Nullable;

/** Accepts only the cluster's credentials; the stock digest scheme opens a session for any. */
public final class ClusterAuthenticationProvider extends DigestAuthenticationProvider {
  /** Static because ZooKeeper creates the instance by reflection. */
  private static volatile byte @Nullable [] credentials;

  static void setCredentials(byte[] value) {
    credentials = value;
  }

  @Override
  public KeeperException.Code handleAuthentication(ServerCnxn connection, byte[] authData) {
    return credentials != null && MessageDigest.isEqual(credentials, authData)
        ? super.handleAuthentication(connection, authData)
        : KeeperException.Code.AUTHFAILED;
  }
}

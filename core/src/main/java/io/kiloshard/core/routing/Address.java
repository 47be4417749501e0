package io.kiloshard.core.routing;

import java.net.InetSocketAddress;

/** A TCP endpoint. */
public record Address(String host, int port) {
  /** Returns an unresolved address, so that the host name is looked up on each connect. */
  public InetSocketAddress toSocketAddress() {
    return InetSocketAddress.createUnresolved(host, port);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}

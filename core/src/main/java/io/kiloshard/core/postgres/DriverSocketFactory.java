package io.kiloshard.core.postgres;

import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/** A socket factory for the JDBC driver, which calls only {@link #createSocket()}. */
public abstract class DriverSocketFactory extends SocketFactory {
  @Override
  public final Socket createSocket(String host, int port) {
    throw createUnsupportedError();
  }

  @Override
  public final Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw createUnsupportedError();
  }

  @Override
  public final Socket createSocket(InetAddress host, int port) {
    throw createUnsupportedError();
  }

  @Override
  public final Socket createSocket(
      InetAddress host, int port, InetAddress localHost, int localPort) {
    throw createUnsupportedError();
  }

  private static UnsupportedOperationException createUnsupportedError() {
    return new UnsupportedOperationException("the JDBC driver creates only unconnected sockets");
  }
}

package io.kiloshard.agent.runtime;

import io.kiloshard.core.postgres.DriverSocketFactory;
import java.io.IOException;
import java.net.Socket;
import jdk.net.ExtendedSocketOptions;

/**
 * Gives the JDBC driver sockets that notice a reset host within 20 s instead of the kernel's two
 * hours. A read timeout would also end a migration, or a commit that waits for a standby.
 */
public final class KeepAliveSocketFactory extends DriverSocketFactory {
  private static final int IDLE_SECONDS = 10;
  private static final int INTERVAL_SECONDS = 2;
  private static final int PROBE_COUNT = 5;

  @Override
  public Socket createSocket() throws IOException {
    return new Socket()
        .setOption(ExtendedSocketOptions.TCP_KEEPIDLE, IDLE_SECONDS)
        .setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, INTERVAL_SECONDS)
        .setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, PROBE_COUNT);
  }
}

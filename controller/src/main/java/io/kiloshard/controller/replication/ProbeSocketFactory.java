package io.kiloshard.controller.replication;

import io.kiloshard.core.postgres.DriverSocketFactory;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;

/**
 * Gives the JDBC driver sockets that close when a read times out. Closing a TLS socket on top would
 * otherwise wait for the peer for another timeout, which doubles the detection of a lost machine.
 */
public final class ProbeSocketFactory extends DriverSocketFactory {
  @Override
  public Socket createSocket() {
    return new Socket() {
      @Override
      public InputStream getInputStream() throws IOException {
        return new FilterInputStream(super.getInputStream()) {
          @Override
          public int read(byte[] buffer, int offset, int length) throws IOException {
            try {
              return super.read(buffer, offset, length);
            } catch (SocketTimeoutException e) {
              close();
              throw e;
            }
          }
        };
      }
    };
  }
}

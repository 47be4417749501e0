package io.kiloshard.core.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.stream.IntStream;

/**
 * Consecutive free loopback ports for one test. A socket bound to the port before the block
 * reserves it against tests in other processes.
 */
public final class PortBlock implements AutoCloseable {
  public static final int PORT_COUNT = 99;

  private static final int RANGE_START = 2200;
  private static final int RANGE_END = 14_000;

  private final ServerSocket reservation;

  private PortBlock(ServerSocket reservation) {
    this.reservation = reservation;
  }

  public static PortBlock reserve() {
    for (int port = RANGE_END - PORT_COUNT - 1; port >= RANGE_START; port -= PORT_COUNT + 1) {
      try {
        PortBlock block = new PortBlock(bindPort(port));
        if (IntStream.rangeClosed(port + 1, port + PORT_COUNT).allMatch(PortBlock::isFree)) {
          return block;
        }
        block.close();
      } catch (IOException e) {
        // Another test holds this block.
      }
    }
    throw new IllegalStateException("no free port block in " + RANGE_START + ".." + RANGE_END);
  }

  /** Returns the port at {@code index}, from 0 to {@code PORT_COUNT - 1}. */
  public int getPort(int index) {
    return reservation.getLocalPort() + 1 + index;
  }

  @Override
  public void close() {
    try {
      reservation.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isFree(int port) {
    try (var _ = bindPort(port)) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}

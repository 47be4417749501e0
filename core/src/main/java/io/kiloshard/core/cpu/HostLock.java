package io.kiloshard.core.cpu;

import io.netty.channel.unix.DomainSocketAddress;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * A named lock among the processes of one Linux host. It is the abstract name of a socket that is
 * never read, so it needs no file and ends with its process.
 */
public final class HostLock implements AutoCloseable {
  private final Socket socket = Socket.newSocketDomainDgram();

  private HostLock() {}

  /** Returns null if the lock {@code name} is held. */
  public static @Nullable HostLock tryAcquire(String name) {
    var lock = new HostLock();
    try {
      lock.socket.bind(createAddress(name));
      return lock;
    } catch (IOException alreadyHeld) {
      lock.close();
      return null;
    }
  }

  /** Connecting, unlike binding, cannot make a concurrent {@link #tryAcquire} fail. */
  public static boolean isHeld(String name) {
    try (var probe = new HostLock()) {
      return probe.socket.connect(createAddress(name));
    } catch (IOException unbound) {
      return false;
    }
  }

  private static DomainSocketAddress createAddress(String name) {
    return new DomainSocketAddress("\0kiloshard-" + name);
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

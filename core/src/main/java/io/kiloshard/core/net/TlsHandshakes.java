package io.kiloshard.core.net;

import io.netty.channel.Channel;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Runs the cryptography of TLS handshakes outside the event loops. The newest task runs first: in
 * arrival order, a burst makes every handshake end after its peer's timeout, and all are repeated.
 * See journal/tls-handshakes.md. Thread-safe.
 */
public final class TlsHandshakes {
  public static final TlsHandshakes SHARED =
      new TlsHandshakes(
          Executors.newFixedThreadPool(
              Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2),
              Thread.ofPlatform().name("tls-handshake-", 0).daemon().factory()));

  private final Executor threads;

  /** A connection has at most one task at a time. */
  private final Deque<Runnable> tasks = new ConcurrentLinkedDeque<>();

  TlsHandshakes(Executor threads) {
    this.threads = threads;
  }

  /** Returns the executor for the {@code SslHandler} of {@code channel}. */
  public Executor createExecutor(Channel channel) {
    return task -> {
      tasks.push(
          () -> {
            if (channel.isOpen()) {
              task.run();
            }
          });
      threads.execute(() -> tasks.pop().run());
    };
  }
}

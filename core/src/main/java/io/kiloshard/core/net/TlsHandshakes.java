package io.kiloshard.core.net;

import io.kiloshard.core.cpu.LoopPinner;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs the cryptography of TLS handshakes outside the event loops. The newest task runs first: in
 * arrival order, a burst makes every handshake end after its peer's timeout, and all are repeated.
 * A started handshake precedes all new ones, which would otherwise starve its last task. See
 * journal/tls-handshakes.md. Thread-safe.
 */
public final class TlsHandshakes {
  public static final TlsHandshakes SHARED =
      new TlsHandshakes(
          Executors.newFixedThreadPool(
              Math.ceilDiv(LoopPinner.CPU_COUNT, 2),
              Thread.ofPlatform().name("tls-handshake-", 0).daemon().factory()));

  private final Executor threads;

  // A connection has at most one task at a time.
  private final Deque<Runnable> newHandshakeTasks = new ArrayDeque<>();
  private final Deque<Runnable> startedHandshakeTasks = new ArrayDeque<>();

  TlsHandshakes(Executor threads) {
    this.threads = threads;
  }

  /** Returns the executor for the {@code SslHandler} of an accepted {@code channel}. */
  public Executor createServerExecutor(Channel channel) {
    var hasStarted = new AtomicBoolean();
    return task ->
        addTask(
            hasStarted.getAndSet(true) ? startedHandshakeTasks : newHandshakeTasks, channel, task);
  }

  /** The same for an outgoing {@code channel}, whose first task follows its server's work. */
  public Executor createClientExecutor(Channel channel) {
    return task -> addTask(startedHandshakeTasks, channel, task);
  }

  private synchronized void addTask(Deque<Runnable> tasks, Channel channel, Runnable task) {
    tasks.push(
        () -> {
          if (channel.isOpen()) {
            task.run();
          }
        });
    threads.execute(() -> takeTask().run());
  }

  private synchronized Runnable takeTask() {
    return (startedHandshakeTasks.isEmpty() ? newHandshakeTasks : startedHandshakeTasks).pop();
  }
}

package io.kiloshard.tests.simulation;

import io.kiloshard.core.concurrent.Environment;
import io.netty.channel.Channel;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Runs the event loops and the blocking tasks of many processes, one at a time, in the virtual time
 * of a {@link SimulatedNetwork}.
 */
final class SimulatedHosts implements Environment.Source {
  private static final int NO_NODE = -1;
  private static final Instant START = Instant.parse("2026-01-01T00:00:00Z");

  /** {@code initializer} adds the handlers of each accepted channel. */
  record Listener(SimulatedEventLoop loop, Consumer<Channel> initializer) {}

  final SimulatedNetwork network;
  final Map<Integer, Listener> listenersByPort = new HashMap<>();

  /** Null outside any event loop. */
  SimulatedEventLoop currentLoop;

  private BlockingTask currentTask;
  private int loopCount;

  SimulatedHosts(long seed) {
    network = new SimulatedNetwork(seed);
  }

  /** Starts a process with one event loop, on a node of its own. */
  SimulatedEventLoop startProcess() {
    return new SimulatedEventLoop(this, loopCount++);
  }

  @Override
  public long getNanos() {
    return network.getNanos();
  }

  @Override
  public Instant getInstant() {
    return START.plusNanos(network.getNanos());
  }

  @Override
  public RandomGenerator getRandom() {
    return network.random;
  }

  /** Runs {@code driver}, which advances the time, with this environment. */
  void runDriver(Runnable driver) {
    // Virtual threads pass control to each other without the operating system's scheduler.
    CompletableFuture.runAsync(() -> Environment.runWith(this, driver), Thread::startVirtualThread)
        .join();
  }

  @Override
  public void sleepNanos(long nanos) {
    var elapsed = new CompletableFuture<Void>();
    network.scheduleTaskAt(NO_NODE, getNanos() + nanos, () -> elapsed.complete(null));
    runUntilDone(elapsed);
  }

  @Override
  public void startBlockingTask(Runnable body) {
    var task = new BlockingTask(currentLoop.node);
    Thread.startVirtualThread(() -> task.runBody(body));
    task.scheduleResumption();
  }

  @Override
  public void runUntilDone(CompletableFuture<?> future) {
    BlockingTask task = currentTask;
    if (currentLoop != null) {
      throw new AssertionError("the event loop of node " + currentLoop.node + " blocks");
    } else if (task == null) {
      network.runUntil(future::isDone);
    } else {
      future.whenComplete((_, _) -> task.scheduleResumption());
      task.suspension.release();
      task.resumption.acquireUninterruptibly();
    }
  }

  /** A thread that runs only while the driver waits for it. */
  private final class BlockingTask {
    final Semaphore resumption = new Semaphore(0);
    final Semaphore suspension = new Semaphore(0);
    private final int node;
    private Throwable failure;

    BlockingTask(int node) {
      this.node = node;
    }

    void runBody(Runnable body) {
      resumption.acquireUninterruptibly();
      try {
        Environment.runWith(SimulatedHosts.this, body);
      } catch (RuntimeException | Error e) {
        failure = e;
      }
      suspension.release();
    }

    void scheduleResumption() {
      network.scheduleTask(node, 0, this::runUntilSuspended);
    }

    private void runUntilSuspended() {
      currentTask = this;
      resumption.release();
      suspension.acquireUninterruptibly();
      currentTask = null;
      if (failure != null) {
        throw new AssertionError("a blocking task of node " + node + " has failed", failure);
      }
    }
  }
}

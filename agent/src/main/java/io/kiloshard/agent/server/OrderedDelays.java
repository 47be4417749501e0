package io.kiloshard.agent.server;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** Runs tasks in their order, each after its own delay. Confined to the event loop. */
final class OrderedDelays {
  private record DelayedTask(long dueNanos, Runnable task) {}

  private final EventLoop loop;
  private final Queue<DelayedTask> tasks = new ArrayDeque<>();

  OrderedDelays(EventLoop loop) {
    this.loop = loop;
  }

  void runInOrder(long delayNanos, Runnable task) {
    if (delayNanos == 0 && tasks.isEmpty()) {
      task.run();
    } else {
      tasks.add(new DelayedTask(loop.ticker().nanoTime() + delayNanos, task));
      loop.schedule(this::runDueTasks, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  void discardTasks() {
    tasks.clear();
  }

  private void runDueTasks() {
    long nowNanos = loop.ticker().nanoTime();
    while (!tasks.isEmpty() && tasks.element().dueNanos() - nowNanos <= 0) {
      tasks.remove().task().run();
    }
  }
}

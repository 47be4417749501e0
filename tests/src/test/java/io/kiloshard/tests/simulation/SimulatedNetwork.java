package io.kiloshard.tests.simulation;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Seeded virtual time, with ordered links and nodes that can pause or be slow. */
final class SimulatedNetwork {
  private record Event(long nanos, long sequence, int node, Runnable task) {}

  private record Link(int source, int target) {}

  private record Slowdown(int factor, long endNanos) {}

  final SplittableRandom random;

  /** The share of messages, in percent, that take up to 20 ms. Steps have a tenth of it. */
  int tailPercent = 10;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
  private final Map<Integer, Long> resumeNanosByNode = new HashMap<>();
  private final Map<Link, Long> lastDeliveryNanos = new HashMap<>();
  private final Map<Integer, Slowdown> slowdownsByNode = new HashMap<>();
  private long nanos;
  private long sequence;

  SimulatedNetwork(long seed) {
    random = new SplittableRandom(seed);
  }

  long getNanos() {
    return nanos;
  }

  void scheduleTask(int node, long delayMillis, Runnable task) {
    scheduleTaskAt(node, nanos + TimeUnit.MILLISECONDS.toNanos(delayMillis), task);
  }

  /** Completes on {@code node} after the duration of one step of its database. */
  CompletableFuture<Void> awaitDatabase(int node) {
    return CompletableFuture.runAsync(
        () -> {}, task -> scheduleTaskAt(node, nanos + drawDelay(), task));
  }

  void sendMessage(int source, int target, Runnable handler) {
    scheduleTaskAt(
        target,
        lastDeliveryNanos.merge(
            new Link(source, target),
            nanos + drawDelay() * Math.max(getSlowdown(source), getSlowdown(target)),
            Math::max),
        handler);
  }

  void pauseNode(int node, long millis) {
    resumeNanosByNode.merge(node, nanos + TimeUnit.MILLISECONDS.toNanos(millis), Math::max);
  }

  /**
   * Multiplies the delays of the node's messages and steps by {@code factor}, for {@code millis}.
   */
  void slowDownNode(int node, int factor, long millis) {
    slowdownsByNode.put(node, new Slowdown(factor, nanos + TimeUnit.MILLISECONDS.toNanos(millis)));
  }

  /** Returns the duration of one step of a statement: mostly microseconds, and up to 20 ms. */
  long drawStepNanos(int node) {
    return (1 + random.nextLong(random.nextInt(1000) < tailPercent ? 20_000_000 : 50_000))
        * getSlowdown(node);
  }

  private int getSlowdown(int node) {
    Slowdown slowdown = slowdownsByNode.get(node);
    return slowdown != null && nanos < slowdown.endNanos() ? slowdown.factor() : 1;
  }

  void runFor(long millis) {
    long endNanos = nanos + TimeUnit.MILLISECONDS.toNanos(millis);
    runUntil(() -> events.isEmpty() || events.element().nanos() > endNanos);
    nanos = Math.max(nanos, endNanos);
  }

  /** An event may call this to block. */
  void runUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      Event event = events.remove();
      nanos = event.nanos();
      long resumeNanos = resumeNanosByNode.getOrDefault(event.node(), 0L);
      if (resumeNanos > nanos) {
        events.add(new Event(resumeNanos, event.sequence(), event.node(), event.task()));
      } else {
        event.task().run();
      }
    }
  }

  /** Mostly a fraction of a millisecond, with a tail of up to 20 ms. */
  private long drawDelay() {
    return 1 + random.nextLong(random.nextInt(100) < tailPercent ? 20_000_000 : 600_000);
  }

  void scheduleTaskAt(int node, long dueNanos, Runnable task) {
    events.add(new Event(dueNanos, sequence++, node, task));
  }
}

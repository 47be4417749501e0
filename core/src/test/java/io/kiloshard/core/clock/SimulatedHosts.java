package io.kiloshard.core.clock;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;

/** Machines with their own counters, and time sources, on a seeded network in simulated time. */
final class SimulatedHosts {
  static final long MILLISECOND = 1_000_000;
  static final long SECOND = 1000 * MILLISECOND;

  private record Event(long time, long sequence, Runnable action) {}

  final Random random;
  final List<Host> sources = new ArrayList<>();
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::time).thenComparingLong(Event::sequence));
  private final int sourceCount;
  private final double maxDrift;
  private long lastSequence;
  long now;

  /** Two counters differ in rate by up to {@code maxDrift}. */
  SimulatedHosts(long seed, int sourceCount, double maxDrift) {
    random = new Random(seed);
    this.sourceCount = sourceCount;
    this.maxDrift = maxDrift;
    for (int index = 0; index < sourceCount; index++) {
      sources.add(new Host());
    }
    sources.forEach(source -> source.restartSource(random.nextLong(SECOND)));
  }

  void schedule(long delayNanos, Runnable action) {
    events.add(new Event(now + delayNanos, ++lastSequence, action));
  }

  void runUntil(long endTime) {
    while (!events.isEmpty() && events.peek().time() < endTime) {
      Event event = events.remove();
      now = event.time();
      event.action().run();
    }
    now = endTime;
  }

  /** Runs {@code action} on {@code receiver} after a delay that is usually short. */
  void sendMessage(Host receiver, Runnable action) {
    long maxDelayNanos = random.nextInt(20) == 0 ? 20 * MILLISECOND : MILLISECOND / 10;
    receiver.runAfter(10_000 + random.nextLong(maxDelayNanos), action);
  }

  final class Host {
    final ClusterClock clock = new ClusterClock(this::readCounter, sourceCount);
    private final double drift = maxDrift * (random.nextInt(3) - 1) / 2;

    /** Asymmetric delays put cluster time near one end of the interval. */
    private final long requestDelayNanos = drawSampleDelay();

    private final long replyDelayNanos = drawSampleDelay();
    private long offsetNanos = random.nextLong(1000 * SECOND);
    private long pauseEnd;
    private long isolationEnd;
    private TimeSource source;

    Host() {
      for (int index = 0; index < sourceCount; index++) {
        int sourceIndex = index;
        schedule(random.nextLong(100 * MILLISECOND), () -> startSample(sourceIndex));
      }
    }

    void runAfter(long delayNanos, Runnable action) {
      schedule(
          delayNanos,
          () -> {
            if (now < pauseEnd) {
              runAfter(pauseEnd - now, action);
            } else {
              action.run();
            }
          });
    }

    void pause(long nanos) {
      pauseEnd = Math.max(pauseEnd, now + nanos);
    }

    /** Pauses the machine, whose counter stops too. */
    void freeze(long nanos) {
      if (now >= pauseEnd) {
        pause(nanos);
        offsetNanos -= (long) (nanos * (1 + drift));
      }
    }

    /** Loses the samples to and from this machine. */
    void isolate(long nanos) {
      isolationEnd = Math.max(isolationEnd, now + nanos);
    }

    /** The new process has a wall clock that is wrong by up to an hour. */
    void restartSource(long downtimeNanos) {
      source = null;
      long wallOffsetMillis = 1_800_000_000_000L + random.nextLong(-3_600_000, 3_600_000);
      runAfter(
          downtimeNanos,
          () ->
              source =
                  new TimeSource(this::readCounter, () -> wallOffsetMillis + now / MILLISECOND, 0));
    }

    private long readCounter() {
      return offsetNanos + now + (long) (now * drift);
    }

    private long drawSampleDelay() {
      return random.nextBoolean() ? 0 : random.nextLong(3 * MILLISECOND);
    }

    private void startSample(int sourceIndex) {
      runAfter(ClockSampler.INTERVAL_MILLIS * MILLISECOND, () -> startSample(sourceIndex));
      Host server = sources.get(sourceIndex);
      if (now < isolationEnd || now < server.isolationEnd || now < pauseEnd) {
        return;
      }
      long sent = readCounter();
      long floor = source == null ? clock.getFloor() : source.getFloor();
      boolean isAnswering = source != null && source.readTime() != TimeSource.SILENT;
      Runnable answer =
          () -> {
            if (server.source != null) {
              server.source.followFloor(floor, isAnswering);
              receiveSample(sourceIndex, sent, server.source.readTime());
            }
          };
      schedule(requestDelayNanos, () -> sendMessage(server, answer));
    }

    private void receiveSample(int sourceIndex, long sent, long time) {
      if (time != TimeSource.SILENT) {
        schedule(
            replyDelayNanos,
            () -> sendMessage(this, () -> clock.addSample(sourceIndex, sent, time)));
      }
    }
  }
}

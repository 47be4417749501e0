package io.kiloshard.core.clock;

import static io.kiloshard.core.clock.SimulatedHosts.MILLISECOND;
import static io.kiloshard.core.clock.SimulatedHosts.SECOND;

import io.kiloshard.core.clock.SimulatedHosts.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Runs the real clock classes under clients that write, read one shard's current state, and read
 * all shards at a timestamp. A shard is only its commits' timestamps. It checks that a read at a
 * timestamp has every commit that any client knew when the read began, and never has a commit
 * without those that were known when that commit began.
 */
final class TimestampSimulation {
  enum Fault {
    PAUSES,
    LOST_SAMPLES,
    SOURCE_RESTARTS,
    FROZEN_AGENT,
    FROZEN_PROXY,
    FROZEN_SOURCE
  }

  /** A rule that a negative control removes. */
  enum Defect {
    NONE,
    NO_WAIT_AFTER_WRITE,
    NO_WAIT_AFTER_READ,
    NO_WAIT_WITHOUT_CLOCK,
    NO_PROXY_TIME,
    NO_AGENT_TIME,
    NO_HORIZON,
    EXCESSIVE_DRIFT
  }

  static final long DURATION = 40 * SECOND;

  /** {@code knownAtStart} has the highest timestamp that clients then knew on each shard. */
  private record Commit(long timestamp, long[] knownAtStart) {}

  final SimulatedHosts hosts;
  final Set<String> violations = new TreeSet<>();
  private final Random random;
  private final Defect defect;
  private final List<Host> proxies;
  private final List<Shard> shards;
  private final long[] knownTimestamps = new long[3];
  int writeCount;
  int servedReadCount;
  int refusedReadCount;
  long totalWaitNanos;

  TimestampSimulation(long seed, int sourceCount, Set<Fault> faults, Defect defect) {
    hosts = new SimulatedHosts(seed, sourceCount, defect == Defect.EXCESSIVE_DRIFT ? 0.01 : 0.001);
    random = hosts.random;
    this.defect = defect;
    proxies = Stream.generate(() -> hosts.new Host()).limit(3).toList();
    shards = List.of(new Shard(0), new Shard(1), new Shard(2));
    for (int index = 0; index < 3; index++) {
      startOperation();
    }
    for (Fault fault : new TreeSet<>(faults)) {
      scheduleFault(fault);
    }
  }

  private void scheduleFault(Fault fault) {
    Host agent = pickElement(shards).host;
    Host proxy = pickElement(proxies);
    Host source = pickElement(hosts.sources);
    Host anyHost = pickElement(List.of(agent, proxy, source));
    long nanos = random.nextLong(random.nextBoolean() ? 10 * MILLISECOND : 4 * SECOND);
    hosts.schedule(
        random.nextLong(6 * SECOND),
        () -> {
          switch (fault) {
            case PAUSES -> anyHost.pause(nanos / 4);
            case LOST_SAMPLES -> Stream.of(anyHost, agent, proxy).forEach(this::isolateOnce);
            case SOURCE_RESTARTS -> restartSources(source, nanos);
            case FROZEN_AGENT -> shards.getFirst().host.freeze(nanos / 10);
            case FROZEN_PROXY -> proxies.getFirst().freeze(nanos / 10);
            case FROZEN_SOURCE -> hosts.sources.getFirst().freeze(nanos / 10);
          }
          scheduleFault(fault);
        });
  }

  private void isolateOnce(Host host) {
    host.isolate(random.nextBoolean() ? 0 : random.nextLong(4 * SECOND));
  }

  private void restartSources(Host one, long downtimeNanos) {
    switch (random.nextInt(8)) {
      case 0 -> hosts.sources.forEach(source -> source.restartSource(downtimeNanos));
      case 1, 2, 3 -> one.restartSource(downtimeNanos);
      default -> {}
    }
  }

  private void startOperation() {
    Host proxy = pickElement(proxies);
    long[] knownAtStart = knownTimestamps.clone();
    Runnable next = () -> hosts.schedule(random.nextLong(MILLISECOND / 5), this::startOperation);
    hosts.sendMessage(
        proxy,
        () -> {
          switch (random.nextInt(4)) {
            case 0 -> writeOneShard(proxy, knownAtStart, next);
            case 1 -> writeTwoShards(proxy, knownAtStart, next);
            case 2 -> readCurrentState(proxy, next);
            default -> readAtTimestamp(proxy, knownAtStart, 0, next);
          }
          if (random.nextInt(20) == 0) {
            // As a REPEATABLE READ transaction does.
            readAtTimestamp(proxy, knownAtStart, random.nextLong(3 * SECOND), () -> {});
          }
        });
  }

  private void writeOneShard(Host proxy, long[] knownAtStart, Runnable next) {
    Shard shard = pickElement(shards);
    shard.receiveRequest(
        proxy,
        () -> {
          long timestamp = shard.issueTimestamp();
          shard.commit(new Commit(timestamp, knownAtStart), shard);
          acknowledgeWrite(proxy, shard, next);
        });
  }

  /** Both parts appear at once, as fences ensure. The reply of either can reveal them. */
  private void writeTwoShards(Host proxy, long[] knownAtStart, Runnable next) {
    Shard first = pickElement(shards);
    Shard second = shards.get((first.index + 1) % shards.size());
    second.receiveRequest(
        proxy,
        () -> {
          long proposal = second.issueTimestamp();
          second.preparedCount++;
          first.receiveRequest(
              proxy,
              () -> {
                first.lastTimestamp = Math.max(first.lastTimestamp, proposal);
                var commit = new Commit(first.issueTimestamp(), knownAtStart);
                first.commit(commit, second);
                second.commit(commit, first);
                second.preparedCount--;
                acknowledgeWrite(proxy, first, next);
              });
        });
  }

  private void acknowledgeWrite(Host proxy, Shard shard, Runnable next) {
    writeCount++;
    shard.revealNewestCommit(proxy, defect != Defect.NO_WAIT_AFTER_WRITE, next);
  }

  private void readCurrentState(Host proxy, Runnable next) {
    Shard shard = pickElement(shards);
    shard.receiveRequest(
        proxy, () -> shard.revealNewestCommit(proxy, defect != Defect.NO_WAIT_AFTER_READ, next));
  }

  /** Reads two shards, so that the third may have no clock. A refusal stands for a cut. */
  private void readAtTimestamp(Host proxy, long[] knownAtStart, long delayNanos, Runnable next) {
    Shard first = pickElement(shards);
    Shard second = shards.get((first.index + 1) % shards.size());
    long proxyLatest = proxy.clock.getLatest();
    Runnable refuse =
        () -> {
          refusedReadCount++;
          next.run();
        };
    LongConsumer read =
        timestamp ->
            first.readAt(
                timestamp,
                refuse,
                firstCommit ->
                    second.readAt(
                        timestamp,
                        refuse,
                        secondCommit -> {
                          for (Shard shard : List.of(first, second)) {
                            checkRead(timestamp, knownAtStart, shard, "stale_read");
                            checkRead(timestamp, firstCommit.knownAtStart, shard, "reversed_order");
                            checkRead(
                                timestamp, secondCommit.knownAtStart, shard, "reversed_order");
                          }
                          servedReadCount++;
                          next.run();
                        }));
    if (proxyLatest == ClusterClock.UNKNOWN) {
      refuse.run();
    } else if (defect == Defect.NO_AGENT_TIME) {
      read.accept(proxyLatest);
    } else {
      first.receiveRequest(
          proxy,
          () -> {
            long timestamp = first.clock.getPhysicalTime();
            hosts.schedule(delayNanos, () -> read.accept(timestamp));
          });
    }
  }

  private void checkRead(long timestamp, long[] required, Shard shard, String violation) {
    if (required[shard.index] > timestamp) {
      violations.add(violation);
    }
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private final class Shard {
    final int index;
    final Host host = hosts.new Host();
    final AgentClock clock = new AgentClock(host.clock);
    final List<Commit> commits = new ArrayList<>(List.of(new Commit(0, new long[3])));
    long lastTimestamp;
    int preparedCount;
    private Commit newestCommit = commits.getFirst();
    private int newestPartnerIndex;

    Shard(int index) {
      this.index = index;
    }

    void receiveRequest(Host proxy, Runnable action) {
      long latest = defect == Defect.NO_PROXY_TIME ? 0 : proxy.clock.getLatest();
      Runnable admit =
          () -> {
            clock.admitProxyTime(latest);
            action.run();
          };
      hosts.sendMessage(host, () -> host.runAfter(clock.computeAdmissionDelayNanos(latest), admit));
    }

    long issueTimestamp() {
      lastTimestamp = Math.max(lastTimestamp + 1, clock.getPhysicalTime());
      return lastTimestamp;
    }

    void commit(Commit commit, Shard partner) {
      lastTimestamp = Math.max(lastTimestamp, commit.timestamp());
      commits.add(commit);
      if (commit.timestamp() > newestCommit.timestamp()) {
        newestCommit = commit;
        newestPartnerIndex = partner.index;
      }
    }

    void revealNewestCommit(Host proxy, boolean waits, Runnable next) {
      long timestamp = newestCommit.timestamp();
      int partnerIndex = newestPartnerIndex;
      boolean skipsWait =
          !waits
              || defect == Defect.NO_WAIT_WITHOUT_CLOCK
                  && host.clock.getLatest() == ClusterClock.UNKNOWN;
      ReplyWait wait = skipsWait ? ReplyWait.NONE : clock.computeReplyWait(timestamp);
      Runnable reveal =
          () -> {
            knownTimestamps[index] = Math.max(knownTimestamps[index], timestamp);
            knownTimestamps[partnerIndex] = Math.max(knownTimestamps[partnerIndex], timestamp);
            next.run();
          };
      hosts.sendMessage(
          proxy,
          () -> {
            long delayNanos = wait.computeDelayNanos(proxy.clock);
            totalWaitNanos += delayNanos;
            // The timer's clock runs a tenth too fast.
            proxy.runAfter(delayNanos * 10 / 11, reveal);
          });
    }

    /** Passes the newest commit up to {@code timestamp} to {@code reader}. */
    void readAt(long timestamp, Runnable refuse, Consumer<Commit> reader) {
      hosts.sendMessage(
          host,
          () -> {
            long horizon = clock.findHorizon(lastTimestamp);
            if (horizon == Long.MAX_VALUE || timestamp < horizon && defect != Defect.NO_HORIZON) {
              refuse.run();
            } else if (preparedCount > 0) {
              readAt(timestamp, refuse, reader);
            } else {
              lastTimestamp = Math.max(lastTimestamp, timestamp);
              reader.accept(findCommit(timestamp));
            }
          });
    }

    private Commit findCommit(long timestamp) {
      return commits.reversed().stream()
          .filter(commit -> commit.timestamp() <= timestamp)
          .findFirst()
          .orElseThrow();
    }
  }
}

package io.kiloshard.bench.run;

import io.kiloshard.bench.check.Audit;
import io.kiloshard.bench.check.Ledger;
import io.kiloshard.bench.data.Endpoint;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Schedules the operations of the clients on one event loop. */
final class Generator {
  /** Arrivals are sent in ticks, which saves timer wake-ups and counts against the latency. */
  private static final long TICK_MICROS = 250;

  private static final long DRAIN_TIMEOUT_SECONDS = 30;
  private static final OperationClass[] OPERATIONS = OperationClass.values();

  final EventLoop loop;
  final RunOptions options;
  final Ledger ledger;
  final Audit audit;
  final SplittableRandom random = new SplittableRandom();
  final Recorder recorder = new Recorder();

  private final double[] cumulativeWeights;
  private final List<Client> clients = new ArrayList<>();
  private final ArrayDeque<Client> idleClients = new ArrayDeque<>();
  private final CompletableFuture<Recorder> drained = new CompletableFuture<>();
  private boolean running;
  private int busyCount;
  private long measurementStartNanos;

  /** A backlog needs no queue: this just falls behind the clock. */
  private long nextArrivalNanos;

  Generator(EventLoop loop, RunOptions options, Ledger ledger, Audit audit) {
    this.loop = loop;
    this.options = options;
    this.ledger = ledger;
    this.audit = audit;
    cumulativeWeights =
        Stream.of(OPERATIONS)
            .mapToDouble(operation -> options.mix().getOrDefault(operation, 0.0))
            .toArray();
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
  }

  /** Connects one more client. Calls must not overlap. */
  CompletableFuture<Void> addClient(Endpoint endpoint) {
    var client = new Client(this, endpoint);
    clients.add(client);
    return client.connect();
  }

  void start(long startNanos) {
    loop.execute(
        () -> {
          running = true;
          nextArrivalNanos = startNanos;
          measurementStartNanos = startNanos + options.warmUp().toNanos();
          clients.forEach(this::releaseClient);
          if (options.rate() > 0) {
            loop.scheduleWithFixedDelay(
                this::startDueOperations, 0, TICK_MICROS, TimeUnit.MICROSECONDS);
          }
        });
  }

  /** Stops sending, and completes when no operation is in flight. */
  CompletableFuture<Recorder> stop() {
    loop.execute(
        () -> {
          startDueOperations();
          running = false;
          recorder.unsentCount =
              (long) (Math.max(0, System.nanoTime() - nextArrivalNanos) / getMeanIntervalNanos());
          loop.schedule(
              () -> clients.forEach(Client::close), DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
          checkDrained();
        });
    return drained;
  }

  void recordLatency(OperationClass operation, long intendedStartNanos) {
    long now = System.nanoTime();
    if (now - measurementStartNanos >= 0) {
      recorder.getHistogram(operation).recordValue((now - intendedStartNanos) / 1000);
    }
  }

  void finishOperation(Client client) {
    busyCount--;
    releaseClient(client);
    checkDrained();
  }

  private void checkDrained() {
    if (!running && busyCount == 0) {
      drained.complete(recorder);
    }
  }

  private void releaseClient(Client client) {
    idleClients.add(client);
    startDueOperations();
  }

  private void startDueOperations() {
    long now = System.nanoTime();
    boolean closedLoop = options.rate() == 0;
    while (running && !idleClients.isEmpty() && (closedLoop || now - nextArrivalNanos >= 0)) {
      Client client = idleClients.remove();
      if (!client.isOpen()) {
        client.reconnect(() -> releaseClient(client));
        continue;
      }
      long intendedNanos = closedLoop ? now : nextArrivalNanos;
      nextArrivalNanos +=
          closedLoop ? 0 : (long) (random.nextExponential() * getMeanIntervalNanos());
      busyCount++;
      client.startOperation(drawOperation(), intendedNanos);
    }
  }

  private double getMeanIntervalNanos() {
    return 1e9 * options.threadCount() / options.rate();
  }

  private OperationClass drawOperation() {
    double point = random.nextDouble(cumulativeWeights[OPERATIONS.length - 1]);
    int index = 0;
    while (point >= cumulativeWeights[index]) {
      index++;
    }
    return OPERATIONS[index];
  }
}

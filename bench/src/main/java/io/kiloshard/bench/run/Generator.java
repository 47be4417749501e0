package io.kiloshard.bench.run;

import io.kiloshard.bench.check.Audit;
import io.kiloshard.bench.check.IdLog;
import io.kiloshard.bench.check.Ledger;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.pgwire.client.ClientConnector;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
  Recorder recorder = new Recorder();

  private final double[] cumulativeWeights;
  private final List<Client> clients = new ArrayList<>();
  private final ArrayDeque<Client> idleClients = new ArrayDeque<>();
  private final ArrayDeque<Client> idleSpareClients = new ArrayDeque<>();
  private CompletableFuture<Recorder> drained = new CompletableFuture<>();

  /** Runs reports in a closed loop, outside the mix and the rate. */
  private @Nullable Client reportClient;

  private boolean isReportReconnecting;
  private boolean running;
  private double rate;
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
  CompletableFuture<Void> addClient(ClientConnector connector, boolean isSpare) {
    var client = new Client(this, connector, isSpare);
    clients.add(client);
    addIdleClient(client);
    return client.connect();
  }

  CompletableFuture<Void> addReportClient(ClientConnector connector) {
    reportClient = new Client(this, connector, false);
    clients.add(reportClient);
    return reportClient.connect();
  }

  Stream<IdLog> streamIdLogs() {
    return clients.stream().map(client -> client.idLog);
  }

  /** Starts a phase, in which all generators together send at {@code totalRate}. */
  void start(long startNanos, double totalRate, Duration warmUp) {
    loop.execute(
        () -> {
          recorder = new Recorder();
          running = true;
          rate = totalRate;
          nextArrivalNanos = startNanos;
          measurementStartNanos = startNanos + warmUp.toNanos();
          drained = new CompletableFuture<>();
          if (reportClient != null && !isReportReconnecting) {
            startReport(reportClient);
          }
          startDueOperations();
          if (rate > 0) {
            cancelWhenDrained(
                loop.scheduleWithFixedDelay(
                    this::startDueOperations, 0, TICK_MICROS, TimeUnit.MICROSECONDS));
          }
        });
  }

  /** Stops sending, and completes when no operation is in flight. */
  CompletableFuture<Recorder> stop() {
    return CompletableFuture.completedFuture(null)
        .thenComposeAsync(
            _ -> {
              startDueOperations();
              running = false;
              if (!hasIdleClient()) {
                recorder.unsentCount =
                    (long)
                        (Math.max(0, System.nanoTime() - nextArrivalNanos)
                            / getMeanIntervalNanos());
              }
              cancelWhenDrained(
                  loop.schedule(
                      () -> clients.forEach(Client::close),
                      DRAIN_TIMEOUT_SECONDS,
                      TimeUnit.SECONDS));
              checkDrained();
              return drained;
            },
            loop);
  }

  private void cancelWhenDrained(Future<?> timer) {
    drained.thenRun(() -> timer.cancel(false));
  }

  void recordLatency(OperationClass operation, long intendedStartNanos, boolean isAffected) {
    long now = System.nanoTime();
    if (now - measurementStartNanos >= 0) {
      recorder.getLatencies(operation).recordNanos(now - intendedStartNanos);
      if (operation != OperationClass.REPORT) {
        getInterval(now, isAffected).latencies.recordNanos(now - intendedStartNanos);
      }
    }
  }

  void recordError(OperationClass operation, SqlException error, boolean isAffected) {
    recorder.recordError(operation, error);
    long now = System.nanoTime();
    if (now - measurementStartNanos >= 0) {
      getInterval(now, isAffected).errorCount++;
    }
  }

  private Recorder.Interval getInterval(long nowNanos, boolean isAffected) {
    return Recorder.getInterval(
        isAffected ? recorder.affectedTimeline : recorder.timeline,
        (int) TimeUnit.NANOSECONDS.toSeconds(nowNanos - measurementStartNanos));
  }

  void finishOperation(Client client) {
    busyCount--;
    if (client.equals(reportClient)) {
      startReport(client);
    } else {
      releaseClient(client);
    }
    checkDrained();
  }

  private void startReport(Client client) {
    isReportReconnecting = running && !client.isOpen();
    if (isReportReconnecting) {
      client.reconnect(() -> startReport(client));
    } else if (running) {
      busyCount++;
      client.startOperation(OperationClass.REPORT, System.nanoTime());
    }
  }

  private void checkDrained() {
    if (!running && busyCount == 0) {
      drained.complete(recorder);
    }
  }

  private void releaseClient(Client client) {
    addIdleClient(client);
    startDueOperations();
  }

  private void addIdleClient(Client client) {
    (client.isSpare ? idleSpareClients : idleClients).add(client);
  }

  private boolean hasIdleClient() {
    return !idleClients.isEmpty() || (rate > 0 && !idleSpareClients.isEmpty());
  }

  private void startDueOperations() {
    long now = System.nanoTime();
    boolean closedLoop = rate == 0;
    while (running && hasIdleClient() && (closedLoop || now - nextArrivalNanos >= 0)) {
      Client client = (idleClients.isEmpty() ? idleSpareClients : idleClients).remove();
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
    return 1e9 * options.threadCount() / rate;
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

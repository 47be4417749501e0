package io.kiloshard.bench.run;

import io.kiloshard.bench.check.Audit;
import io.kiloshard.bench.check.IdLog;
import io.kiloshard.bench.check.Ledger;
import io.kiloshard.bench.data.Dataset;
import io.kiloshard.bench.data.Endpoint;
import io.kiloshard.bench.data.Variant;
import io.kiloshard.core.cpu.LoopPinner;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.net.Transport;
import io.kiloshard.pgwire.client.ClientConnector;
import io.netty.channel.EventLoopGroup;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A workload that runs in the background until {@link #finishRun}. */
public final class LoadRun implements AutoCloseable {
  private final RunOptions options;
  private final Variant variant;
  private final CpuMeter cpuMeter;
  private final Audit audit = new Audit();
  private final EventLoopGroup loops;
  private final List<Generator> generators;
  private Map<Audit.Total, Long> initialTotals = Map.of();
  private CompletableFuture<Map<String, Long>> initialCpuMicros = new CompletableFuture<>();
  private long measurementStartNanos;

  public LoadRun(Dataset dataset, RunOptions options) {
    this(dataset, options, new CpuMeter(Map.of()));
  }

  public LoadRun(Dataset dataset, RunOptions options, CpuMeter cpuMeter) {
    this.options = options;
    this.cpuMeter = cpuMeter;
    variant = dataset.getVariant();
    var ledger = new Ledger(dataset);
    if (options.runsReport()) {
      // Computing it later would stall an event loop.
      ledger.getRanking();
    }
    loops = Transport.createEventLoopGroup("generator", options.threadCount());
    loops.forEach(
        loop ->
            LoopPinner.start(loop, options.threadCount() <= RunOptions.getDefaultThreadCount()));
    generators =
        Stream.generate(() -> new Generator(loops.next(), options, ledger, audit))
            .limit(options.threadCount())
            .toList();
  }

  /** Connects all clients and starts the warm-up. */
  public void start() throws SQLException {
    connectClients();
    startPhase(options.rate(), options.warmUp());
  }

  /** Reads the audit's initial totals, and connects all clients without sending operations. */
  public void connectClients() throws SQLException {
    List<Endpoint> endpoints = options.endpoints();
    if (options.audited()) {
      initialTotals = Audit.readTotals(endpoints.getFirst(), variant);
    }
    List<ClientConnector> connectors = endpoints.stream().map(Endpoint::createConnector).toList();
    var connected = new CompletableFuture<?>[generators.size()];
    Arrays.fill(connected, CompletableFuture.completedFuture(null));
    for (int index = 0;
        index < options.connectionCount() + options.spareConnectionCount();
        index++) {
      int spareIndex = index - options.connectionCount();
      boolean isSpare = spareIndex >= 0;
      int generatorIndex =
          isSpare
              ? spareIndex * generators.size() / options.spareConnectionCount()
              : index * generators.size() / options.connectionCount();
      ClientConnector connector = connectors.get(index % connectors.size());
      connected[generatorIndex] =
          connected[generatorIndex].thenCompose(
              _ -> generators.get(generatorIndex).addClient(connector, isSpare));
    }
    if (options.runsReport()) {
      connected[0] =
          connected[0].thenCompose(
              _ -> generators.getFirst().addReportClient(connectors.getFirst()));
    }
    try {
      CompletableFuture.allOf(connected).join();
    } catch (CompletionException e) {
      throw SqlException.from(e);
    }
  }

  /** Starts sending at {@code rate}, or in a closed loop if it is 0. Phases must not overlap. */
  public void startPhase(double rate, Duration warmUp) {
    long startNanos = System.nanoTime();
    measurementStartNanos = startNanos + warmUp.toNanos();
    initialCpuMicros =
        CompletableFuture.supplyAsync(
            cpuMeter::readCpuMicros,
            CompletableFuture.delayedExecutor(warmUp.toNanos(), TimeUnit.NANOSECONDS));
    generators.forEach(generator -> generator.start(startNanos, rate, warmUp));
  }

  /** Stops sending and waits for the operations in flight. */
  public RunRecord stopPhase() {
    double measuredSeconds = (System.nanoTime() - measurementStartNanos) / 1e9;
    var total = new Recorder();
    for (CompletableFuture<Recorder> drained : generators.stream().map(Generator::stop).toList()) {
      total.addAll(drained.join());
    }
    total.cpuMicrosByRole.putAll(cpuMeter.readCpuMicros());
    initialCpuMicros
        .join()
        .forEach((role, micros) -> total.cpuMicrosByRole.merge(role, -micros, Long::sum));
    return new RunRecord(measuredSeconds, total);
  }

  /** Ends the run with the checks that cover all phases, and adds them to {@code lastPhase}. */
  public RunRecord auditRun(RunRecord lastPhase) throws SQLException {
    IdLog.findDuplicate(generators.stream().flatMap(Generator::streamIdLogs).toList())
        .ifPresent(id -> lastPhase.recorder.recordWrongAnswer("ID " + id + " was issued twice"));
    lastPhase.auditEpochMillis = System.currentTimeMillis();
    lastPhase.audit =
        audit.createResult(
            initialTotals,
            options.audited() ? Audit.waitForTotals(options.endpoints(), variant) : Map.of());
    return lastPhase;
  }

  /** Waits for the operations in flight, and audits the end state. */
  public RunReport finishRun() throws SQLException {
    return RunRecord.mergeRecords(List.of(auditRun(stopPhase())));
  }

  @Override
  public void close() {
    Transport.stopEventLoopGroup(loops);
  }
}

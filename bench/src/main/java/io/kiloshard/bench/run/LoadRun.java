package io.kiloshard.bench.run;

import io.kiloshard.bench.check.Audit;
import io.kiloshard.bench.check.Ledger;
import io.kiloshard.bench.data.Dataset;
import io.kiloshard.bench.data.Endpoint;
import io.kiloshard.core.net.Transport;
import io.netty.channel.EventLoopGroup;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A workload that runs in the background until {@link #finish}. */
public final class LoadRun implements AutoCloseable {
  private final RunOptions options;
  private final Audit audit = new Audit();
  private final EventLoopGroup loops;
  private final List<Generator> generators;
  private Map<Audit.Total, Long> initialTotals = Map.of();
  private long startNanos;

  public LoadRun(Dataset dataset, RunOptions options) {
    this.options = options;
    var ledger = new Ledger(dataset);
    loops = Transport.createEventLoopGroup("generator", options.threadCount());
    generators =
        Stream.generate(() -> new Generator(loops.next(), options, ledger, audit))
            .limit(options.threadCount())
            .toList();
  }

  /** Connects all clients and starts the warm-up. */
  public void start() throws SQLException {
    List<Endpoint> endpoints = options.endpoints();
    if (options.audited()) {
      initialTotals = Audit.readTotals(endpoints.getFirst());
    }
    var connected = new CompletableFuture<?>[generators.size()];
    Arrays.fill(connected, CompletableFuture.completedFuture(null));
    for (int index = 0; index < options.connectionCount(); index++) {
      int generatorIndex = index * generators.size() / options.connectionCount();
      Endpoint endpoint = endpoints.get(index % endpoints.size());
      connected[generatorIndex] =
          connected[generatorIndex].thenCompose(
              _ -> generators.get(generatorIndex).addClient(endpoint));
    }
    CompletableFuture.allOf(connected).join();
    startNanos = System.nanoTime();
    generators.forEach(generator -> generator.start(startNanos));
  }

  /** Waits for the operations in flight, and audits the end state. */
  public RunReport finish() throws SQLException {
    double measuredSeconds = (System.nanoTime() - startNanos - options.warmUp().toNanos()) / 1e9;
    var total = new Recorder();
    for (CompletableFuture<Recorder> drained : generators.stream().map(Generator::stop).toList()) {
      total.addAll(drained.join());
    }
    if (options.audited()) {
      audit
          .findViolations(initialTotals, Audit.readTotals(options.endpoints().getFirst()))
          .forEach(total::recordWrongAnswer);
    }
    return RunReport.create(total, measuredSeconds);
  }

  @Override
  public void close() {
    Transport.stopEventLoopGroup(loops);
  }
}

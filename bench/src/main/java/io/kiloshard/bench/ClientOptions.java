package io.kiloshard.bench;

import io.kiloshard.bench.data.Dataset;
import io.kiloshard.bench.data.Variant;
import io.kiloshard.bench.run.CpuMeter;
import io.kiloshard.bench.run.LoadRun;
import io.kiloshard.bench.run.OperationClass;
import io.kiloshard.bench.run.RunOptions;
import io.kiloshard.core.routing.BucketSet;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that generates load. */
final class ClientOptions {
  @Mixin private EndpointOptions target;

  @Option(
      names = "--connections",
      defaultValue = "64",
      description = "Client connections (default ${DEFAULT-VALUE}).")
  private int connectionCount;

  @Option(
      names = "--spare-connections",
      description = "Further connections, which an open loop uses only while all others are busy.")
  private int spareConnectionCount;

  @Option(names = "--threads", description = "Generator threads (default ${DEFAULT-VALUE}).")
  private int threadCount = RunOptions.getDefaultThreadCount();

  @Option(
      names = "--warm-up",
      defaultValue = "30",
      description = "Seconds before measuring (default ${DEFAULT-VALUE}).")
  private int warmUpSeconds;

  @Option(
      names = "--duration",
      defaultValue = "60",
      description = "Measured seconds (default ${DEFAULT-VALUE}).")
  private int durationSeconds;

  @Option(names = "--simple-protocol", description = "Send statements with inlined literals.")
  private boolean simpleProtocol;

  @Option(
      names = "--process",
      split = ",",
      paramLabel = "PID=ROLE",
      description = "Count the CPU time of a local process and its children toward ROLE.")
  private Map<Long, String> roleByPid = new HashMap<>();

  @Option(
      names = "--affected-buckets",
      split = ",",
      paramLabel = "BUCKET",
      description = "Report the operations that need these buckets in a separate timeline.")
  private int[] affectedBuckets = {};

  LoadRun createRun(
      Dataset dataset,
      double rate,
      Map<OperationClass, Double> mix,
      boolean audited,
      boolean runsReport) {
    if (dataset.getVariant() == Variant.SMALL_POOL && connectionCount != Variant.SMALL_POOL_SIZE) {
      throw new IllegalArgumentException(
          "variant small-pool has %d connections, but --connections is %d"
              .formatted(Variant.SMALL_POOL_SIZE, connectionCount));
    }
    var options =
        new RunOptions(
            target.getEndpoints(),
            connectionCount,
            spareConnectionCount,
            threadCount,
            rate,
            getWarmUp(),
            mix,
            simpleProtocol,
            audited,
            runsReport,
            BucketSet.of(affectedBuckets));
    return new LoadRun(dataset, options, new CpuMeter(roleByPid));
  }

  Duration getWarmUp() {
    return Duration.ofSeconds(warmUpSeconds);
  }

  Duration getDuration() {
    return Duration.ofSeconds(durationSeconds);
  }
}

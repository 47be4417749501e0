package io.kiloshard.bench;

import io.kiloshard.bench.data.Dataset;
import io.kiloshard.bench.data.LoadPart;
import io.kiloshard.bench.data.Loader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

@Command(name = "load", description = "Create and fill the workload's tables.")
final class LoadCommand implements Callable<Integer> {
  @Mixin private EndpointOptions target;
  @Mixin private DatasetOptions data;
  @Mixin private OutputOptions output;

  @Option(
      names = "--connections",
      defaultValue = "8",
      description = "Concurrent COPY streams (default ${DEFAULT-VALUE}).")
  private int connectionCount;

  @Option(names = "--replace", description = "Drop existing tables of these names.")
  private boolean replace;

  @Option(
      names = "--steps",
      split = ",",
      paramLabel = "STEP",
      description = "The steps to run, in this order (default ${COMPLETION-CANDIDATES}).")
  private List<Loader.Step> steps = List.of(Loader.Step.values());

  @Option(
      names = "--part",
      paramLabel = "NUMBER/COUNT",
      converter = PartConverter.class,
      description = "With --steps rows, copy only this part of the rows, from 1/COUNT.")
  private LoadPart part = LoadPart.WHOLE;

  @Option(
      names = "--modulo-shards",
      description =
          "Treat each URL as one shard of a peer that routes by key modulo the URL count.")
  private boolean moduloShards;

  @Option(names = "--escrow", description = "On Kiloshard, declare stock.quantity with escrow.")
  private boolean usesEscrow;

  static final class PartConverter implements ITypeConverter<LoadPart> {
    @Override
    public LoadPart convert(String text) {
      try {
        return LoadPart.parse(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  @Override
  public Integer call() throws Exception {
    Dataset dataset = data.createDataset();
    var loader = new Loader(target.getEndpoints(), dataset, connectionCount);
    if (part.count() > 1 && !steps.equals(List.of(Loader.Step.ROWS))) {
      throw new IllegalArgumentException(
          "--part needs --steps rows; run the other steps once, without --part");
    }
    if (moduloShards && !steps.equals(List.of(Loader.Step.values()))) {
      throw new IllegalArgumentException("--modulo-shards cannot be combined with --steps");
    }
    if (steps.contains(Loader.Step.TABLES) && !replace && loader.hasExistingTables()) {
      throw new IllegalStateException(
          "one of the tables " + Loader.TABLE_NAMES + " already exists; pass --replace to drop it");
    }
    long startNanos = System.nanoTime();
    var secondsByStep = new LinkedHashMap<String, Double>();
    if (moduloShards) {
      loader.loadModuloShards();
    } else {
      for (Loader.Step step : steps) {
        long stepStartNanos = System.nanoTime();
        loader.runStep(step, part);
        secondsByStep.put(step.toString(), (System.nanoTime() - stepStartNanos) / 1e9);
      }
      if (usesEscrow && steps.contains(Loader.Step.VACUUM)) {
        loader.declareEscrow();
      }
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    String stepTimes =
        secondsByStep.entrySet().stream()
            .map(step -> String.format(Locale.ROOT, "; %s %.1f s", step.getKey(), step.getValue()))
            .collect(Collectors.joining());
    secondsByStep.put("seconds", seconds);
    output.printResult(
        secondsByStep,
        "Loaded %,d orders in %.1f s%s%n"
            .formatted(
                moduloShards ? dataset.getOrderCount() : loader.getCopiedOrderCount(),
                seconds,
                stepTimes));
    return ExitCode.OK;
  }
}

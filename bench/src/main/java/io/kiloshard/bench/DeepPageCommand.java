package io.kiloshard.bench;

import io.kiloshard.bench.check.DeepPage;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "deep-page", description = "Time and check one page far into a merchant's orders.")
final class DeepPageCommand implements Callable<Integer> {
  private static final int REPEAT_COUNT = 11;

  record Report(DeepPage.Timing offset, DeepPage.Timing keyset, List<String> plan) {}

  @Mixin private EndpointOptions target;
  @Mixin private DatasetOptions data;
  @Mixin private OutputOptions output;

  @Option(
      names = "--page",
      defaultValue = "5000",
      description = "Page number (default ${DEFAULT-VALUE}).")
  private int pageNumber;

  @Option(
      names = "--merchant",
      defaultValue = "1",
      description = "Merchant ID (default ${DEFAULT-VALUE}, the largest).")
  private int merchantId;

  @Option(names = "--explain", description = "Also print EXPLAIN ANALYZE of the OFFSET query.")
  private boolean explain;

  @Override
  public Integer call() throws SQLException {
    try (Connection connection = target.getEndpoints().getFirst().openConnection()) {
      var page = new DeepPage(connection, data.createDataset(), merchantId, pageNumber);
      var report =
          new Report(
              page.measureOffsetQuery(REPEAT_COUNT),
              page.measureKeysetQuery(REPEAT_COUNT),
              explain ? page.explainOffsetQuery() : List.of());
      output.printResult(
          report,
          formatTiming("OFFSET", report.offset)
              + formatTiming("keyset", report.keyset)
              + report.plan.stream().map(line -> line + "\n").collect(Collectors.joining()));
      return ExitCode.OK;
    }
  }

  private String formatTiming(String method, DeepPage.Timing timing) {
    return "Page %,d by %s: median %.1f ms, range %.1f to %.1f ms%n"
        .formatted(
            pageNumber, method, timing.medianMillis(), timing.minMillis(), timing.maxMillis());
  }
}

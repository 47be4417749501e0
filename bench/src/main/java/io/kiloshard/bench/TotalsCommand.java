package io.kiloshard.bench;

import io.kiloshard.bench.check.Audit;
import io.kiloshard.bench.check.Audit.Total;
import io.kiloshard.core.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "totals", description = "Save the table totals for the audit of 'bench merge'.")
final class TotalsCommand implements Callable<Integer> {
  @Mixin private EndpointOptions target;
  @Mixin private DatasetOptions data;

  @Parameters(paramLabel = "FILE")
  private Path file;

  record TotalsFile(Map<Total, Long> totals) {}

  static Map<Total, Long> readTotals(Path file) throws IOException {
    return Json.decode(Files.readAllBytes(file), TotalsFile.class).totals();
  }

  @Override
  public Integer call() throws SQLException, IOException {
    var totals = Audit.waitForTotals(target.getEndpoints(), data.createDataset().getVariant());
    Files.write(file, Json.encode(new TotalsFile(totals)));
    return ExitCode.OK;
  }
}

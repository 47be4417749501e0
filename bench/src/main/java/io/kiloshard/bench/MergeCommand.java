package io.kiloshard.bench;

import io.kiloshard.bench.run.RunRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "merge", description = "Combine and audit the records of concurrent generators.")
final class MergeCommand implements Callable<Integer> {
  @Mixin private OutputOptions output;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "Written by 'bench run --record'.")
  private List<Path> recordFiles;

  @ArgGroup(exclusive = false)
  private @Nullable TotalsFiles totals;

  /** The totals for runs with {@code --skip-audit}, written by {@code bench totals}. */
  static final class TotalsFiles {
    @Option(names = "--before", required = true, description = "The totals before the runs.")
    private Path beforeFile;

    @Option(names = "--after", required = true, description = "The totals after the runs.")
    private Path afterFile;
  }

  @Override
  public Integer call() throws IOException {
    var records = new ArrayList<RunRecord>();
    for (Path file : recordFiles) {
      RunRecord record = RunRecord.readFile(file);
      if (totals != null) {
        record.setTotals(
            TotalsCommand.readTotals(totals.beforeFile),
            TotalsCommand.readTotals(totals.afterFile));
      }
      records.add(record);
    }
    return output.printReport(RunRecord.mergeRecords(records));
  }
}

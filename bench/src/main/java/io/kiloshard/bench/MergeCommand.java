package io.kiloshard.bench;

import io.kiloshard.bench.run.RunRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "merge", description = "Combine and audit the records of concurrent generators.")
final class MergeCommand implements Callable<Integer> {
  @Mixin private OutputOptions output;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "Written by 'bench run --record'.")
  private List<Path> recordFiles;

  @Override
  public Integer call() throws IOException {
    var records = new ArrayList<RunRecord>();
    for (Path file : recordFiles) {
      records.add(RunRecord.readFile(file));
    }
    return output.printReport(RunRecord.mergeRecords(records));
  }
}

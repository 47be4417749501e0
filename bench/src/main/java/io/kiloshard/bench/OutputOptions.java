package io.kiloshard.bench;

import io.kiloshard.bench.run.RunReport;
import io.kiloshard.core.json.Json;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints results as text or JSON. */
final class OutputOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(names = "--json", description = "Print the results as JSON.")
  private boolean json;

  void printResult(Object result, String text) {
    PrintWriter output = command.commandLine().getOut();
    output.print(json ? new String(Json.encode(result), StandardCharsets.UTF_8) + "\n" : text);
    output.flush();
  }

  /** Returns the exit code. */
  int printReport(RunReport report) {
    printResult(report, report.formatTable());
    return report.isSuccessful() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  void printProgress(String line) {
    command.commandLine().getErr().println(line);
  }
}

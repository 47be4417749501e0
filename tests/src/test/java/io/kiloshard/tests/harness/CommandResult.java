package io.kiloshard.tests.harness;

import io.kiloshard.cli.command.KiloshardCommand;
import java.io.PrintWriter;
import java.io.StringWriter;

/** The outcome of one {@code kiloshard} command. */
public record CommandResult(int exitCode, String output, String errorOutput) {
  /** Runs the command line in this JVM. The nodes that it starts are separate processes. */
  public static CommandResult executeCommand(String... arguments) {
    var output = new StringWriter();
    var errorOutput = new StringWriter();
    int exitCode =
        KiloshardCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errorOutput))
            .execute(arguments);
    return new CommandResult(exitCode, output.toString(), errorOutput.toString());
  }
}

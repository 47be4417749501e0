package io.kiloshard.tests.harness;

import io.kiloshard.cli.Main;
import io.kiloshard.cli.command.KiloshardCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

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

  /** Starts the command line in its own JVM, which a test can pause or kill. */
  public static Process startProcess(String... arguments) throws IOException {
    return startProcess(Map.of(), arguments);
  }

  /** Adds {@code environment} to the variables of this JVM. */
  public static Process startProcess(Map<String, String> environment, String... arguments)
      throws IOException {
    var command =
        new ArrayList<>(
            List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(List.of(arguments));
    var builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    return builder.start();
  }
}

package io.kiloshard.cli.command;

import io.kiloshard.bench.BenchCommand;
import io.kiloshard.core.error.SqlException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.sql.SQLException;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ScopeType;

/** The root command and its error reporting. */
@Command(
    name = "kiloshard",
    description = "Makes many PostgreSQL servers act as one database.",
    mixinStandardHelpOptions = true,
    versionProvider = KiloshardCommand.class,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    subcommands = {
      DemoCommand.class,
      UpCommand.class,
      DownCommand.class,
      RestartCommand.class,
      UpgradePostgresqlCommand.class,
      StatusCommand.class,
      ShardCommand.class,
      RebalanceCommand.class,
      BucketCommand.class,
      MovesCommand.class,
      PlacementCommand.class,
      BackupCommand.class,
      NodeCommand.class,
      QueryCommand.class,
      IndexCommand.class,
      MetadataCommand.class,
      LocaleCommand.class,
      ImportCommand.class,
      RunCommand.class,
      BenchCommand.class,
      SuperviseCommand.class,
    })
public final class KiloshardCommand implements CommandLine.IVersionProvider {
  public static CommandLine createCommandLine() {
    var root = new CommandLine(new KiloshardCommand());
    Objects.requireNonNull(root.getSubcommands().get("bench")).addSubcommand(new VerifyCommand());
    return root.setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler((error, commandLine, _) -> reportError(error, commandLine));
  }

  @Override
  public String[] getVersion() {
    return new String[] {"kiloshard " + getClass().getPackage().getImplementationVersion()};
  }

  /** Prints a stack trace only for exception types that indicate a defect. */
  private static int reportError(Exception error, CommandLine commandLine) {
    switch (error) {
      case ExecutionException _ when error.getCause() instanceof Exception cause ->
          reportError(cause, commandLine);
      case IOException _,
          UncheckedIOException _,
          SqlException _,
          SQLException _,
          IllegalArgumentException _,
          IllegalStateException _ ->
          commandLine.getErr().println("error: " + joinCauseMessages(error));
      default -> error.printStackTrace(commandLine.getErr());
    }
    commandLine.getErr().flush();
    return ExitCode.SOFTWARE;
  }

  private static String joinCauseMessages(Throwable error) {
    Throwable cause = error.getCause();
    // The message of a FileSystemException is often only the path.
    String message =
        error.getMessage() == null || error instanceof FileSystemException
            ? error.toString()
            : error.getMessage();
    if (cause == null) {
      return message;
    }
    String causeMessage = joinCauseMessages(cause);
    if (message.equals(cause.toString())) {
      return causeMessage;
    }
    return message.contains(causeMessage) ? message : message + ": " + causeMessage;
  }
}

package io.kiloshard.cli;

import io.kiloshard.cli.command.KiloshardCommand;

/** The entry point of {@code bin/kiloshard}. */
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(KiloshardCommand.createCommandLine().execute(arguments));
  }
}

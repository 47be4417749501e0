package io.kiloshard.cli.command;

import picocli.CommandLine.Command;

@Command(
    name = "locale",
    description = "Change the database's locale.",
    subcommands = LocaleSetCommand.class)
final class LocaleCommand {}

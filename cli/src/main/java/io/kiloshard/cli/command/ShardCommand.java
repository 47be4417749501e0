package io.kiloshard.cli.command;

import picocli.CommandLine.Command;

@Command(
    name = "shard",
    description = "Add, remove or maintain shards.",
    subcommands = {
      ShardAddCommand.class,
      ShardRemoveCommand.class,
      ShardAddStandbyCommand.class,
      ShardRemoveStandbyCommand.class,
      ShardSwitchoverCommand.class,
    })
final class ShardCommand {}

package io.kiloshard.bench;

import picocli.CommandLine.Command;

/** The benchmark commands, which are plain clients of any PostgreSQL endpoint. */
@Command(
    name = "bench",
    description = "Load, run and check the order workload.",
    subcommands = {
      LoadCommand.class,
      RunCommand.class,
      ScoreCommand.class,
      IdsCommand.class,
      DeepPageCommand.class,
      StreamCommand.class,
      TotalsCommand.class,
      MergeCommand.class
    })
public final class BenchCommand {}

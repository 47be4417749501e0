package io.kiloshard.cli.command;

import io.kiloshard.cli.local.NodeProbe;
import io.kiloshard.core.catalog.IndexVerification;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.RpcSecurity;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "index", description = "Check global indexes.")
final class IndexCommand {
  private static final Duration TIMEOUT = Duration.ofDays(7);

  @Command(
      name = "verify",
      description = "Compare a global index with its table. Traffic may continue.")
  int verifyIndex(
      @Parameters(paramLabel = "NAME", description = "The index, with or without its schema.")
          String indexName,
      @Mixin ClusterOptions options)
      throws IOException {
    ClusterConfig config = options.readConfig();
    List<NodeConfig> proxies = new ArrayList<>(config.getNodes(Role.PROXY));
    proxies.removeAll(NodeProbe.findUnreadyNodes(config, List.copyOf(proxies)));
    if (proxies.isEmpty()) {
      throw new IOException("no proxy is ready");
    }
    IndexVerification.Report report;
    try (var client = new ControlClient(RpcSecurity.from(config))) {
      report =
          client.call(
              proxies.getFirst().getRpcAddress(),
              IndexVerification.METHOD,
              new IndexVerification(indexName),
              IndexVerification.Report.class,
              TIMEOUT);
    }
    PrintWriter output = options.getOutput();
    TextTable.printTable(output, List.of("DIFFERING ENTRY"), report.samples(), List::of);
    output.printf(
        "%s is %s: %d rows, %d entries, %d rows without an entry, %d entries without a row%n",
        indexName,
        report.isConsistent() ? "consistent" : "inconsistent",
        report.rowCount(),
        report.entryCount(),
        report.missingEntryCount(),
        report.orphanedEntryCount());
    return report.isConsistent() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}

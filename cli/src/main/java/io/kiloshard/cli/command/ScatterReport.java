package io.kiloshard.cli.command;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.proxy.frontend.ScatteredStatement;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The part of {@code status} that names the most expensive scattered statements. */
final class ScatterReport {
  private static final int MAX_STATEMENT_COUNT = 5;
  private static final int MAX_PRINTED_CHARACTERS = 160;

  private ScatterReport() {}

  /** Leaves out the proxies that do not answer, which the list of nodes shows. */
  static List<ScatteredStatement> fetchStatements(ClusterConfig config, List<NodeConfig> proxies) {
    return NodeCalls.collectReplies(
            config, proxies, ScatteredStatement.LIST_METHOD, ScatteredStatement.Listing.class)
        .stream()
        .flatMap(listing -> listing.statements().stream())
        .toList();
  }

  static List<ScatteredStatement> selectStatements(
      List<ScatteredStatement> first, List<ScatteredStatement> second) {
    return ScatteredStatement.selectTop(
        Stream.concat(first.stream(), second.stream()), MAX_STATEMENT_COUNT);
  }

  static void printStatements(PrintWriter output, List<ScatteredStatement> statements) {
    TextTable.printTable(
        output,
        List.of("SHARD SECONDS", "SCATTERED STATEMENT", "INDEX THAT WOULD ROUTE IT"),
        statements,
        entry ->
            List.of(
                Math.round(entry.shardSeconds()),
                ("%." + MAX_PRINTED_CHARACTERS + "s").formatted(entry.statement()),
                Objects.toString(entry.suggestedIndex(), "-")));
  }
}

package io.kiloshard.cli.command;

import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.cli.node.LocaleConversion;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.DatabaseLocale;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.metadata.MetadataStore;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "set",
    description =
        "Copy every shard's database into a new locale, by default the configured one. Clients are disconnected meanwhile.")
final class LocaleSetCommand implements Callable<Integer> {
  private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Mixin ClusterOptions options;

  @Mixin LocaleOptions localeOptions;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    LocalCluster cluster = options.openCluster();
    ClusterConfig config = cluster.getConfig();
    DatabaseLocale locale = selectLocale(config);
    List<NodeConfig> localNodes = cluster.getLocalNodes();
    cluster.stopNodes(selectNodes(localNodes, Set.of(Role.PROXY)));
    try {
      // Controllers elect the primaries, and agents resolve the prepared transactions.
      cluster.startNodes(selectNodes(localNodes, EnumSet.complementOf(EnumSet.of(Role.PROXY))));
      waitForShards(config, locale);
      cluster.stopNodes(selectNodes(localNodes, Set.of(Role.CONTROLLER, Role.AGENT)));
      changeLocale(cluster, locale);
    } catch (IOException | SQLException | RuntimeException e) {
      cluster.startNodes(localNodes);
      try {
        // After a refusal the cluster serves again. After other failures it may not.
        cluster.waitForNodes(localNodes, SETTLE_TIMEOUT, _ -> {});
      } catch (IOException startFailure) {
        e.addSuppressed(startFailure);
      }
      throw e;
    }
    cluster.startNodes(localNodes);
    cluster.waitUntilReady(localNodes, _ -> {});
    options.getOutput().println(locale);
    return ExitCode.OK;
  }

  private DatabaseLocale selectLocale(ClusterConfig config) {
    Optional<DatabaseLocale> requested = localeOptions.findLocale();
    if (requested.isPresent() && options.configFile != null) {
      throw new IllegalArgumentException(
          "locale options do not modify a --config file; edit its section 'locale' instead");
    }
    return requested
        .or(() -> Optional.ofNullable(config.locale()))
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "neither an option nor the configuration names a locale"));
  }

  private void changeLocale(LocalCluster cluster, DatabaseLocale locale)
      throws IOException, SQLException {
    List<LocaleConversion> conversions = listConversions(cluster.getConfig(), locale);
    try (var progress = new ProgressBar(options.getProgressOutput(), "Copying")) {
      LocaleConversion.copyDatabases(
          conversions, count -> progress.updateProgress(count, conversions.size(), "shards"));
    }
    // The commit point: from here on, agents serve only the shards that have the new locale.
    if (options.configFile == null) {
      cluster.updateConfig(cluster.getConfig().withLocale(locale));
    }
    for (LocaleConversion conversion : conversions) {
      conversion.replaceDatabase();
    }
  }

  private static void waitForShards(ClusterConfig config, DatabaseLocale locale)
      throws IOException, SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        for (LocaleConversion conversion : listConversions(config, locale)) {
          conversion.checkSettled();
        }
        return;
      } catch (SQLException | SqlException e) {
        if (System.nanoTime() - startNanos > SETTLE_TIMEOUT.toNanos()) {
          throw e;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private static List<LocaleConversion> listConversions(ClusterConfig config, DatabaseLocale locale)
      throws IOException {
    try (MetadataStore store = MetadataStore.connect(config)) {
      return store
          .readRoutingTable()
          .orElseThrow(() -> new IOException("the cluster has never started"))
          .shards()
          .stream()
          .map(shard -> new LocaleConversion(config, shard.getPrimaryNode(), locale))
          .toList();
    }
  }

  private static List<NodeConfig> selectNodes(List<NodeConfig> nodes, Set<Role> roles) {
    return nodes.stream().filter(node -> roles.contains(node.role())).toList();
  }
}

package io.kiloshard.cli.command;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.proxy.activity.SessionActivity;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "query", description = "List or cancel the statements of all proxies.")
final class QueryCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final String ROW_FORMAT = "%-10s %-10s %-12s %-21s %-16s %-19s %8s  %s%n";

  @Command(name = "list", description = "List the sessions that are active or in a transaction.")
  int listQueries(
      @Option(names = "--all", description = "Include idle sessions.") boolean includesIdle,
      @Mixin ClusterOptions options)
      throws IOException {
    ClusterConfig config = options.readConfig();
    int exitCode = ExitCode.OK;
    options
        .getOutput()
        .printf(
            ROW_FORMAT,
            "PID",
            "PROXY",
            "USER",
            "CLIENT",
            "APPLICATION",
            "STATE",
            "MILLIS",
            "QUERY");
    try (var client = new ControlClient(RpcSecurity.from(config))) {
      for (NodeConfig proxy : NodeCalls.fetchProxyDirectory(config).listProxies()) {
        try {
          client
              .call(
                  proxy.getRpcAddress(),
                  SessionActivity.LIST_METHOD,
                  new Empty(),
                  SessionActivity.Listing.class,
                  TIMEOUT)
              .sessions()
              .stream()
              .filter(session -> includesIdle || !session.state().equals("idle"))
              .sorted(Comparator.comparingLong(SessionActivity::durationMillis).reversed())
              .forEach(session -> printSession(options, proxy, session));
        } catch (SqlException e) {
          options.getProgressOutput().println("error: " + proxy.name() + ": " + e.getMessage());
          exitCode = ExitCode.SOFTWARE;
        }
      }
    }
    return exitCode;
  }

  @Command(name = "cancel", description = "Cancel a session's running statement.")
  void cancelQuery(
      @Parameters(paramLabel = "PID") int processId,
      @Option(
              names = "--terminate",
              description = "Close the connection, which ends its transaction.")
          boolean terminates,
      @Mixin ClusterOptions options)
      throws IOException {
    ClusterConfig config = options.readConfig();
    var request = new SessionActivity.Interruption(List.of(processId), terminates);
    int proxyIndex = SessionActivity.findProxyIndex(processId);
    NodeConfig proxy = NodeCalls.fetchProxyDirectory(config).findProxy(proxyIndex).orElse(null);
    try (var client = new ControlClient(RpcSecurity.from(config))) {
      if (proxy == null
          || !client.call(
              proxy.getRpcAddress(),
              SessionActivity.INTERRUPT_METHOD,
              request,
              Boolean.class,
              TIMEOUT)) {
        throw new IllegalArgumentException("no session has PID " + processId);
      }
    }
  }

  private static void printSession(
      ClusterOptions options, NodeConfig proxy, SessionActivity session) {
    options
        .getOutput()
        .printf(
            ROW_FORMAT,
            session.processId(),
            proxy.name(),
            session.user(),
            NetUtil.toSocketAddressString(session.clientHost(), session.clientPort()),
            session.applicationName(),
            session.state(),
            session.durationMillis(),
            session.query().replaceAll("[\\s\\p{Cc}]+", " "));
  }
}

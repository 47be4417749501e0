package io.kiloshard.agent.standby;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.cpu.ProcessScheduling;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.ShardNode;
import io.kiloshard.core.rpc.Empty;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a standby's backend idle priority until it exits, as the primary's agent does for its own
 * reports. The standby's host acknowledges commits, and has the primaries of other shards. Only
 * that host's agent can do it.
 */
public final class ReportPriority {
  private static final Logger LOG = LoggerFactory.getLogger(ReportPriority.class);
  private static final String METHOD = "standby.lower_priority";
  private static final Duration IDLE_DURATION = Duration.ofMillis(250);
  private static final Duration BOOST_DURATION = Duration.ofMillis(25);

  private record Request(String nodeName, int pid) {}

  private ReportPriority() {}

  public static void install(AgentContext agent) {
    agent
        .getControlMethods()
        .registerMethod(
            METHOD,
            Request.class,
            request -> {
              Thread.ofVirtual().name("report-priority").start(() -> limitProcess(request));
              return new Empty();
            });
  }

  /** Does not block. If the node's agent is down, the backend keeps normal priority. */
  static void requestIdlePriority(ShardRuntime runtime, ShardNode node, int pid) {
    runtime.startThread(
        "report-priority",
        () -> {
          try {
            runtime
                .getAgent()
                .getControlClient()
                .call(
                    node.agentAddress().toSocketAddress(),
                    METHOD,
                    new Request(node.name(), pid),
                    Empty.class);
          } catch (SqlException e) {
            LOG.debug("Cannot lower the priority of a report on {}: {}", node.name(), e.toString());
          }
        });
  }

  private static void limitProcess(Request request) {
    try {
      while (isBackendOfNode(request)) {
        long startCpuNanos = ProcessScheduling.readCpuNanos(request.pid);
        setIdlePriority(request.pid, true);
        Thread.sleep(IDLE_DURATION);
        // A saturated host leaves no idle CPU time, not even for the backend's exit.
        if (isBackendOfNode(request)
            && ProcessScheduling.readCpuNanos(request.pid) - startCpuNanos
                < BOOST_DURATION.toNanos()) {
          setIdlePriority(request.pid, false);
          Thread.sleep(BOOST_DURATION);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void setIdlePriority(int pid, boolean isIdle) {
    ProcessScheduling.setIdlePolicy(pid, isIdle);
    ProcessScheduling.setIdleAutogroup(pid, isIdle);
  }

  /** The ID may be one of another PID namespace. A node's name is its {@code cluster_name}. */
  private static boolean isBackendOfNode(Request request) {
    try {
      return Files.readString(Path.of("/proc/" + request.pid + "/cmdline"), ISO_8859_1)
          .startsWith("postgres: " + request.nodeName + ": ");
    } catch (IOException hasExited) {
      return false;
    }
  }
}

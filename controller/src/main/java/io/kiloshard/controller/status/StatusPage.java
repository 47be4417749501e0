package io.kiloshard.controller.status;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.controller.state.AgentClient;
import io.kiloshard.controller.state.ClusterState;
import io.kiloshard.core.health.SlowMachines;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.metrics.MetricsServer;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.stream.SlotStatus;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The read-only status page, its JSON sources and the controller's gauges. */
public final class StatusPage {
  private StatusPage() {}

  public static void install(
      MetricsServer server, ClusterState state, AgentClient agents, StatusCollector collector) {
    server.addPage("/", "text/html; charset=utf-8", () -> readResource("index.html"));
    server.addPage("/status.js", "text/javascript; charset=utf-8", () -> readResource("status.js"));
    server.addPage("/status.json", "application/json", () -> formatJson(collector.collectStatus()));
    server.addPage(
        "/load.json",
        "application/json",
        () -> formatJson(state.getCachedTable().map(agents::fetchLoad).orElse(Map.of())));
    Gauge.builder(
            "kiloshard.routing.version",
            () -> state.getCachedTable().map(RoutingTable::version).orElse(0L))
        .register(server.getRegistry());
    Gauge.builder(
            "kiloshard.moves.pending.buckets", () -> state.getCachedPlan().targetsByBucket().size())
        .register(server.getRegistry());
    Gauge.builder(
            "kiloshard.slot.max.lag.seconds",
            () ->
                streamSlots(state)
                    .filter(slot -> slot.lossReason() == null)
                    .mapToDouble(slot -> Objects.requireNonNullElse(slot.lagMicros(), 0L) / 1e6)
                    .max()
                    .orElse(0))
        .register(server.getRegistry());
    Gauge.builder(
            "kiloshard.slots.lost",
            () -> streamSlots(state).filter(slot -> slot.lossReason() != null).count())
        .register(server.getRegistry());
    MultiGauge slowMachines =
        MultiGauge.builder("kiloshard.slow.machine").register(server.getRegistry());
    state.watchSlowMachines(machines -> slowMachines.register(createRows(machines)));
  }

  private static Stream<SlotStatus> streamSlots(ClusterState state) {
    return state.getCachedSlots().describeSlots(System.currentTimeMillis()).stream();
  }

  private static List<MultiGauge.Row<?>> createRows(SlowMachines machines) {
    return machines.reasonsByAgent().entrySet().stream()
        .<MultiGauge.Row<?>>map(
            machine ->
                MultiGauge.Row.of(
                    Tags.of(
                        "agent",
                        machine.getKey(),
                        "reason",
                        machine.getValue().slowness().toString()),
                    1))
        .toList();
  }

  private static String formatJson(Object value) {
    return new String(Json.encode(value), UTF_8);
  }

  private static String readResource(String name) {
    try (InputStream input = StatusPage.class.getResourceAsStream("/status/" + name)) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

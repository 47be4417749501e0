package io.kiloshard.tests.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.debezium.engine.ChangeEvent;
import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.tests.harness.TestCluster;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.Consumer;

/** Runs Debezium's PostgreSQL connector in this JVM. */
final class DebeziumEngines {
  private DebeziumEngines() {}

  /** Keeps its offsets in {@code directory}, and adds a fatal error to {@code problems}. */
  static AutoCloseable startEngine(
      TestCluster cluster,
      int proxyIndex,
      Path directory,
      List<String> problems,
      Consumer<JsonNode> eventSink) {
    URI url = URI.create(cluster.getUrls().get(proxyIndex));
    var properties = new Properties();
    properties.putAll(
        Map.of(
            "name",
            "ledger",
            "connector.class",
            "io.debezium.connector.postgresql.PostgresConnector",
            "plugin.name",
            "pgoutput",
            "topic.prefix",
            "shop",
            "database.hostname",
            url.getHost(),
            "database.port",
            Integer.toString(url.getPort()),
            "database.user",
            cluster.getUser().name(),
            "database.password",
            cluster.getUser().password(),
            "database.dbname",
            ClusterConfig.DATABASE_NAME,
            "offset.storage.file.filename",
            directory.resolve("offsets").toString()));
    properties.setProperty("converter.schemas.enable", "false");
    properties.setProperty("offset.flush.interval.ms", "0");
    DebeziumEngine<ChangeEvent<String, String>> engine =
        DebeziumEngine.create(Json.class)
            .using(properties)
            .using(
                (isSuccess, message, error) ->
                    problems.addAll(isSuccess ? List.of() : List.of(message + error)))
            .notifying(
                event ->
                    eventSink.accept(
                        io.kiloshard.core.json.Json.decode(
                            event.value().getBytes(UTF_8), JsonNode.class)))
            .build();
    Thread thread = Thread.ofPlatform().start(engine);
    return () -> {
      if (thread.isAlive()) {
        engine.close();
      }
      thread.join();
    };
  }
}

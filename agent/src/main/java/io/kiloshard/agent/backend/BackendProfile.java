package io.kiloshard.agent.backend;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.protocol.StatementCodec;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The role, settings and recent statements of a backend, which another shard can prepare for. */
public record BackendProfile(
    String user, Map<String, String> settings, List<ShardStatement> statements) {
  @JsonCreator
  static BackendProfile parseProfile(
      @JsonProperty("user") String user,
      @JsonProperty("settings") Map<String, String> settings,
      @JsonProperty("statements") List<byte[]> statements) {
    return new BackendProfile(
        user, settings, statements.stream().map(StatementCodec::parseStatement).toList());
  }

  @JsonValue
  Map<String, Object> serializeProfile() {
    return Map.of(
        "user",
        user,
        "settings",
        settings,
        "statements",
        statements.stream().map(StatementCodec::serializeStatement).toList());
  }

  /**
   * Parses each statement, oldest first, which loads the backend's catalog caches and evaluates
   * nothing. Errors are ignored, because a client's statement will report them.
   */
  CompletableFuture<?> warmBackend(Backend backend) {
    CompletableFuture<?> steps = backend.applySettings(new SessionSettings(user, settings));
    for (ShardStatement statement : statements.reversed()) {
      var preparation = new Command(statement);
      preparation.describeOnly = true;
      steps = steps.thenCompose(_ -> backend.runExchange(List.of(preparation)));
    }
    return steps.exceptionally(_ -> null);
  }
}

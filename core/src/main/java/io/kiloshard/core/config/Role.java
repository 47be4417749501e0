package io.kiloshard.core.config;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The kind of process that a node runs. */
public enum Role {
  PROXY(6432, 7410),
  AGENT(0, 7420),
  SHARD(5432, 0),
  ID_SERVER(0, 7430),
  CONTROLLER(0, 7440),
  METADATA(2181, 7450);

  final int defaultPort;
  final int defaultRpcPort;

  Role(int defaultPort, int defaultRpcPort) {
    this.defaultPort = defaultPort;
    this.defaultRpcPort = defaultRpcPort;
  }

  /** Returns the name used in configuration and on the command line, such as "id-server". */
  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}

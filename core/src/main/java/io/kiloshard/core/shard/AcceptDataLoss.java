package io.kiloshard.core.shard;

/** Asks an agent to serve a shard although its disk lacks acknowledged commits. */
public record AcceptDataLoss(String nodeName) {
  public static final String METHOD = "shard.accept_data_loss";
}

package io.kiloshard.core.shard;

/**
 * Asks an agent to activate a shard although its disk lacks acknowledged commits. The shard rejects
 * client statements until a proxy has run {@link #REPAIR_METHOD}.
 */
public record AcceptDataLoss(String nodeName) {
  public static final String METHOD = "shard.accept_data_loss";

  /** Repairs reference tables and global indexes. Idempotent; request and reply are empty. */
  public static final String REPAIR_METHOD = "catalog.repair_data_loss";
}

package io.kiloshard.core.shard;

import java.util.List;

/**
 * Asks an agent to activate a shard although its disk lacks acknowledged commits. The shard rejects
 * client statements until a proxy has run {@link #REPAIR_METHOD}.
 *
 * @param acceptedDropVersion the last catalog version whose replay may drop values of the node
 */
public record AcceptDataLoss(String nodeName, long acceptedDropVersion) {
  public static final String METHOD = "shard.accept_data_loss";

  /** Repairs reference tables, sequences and global indexes. Idempotent; it takes this request. */
  public static final String REPAIR_METHOD = "catalog.repair_data_loss";

  public AcceptDataLoss(String nodeName) {
    this(nodeName, 0);
  }

  /** The inconsistencies that remain after the repair, and that only an operator can resolve. */
  public record RepairReply(List<String> warnings) {}
}

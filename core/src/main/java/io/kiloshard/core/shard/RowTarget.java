package io.kiloshard.core.shard;

import io.kiloshard.core.catalog.TableName;
import java.util.List;

/**
 * The only row that a statement can lock exclusively, named by the values of a unique index.
 *
 * @param keyValues one for each column of the index
 */
public record RowTarget(TableName table, String indexName, List<KeyOperand> keyValues) {
  /** The value that a key column of the type {@code columnTypeOid} must equal. */
  public record KeyOperand(int columnTypeOid, Operand value) {}

  /** A value that the agent knows without evaluating an expression. */
  public sealed interface Operand {}

  /** A literal in text format. */
  public record Constant(String text) implements Operand {}

  /** The statement's parameter at the zero-based {@code index}. */
  public record Parameter(int index) implements Operand {}
}

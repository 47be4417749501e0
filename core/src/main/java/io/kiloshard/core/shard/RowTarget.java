package io.kiloshard.core.shard;

import io.kiloshard.core.catalog.TableName;
import java.util.List;

/**
 * The only row that a statement can lock exclusively, named by the values of a unique index. With
 * {@link #NO_INDEX}, it stands for the rows of a condition.
 *
 * @param keyValues one for each column of the index, or the condition and its parameters
 * @param increments empty unless the statement does nothing but assign each of these terms to its
 *     escrow column, if all {@code guards} hold
 */
public record RowTarget(
    TableName table,
    String indexName,
    List<KeyOperand> keyValues,
    List<Term> increments,
    List<Guard> guards) {
  public static final String NO_INDEX = "";

  /** The value of an escrow column, plus or minus {@code amount}. */
  public record Term(String column, boolean subtracts, Operand amount) {}

  /** Requires that {@code term} is greater than {@code limit} if {@code isLower}, and else less. */
  public record Guard(Term term, boolean isLower, boolean isInclusive, Operand limit) {}

  /** The value that a key column of the type {@code columnTypeOid} must equal. */
  public record KeyOperand(int columnTypeOid, Operand value) {}

  /** A value that the agent knows without evaluating an expression. */
  public sealed interface Operand {}

  /** A literal in text format. */
  public record Constant(String text) implements Operand {}

  /** The statement's parameter at the zero-based {@code index}. */
  public record Parameter(int index) implements Operand {}
}

package io.kiloshard.core.shard;

import io.kiloshard.core.catalog.TableName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The only row that a statement can lock exclusively, named by the values of a unique index. With
 * {@link #NO_INDEX}, it stands for the rows of a condition.
 *
 * @param keyValues one for each column of the index, or the condition and its parameters
 * @param increments empty unless the statement does nothing but assign each of these terms to its
 *     escrow column, if all {@code guards} hold
 * @param lockQuery null if only the statement itself can tell whether it waits
 * @param escrowCandidates the columns that must be declared with {@code escrow} for the statement
 *     to have increments, or none if no declaration gives it any
 */
public record RowTarget(
    TableName table,
    String indexName,
    List<KeyOperand> keyValues,
    List<Term> increments,
    List<Guard> guards,
    @Nullable LockQuery lockQuery,
    List<String> escrowCandidates) {
  public static final String NO_INDEX = "";

  /**
   * A query without side effects that waits for a row's lock only if the statement does.
   *
   * @param parameterIndexes for each of its parameters, the zero-based index in the statement
   */
  public record LockQuery(String sql, List<Integer> parameterIndexes) {}

  public RowTarget(
      TableName table,
      String indexName,
      List<KeyOperand> keyValues,
      List<Term> increments,
      List<Guard> guards) {
    this(table, indexName, keyValues, increments, guards, null, List.of());
  }

  public RowTarget withLockQuery(@Nullable LockQuery query) {
    return new RowTarget(table, indexName, keyValues, increments, guards, query, escrowCandidates);
  }

  public RowTarget withEscrowCandidates(List<String> columns) {
    return new RowTarget(table, indexName, keyValues, increments, guards, lockQuery, columns);
  }

  /** The value of an escrow column, plus or minus {@code amount}. */
  public record Term(String column, boolean subtracts, Operand amount) {}

  /** Requires that {@code term} is greater than {@code limit} if {@code isLower}, and else less. */
  public record Guard(Term term, boolean isLower, boolean isInclusive, Operand limit) {}

  /** The value that a key column of the type {@code columnTypeOid} must equal. */
  public record KeyOperand(int columnTypeOid, Operand value) {}

  /**
   * A value that the agent knows without evaluating an expression: a literal in text format or, if
   * that is null, the statement's parameter at the zero-based {@code parameterIndex}.
   */
  public record Operand(@Nullable String constant, int parameterIndex) {
    public Operand {
      parameterIndex = constant == null ? parameterIndex : -1;
    }

    public static Operand ofConstant(String text) {
      return new Operand(text, -1);
    }

    public static Operand ofParameter(int index) {
      return new Operand(null, index);
    }
  }

  /** Returns the zero-based indexes of the parameters among {@link #keyValues}. */
  public List<Integer> listKeyParameters() {
    return keyValues.stream()
        .map(key -> key.value().parameterIndex())
        .filter(index -> index >= 0)
        .toList();
  }

  /**
   * Returns the target, which must have no increments, for a statement whose parameters are those
   * at {@code sourceIndexes}. Returns null if that lacks a key value.
   */
  public @Nullable RowTarget renumberParameters(int[] sourceIndexes) {
    List<Integer> sources = Arrays.stream(sourceIndexes).boxed().toList();
    var renumbered = new ArrayList<KeyOperand>();
    for (KeyOperand key : keyValues) {
      int index = sources.indexOf(key.value().parameterIndex());
      if (key.value().constant() == null && index < 0) {
        return null;
      }
      renumbered.add(
          new KeyOperand(key.columnTypeOid(), new Operand(key.value().constant(), index)));
    }
    var target =
        new RowTarget(table, indexName, renumbered, List.of(), List.of(), null, escrowCandidates);
    return lockQuery == null || !sources.containsAll(lockQuery.parameterIndexes())
        ? target
        : target.withLockQuery(
            new LockQuery(
                lockQuery.sql(),
                lockQuery.parameterIndexes().stream().map(sources::indexOf).toList()));
  }
}

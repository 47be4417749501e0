package io.kiloshard.core.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A unique index that does not contain the shard key. Each key has a row in {@code claims} that
 * holds the shard key of the row with that key. A claim may have no row.
 *
 * @param name the index, which every shard also has
 * @param predicate the condition of a partial index, as SQL
 * @param columns every column that {@code parts} and {@code predicate} read
 * @param isAssignedImplicitly whether a trigger or a generation expression sets one of the columns,
 *     or the key reads the whole row
 */
public record GlobalUniqueKey(
    String name,
    TableName claims,
    List<Part> parts,
    @Nullable String predicate,
    List<String> columns,
    boolean nullsDistinct,
    boolean isAssignedImplicitly) {
  public static final String CLAIM_SCHEMA = "kiloshard_claims";

  /**
   * One column or expression of the key.
   *
   * @param column null for an expression
   * @param expression SQL with unqualified column names
   * @param operandType the input type of the index's operator class, whose schema has its operators
   */
  public record Part(
      @Nullable String column, String expression, String typeName, TableName operandType) {}
}

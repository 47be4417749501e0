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
 */
public record GlobalUniqueKey(
    String name,
    TableName claims,
    List<Part> parts,
    @Nullable String predicate,
    List<String> columns,
    boolean nullsDistinct) {
  public static final String CLAIM_TABLE_PREFIX = "kiloshard_claims_";

  /**
   * One column or expression of the key.
   *
   * @param column null for an expression
   * @param expression SQL with unqualified column names
   * @param canonicalFormat a format string that turns the SQL of a value into that of a text which
   *     is identical exactly for equal values
   */
  public record Part(
      @Nullable String column, String expression, String typeName, String canonicalFormat) {}
}

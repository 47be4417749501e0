package io.kiloshard.core.catalog;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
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
 * @param lacksClaims true from the detachment of a partition until its claims are filled. Lookups
 *     then query all shards, and no write may store a key
 */
public record GlobalUniqueKey(
    String name,
    TableName claims,
    List<Part> parts,
    @Nullable String predicate,
    List<String> columns,
    boolean nullsDistinct,
    boolean isAssignedImplicitly,
    boolean lacksClaims) {
  public static final String CLAIM_SCHEMA = "kiloshard_claims";

  public GlobalUniqueKey withLacksClaims(boolean isLacking) {
    return new GlobalUniqueKey(
        name, claims, parts, predicate, columns, nullsDistinct, isAssignedImplicitly, isLacking);
  }

  /** Throws 55000 if the key {@link #lacksClaims}. */
  public void requireClaims(TableName table) {
    if (lacksClaims) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "unique constraint \"%s\" of the detached partition %s cannot check new keys until it is rebuilt"
                  .formatted(name, table))
          .withHint("Run REINDEX INDEX %s.".formatted(new TableName(table.schema(), name).toSql()));
    }
  }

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

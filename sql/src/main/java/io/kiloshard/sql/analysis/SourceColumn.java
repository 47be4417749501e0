package io.kiloshard.sql.analysis;

import io.kiloshard.core.catalog.Column;
import org.jspecify.annotations.Nullable;

/** A column that names in a block can refer to. Two references to it have the same instance. */
public final class SourceColumn {
  /**
   * States that a column's values are those of a bucket-determining column of {@code table}.
   *
   * @param isRestrictable whether removing the table's rows with some key removes just this
   *     column's rows with that key. A LIMIT between the two, for example, makes it false
   */
  public record Key(Source table, KeyKind kind, boolean isRestrictable) {}

  final @Nullable Source source;
  final String name;
  final String sql;
  @Nullable Key key;
  boolean isReferenced;
  boolean isUsedImplicitly;

  SourceColumn(@Nullable Source source, String name, String sql) {
    this.source = source;
    this.name = name;
    this.sql = sql;
  }

  /** Records a use that has no reference of its own, as by a star or by USING. */
  void markUsedImplicitly() {
    isReferenced = true;
    isUsedImplicitly = true;
  }

  /** Returns null for a column that a join computes, or whose origin is unknown. */
  public @Nullable Source getSource() {
    return source;
  }

  /** Returns the definition of a table's column, or null for any other column. */
  public @Nullable Column findDefinition() {
    if (source == null || source.table == null) {
      return null;
    }
    int index = source.columns.indexOf(this);
    return index < source.table.columns().size() ? source.table.columns().get(index) : null;
  }

  public String getName() {
    return name;
  }

  /** Returns a reference to this column that is valid in its block. */
  public String getSql() {
    return sql;
  }

  public @Nullable Key getKey() {
    return key;
  }

  /** Tests whether rows with equal values in this column come from one bucket of {@code table}. */
  public boolean isKeyOf(Source table) {
    return key != null && key.isRestrictable() && key.table() == table;
  }
}

package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.Table.Kind;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.sql.ddl.Placement;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The resolved placement options of one table. */
record TablePlacement(
    Kind kind, @Nullable String shardKey, @Nullable TableName parent, boolean keepsIds) {
  static final TablePlacement UNSHARDED = new TablePlacement(Kind.UNSHARDED, null, null, false);

  static TablePlacement ofTable(Table table) {
    return new TablePlacement(
        table.kind(), table.shardKey(), table.parent(), table.hasTrait(Table.Trait.KEEPS_IDS));
  }

  /**
   * Resolves the options of {@code relation}.
   *
   * @param parent the table that the option {@code parent} names, if it exists
   * @param allowsMissingParent true while a dump is restored, which creates tables in name order
   *     and their primary keys last
   */
  static TablePlacement resolveOptions(
      Relation relation, Placement options, @Nullable Table parent, boolean allowsMissingParent) {
    String requestedKey = options.shardKey();
    if (requestedKey == null) {
      return options.reference()
          ? new TablePlacement(Kind.REFERENCE, null, null, false)
          : UNSHARDED;
    }
    String shardKey = resolveColumn(relation, requestedKey);
    String parentName = options.parent();
    if (parentName == null) {
      return new TablePlacement(Kind.SHARDED, shardKey, null, options.keepsIds());
    }
    if (parent != null && parent.routingId() != null) {
      return new TablePlacement(Kind.CHILD, shardKey, parent.name(), options.keepsIds());
    }
    if (parent != null
        && parent
            .findPrimaryKey()
            .filter(
                key -> key.getColumnNames().equals(Collections.singletonList(parent.shardKey())))
            .isPresent()) {
      // The parent's ID is its shard key, so the same placement co-locates the rows.
      return new TablePlacement(parent.kind(), shardKey, parent.parent(), options.keepsIds());
    }
    List<String> nameParts = new TokenCursor(parentName).expectQualifiedName();
    if (allowsMissingParent && nameParts.size() == 2) {
      return new TablePlacement(
          Kind.CHILD,
          shardKey,
          new TableName(nameParts.getFirst(), nameParts.getLast()),
          options.keepsIds());
    }
    throw parent == null
        ? new SqlException(
            SqlState.UNDEFINED_TABLE, "parent table \"" + parentName + "\" does not exist")
        : SqlException.unsupported(
            "the IDs of parent table " + parent.name() + " do not carry a bucket",
            "Give the parent a shard_key and a bigint identity column as its primary key, without keep_ids.");
  }

  private static String resolveColumn(Relation relation, String name) {
    return relation
        .findAttribute(name)
        .or(() -> relation.findAttribute(name.strip().toLowerCase(Locale.ROOT)))
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "shard_key column \"" + name + "\" does not exist in " + relation.name()))
        .column()
        .name();
  }

  /** Tests whether both put every row in the same bucket. */
  boolean hasSameBuckets(TablePlacement other) {
    return kind == other.kind && Objects.equals(shardKey, other.shardKey);
  }

  TablePlacement withKeptIds() {
    return new TablePlacement(kind, shardKey, parent, true);
  }
}

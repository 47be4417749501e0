package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.Index;
import io.kiloshard.core.catalog.TableName;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A user relation as one shard's system catalogs describe it. OIDs and column numbers survive a
 * rename, so they connect the descriptions from before and after a statement.
 *
 * @param unsupportedFeature why the relation cannot be distributed or moved, if so
 * @param exclusionKeys the columns that each exclusion constraint compares by equality
 */
record Relation(
    long oid,
    TableName name,
    @Nullable String unsupportedFeature,
    boolean hasFullIdentity,
    boolean hasDefaultIdentity,
    boolean hasImmediatePrimaryKey,
    boolean hasDeferrableConstraints,
    boolean hasCascades,
    List<UniqueKey> exclusionKeys,
    List<Attribute> attributes,
    List<Index> indexes,
    List<UniqueKey> uniqueKeys,
    List<ForeignKey> foreignKeys) {

  /** With {@code holdsOid}, the type is or contains {@code oid}, {@code regclass} or a relative. */
  record Attribute(
      int number,
      Column column,
      boolean usesSequence,
      boolean deterministic,
      boolean virtual,
      boolean holdsOid) {}

  record UniqueKey(String name, List<String> columns) {}

  Optional<Attribute> findAttribute(@Nullable String columnName) {
    return attributes.stream()
        .filter(attribute -> attribute.column().name().equals(columnName))
        .findAny();
  }

  /** Tests whether moves identify a row by all its columns. They replicate no computed column. */
  boolean needsFullIdentity() {
    return !hasImmediatePrimaryKey
        || indexes.stream()
            .filter(Index::primary)
            .flatMap(key -> key.getColumnNames().stream())
            .anyMatch(
                name ->
                    findAttribute(name).orElseThrow().column().generation()
                        == Column.Generation.COMPUTED);
  }

  Optional<Attribute> findAttribute(int number) {
    return attributes.stream().filter(attribute -> attribute.number() == number).findAny();
  }
}

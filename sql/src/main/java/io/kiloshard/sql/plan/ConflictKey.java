package io.kiloshard.sql.plan;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.KeyKind;
import io.kiloshard.sql.analysis.WriteReach;
import io.kiloshard.sql.syntax.Assignment;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Insert;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The source columns by which two rows of an INSERT ... SELECT with ON CONFLICT DO UPDATE can reach
 * the same stored row. Their binary values are then equal, apart from trailing spaces.
 *
 * @param columnIndexes empty if the key has a generated ID, so that no two rows can
 * @param updatesEveryRow whether no condition or trigger can skip a row
 */
public record ConflictKey(List<Integer> columnIndexes, boolean updatesEveryRow) {
  /** A conversion between the types of one set keeps different values apart. */
  private static final List<Set<Integer>> TYPE_FAMILIES =
      List.of(
          Set.of(TypeOids.INT2, TypeOids.INT4, TypeOids.INT8),
          Set.of(TypeOids.TEXT, TypeOids.VARCHAR),
          Set.of(TypeOids.BOOL),
          Set.of(TypeOids.BYTEA),
          Set.of(TypeOids.UUID),
          Set.of(TypeOids.DATE),
          Set.of(TypeOids.TIMESTAMP),
          Set.of(TypeOids.TIMESTAMPTZ));

  /** Returns null if the upsert of {@code analysis} must run as one statement on each shard. */
  public static @Nullable ConflictKey findKey(Analysis analysis, int[] sourceTypes) {
    var insert = (Insert) analysis.root().getStatement();
    Table table = requireNonNull(analysis.findTarget());
    Insert.OnConflict onConflict = requireNonNull(insert.onConflict());
    List<String> keyNames = onConflict.listTargetColumns(analysis.sql());
    List<String> mutableNames =
        keyNames.stream().filter(name -> KeyKind.findForColumn(table, name) == null).toList();
    if (keyNames.isEmpty()
        || onConflict.assignments().stream().anyMatch(entry -> changesKey(entry, mutableNames))
        || analysis.routineCalls().readsTables()
        || WriteReach.observesUpsertParts(analysis.catalog(), analysis.root(), keyNames)) {
      return null;
    }
    List<String> names =
        insert.columns().isEmpty()
            ? table.columns().stream().map(Column::name).limit(sourceTypes.length).toList()
            : insert.columns();
    var columnIndexes = new ArrayList<Integer>();
    for (String name : keyNames) {
      Column column = table.findColumn(name).orElse(null);
      int index = names.indexOf(name);
      if (column != null && column.isIdentity() && index < 0) {
        return new ConflictKey(List.of(), false);
      }
      if (column == null
          || index < 0
          || "user".equals(insert.overriding())
          || !hasBinaryEquality(column, sourceTypes[index])) {
        return null;
      }
      columnIndexes.add(index);
    }
    return new ConflictKey(
        columnIndexes, onConflict.where() == null && !table.hasTrait(Table.Trait.TRIGGERS));
  }

  private static boolean changesKey(Assignment assignment, List<String> keyNames) {
    return assignment.columns().stream().anyMatch(keyNames::contains)
        && !(!assignment.isRow()
            && assignment.value() instanceof Expression.ColumnReference reference
            && reference.names().equals(List.of("excluded", assignment.columns().getFirst())));
  }

  /** The precision of a timestamp would round its values. */
  private static boolean hasBinaryEquality(Column column, int sourceType) {
    return column.collation() == null
        && (column.typeOid() == TypeOids.VARCHAR || !column.typeName().contains("("))
        && TYPE_FAMILIES.stream()
            .anyMatch(family -> family.contains(column.typeOid()) && family.contains(sourceType));
  }
}

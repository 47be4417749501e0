package io.kiloshard.sql.planner;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.sql.plan.ArrayInsertText;
import io.kiloshard.sql.rewrite.InsertDefaults;
import io.kiloshard.sql.syntax.Insert;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans the statement that stores large chunks of an INSERT ... SELECT. */
final class ArrayInsertPlanner {
  private ArrayInsertPlanner() {}

  /**
   * Returns null unless {@code insert} only stores its rows, and arrays can carry them.
   *
   * @param literals the untyped literals, by column index. Their arrays are unused
   */
  static @Nullable ArrayInsertText planInsert(
      Insert insert, Table table, int[] columnTypes, Map<Integer, String> literals) {
    List<String> names =
        insert.columns().isEmpty()
            ? table.columns().stream().limit(columnTypes.length).map(Column::name).toList()
            : insert.columns();
    List<Column> supplied =
        table.columns().stream()
            .filter(column -> !names.contains(column.name()))
            .filter(column -> InsertDefaults.isSuppliedByProxy(table, column))
            .toList();
    if (table.kind() == Table.Kind.REFERENCE
        || insert.onConflict() != null
        || !insert.returning().isEmpty()
        || "user".equals(insert.overriding())
        || literals.size() == columnTypes.length
        || !supplied.stream().allMatch(Column::isIdentity)) {
      return null;
    }
    var types = new ArrayList<Integer>();
    var values = new StringJoiner(", ");
    for (int index = 0; index < columnTypes.length + supplied.size(); index++) {
      types.add(index < columnTypes.length ? columnTypes[index] : TypeOids.INT8);
      values.add(literals.getOrDefault(index, "pg_catalog.unnest($" + (index + 1) + ")"));
    }
    List<String> idNames = supplied.stream().map(Column::name).toList();
    return types.stream().anyMatch(type -> TypeOids.findArrayType(type) == TypeOids.UNSPECIFIED)
        ? null
        : new ArrayInsertText(
            "INSERT INTO %s %s%s SELECT %s"
                .formatted(
                    table.name().toSql(),
                    SqlText.formatColumnList(Stream.concat(names.stream(), idNames.stream())),
                    insert.overriding() == null && idNames.isEmpty()
                        ? ""
                        : " OVERRIDING SYSTEM VALUE",
                    values),
            names,
            idNames,
            types);
  }
}

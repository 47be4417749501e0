package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.sql.analysis.KeyKind;
import io.kiloshard.sql.analysis.KeyValue;
import io.kiloshard.sql.plan.KeyValues;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the values of a global unique key that a proxy can decode without a shard. */
public final class KeyMatcher {
  /** Returns the literal or parameter that a statement gives to a column, or null. */
  interface ValueFinder {
    @Nullable KeyValue findValue(String columnName, KeyKind kind);
  }

  private KeyMatcher() {}

  /**
   * Returns null unless the index covers every row, and compares plain columns as the operator =
   * does.
   */
  public static @Nullable List<KeyKind> findKinds(Table table, GlobalUniqueKey key) {
    if (key.predicate() != null
        || key.parts().stream()
            .anyMatch(
                part -> part.column() == null || part.operandType().name().equals("bpchar"))) {
      return null;
    }
    List<KeyKind> kinds =
        listColumnNames(key).stream()
            .flatMap(name -> Stream.ofNullable(findKind(table.findColumn(name).orElseThrow())))
            .toList();
    return kinds.size() == key.parts().size() ? kinds : null;
  }

  static @Nullable KeyValues matchKey(Table table, GlobalUniqueKey key, ValueFinder finder) {
    return findKinds(table, key) == null ? null : matchColumns(table, listColumnNames(key), finder);
  }

  public static List<String> listColumnNames(GlobalUniqueKey key) {
    return key.parts().stream().map(part -> requireNonNull(part.column())).toList();
  }

  static @Nullable KeyValues matchColumns(
      Table table, List<String> columnNames, ValueFinder finder) {
    var kinds = new ArrayList<KeyKind>();
    var values = new ArrayList<KeyValue>();
    for (String name : columnNames) {
      KeyKind kind = findKind(table.findColumn(name).orElseThrow());
      KeyValue value = kind == null ? null : finder.findValue(name, kind);
      if (kind == null || value == null) {
        return null;
      }
      kinds.add(kind);
      values.add(value);
    }
    return new KeyValues(kinds, values);
  }

  private static @Nullable KeyKind findKind(Column column) {
    return switch (column.typeOid()) {
      case TypeOids.INT2, TypeOids.INT4, TypeOids.INT8 -> KeyKind.INTEGER;
      case TypeOids.TEXT, TypeOids.VARCHAR -> column.collation() == null ? KeyKind.TEXT : null;
      case TypeOids.UUID -> KeyKind.UUID;
      default -> null;
    };
  }
}

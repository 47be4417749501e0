package io.kiloshard.proxy.session;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.catalog.View;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.error.StaleCatalogException;
import io.kiloshard.core.shard.Description;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells which schema changes affect the values that a client has encoded for a statement. */
final class TypeChanges {
  private static final Set<Integer> STRING_TYPES = Set.of(TypeOids.TEXT, TypeOids.VARCHAR);

  /** A driver encodes the same value for each type of a set, or rejects it as out of range. */
  private static final List<Set<Integer>> EXACT_FAMILIES =
      List.of(
          STRING_TYPES,
          Set.of(TypeOids.TEXT_ARRAY, TypeOids.VARCHAR_ARRAY),
          Set.of(TypeOids.INT2, TypeOids.INT4, TypeOids.INT8),
          Set.of(TypeOids.INT2_ARRAY, TypeOids.INT4_ARRAY, TypeOids.INT8_ARRAY));

  /** A driver sends the same text for each type of a set, whereas a binary value can lose data. */
  private static final List<Set<Integer>> TEXT_FAMILIES =
      List.of(
          Set.of(
              TypeOids.INT2,
              TypeOids.INT4,
              TypeOids.INT8,
              TypeOids.NUMERIC,
              TypeOids.FLOAT4,
              TypeOids.FLOAT8),
          Set.of(TypeOids.DATE, TypeOids.TIMESTAMP, TypeOids.TIMESTAMPTZ));

  private TypeChanges() {}

  /** Tests whether a binary value of {@code oldOid} is also that value of {@code newOid}. */
  static boolean keepsBinaryFormat(int oldOid, int newOid) {
    return oldOid == newOid || STRING_TYPES.contains(oldOid) && STRING_TYPES.contains(newOid);
  }

  /** Tests whether encoding a value for {@code oldOid} loses nothing that {@code newOid} holds. */
  static boolean keepsBinaryValue(int oldOid, int newOid) {
    return oldOid == newOid || shareFamily(EXACT_FAMILIES, oldOid, newOid);
  }

  /** Tests whether text that was encoded for {@code oldOid} may be read as {@code newOid}. */
  static boolean keepsTextValue(int oldOid, int newOid) {
    return keepsBinaryValue(oldOid, newOid)
        || shareFamily(TEXT_FAMILIES, oldOid, newOid)
        || TypeOids.isUserDefined(oldOid) && TypeOids.isUserDefined(newOid);
  }

  private static boolean shareFamily(List<Set<Integer>> families, int oldOid, int newOid) {
    return families.stream().anyMatch(family -> family.contains(oldOid) && family.contains(newOid));
  }

  /** Tests whether {@code sql} can have other types under {@code after} than {@code before}. */
  @SuppressWarnings("ReferenceEquality") // Two staged catalogs can be equal.
  static boolean mayAffectStatement(String sql, Catalog before, Catalog after) {
    if (before == after) {
      return false;
    }
    String text = sql.toLowerCase(Locale.ROOT);
    return mayUseViewOrRoutine(text, before)
        || mayUseViewOrRoutine(text, after)
        || !listColumnsByTable(text, before).equals(listColumnsByTable(text, after));
  }

  /** Tests whether {@code executedSql} names every table and view that {@code sql} names. */
  static boolean namesSameRelations(String executedSql, String sql, Catalog catalog) {
    String executedText = executedSql.toLowerCase(Locale.ROOT);
    String text = sql.toLowerCase(Locale.ROOT);
    return Stream.concat(
            catalog.tables().stream().map(Table::name), catalog.views().stream().map(View::name))
        .map(TableName::name)
        .allMatch(
            name -> !SqlText.containsName(text, name) || SqlText.containsName(executedText, name));
  }

  /** The catalog does not have their types. */
  private static boolean mayUseViewOrRoutine(String text, Catalog catalog) {
    return Stream.concat(
            catalog.views().stream().map(view -> view.name().name()),
            catalog.routines().stream().map(routine -> routine.name()))
        .anyMatch(name -> SqlText.containsName(text, name));
  }

  static boolean haveSameColumns(Description before, Description after) {
    return listColumnTypes(before).equals(listColumnTypes(after));
  }

  static boolean haveSameBinaryRows(Description before, Description after) {
    List<ColumnType> oldColumns = listColumnTypes(before);
    List<ColumnType> newColumns = listColumnTypes(after);
    return oldColumns.size() == newColumns.size()
        && IntStream.range(0, oldColumns.size())
            .allMatch(
                index ->
                    oldColumns.get(index).name().equals(newColumns.get(index).name())
                        && keepsBinaryFormat(
                            oldColumns.get(index).typeOid(), newColumns.get(index).typeOid()));
  }

  /** Drivers recognize this error by its routine field, and then prepare the statement again. */
  static SqlException createCachedPlanError() {
    return new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type")
        .withField('R', "RevalidateCachedQuery");
  }

  private record ColumnType(String name, int typeOid, int typeModifier) {}

  private static List<ColumnType> listColumnTypes(Description description) {
    List<Description.Field> fields = Objects.requireNonNullElse(description.fields(), List.of());
    return fields.stream()
        .map(field -> new ColumnType(field.name(), field.typeOid(), field.typeModifier()))
        .toList();
  }

  private record NamedType(String columnName, String typeName) {}

  private static Map<TableName, List<NamedType>> listColumnsByTable(String text, Catalog catalog) {
    return catalog.tables().stream()
        .filter(table -> SqlText.containsName(text, table.name().name()))
        .collect(
            Collectors.toMap(
                Table::name,
                table ->
                    table.columns().stream()
                        .map(column -> new NamedType(column.name(), column.typeName()))
                        .toList()));
  }

  /** Tests for an error that a repetition of the description would get again. */
  static boolean isStatementError(SqlException error) {
    return !(error instanceof StaleCatalogException)
        && Stream.of("0A", "22", "3F", "42").anyMatch(error.getSqlState()::startsWith);
  }
}

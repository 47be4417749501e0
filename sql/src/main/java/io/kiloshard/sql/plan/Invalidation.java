package io.kiloshard.sql.plan;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Index;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.RowTarget;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.core.shard.WriteScope.PartitionColumn;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Comparison;
import io.kiloshard.sql.analysis.EffectAnalyzer;
import io.kiloshard.sql.analysis.ForeignKeyReach;
import io.kiloshard.sql.rewrite.InsertDefaults;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Modification;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells agents which cached pages a write invalidates.
 *
 * @param scope null if the statement may change any table
 * @param returningSuffix the text that makes the statement return its rows' partition columns
 */
public record Invalidation(
    @Nullable WriteScope scope, String returningSuffix, int visibleColumnCount, Effects effects) {

  private static final Set<Integer> HASHABLE_TYPES =
      Set.of(
          TypeOids.INT2,
          TypeOids.INT4,
          TypeOids.INT8,
          TypeOids.TEXT,
          TypeOids.VARCHAR,
          TypeOids.UUID);

  private static final Set<String> EXACT_CAST_TYPES =
      Set.of("int2", "int4", "int8", "numeric", "text", "varchar", "uuid");

  /** Returns the scope that names only the written tables, or null if they are not all known. */
  public static @Nullable WriteScope findTableScope(Analysis analysis) {
    return analysis.routineCalls().writesTables() || ForeignKeyReach.mayChangeOtherRows(analysis)
        ? null
        : new WriteScope(
            analysis.writes().stream()
                .map(write -> Objects.requireNonNull(write.findWrittenTable()).name())
                .toList(),
            List.of(),
            true,
            null);
  }

  public static Invalidation planInvalidation(Analysis analysis, Description description) {
    WriteScope tableScope = findTableScope(analysis);
    Table table =
        analysis.writes().equals(List.of(analysis.root()))
            ? analysis.root().findWrittenTable()
            : null;
    List<Column> columns = table == null ? List.of() : listPartitionColumns(table);
    Effects effects = new EffectAnalyzer(analysis).findStatementEffects();
    if (tableScope == null || table == null || columns.isEmpty()) {
      return new Invalidation(tableScope, "", 0, effects);
    }
    Block write = analysis.root();
    String qualifier = write.getSources().getFirst().getQualifier();
    // Tables of two schemas may have one name, which then qualifies no column.
    if (write.getSources().stream()
        .skip(1)
        .anyMatch(other -> other.getTable() != null && other.getQualifier().equals(qualifier))) {
      return new Invalidation(tableScope, "", 0, effects);
    }
    int visibleColumnCount = description.fields() == null ? 0 : description.fields().size();
    Index uniqueKey = findFixedKey(write, table, description.parameterTypes());
    List<String> assignedColumns =
        write.getStatement().getAssignments().stream()
            .flatMap(assignment -> assignment.columns().stream())
            .toList();
    List<Column> assignedPartitions =
        columns.stream().filter(column -> assignedColumns.contains(column.name())).toList();
    boolean hasFewRows = uniqueKey != null || hasFewValues(write);
    // The agent discards excess rows, unless the client wants them.
    boolean isFiltered =
        visibleColumnCount == 0
            && write.getStatement() instanceof Modification modification
            && modification.where() != null;
    // RETURNING cannot read the xmin of a row that has moved to another partition of its table.
    boolean readsPreviousValues = uniqueKey != null && !table.hasTrait(Table.Trait.PARTITIONED);
    if (!readsPreviousValues && !assignedPartitions.isEmpty() || !hasFewRows && !isFiltered) {
      return new Invalidation(tableScope, "", 0, effects);
    }
    boolean isDelete = write.getStatement() instanceof Modification && assignedColumns.isEmpty();
    var scope =
        new WriteScope(
            tableScope.tables(),
            Stream.concat(columns.stream(), assignedPartitions.stream())
                .map(column -> PartitionColumn.of(table, column))
                .toList(),
            visibleColumnCount > 0,
            // A trigger may assign the sort key.
            isDelete || !hasFewRows || table.hasTrait(Table.Trait.TRIGGERS)
                ? null
                : new WriteScope.Target(qualifier, assignedColumns));
    String suffix =
        Stream.concat(
                columns.stream()
                    .map(column -> qualifier + '.' + SqlText.quoteIdentifier(column.name())),
                assignedPartitions.stream()
                    .map(
                        column ->
                            formatPreviousValue(
                                table, Objects.requireNonNull(uniqueKey), qualifier, column)))
            .collect(joining(", ", visibleColumnCount > 0 ? ", " : " RETURNING ", ""));
    return new Invalidation(scope, suffix, visibleColumnCount, effects);
  }

  /** An agent answers an increment without its row, so that invalidates the whole table. */
  public Invalidation withRowTarget(@Nullable RowTarget row) {
    Effects newEffects = effects.withRowTarget(row);
    return newEffects.hasIncrements() && scope != null
        ? new Invalidation(new WriteScope(scope.tables(), List.of(), true, null), "", 0, newEffects)
        : new Invalidation(scope, returningSuffix, visibleColumnCount, newEffects);
  }

  /** Returns the invalidation of this statement with one more entry in its own RETURNING list. */
  public Invalidation addVisibleColumn() {
    return new Invalidation(scope, returningSuffix, visibleColumnCount + 1, effects);
  }

  /** Creates the statement for {@code sql}, which must not end with a semicolon or a comment. */
  public ShardStatement createStatement(
      ShardStatement.Access access, String sql, int[] parameterTypes) {
    return new ShardStatement(sql + returningSuffix, null, parameterTypes, access, scope, effects);
  }

  /** The same for {@code text}, which has some of the parameters with {@code sourceTypes}. */
  public ShardStatement createStatement(
      ShardStatement.Access access, RenumberedSql text, int[] sourceTypes) {
    RowTarget row = effects.rowTarget();
    return withRowTarget(row == null ? null : row.renumberParameters(text.sourceIndexes()))
        .createStatement(access, text.sql(), text.selectTypes(sourceTypes));
  }

  /** Creates a call of a statement from {@link #createStatement}. */
  public ShardCall createCall(ShardStatement statement, Parameters parameters) {
    return new ShardCall(
        statement,
        scope == null || returningSuffix.isEmpty()
            ? parameters
            : parameters.withBinaryColumns(
                visibleColumnCount, visibleColumnCount + scope.partitionColumns().size()));
  }

  /** Returns the first columns of composite indexes, by which pages are selected across shards. */
  public static List<Column> listPartitionColumns(Table table) {
    return table.indexes().stream()
        .filter(index -> table.isDistributed() && index.keys().size() > 1)
        .map(index -> index.keys().getFirst().column())
        .filter(name -> !name.equals(table.shardKey()) && !name.equals(table.routingId()))
        .distinct()
        .flatMap(name -> table.findColumn(name).stream())
        .filter(
            column ->
                HASHABLE_TYPES.contains(column.typeOid())
                    && column.collation() == null
                    && column.generation() != Column.Generation.COMPUTED)
        .toList();
  }

  /**
   * A subquery reads the statement's snapshot. That version of the row precedes the new one only if
   * this transaction has replaced it, and not a concurrent one.
   */
  private static String formatPreviousValue(
      Table table, Index key, String qualifier, Column column) {
    return "(SELECT kiloshard_old.%s FROM %s kiloshard_old WHERE kiloshard_old.xmax = %s.xmin%s)"
        .formatted(
            SqlText.quoteIdentifier(column.name()),
            table.name().toSql(),
            qualifier,
            key.getColumnNames().stream()
                .map(SqlText::quoteIdentifier)
                .map(name -> " AND kiloshard_old.%1$s = %2$s.%1$s".formatted(name, qualifier))
                .collect(joining()));
  }

  /** Many integers can equal one floating-point value. */
  private static boolean isComparedExactly(Expression value, int[] parameterTypes) {
    return switch (value) {
      case Expression.Cast cast -> EXACT_CAST_TYPES.contains(cast.typeName());
      case Expression.Parameter parameter ->
          HASHABLE_TYPES.contains(parameterTypes[parameter.number() - 1])
              || parameterTypes[parameter.number() - 1] == TypeOids.NUMERIC;
      default -> true;
    };
  }

  private static boolean hasFewValues(Block write) {
    var rows =
        write.getStatement() instanceof Insert insert
            ? InsertDefaults.findValuesRows(insert)
            : null;
    return rows != null && rows.size() <= WriteScope.MAX_LISTED_ROWS;
  }

  /** Returns a unique index whose columns an UPDATE or DELETE compares with single values. */
  private static @Nullable Index findFixedKey(Block write, Table table, int[] parameterTypes) {
    if (!(write.getStatement() instanceof Modification modification)
        || modification.where() == null
        || !modification.from().isEmpty()
        // Until a deferred check, several rows can have one key.
        || table.hasDeferrableConstraints()) {
      return null;
    }
    var fixedColumns = new HashSet<String>();
    for (Expression conjunct :
        Comparison.flattenOperands(modification.where(), Expression.Operator.AND)) {
      Comparison comparison = Comparison.matchExpression(conjunct);
      if (comparison != null
          && comparison.direction() == 0
          && comparison.values().stream()
              .allMatch(value -> isComparedExactly(value, parameterTypes))) {
        comparison.columns().forEach(column -> fixedColumns.add(column.names().getLast()));
      }
    }
    return table.indexes().stream()
        .filter(index -> index.unique() && fixedColumns.containsAll(index.getColumnNames()))
        .findFirst()
        .orElse(null);
  }
}

package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.EscrowColumn;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.pgwire.value.ValueDecoder;
import io.kiloshard.sql.analysis.Bound;
import io.kiloshard.sql.analysis.Comparison;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Parser;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.Token;
import java.math.BigInteger;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Derives a table's escrow columns. An agent accepts an increment before PostgreSQL sees it, so
 * nothing but a range of values may be able to reject it.
 */
final class EscrowRules {
  private static final String RESET_HINT =
      "See docs/writes.md. ALTER COLUMN ... RESET (escrow) removes the option.";

  private EscrowRules() {}

  /**
   * Returns the escrow columns of {@code relation} after a statement.
   *
   * @param previousNumbers the attribute numbers of the escrow columns before it
   * @param options what it sets for {@code relation}, by column name
   */
  static List<EscrowColumn> defineColumns(
      Relation relation, Collection<Integer> previousNumbers, Map<String, Boolean> options) {
    var numbers = new HashSet<>(previousNumbers);
    options.forEach(
        (name, isEscrow) -> {
          int number =
              relation
                  .findAttribute(name)
                  .orElseThrow(() -> createMissingError(relation, name))
                  .number();
          if (isEscrow) {
            numbers.add(number);
          } else {
            numbers.remove(number);
          }
        });
    return relation.attributes().stream()
        .filter(attribute -> numbers.contains(attribute.number()))
        .map(attribute -> defineColumn(relation, attribute))
        .toList();
  }

  /**
   * A dump adds the primary key after the option, so {@code isRestoringDump} allows its absence.
   */
  static void checkTable(Table table, boolean isRestoringDump) {
    if (table.escrowColumns().isEmpty()) {
      return;
    }
    String name = table.escrowColumns().getFirst().name();
    if (!EscrowColumn.isSupportedIn(table)) {
      throw createError(
          name, "in a reference or partitioned table, or with a trigger or a global index");
    }
    if (table.escrowColumns().stream().anyMatch(column -> column.name().equals(table.shardKey()))) {
      throw createError(String.valueOf(table.shardKey()), "as a shard key");
    }
    if (!table
        .findPrimaryKey()
        .map(
            key ->
                key.unique()
                    && key.getColumnNames().stream()
                        .allMatch(column -> isExactKey(table.findColumn(column).orElseThrow()))
                    && table.globalUniqueKeys().stream()
                        .noneMatch(global -> global.name().equals(key.name())))
        .orElse(isRestoringDump)) {
      throw createError(
          name,
          "without a primary key of integer, text or uuid columns that contains the shard key or a global ID");
    }
  }

  /**
   * Returns the effects of DDL or LOCK, which waits for the reservations on a table that it names.
   */
  static Effects declareLocks(String sql, Catalog catalog, Effects effects) {
    List<Table> tables =
        catalog.tables().stream().filter(table -> !table.escrowColumns().isEmpty()).toList();
    if (tables.isEmpty()) {
      return effects;
    }
    Set<String> names =
        Lexer.tokenize(sql).stream()
            .filter(Token::isIdentifier)
            .map(Token::value)
            .collect(Collectors.toSet());
    return names.contains("schema")
            || names.contains("cascade")
            || tables.stream()
                .anyMatch(
                    table ->
                        names.contains(table.name().name())
                            || table.indexes().stream()
                                .anyMatch(index -> names.contains(index.name())))
        ? effects.withFlags(Effects.Flag.LOCKS_ESCROW_TABLES)
        : effects;
  }

  static void checkGlobalIndex(Table table) {
    if (!table.escrowColumns().isEmpty()) {
      throw createError(table.escrowColumns().getFirst().name(), "with a global index");
    }
  }

  private static boolean isExactKey(Column column) {
    return ValueDecoder.isInteger(column.typeOid())
        || column.typeOid() == TypeOids.UUID
        || (ValueDecoder.isText(column.typeOid()) && column.collation() == null);
  }

  private static EscrowColumn defineColumn(Relation relation, Relation.Attribute attribute) {
    Column column = attribute.column();
    if (!EscrowColumn.isSupportedFor(column)) {
      throw createError(column.name(), "unless it is a plain smallint, integer or bigint column");
    }
    if (relation.constrainedNumbers().contains(attribute.number())) {
      throw createError(
          column.name(), "in a unique, exclusion or foreign key, or in a generated column");
    }
    EscrowColumn escrow = EscrowColumn.ofType(column.name(), column.typeOid());
    for (Relation.Check check : relation.checks()) {
      // The number 0 stands for a whole-row reference.
      if (check.numbers().contains(attribute.number()) || check.numbers().contains(0)) {
        escrow = applyCheck(escrow, check);
      }
    }
    return escrow;
  }

  private static EscrowColumn applyCheck(EscrowColumn column, Relation.Check check) {
    String sql = "SELECT " + check.expression();
    var select = (QueryBody.Select) ((Query) Parser.parseStatement(sql)).body();
    BigInteger minValue = BigInteger.valueOf(column.minValue());
    BigInteger maxValue = BigInteger.valueOf(column.maxValue());
    SqlException error =
        createError(
            column.name(),
            "with CHECK constraint \"%s\", which is not a comparison with integer constants"
                .formatted(check.name()));
    for (Expression conjunct :
        Comparison.flattenOperands(
            select.items().getFirst().expression(), Expression.Operator.AND)) {
      if (!check.numbers().contains(0) && !conjunct.containsMatch(node -> isColumn(node, column))) {
        continue;
      }
      List<Bound> bounds = Bound.matchCondition(sql, conjunct);
      if (bounds.size() != 1
          || !isColumn(bounds.getFirst().subject(), column)
          || !(Comparison.findConstant(bounds.getFirst().limit())
              instanceof Expression.Literal limit)
          || !limit.value().matches("-?\\d+")) {
        throw error;
      }
      Bound bound = bounds.getFirst();
      BigInteger margin = bound.isInclusive() ? BigInteger.ZERO : BigInteger.ONE;
      if (bound.isLower()) {
        minValue = minValue.max(new BigInteger(limit.value()).add(margin));
      } else {
        maxValue = maxValue.min(new BigInteger(limit.value()).subtract(margin));
      }
    }
    if (minValue.compareTo(maxValue) > 0) {
      throw createError(column.name(), "with CHECK constraints that allow no value");
    }
    return new EscrowColumn(column.name(), minValue.longValueExact(), maxValue.longValueExact());
  }

  private static boolean isColumn(Expression expression, EscrowColumn column) {
    return expression instanceof Expression.ColumnReference reference
        && reference.names().getLast().equals(column.name());
  }

  private static SqlException createMissingError(Relation relation, String name) {
    return new SqlException(
        SqlState.UNDEFINED_COLUMN,
        "column \"%s\" of relation \"%s\" does not exist".formatted(name, relation.name().name()));
  }

  private static SqlException createError(String columnName, String condition) {
    return SqlException.unsupported(
        "escrow column \"%s\" is not supported %s".formatted(columnName, condition), RESET_HINT);
  }
}

package io.kiloshard.sql.analysis;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.Analysis.Feature;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Expression.ColumnReference;
import io.kiloshard.sql.syntax.Expression.Operation;
import io.kiloshard.sql.syntax.Expression.Operator;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Span;
import java.util.List;
import java.util.Set;

/** Keeps the system columns that differ between shards out of answers. */
final class SystemColumns {
  static final Set<String> LOCATION_COLUMNS = Set.of("ctid", "tableoid");
  static final Set<String> VERSION_COLUMNS = Set.of("xmin", "xmax", "cmin", "cmax");

  private SystemColumns() {}

  /**
   * Checks a name that no declared column matches, and that may belong to one of {@code sources}.
   */
  static void bindColumn(ColumnReference reference, List<Source> sources, Set<Feature> features) {
    String name = reference.names().getLast();
    for (Source source : sources) {
      if (source.table == null) {
        continue;
      }
      if (VERSION_COLUMNS.contains(name) && !isUpsertTest(reference, source.block)) {
        throw SqlException.unsupported(
            "column %s of table %s is not supported, because each shard has its own transaction IDs and a row gets new ones when it moves"
                .formatted(name, source.table.name()),
            "For optimistic locking, use a version column that each UPDATE increments.");
      }
      if (LOCATION_COLUMNS.contains(name) && source.table.kind() == Table.Kind.REFERENCE) {
        features.addAll(List.of(Feature.PREFERS_HOME, Feature.COPY_LOCAL_VALUE));
      }
    }
  }

  /**
   * Finds each {@code target.ctid = other.ctid} by which an UPDATE or DELETE joins a row to itself,
   * as Hibernate does. Both sides are then read on the row's shard, so no ctid leaves it.
   *
   * @param operandSpans receives the operands, which need no further binding
   */
  static void bindRowJoins(Expression where, Block write, Set<Span> operandSpans) {
    Source target = write.sources.getFirst();
    Table table = target.table;
    if (table == null
        || table.kind() == Table.Kind.REFERENCE
        || table.hasTrait(Table.Trait.PARTITIONED)) {
      return;
    }
    for (Expression conjunct : Comparison.flattenOperands(where, Operator.AND)) {
      if (!(conjunct instanceof Operation(var _, Operator operator, List<Expression> operands))
          || operator != Operator.EQUAL
          || operands.size() != 2) {
        continue;
      }
      List<Source> sides =
          operands.stream()
              .flatMap(
                  operand -> write.sources.stream().filter(source -> isCtidOf(operand, source)))
              .filter(source -> table.equals(source.table))
              .distinct()
              .toList();
      if (sides.size() == 2 && sides.contains(target)) {
        operands.forEach(operand -> operandSpans.add(operand.span()));
        if (table.isDistributed()) {
          new ConditionAnalyzer(write, sides)
              .applyEquality(sides.getFirst().getShardKey(), sides.getLast().getShardKey());
        }
      }
    }
  }

  private static boolean isCtidOf(Expression expression, Source source) {
    return source.isPlainTable()
        && !source.isNullable
        && !source.isInAliasedJoin
        && expression instanceof ColumnReference reference
        && reference.names().equals(List.of(source.item.getVisibleName(), "ctid"));
  }

  /** A statement with a sharded table cannot read the home copy of a reference table. */
  static void checkCopies(Set<Feature> features, Block root) {
    if (features.contains(Feature.COPY_LOCAL_VALUE)
        && root.subtreeSources.stream().anyMatch(Source::isDistributed)) {
      throw SqlException.unsupported(
          "ctid and tableoid of a reference table are not supported together with sharded tables",
          "Identify rows by their primary key.");
    }
  }

  /** In the RETURNING list of a write, xmax is zero exactly for an inserted row. */
  private static boolean isUpsertTest(ColumnReference reference, Block block) {
    return reference.names().getLast().equals("xmax")
        && block.statement instanceof Insert insert
        && insert.returning().stream().anyMatch(item -> item.span().contains(reference.span()));
  }
}

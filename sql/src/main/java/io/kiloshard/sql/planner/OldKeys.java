package io.kiloshard.sql.planner;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.catalog.WriteRules;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.EffectAnalyzer;
import io.kiloshard.sql.analysis.Functions;
import io.kiloshard.sql.analysis.KeyKind;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.plan.KeySql;
import io.kiloshard.sql.syntax.Assignment;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes an UPDATE return the global unique keys that each row had, which RETURNING cannot name. One
 * value of the SET list stores their digests in a setting. PostgreSQL evaluates a row's RETURNING
 * list before the SET list of the next.
 */
final class OldKeys {
  /** The entry of RETURNING: each key's digest, or an empty text, separated by commas. */
  static final String RETURNED_VALUE =
      "pg_catalog.current_setting('" + Functions.OLD_KEYS_SETTING + "')";

  private OldKeys() {}

  /**
   * Returns the statement that sets {@link #RETURNED_VALUE}. Returns null unless it is an UPDATE of
   * several buckets that can give its rows different {@code keys}.
   */
  static @Nullable String addRecording(
      Analysis analysis, Table table, List<GlobalUniqueKey> keys, int[] parameterTypes) {
    Source target = analysis.root().getSources().getFirst();
    if (!(analysis.root().getStatement() instanceof Modification update)
        || target.getConstraint() instanceof BucketConstraint.Key
        || new EffectAnalyzer(analysis).findSingleKey() != null) {
      return null;
    }
    String recording =
        "pg_catalog.set_config('%s', pg_catalog.concat(%s), true)"
            .formatted(
                Functions.OLD_KEYS_SETTING,
                keys.stream()
                    .map(key -> new KeySql(table, key).formatDigest(target.getQualifier()))
                    .collect(joining(", ',', ")));
    boolean hasAssigningTrigger = hasAssigningTrigger(table, keys);
    for (Assignment assignment : update.assignments()) {
      for (int index = 0; index < assignment.columns().size(); index++) {
        String name = assignment.columns().get(index);
        // Other rules depend on the exact form of an assignment to a shard key or an escrow column.
        if (KeyKind.findForColumn(table, name) != null
            || table.escrowColumns().stream().anyMatch(column -> column.name().equals(name))
            || keys.stream()
                .noneMatch(key -> key.isAssignedImplicitly() || key.columns().contains(name))) {
          continue;
        }
        Expression value = assignment.findValue(index);
        String condition = "CASE WHEN " + recording + " IS NOT NULL THEN ";
        if (value == null) {
          if (isCorrelatedSubquery(analysis.root(), assignment.value())) {
            // OFFSET is evaluated even if the subquery has no row.
            return wrapValue(
                analysis,
                assignment.value(),
                "(SELECT * FROM ",
                " kiloshard_row OFFSET " + condition + "0 END)");
          }
        } else if (hasOwnType(value, parameterTypes)) {
          if (hasAssigningTrigger
              || value.containsMatch(
                  node ->
                      node instanceof Expression.ColumnReference
                          || node instanceof Expression.Subquery)) {
            return wrapValue(analysis, value, condition, " END");
          }
        } else if (hasAssigningTrigger
            && takesColumnType(analysis.sql(), table, assignment, index)) {
          // Unlike a cast of NULL, a field of a NULL row passes the constraints of a domain.
          return wrapValue(
              analysis,
              value,
              condition,
              " ELSE (NULL::%s).%s END"
                  .formatted(table.name().toSql(), SqlText.quoteIdentifier(name)));
        }
      }
    }
    return null;
  }

  private static String wrapValue(
      Analysis analysis, Expression value, String prefix, String suffix) {
    var splicer = new Splicer(analysis.sql());
    splicer.insertText(value.span().start(), prefix);
    splicer.insertText(value.span().end(), suffix);
    return splicer.renderSpan(new Span(0, analysis.root().getStatement().span().end()));
  }

  /** Tests whether an UPDATE trigger can give rows different keys although SET has constants. */
  private static boolean hasAssigningTrigger(Table table, List<GlobalUniqueKey> keys) {
    WriteRules rules = table.writeRules();
    return rules != null
        && keys.stream().anyMatch(GlobalUniqueKey::isAssignedImplicitly)
        && rules.triggers().stream()
            .anyMatch(
                trigger ->
                    trigger.isBefore()
                        && trigger.events().contains(WriteRules.Event.UPDATE)
                        && !trigger.assignedColumns().isEmpty());
  }

  private static boolean isCorrelatedSubquery(Block update, Expression value) {
    return update.getNestedBlocks().stream()
        .anyMatch(
            nested ->
                nested.span().equals(value.span())
                    && nested.block().hasTrait(Block.Trait.CORRELATED));
  }

  /** Tests for an untyped literal or a parameter that is assigned to a whole column. */
  private static boolean takesColumnType(
      String sql, Table table, Assignment assignment, int columnIndex) {
    Expression value = assignment.findValue(columnIndex);
    String targets = sql.substring(assignment.span().start(), assignment.value().span().start());
    return (value instanceof Expression.Literal || value instanceof Expression.Parameter)
        && Lexer.tokenize(targets).stream().noneMatch(token -> token.is("[") || token.is("."))
        // The modifier of an interval decides what the fields of a literal mean.
        && table
            .findColumn(assignment.columns().get(columnIndex))
            .filter(
                column ->
                    column.typeName().startsWith("interval ")
                        || TypeOids.isUserDefined(column.typeOid()) && mayBeInterval(value))
            .isEmpty();
  }

  private static boolean mayBeInterval(@Nullable Expression value) {
    return value instanceof Expression.Literal literal && literal.value().matches("(?s)\\W*\\d.*");
  }

  /** Tests for a value whose type inside CASE is the one that an assignment gives it. */
  private static boolean hasOwnType(Expression value, int[] parameterTypes) {
    return switch (value) {
      case Expression.Literal literal ->
          literal.kind() == Expression.LiteralKind.NUMBER
              || literal.kind() == Expression.LiteralKind.BOOLEAN;
      case Expression.Parameter parameter ->
          !TypeOids.isUserDefined(parameterTypes[parameter.number() - 1]);
      case Expression.Operation operation ->
          operation.operator() != Expression.Operator.ROW
              && (operation.operator() != Expression.Operator.COLLATE
                  || hasOwnType(operation.operands().getFirst(), parameterTypes));
      case Expression.DefaultValue _ -> false;
      default -> true;
    };
  }
}

package io.kiloshard.sql.planner;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.EffectAnalyzer;
import io.kiloshard.sql.analysis.Functions;
import io.kiloshard.sql.analysis.KeyKind;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.plan.KeySql;
import io.kiloshard.sql.syntax.Assignment;
import io.kiloshard.sql.syntax.Expression;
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
  static @Nullable String addRecording(Analysis analysis, Table table, List<GlobalUniqueKey> keys) {
    Source target = analysis.root().getSources().getFirst();
    if (!(analysis.root().getStatement() instanceof Modification update)
        || target.getConstraint() instanceof BucketConstraint.Key
        || new EffectAnalyzer(analysis).findSingleKey() != null) {
      return null;
    }
    Expression value = findRowDependentValue(update, table, keys);
    if (value == null) {
      return null;
    }
    var splicer = new Splicer(analysis.sql());
    splicer.insertText(
        value.span().start(),
        "CASE WHEN pg_catalog.set_config('%s', pg_catalog.concat(%s), true) IS NOT NULL THEN "
            .formatted(
                Functions.OLD_KEYS_SETTING,
                keys.stream()
                    .map(key -> new KeySql(table, key).formatDigest(target.getQualifier()))
                    .collect(joining(", ',', "))));
    splicer.insertText(value.span().end(), " END");
    return splicer.renderSpan(new Span(0, update.span().end()));
  }

  private static @Nullable Expression findRowDependentValue(
      Modification update, Table table, List<GlobalUniqueKey> keys) {
    for (Assignment assignment : update.assignments()) {
      for (int index = 0; index < assignment.columns().size(); index++) {
        String name = assignment.columns().get(index);
        Expression value = assignment.findValue(index);
        // Other rules depend on the exact form of an assignment to a shard key or an escrow column.
        if (value != null
            && hasOwnTypeAndVaries(value)
            && KeyKind.findForColumn(table, name) == null
            && table.escrowColumns().stream().noneMatch(column -> column.name().equals(name))
            && keys.stream()
                .anyMatch(key -> key.isAssignedImplicitly() || key.columns().contains(name))) {
          return value;
        }
      }
    }
    return null;
  }

  /** A literal, a parameter and a row constructor take their type from the column, unlike CASE. */
  private static boolean hasOwnTypeAndVaries(Expression value) {
    return !(value instanceof Expression.Operation operation
            && operation.operator() == Expression.Operator.ROW)
        && value.containsMatch(
            node ->
                node instanceof Expression.ColumnReference || node instanceof Expression.Subquery);
  }
}

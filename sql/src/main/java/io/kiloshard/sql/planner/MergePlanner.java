package io.kiloshard.sql.planner;

import static io.kiloshard.core.catalog.SqlText.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.sql.plan.MergeNode;
import io.kiloshard.sql.plan.Plan;
import io.kiloshard.sql.plan.PlanNode;
import io.kiloshard.sql.plan.PlanningContext;
import io.kiloshard.sql.plan.ResultColumn;
import io.kiloshard.sql.plan.TranslateErrorNode;
import io.kiloshard.sql.syntax.Assignment;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.MergeStatement;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/**
 * Plans MERGE as stages. They read the source, lock the matching rows of the target, choose a
 * clause for each source row, and then run one UPDATE, DELETE or INSERT for each clause. Inserted
 * rows can therefore belong to any bucket, whatever the join condition says.
 */
final class MergePlanner {
  private static final String MATCHES_NAME = "kiloshard_matches";
  private static final String HINT = "Use INSERT ... ON CONFLICT, or separate statements.";

  private final StatementPlanner planner;
  private final String sql;
  private final MergeStatement merge;
  private final Table table;
  private final StageBuilder stages;
  private final String withClause;
  private final String targetQualifier;
  private final String sourceQualifier;
  private final List<PlanNode> actions = new ArrayList<>();

  private MergePlanner(StatementPlanner planner, ParsedStatement statement, MergeStatement merge) {
    PlanningContext context = planner.getContext();
    this.planner = planner;
    this.merge = merge;
    sql = statement.getSql();
    stages =
        new StageBuilder(planner, context.describeStatement(sql, statement.getDeclaredTypes()));
    table =
        context
            .getCatalog()
            .resolveTable(merge.target().names(), context.getSearchPath())
            .orElseThrow(() -> createError("into a view"));
    if (!merge.with().stream().allMatch(entry -> entry.body() instanceof Query)) {
      throw createError("with a write inside WITH");
    }
    withClause =
        merge.with().isEmpty()
            ? ""
            : sql.substring(merge.span().start(), merge.with().getLast().bodySpan().end()) + ' ';
    targetQualifier = quoteIdentifier(merge.target().getVisibleName());
    if (merge.source().getVisibleName().isEmpty()) {
      throw createError("with a source that has no alias");
    }
    sourceQualifier = quoteIdentifier(merge.source().getVisibleName());
  }

  static Plan planMerge(StatementPlanner planner, ParsedStatement statement, MergeStatement merge) {
    return new MergePlanner(planner, statement, merge).planStages();
  }

  private Plan planStages() {
    StageBuilder.Rows sourceRows =
        stages.addQuery(
            "%sSELECT pg_catalog.row_number() OVER () AS kiloshard_row, %s.* FROM %s"
                .formatted(withClause, sourceQualifier, merge.source().span().getText(sql)));
    checkSourceReferences(sourceRows.columns());
    String source = sourceRows.formatQuery() + " AS " + sourceQualifier;
    String matches = hasAction(true) ? addLockedMatches(source) : addMatches(source, "", "");
    if (hasAction(false)) {
      String unmatched =
          stages
                  .addQuery(
                      "%sSELECT %s AS kiloshard_clause, %s.* FROM %s WHERE kiloshard_row NOT IN (SELECT kiloshard_row FROM %s)"
                          .formatted(
                              withClause,
                              formatClauseChoice(false),
                              sourceQualifier,
                              source,
                              matches))
                  .formatQuery()
              + " AS "
              + sourceQualifier;
      planActions(source, matches, unmatched);
    } else {
      planActions(source, matches, "");
    }
    return stages.buildPlan(new MergeNode(actions));
  }

  /** The lock makes the conditions see the newest version of each row, as in PostgreSQL. */
  private String addLockedMatches(String source) {
    RowIdentity identity = getIdentity();
    String matches =
        addMatches(
            source,
            ", %s AS kiloshard_clause, %s"
                .formatted(formatClauseChoice(true), identity.formatSelectList(targetQualifier)),
            " FOR NO KEY UPDATE OF " + targetQualifier);
    // A scalar subquery with several rows fails with the SQLSTATE that MERGE reports.
    PlanNode check =
        stages.planStatement(
            "SELECT WHERE (SELECT false FROM (SELECT FROM %s WHERE kiloshard_clause >= 0 GROUP BY %s HAVING pg_catalog.count(*) > 1) duplicates, (VALUES (1), (2)) pair)"
                .formatted(matches, identity.formatNames()));
    stages.addStage(
        new TranslateErrorNode(
            error ->
                error.hasSqlState(SqlState.CARDINALITY_VIOLATION)
                    ? new SqlException(
                            SqlState.CARDINALITY_VIOLATION,
                            "MERGE command cannot affect row a second time")
                        .withHint(
                            "Ensure that not more than one source row matches any one target row.")
                    : error,
            check),
        List.of());
    return matches;
  }

  /** Returns the entry for FROM with one row for each pair that the join condition accepts. */
  private String addMatches(String source, String addedItems, String locking) {
    return stages
            .addQuery(
                "%sSELECT %s.kiloshard_row%s FROM %s JOIN %s ON %s%s"
                    .formatted(
                        withClause,
                        sourceQualifier,
                        addedItems,
                        merge.target().span().getText(sql),
                        source,
                        merge.condition().span().getText(sql),
                        locking))
            .formatQuery()
        + " AS "
        + MATCHES_NAME;
  }

  /** Deletes and updates come first, since they can free the unique keys of the inserted rows. */
  private void planActions(String source, String matches, String unmatched) {
    String target = merge.target().span().getText(sql);
    List<MergeStatement.Clause> clauses = merge.clauses();
    for (int index :
        IntStream.range(0, clauses.size())
            .boxed()
            .sorted(Comparator.comparing(index -> !clauses.get(index).isMatched()))
            .toList()) {
      switch (clauses.get(index).action()) {
        case MergeStatement.DoNothing _ -> {}
        case MergeStatement.Delete _ ->
            addAction(
                "DELETE FROM %s USING %s WHERE %s".formatted(target, matches, formatMatch(index)));
        case MergeStatement.Update(List<Assignment> assignments) ->
            addAction(
                "UPDATE %s SET %s FROM %s, %s WHERE %s AND %s.kiloshard_row = %s.kiloshard_row"
                    .formatted(
                        target,
                        assignments.stream()
                            .map(assignment -> assignment.span().getText(sql))
                            .collect(joining(", ")),
                        source,
                        matches,
                        formatMatch(index),
                        MATCHES_NAME,
                        sourceQualifier));
        case MergeStatement.InsertRow insert ->
            addAction(
                "%s FROM %s WHERE kiloshard_clause = %d"
                    .formatted(formatInsert(insert), unmatched, index));
      }
    }
  }

  private void addAction(String statement) {
    String actionSql = withClause + statement;
    boolean seesEarlierActions =
        !actions.isEmpty()
            && planner
                .parseText(actionSql, new int[0])
                .getAnalysis()
                .root()
                .getSubtreeSources()
                .stream()
                .skip(1)
                .anyMatch(
                    source ->
                        source.getView() != null
                            || source.getTable() != null
                                && (table.hasIndirectWrites() || table.equals(source.getTable())));
    if (seesEarlierActions) {
      throw createError("with several actions and a value that reads a changed table");
    }
    actions.add(stages.planStatement(actionSql));
  }

  private String formatInsert(MergeStatement.InsertRow insert) {
    var names = new StringJoiner(", ", "(", ")").setEmptyValue("");
    var values = new StringJoiner(", ");
    for (int index = 0; index < insert.values().size(); index++) {
      if (!(insert.values().get(index) instanceof Expression.DefaultValue)) {
        names.add(
            quoteIdentifier(
                insert.columns().isEmpty()
                    ? table.columns().get(index).name()
                    : insert.columns().get(index)));
        values.add(insert.values().get(index).span().getText(sql));
      }
    }
    return "INSERT INTO %s %s %sSELECT %s"
        .formatted(
            table.name().toSql(),
            names,
            insert.overriding() == null ? "" : "OVERRIDING " + insert.overriding() + " VALUE ",
            values);
  }

  private String formatMatch(int clauseIndex) {
    return "%s.kiloshard_clause = %d AND %s"
        .formatted(
            MATCHES_NAME, clauseIndex, getIdentity().formatJoin(targetQualifier, MATCHES_NAME));
  }

  /**
   * Returns an expression for the index of the first applicable clause. It is -1 for DO NOTHING.
   */
  private String formatClauseChoice(boolean isMatched) {
    var choice = new StringJoiner(" ", "CASE ", " END");
    for (int index = 0; index < merge.clauses().size(); index++) {
      MergeStatement.Clause clause = merge.clauses().get(index);
      if (clause.isMatched() == isMatched) {
        choice.add(
            "WHEN %s THEN %d"
                .formatted(
                    clause.condition() == null ? "true" : clause.condition().span().getText(sql),
                    clause.action() instanceof MergeStatement.DoNothing ? -1 : index));
      }
    }
    return choice.toString();
  }

  private boolean hasAction(boolean isMatched) {
    return merge.clauses().stream()
        .anyMatch(
            clause ->
                clause.isMatched() == isMatched
                    && !(clause.action() instanceof MergeStatement.DoNothing));
  }

  private RowIdentity getIdentity() {
    return Optional.ofNullable(RowIdentity.findIdentity(table))
        .orElseThrow(() -> createError("that changes rows of a table without a primary key"));
  }

  /** A whole-row reference would include the row number. */
  private void checkSourceReferences(List<ResultColumn> columns) {
    String name = merge.source().getVisibleName();
    boolean isColumnName = columns.stream().anyMatch(column -> column.name().equals(name));
    for (var cursor = new TokenCursor(sql.substring(merge.source().span().end()));
        !cursor.isAtEnd(); ) {
      Token token = cursor.next();
      if (token.isIdentifier()
          && token.value().equals(name)
          && (cursor.isAt(".", "*") || !cursor.isAt(".") && !isColumnName)) {
        throw createError("with a whole-row reference to its source");
      }
    }
  }

  private static SqlException createError(String construct) {
    return SqlException.unsupported("MERGE " + construct + " is not supported", HINT);
  }
}

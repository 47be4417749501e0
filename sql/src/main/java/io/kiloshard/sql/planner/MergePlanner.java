package io.kiloshard.sql.planner;

import static io.kiloshard.core.catalog.SqlText.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.plan.MergeNode;
import io.kiloshard.sql.plan.Plan;
import io.kiloshard.sql.plan.PlanNode;
import io.kiloshard.sql.plan.PlanningContext;
import io.kiloshard.sql.plan.ResultColumn;
import io.kiloshard.sql.plan.TranslateErrorNode;
import io.kiloshard.sql.rewrite.ViewExpander;
import io.kiloshard.sql.syntax.Assignment;
import io.kiloshard.sql.syntax.CommonTable;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.MergeStatement;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans MERGE as stages. They read the source, lock the matching rows of the target, choose a
 * clause for each source row, and then run one UPDATE, DELETE or INSERT for each clause, as {@link
 * MergeActions} groups them. Inserted rows can therefore belong to any bucket, whatever the join
 * condition says.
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
  private final String target;
  private final List<MergeActions.Action> actions = new ArrayList<>();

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
    withClause = merge.with().isEmpty() ? "" : evaluateWithClause() + ' ';
    // A WITH query can have the name of the target.
    var splicer = new Splicer(sql);
    splicer.replaceSpan(merge.target().nameSpan(), table.name().toSql());
    target = splicer.renderSpan(merge.target().span());
    targetQualifier = quoteIdentifier(merge.target().getVisibleName());
    if (merge.source().getVisibleName().isEmpty()) {
      throw createError("with a source that has no alias");
    }
    sourceQualifier = quoteIdentifier(merge.source().getVisibleName());
  }

  static Plan planMerge(StatementPlanner planner, ParsedStatement statement, MergeStatement merge) {
    // A subquery takes the place of the source, and so cannot have its schema.
    String sql = statement.getSql();
    var splicer = new Splicer(sql);
    if (merge.source() instanceof FromItem.TableReference source && source.alias() == null) {
      PlanningContext context = planner.getContext();
      Optional<TableName> name =
          context
              .getCatalog()
              .resolveTable(source.names(), context.getSearchPath())
              .map(Table::name);
      ViewExpander.removeColumnSchemas(
          splicer, sql, qualifier -> name.equals(Optional.of(qualifier)));
    }
    String unqualifiedSql = splicer.renderSpan(new Span(0, sql.length()));
    return unqualifiedSql.equals(sql)
        ? new MergePlanner(planner, statement, merge).planStages()
        : planner.planRewritten(statement, unqualifiedSql);
  }

  /**
   * Returns the WITH clause, which each stage repeats. If the clauses read a query that can give
   * another result each time, all such queries are replaced by the result of one evaluation.
   */
  private String evaluateWithClause() {
    var span = new Span(merge.span().start(), merge.with().getLast().bodySpan().end());
    String clause = span.getText(sql);
    List<CommonTable> entries =
        merge.with().stream()
            .filter(entry -> isNamedAfter(entry, entry.span().end()))
            .filter(
                entry ->
                    analyzeText(clause + formatRead(entry))
                        .root()
                        .hasTrait(Block.Trait.NONDETERMINISTIC))
            .toList();
    var splicer = new Splicer(sql);
    if (entries.stream().anyMatch(entry -> isNamedAfter(entry, merge.source().span().end()))) {
      for (CommonTable entry : entries) {
        splicer.replaceSpan(
            entry.bodySpan(),
            stages.addQuery(splicer.renderSpan(span) + formatRead(entry)).formatQuery());
      }
    }
    return splicer.renderSpan(span);
  }

  private static String formatRead(CommonTable entry) {
    return " SELECT * FROM " + quoteIdentifier(entry.name());
  }

  /** Tests whether the text from {@code offset} on can have {@code entry} in a FROM list. */
  private boolean isNamedAfter(CommonTable entry, int offset) {
    List<Token> tokens = Lexer.tokenize(sql.substring(offset));
    return IntStream.range(0, tokens.size())
        .anyMatch(
            index ->
                tokens.get(index).isIdentifier()
                    && tokens.get(index).value().equals(entry.name())
                    && (index + 1 == tokens.size() || !tokens.get(index + 1).is(".")));
  }

  private Analysis analyzeText(String text) {
    return planner.parseText(text, new int[0]).getAnalysis();
  }

  private Plan planStages() {
    StageBuilder.Rows sourceRows =
        stages.addQuery(
            "%sSELECT pg_catalog.row_number() OVER () AS kiloshard_row, %s.* FROM %s"
                .formatted(withClause, sourceQualifier, merge.source().span().getText(sql)));
    checkSourceReferences(sourceRows.columns());
    String source = sourceRows.formatQuery() + " AS " + sourceQualifier;
    String matches = hasAction(true) ? addLockedMatches(source) : addMatches(source, "", "");
    String unmatched =
        !hasAction(false)
            ? ""
            : stages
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
    checkDeletedParents(source, matches, unmatched);
    var declared = new MergeActions(table, actions);
    Optional<MergeActions> deletesLast = declared.findOrderWithDeletesLast();
    MergeActions ordered = deletesLast.orElse(declared);
    List<List<MergeActions.Action>> groups = ordered.listGroups();
    List<MergeActions.Dependency> dependencies = MergeActions.listDependencies(groups);
    if (!dependencies.isEmpty()) {
      requireNoRow(
          dependencies.stream()
              .map(dependency -> formatConflicts(dependency, matches, unmatched))
              .collect(joining(" UNION ALL ")),
          () ->
              createError(
                  "with several actions and a value, trigger or foreign key action that depends on their order"));
    }
    PlanNode writes =
        new MergeNode(
            groups.stream()
                .map(
                    group ->
                        ForeignKeyOrder.refuseViolations(
                            stages.planStatement(MergeActions.formatGroup(withClause, group)),
                            ordered.findDependentKeys(group),
                            name ->
                                createError(
                                    "with a clause that violates foreign key \"%s\" until a later clause"
                                        .formatted(name))))
                .toList());
    return stages.buildPlan(
        deletesLast.isEmpty()
            ? writes
            : new TranslateErrorNode(MergePlanner::refuseDuplicateKey, writes));
  }

  /** PostgreSQL might have deleted the row that has the key first. */
  private static SqlException refuseDuplicateKey(SqlException error) {
    return error.hasSqlState(SqlState.UNIQUE_VIOLATION)
        ? createError(
            "with a DELETE that must run last and a duplicate key in constraint \""
                + error.getFields().get('n')
                + '"')
        : error;
  }

  /** Returns a query that has a row if the two actions write rows that can affect each other. */
  private String formatConflicts(
      MergeActions.Dependency dependency, String matches, String unmatched) {
    List<Integer> indexes =
        List.of(dependency.earlier().clauseIndex(), dependency.later().clauseIndex());
    boolean comparesKeys =
        dependency.isLocal()
            && table.isDistributed()
            && indexes.stream().allMatch(index -> findKeyValue(index) != null);
    // Through its parent, a row of a child table can reach other shard keys of its bucket.
    String item =
        !comparesKeys
            ? "true"
            : table.kind() == Table.Kind.CHILD ? table.formatBucketExpression("written") : "*";
    return indexes.stream()
        .map(
            index ->
                "SELECT %s FROM (SELECT %s FROM %s WHERE kiloshard_clause = %d) written"
                    .formatted(
                        item,
                        comparesKeys
                            ? "CAST((%s) AS %s) AS %s"
                                .formatted(
                                    findKeyValue(index),
                                    table.getShardKeyColumn().typeName(),
                                    quoteIdentifier(table.getShardKeyColumn().name()))
                            : "",
                        merge.clauses().get(index).isMatched() ? matches : unmatched,
                        index))
        .collect(joining(" INTERSECT ", "SELECT FROM (", ") shared"));
  }

  /**
   * Returns SQL for the shard key of a row that a clause writes, or null if it is not repeatable.
   */
  private @Nullable String findKeyValue(int clauseIndex) {
    return merge.clauses().get(clauseIndex).isMatched()
        ? RowIdentity.formatName(0)
        : findValue(clauseIndex, table.getShardKeyColumn());
  }

  /**
   * Returns SQL for the value that a clause stores in {@code column}, or null if it stores none or
   * the value is not repeatable.
   */
  private @Nullable String findValue(int clauseIndex, Column column) {
    return switch (merge.clauses().get(clauseIndex).action()) {
      case MergeStatement.InsertRow insert -> {
        int index =
            insert.columns().isEmpty()
                ? table.columns().indexOf(column)
                : insert.columns().indexOf(column.name());
        yield index >= 0 && index < insert.values().size() && !"user".equals(insert.overriding())
            ? formatRepeatable(insert.values().get(index))
            : null;
      }
      case MergeStatement.Update(List<Assignment> assignments) -> {
        for (Assignment assignment : assignments) {
          int index = assignment.columns().indexOf(column.name());
          if (index >= 0) {
            yield assignment.subscripts().isEmpty()
                ? formatRepeatable(assignment.findValue(index))
                : null;
          }
        }
        yield formatTargetColumn(column.name());
      }
      case MergeStatement.Delete _, MergeStatement.DoNothing _ -> null;
    };
  }

  private String formatTargetColumn(String name) {
    return targetQualifier + '.' + quoteIdentifier(name);
  }

  private @Nullable String formatRepeatable(@Nullable Expression value) {
    return value == null
            || value.containsMatch(
                node ->
                    node instanceof Expression.DefaultValue
                        || node instanceof Expression.Subquery
                        || node instanceof Expression.FunctionCall)
        ? null
        : value.span().getText(sql);
  }

  /**
   * Fails if a source row makes a row refer to one that a later source row deletes. See {@link
   * RemovedParents}. Other orders of the source are valid too, so a key that a trigger can change,
   * that can be deferred or that is not repeatable needs no check.
   */
  private void checkDeletedParents(String source, String matches, String unmatched) {
    List<Integer> indexes = IntStream.range(0, merge.clauses().size()).boxed().toList();
    String deleteIndexes =
        indexes.stream()
            .filter(index -> merge.clauses().get(index).action() instanceof MergeStatement.Delete)
            .map(String::valueOf)
            .collect(joining(", "));
    if (deleteIndexes.isEmpty()
        || table.hasDeferrableConstraints()
        || table.hasTrait(Table.Trait.TRIGGERS)) {
      return;
    }
    for (ForeignKey key : table.foreignKeys()) {
      List<String> writtenKeys =
          !key.hasAction() || !key.target().equals(table.name())
              ? List.of()
              : indexes.stream()
                  .flatMap(
                      index ->
                          Stream.ofNullable(
                              formatWrittenKeys(index, key, source, matches, unmatched)))
                  .map(query -> stages.addQuery(query).formatQuery())
                  .toList();
      if (!writtenKeys.isEmpty()) {
        String deletedKeys =
            stages
                .addQuery(
                    "SELECT %1$s.kiloshard_row, %2$s FROM %3$s, %4$s WHERE %1$s.kiloshard_clause IN (%5$s) AND %6$s"
                        .formatted(
                            MATCHES_NAME,
                            formatTargetColumns(key.targetColumns()),
                            target,
                            matches,
                            deleteIndexes,
                            getIdentity().formatJoin(targetQualifier, MATCHES_NAME)))
                .formatQuery();
        String names =
            IntStream.range(0, key.columns().size())
                .mapToObj(RowIdentity::formatName)
                .collect(joining(", "));
        requireNoRow(
            "SELECT FROM (%1$s) written (number, is_changed, %3$s) JOIN %2$s deleted (number, %3$s) USING (%3$s) WHERE is_changed AND written.number < deleted.number"
                .formatted(String.join(" UNION ALL ", writtenKeys), deletedKeys, names),
            () -> RemovedParents.createViolation(table, key));
      }
    }
  }

  /**
   * Returns a query for each row that a clause writes: its source row's number, whether {@code key}
   * has a new value, and that value. Returns null if the value is unknown or never new.
   */
  private @Nullable String formatWrittenKeys(
      int clauseIndex, ForeignKey key, String source, String matches, String unmatched) {
    var values = new StringJoiner(", ");
    boolean isAssigned = false;
    for (String name : key.columns()) {
      Column column = table.findColumn(name).orElseThrow();
      String value = findValue(clauseIndex, column);
      if (value == null) {
        return null;
      }
      isAssigned |= !value.equals(formatTargetColumn(name));
      values.add("CAST((%s) AS %s)".formatted(value, column.typeName()));
    }
    if (!merge.clauses().get(clauseIndex).isMatched()) {
      return "SELECT kiloshard_row, true, %s FROM %s WHERE kiloshard_clause = %d"
          .formatted(values, unmatched, clauseIndex);
    }
    return !isAssigned
        ? null
        : "SELECT %1$s.kiloshard_row, (%2$s) IS DISTINCT FROM (%3$s), %2$s FROM %4$s, %5$s, %6$s WHERE %7$s AND %1$s.kiloshard_row = %8$s.kiloshard_row"
            .formatted(
                MATCHES_NAME,
                values,
                formatTargetColumns(key.columns()),
                target,
                source,
                matches,
                formatMatch(clauseIndex),
                sourceQualifier);
  }

  private String formatTargetColumns(List<String> names) {
    return names.stream().map(this::formatTargetColumn).collect(joining(", "));
  }

  /** Adds a stage that fails with {@code error} if {@code query} has a row. */
  private void requireNoRow(String query, Supplier<SqlException> error) {
    stages.addStage(stages.planRowCheck(query, error), List.of());
  }

  /** The lock makes the conditions see the newest version of each row, as in PostgreSQL. */
  private String addLockedMatches(String source) {
    RowIdentity identity = getIdentity();
    String matches =
        addMatches(
            source,
            ", %s AS kiloshard_clause, %s%s"
                .formatted(
                    formatClauseChoice(true),
                    identity.formatSelectList(targetQualifier),
                    identity.isDeferrable()
                        ? ", " + formatRowDigest() + " AS kiloshard_digest"
                        : ""),
            " FOR NO KEY UPDATE OF " + targetQualifier);
    requireNoRow(
        "SELECT FROM %s WHERE kiloshard_clause >= 0 GROUP BY %s%s HAVING pg_catalog.count(*) > 1"
            .formatted(
                matches,
                identity.formatNames(),
                identity.isDeferrable() ? ", kiloshard_digest" : ""),
        () ->
            new SqlException(
                    SqlState.CARDINALITY_VIOLATION, "MERGE command cannot affect row a second time")
                .withHint("Ensure that not more than one source row matches any one target row."));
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
                        target,
                        source,
                        merge.condition().span().getText(sql),
                        locking))
            .formatQuery()
        + " AS "
        + MATCHES_NAME;
  }

  /** Deletes and updates come first, since they can free the unique keys of the inserted rows. */
  private void planActions(String source, String matches, String unmatched) {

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
                index,
                "DELETE FROM %s USING %s WHERE %s".formatted(target, matches, formatMatch(index)));
        case MergeStatement.Update(List<Assignment> assignments) ->
            addAction(
                index,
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
                index,
                "%s FROM %s WHERE kiloshard_clause = %d"
                    .formatted(formatInsert(insert), unmatched, index));
      }
    }
  }

  private void addAction(int clauseIndex, String statement) {
    actions.add(
        new MergeActions.Action(clauseIndex, statement, analyzeText(withClause + statement)));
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
    RowIdentity identity = getIdentity();
    return "%s.kiloshard_clause = %d AND %s%s"
        .formatted(
            MATCHES_NAME,
            clauseIndex,
            identity.formatJoin(targetQualifier, MATCHES_NAME),
            identity.isDeferrable()
                ? " AND %s = %s.kiloshard_digest".formatted(formatRowDigest(), MATCHES_NAME)
                : "");
  }

  /** Returns an expression that tells apart the locked rows that share a deferrable key. */
  private String formatRowDigest() {
    return table.columns().stream()
        .map(column -> formatTargetColumn(column.name()))
        .collect(
            joining(", ", "pg_catalog.sha256(pg_catalog.textsend(ROW(", ")::pg_catalog.text))"));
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

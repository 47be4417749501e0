package io.kiloshard.sql.planner;

import static io.kiloshard.core.catalog.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.EffectAnalyzer;
import io.kiloshard.sql.analysis.Functions;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.plan.Binding;
import io.kiloshard.sql.plan.DeferredPlan;
import io.kiloshard.sql.plan.LocateRowsNode;
import io.kiloshard.sql.plan.Plan;
import io.kiloshard.sql.plan.ResultColumn;
import io.kiloshard.sql.plan.ScatterNode;
import io.kiloshard.sql.plan.ShardQuery;
import io.kiloshard.sql.rewrite.WhereClauses;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.LockingClause;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans a {@link LocateRowsNode} for an UPDATE, DELETE or SELECT FOR UPDATE of one sharded table.
 */
final class LocatePlanner {
  private LocatePlanner() {}

  /**
   * Returns {@code plain} unless the statement selects rows by equality on a column that does not
   * route.
   */
  static Plan addLocation(StatementPlanner planner, ParsedStatement statement, Plan plain) {
    RowIdentity identity = findIdentity(statement.getAnalysis());
    if (identity == null) {
      return plain;
    }
    int[] types = plain.description().parameterTypes();
    Analysis analysis =
        Arrays.stream(types).anyMatch(TypeOids::isUserDefined)
            ? TypedStatement.describeStatement(planner, statement).analysis()
            : statement.getAnalysis();
    String qualifier = analysis.root().getSources().getFirst().getQualifier();
    List<ResultColumn> columns = describeColumns(identity);
    RowIdentity fixed = identity.isImmutable() ? identity : identity.keepShardKey();
    var rows = new StageBuilder.Rows(columns, types.length);
    return plain.withRoot(
        new LocateRowsNode(
            identity.table().name(),
            ShardStatement.of(ShardStatement.Access.READ, formatTableLock(analysis))
                .withEffects(
                    new Effects(
                        identity.table().listDeclaredNames(),
                        List.of(),
                        Set.of(Effects.Flag.PLANNED))),
            new Binding(
                Binding.Role.CANDIDATES,
                planCandidates(analysis, identity, types),
                columns,
                types.length,
                null),
            analysis.writes().isEmpty(),
            identity.table().hasTrait(Table.Trait.TRIGGERS),
            restrictStatement(
                analysis,
                fixed.formatMatch(qualifier, index -> "$" + (types.length + index + 1)),
                types,
                columns.stream().mapToInt(ResultColumn::typeOid)),
            restrictStatement(
                analysis,
                fixed.formatMembership(qualifier, rows.formatQuery()),
                types,
                columns.stream().mapToInt(ResultColumn::getArrayType)),
            plain.root()));
  }

  private static @Nullable RowIdentity findIdentity(Analysis analysis) {
    Block root = analysis.root();
    Expression where = root.getWhere();
    if (where == null
        || where.containsMatch(Functions::isVolatile)
        || root.getSubtreeSources().size() != 1
        || !root.getNestedBlocks().isEmpty()
        || !analysis.features().isEmpty()
        || root.getStatement() instanceof Query query && !locksEveryMatch(analysis, query)) {
      return null;
    }
    Source source = root.getSources().getFirst();
    Table table = source.getTable();

    RowIdentity identity =
        table != null
                && source.isPlainTable()
                && table.isDistributed()
                && TableFetcher.estimateSelectivity(source) == TableFetcher.Selectivity.EQUALITY
            ? RowIdentity.findIdentity(table)
            : null;
    return identity != null
            && describeColumns(identity).stream()
                .allMatch(
                    column ->
                        column.collation() == null && column.getElementType() == column.typeOid())
        ? identity
        : null;
  }

  private static boolean locksEveryMatch(Analysis analysis, Query query) {
    LockingClause clause =
        query.locking() == null
            ? null
            : LockingClause.findClause(
                query.locking().getText(analysis.sql()),
                analysis.root().getSources().getFirst().getItem().getVisibleName());
    return clause != null
        && clause.waitPolicy() != LockingClause.WaitPolicy.SKIP_LOCKED
        && !query.hasRowLimit()
        && analysis.root().getOutputTerms().stream()
            .noneMatch(term -> term.containsMatch(Functions::returnsSet));
  }

  private static List<ResultColumn> describeColumns(RowIdentity identity) {
    var columns = new ArrayList<ResultColumn>();
    for (Column column : identity.columns()) {
      boolean isVarchar = column.typeOid() == TypeOids.VARCHAR;
      columns.add(
          new ResultColumn(
              RowIdentity.formatName(columns.size()),
              isVarchar ? TypeOids.TEXT : column.typeOid(),
              isVarchar ? "text" : column.typeName(),
              column.collation(),
              false));
    }
    return columns;
  }

  private static ScatterNode planCandidates(Analysis analysis, RowIdentity identity, int[] types) {
    Source source = analysis.root().getSources().getFirst();
    String sql =
        "SELECT %s FROM %s WHERE (%s)"
            .formatted(
                identity.formatSelectList(source.getQualifier()),
                source.getItem().span().getText(analysis.sql()),
                requireNonNull(analysis.root().getWhere()).span().getText(analysis.sql()));
    ShardQuery query =
        ShardQuery.createQuery(
            sql,
            sql + " AND " + source.formatBucketFilter(types.length + 1),
            types,
            BucketConstraint.ALL,
            ShardStatement.Access.READ,
            null,
            new EffectAnalyzer(analysis));
    return new ScatterNode(query, identity.columns().size(), "", true, null, null);
  }

  /** Returns a statement without effect that waits for LOCK TABLE as the client's does. */
  private static String formatTableLock(Analysis analysis) {
    Statement statement = analysis.root().getStatement();
    String table = analysis.root().getSources().getFirst().getItem().span().getText(analysis.sql());
    if (statement instanceof Query) {
      return "SELECT FROM " + table + " WHERE false FOR SHARE";
    }
    return statement.getAssignments().isEmpty()
        ? "DELETE FROM " + table + " WHERE false"
        : "UPDATE %s SET %s = DEFAULT WHERE false"
            .formatted(
                table, quoteIdentifier(statement.getAssignments().getFirst().columns().getFirst()));
  }

  private static DeferredPlan restrictStatement(
      Analysis analysis, String condition, int[] clientTypes, IntStream addedTypes) {
    String sql =
        WhereClauses.restrictStatement(
            analysis, analysis.root().getSources().getFirst(), condition);
    int[] types = IntStream.concat(IntStream.of(clientTypes), addedTypes).toArray();
    return context -> new StatementPlanner(context).planStatement(sql, types).root();
  }
}

package io.kiloshard.sql.planner;

import io.kiloshard.core.catalog.Routine;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.RowTarget;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.EffectAnalyzer;
import io.kiloshard.sql.analysis.LockedRows;
import io.kiloshard.sql.analysis.ReferenceEntries;
import io.kiloshard.sql.analysis.RowTargets;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.WriteReach;
import io.kiloshard.sql.plan.CheckTimeTextNode;
import io.kiloshard.sql.plan.ChooseRouteNode;
import io.kiloshard.sql.plan.Invalidation;
import io.kiloshard.sql.plan.ModifyReferenceNode;
import io.kiloshard.sql.plan.Plan;
import io.kiloshard.sql.plan.PlanNode;
import io.kiloshard.sql.plan.ReferenceWritePlan;
import io.kiloshard.sql.plan.RouteNode;
import io.kiloshard.sql.plan.SeparateStepsNode;
import io.kiloshard.sql.plan.ShardQuery;
import io.kiloshard.sql.rewrite.DerivedTableLocks;
import io.kiloshard.sql.rewrite.InsertDefaults;
import io.kiloshard.sql.rewrite.TimeDefaults;
import io.kiloshard.sql.rewrite.TimeTextGuard;
import io.kiloshard.sql.rewrite.UntypedKeys;
import io.kiloshard.sql.rewrite.WhereClauses;
import io.kiloshard.sql.rewrite.WriteGuard;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Insert;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Chooses the nodes for a statement that no longer has views, session values or time calls. */
record NodePlanner(StatementPlanner planner) {
  /** The types text, varchar and bpchar, and their arrays. */
  private static final Set<Integer> STRING_TYPES =
      Set.of(TypeOids.TEXT, TypeOids.VARCHAR, 1042, 1009, 1015, 1014);

  /** Returns the planning of {@code statement}, and asks no shard before that. */
  Supplier<Plan> matchStatement(ParsedStatement statement) {
    WriteReach.checkSearchPath(statement.getAnalysis(), planner.getContext().getSearchPath());
    Supplier<Plan> planning =
        UntypedKeys.listCalls(statement.getAnalysis()).isEmpty()
            ? matchTypedKeys(statement)
            : () -> planUntypedKeys(statement);
    return () -> {
      Plan plan = planning.get();
      return LockedRows.hasIndependentTargets(statement.getAnalysis())
          ? plan.withRoot(new SeparateStepsNode(plan.root()))
          : plan;
    };
  }

  private Plan planUntypedKeys(ParsedStatement statement) {
    int[] types =
        planner
            .getContext()
            .describeStatement(statement.getSql(), statement.getDeclaredTypes())
            .parameterTypes();
    String typedSql = UntypedKeys.addCasts(statement.getAnalysis(), types);
    if (typedSql.equals(statement.getSql())) {
      return matchTypedKeys(statement).get();
    }
    // The rewrite depends on all tables.
    Plan plan = planner.planRewritten(statement, typedSql, types);
    return new Plan(plan.description(), plan.root(), false);
  }

  private Supplier<Plan> matchTypedKeys(ParsedStatement statement) {
    Analysis analysis = statement.getAnalysis();
    var timeGuard = new TimeTextGuard(analysis, analysis.catalog());
    String checkedSql = timeGuard.getSql();
    if (!checkedSql.equals(statement.getSql())) {
      return () -> planner.planRewritten(statement, checkedSql);
    }
    String pageLockSql = DerivedTableLocks.moveClauses(analysis);
    if (pageLockSql != null) {
      return () -> planReordered(statement, pageLockSql);
    }
    String hoistedSql = ReadHoister.hoistReads(analysis);
    if (hoistedSql != null && !ReadHoister.mayRunUnchanged(analysis)) {
      return () -> planReordered(statement, hoistedSql);
    }
    if (StagedWritePlanner.isApplicable(analysis)) {
      return () ->
          StagedWritePlanner.planStages(
              planner, TypedStatement.describeStatement(planner, statement));
    }
    if (InsertSubqueries.isApplicable(analysis)) {
      return () ->
          InsertSubqueries.planStages(
              planner, TypedStatement.describeStatement(planner, statement));
    }
    if (ReferenceLockStage.isApplicable(analysis)) {
      return () ->
          ReferenceLockStage.planStages(
              planner, TypedStatement.describeStatement(planner, statement));
    }
    if (TimeDefaults.needsColumnCount(analysis)) {
      return () ->
          planner.planRewritten(
              statement, InsertPlanner.addColumnList(planner.getContext(), statement));
    }
    String expandedSql = InsertDefaults.expandDefaults(analysis);
    if (expandedSql != null) {
      return () -> planner.planRewritten(statement, expandedSql);
    }
    String lockingSql = HomeCallHoister.hoistCalls(analysis);
    if (lockingSql != null) {
      return () -> planReordered(statement, lockingSql);
    }
    Supplier<Plan> planning =
        UniqueKeyPlanner.needsClaims(analysis)
            ? () -> UniqueKeyPlanner.planClaims(planner, statement)
            : matchGuardedWrite(statement);
    return () ->
        checkTimeText(
            KeyLookupPlanner.addLookup(
                planner,
                analysis,
                LocatePlanner.addLocation(
                    planner, statement, addHoistedPlan(planning.get(), hoistedSql))),
            timeGuard.getParameterCasts());
  }

  /**
   * Makes {@code plan} run {@code hoistedSql}, if there is one, for parameters of several buckets.
   */
  private static Plan addHoistedPlan(Plan plan, @Nullable String hoistedSql) {
    int[] types = plan.description().parameterTypes();
    return hoistedSql != null && plan.root() instanceof ChooseRouteNode choice
        ? plan.withRoot(
            new ChooseRouteNode(
                choice.route(),
                context -> new StatementPlanner(context).planStatement(hoistedSql, types).root(),
                choice.hasRowSideEffects(),
                choice.readsLatestRows(),
                choice.readsSettings()))
        : plan;
  }

  /** The first use of a parameter decides its type, and the rewrite changes the order of uses. */
  private Plan planReordered(ParsedStatement statement, String rewrittenSql) {
    Description description =
        planner.getContext().describeStatement(statement.getSql(), statement.getDeclaredTypes());
    return planner.planRewritten(statement, rewrittenSql, description.parameterTypes());
  }

  Supplier<Plan> matchGuardedWrite(ParsedStatement statement) {
    String guardedSql = WriteGuard.guardWrites(statement.getAnalysis());
    ParsedStatement guarded =
        guardedSql.equals(statement.getSql())
            ? statement
            : planner.parseText(guardedSql, statement.getDeclaredTypes());
    return () -> planUnchanged(guarded);
  }

  /** Plans a statement to which all rewrites have been applied. */
  Plan planUnchanged(ParsedStatement statement) {
    TypedStatement typed = TypedStatement.describeStatement(planner, statement);
    return new Plan(typed.description(), createNode(typed));
  }

  private PlanNode createNode(TypedStatement statement) {
    Analysis analysis = statement.analysis();
    Table target = analysis.findTarget();
    if (target != null
        && analysis.root().getStatement() instanceof Insert
        && analysis.root().getSubtreeSources().stream().anyMatch(Source::isDistributed)) {
      return InsertPlanner.planInsert(planner, statement, target);
    }
    return ReferenceLockPlanner.addLocks(planner, statement, NodePlanner::createUnsplitNode);
  }

  private static PlanNode createUnsplitNode(TypedStatement statement) {
    Analysis analysis = statement.analysis();
    Block write =
        Objects.requireNonNullElse(ReferenceEntries.findWriteInQuery(analysis), analysis.root());
    Table target = write.findWrittenTable();
    if (target != null && target.kind() == Table.Kind.REFERENCE) {
      var statements = new ReferenceWritePlan(analysis, write, statement.countColumns());
      ShardStatement home =
          ShardStatement.ofTableWrite(
                  target, statements.getHomeSql(), statement.getParameterTypes())
              .withEffects(new EffectAnalyzer(analysis).findStatementEffects());
      RowTarget row = RowTargets.findTarget(analysis, statement.getParameterTypes());
      return new ModifyReferenceNode(
          target,
          home,
          statements,
          statement.countColumns(),
          row == null ? List.of() : row.listKeyParameters());
    }
    return planRoute(analysis, statement.description());
  }

  private static PlanNode planRoute(Analysis analysis, Description description) {
    Routing routing = Routing.analyzeRouting(analysis);
    RowTarget row = RowTargets.findTarget(analysis, description.parameterTypes());
    Invalidation invalidation =
        Invalidation.planInvalidation(analysis, description).withRowTarget(row);
    boolean isQuery = analysis.writes().isEmpty();
    String sql =
        isQuery
            ? analysis.sql()
            : analysis.sql().substring(0, analysis.root().getStatement().span().end());
    int[] types = description.parameterTypes();
    String filteredSql = filterUnindexedScan(analysis, types.length + 1);
    if (filteredSql != null) {
      // The agent needs the same result columns from both texts.
      int tailLength = analysis.sql().length() - sql.length();
      filteredSql =
          filteredSql.substring(0, filteredSql.length() - tailLength)
              + invalidation.returningSuffix();
    }
    var effects = new EffectAnalyzer(analysis);
    var query =
        new ShardQuery(
            effects
                .addLateralSql(invalidation.createStatement(routing.access(), sql, types))
                .withBucketFilter(filteredSql),
            routing.buckets(),
            types,
            null);
    return new ChooseRouteNode(
        new RouteNode(query, effects.findSingleKey(), invalidation, analysis.readsNoState()),
        context -> DistributedPlanner.planStatement(analysis, description, context),
        isQuery && routing.access() != Access.READ,
        isQuery && analysis.routineCalls().readsLatestRows(),
        isQuery && readsSettings(analysis));
  }

  /**
   * Returns the statement with a bucket filter if it must scan its table for one key, or null. Its
   * other conditions could fail on the outdated rows of a moving bucket.
   */
  private static @Nullable String filterUnindexedScan(Analysis analysis, int filterParameter) {
    Block root = analysis.root();
    if (root.getSources().size() != 1
        || root.getSubtreeSources().size() != 1
        || root.getStatement() instanceof Insert) {
      return null;
    }
    Source source = root.getSources().getFirst();
    Table table = source.getTable();
    return table == null
            || !source.isDistributed()
            || source.getFilters().size() < 2
            || source.getConstraint().equals(BucketConstraint.ALL)
            || table.indexes().stream()
                .map(index -> index.getColumnNames().getFirst())
                .anyMatch(name -> name.equals(table.shardKey()) || name.equals(table.routingId()))
        ? null
        : WhereClauses.restrictStatement(
            analysis, source, source.formatBucketFilter(filterParameter));
  }

  private static boolean readsSettings(Analysis analysis) {
    Routine.SettingUse use = analysis.routineCalls().findSettingUse();
    return use == Routine.SettingUse.ANY
        || use == Routine.SettingUse.IMPLICIT && analysis.routineCalls().readsTables()
        || analysis.conversions().stream()
            .anyMatch(
                conversion ->
                    conversion.expression() instanceof Expression.FunctionCall call
                        && call.getName().equals("current_setting"));
  }

  private static Plan checkTimeText(Plan plan, Set<TimeTextGuard.ParameterCast> casts) {
    int[] types = plan.description().parameterTypes();
    List<TimeTextGuard.ParameterCast> stringCasts =
        casts.stream().filter(cast -> STRING_TYPES.contains(types[cast.index()])).toList();
    return stringCasts.isEmpty()
        ? plan
        : plan.withRoot(new CheckTimeTextNode(stringCasts, plan.root()));
  }
}

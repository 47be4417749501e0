package io.kiloshard.sql.planner;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.plan.BindActivityNode;
import io.kiloshard.sql.plan.BindLiteralsNode;
import io.kiloshard.sql.plan.BindStreamNode;
import io.kiloshard.sql.plan.BindValueNode;
import io.kiloshard.sql.plan.CheckViewsNode;
import io.kiloshard.sql.plan.ChooseKeysetNode;
import io.kiloshard.sql.plan.ExplainNode;
import io.kiloshard.sql.plan.Plan;
import io.kiloshard.sql.plan.PlanningContext;
import io.kiloshard.sql.plan.RenumberedSql;
import io.kiloshard.sql.plan.ResolveTimesNode;
import io.kiloshard.sql.plan.SelectParametersNode;
import io.kiloshard.sql.plan.SumShardsNode;
import io.kiloshard.sql.rewrite.ActivityRelations;
import io.kiloshard.sql.rewrite.AmbiguousViewRows;
import io.kiloshard.sql.rewrite.DeclaredChecks;
import io.kiloshard.sql.rewrite.InternalObjects;
import io.kiloshard.sql.rewrite.KeysetRewrite;
import io.kiloshard.sql.rewrite.LiteralTemplate;
import io.kiloshard.sql.rewrite.NowLiterals;
import io.kiloshard.sql.rewrite.RedirectedFunctions;
import io.kiloshard.sql.rewrite.RelativeWords;
import io.kiloshard.sql.rewrite.SchemaExports;
import io.kiloshard.sql.rewrite.SessionRelations;
import io.kiloshard.sql.rewrite.StatisticsRelations;
import io.kiloshard.sql.rewrite.StreamRelations;
import io.kiloshard.sql.rewrite.TransactionTime;
import io.kiloshard.sql.rewrite.ViewExpander;
import io.kiloshard.sql.syntax.CommonTable;
import io.kiloshard.sql.syntax.ExplainCommand;
import io.kiloshard.sql.syntax.MergeStatement;
import io.kiloshard.sql.syntax.Parser;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.Span;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Plans a data statement. It applies the first rewrite that the text needs and plans the result,
 * until {@link NodePlanner} gets a statement that needs none.
 */
public final class StatementPlanner {
  /**
   * Decides without asking a shard whether it applies, and if so returns the rest of the planning.
   */
  private interface Rule {
    @Nullable Supplier<Plan> matchStatement(ParsedStatement statement);
  }

  private final PlanningContext context;

  private final List<Rule> rules =
      List.of(
          this::matchExplain,
          this::matchMerge,
          this::matchParenthesizedWrites,
          statement -> matchTemplate(statement, statement.findSharedTemplate()),
          this::matchViews,
          this::matchActivity,
          this::matchSystemRelations,
          this::matchSystemFunctions,
          statement -> matchTemplate(statement, statement.extractTemplate()),
          this::matchAdvisoryLocks,
          this::matchRelativeTimes);

  public StatementPlanner(PlanningContext context) {
    this.context = context;
  }

  public Plan planStatement(String sql, int[] parameterTypes) {
    Plan cached = context.findCachedPlan(sql, parameterTypes);
    return cached != null ? cached : planUncached(parseText(sql, parameterTypes));
  }

  public Plan planUncached(ParsedStatement statement) {
    Plan plan = applyRules(statement, rules);
    if (plan.isReusable()) {
      context.cachePlan(
          statement.getSql(), statement.getDeclaredTypes(), plan, statement::findDependencies);
    }
    return plan;
  }

  /**
   * Plans a write to which all rewrites have been applied, without maintaining global unique keys.
   */
  public Plan planUnclaimedWrite(String sql, int[] parameterTypes) {
    return new NodePlanner(this).matchGuardedWrite(parseText(sql, parameterTypes)).get();
  }

  PlanningContext getContext() {
    return context;
  }

  ParsedStatement parseText(String sql, int[] parameterTypes) {
    return new ParsedStatement(sql, parameterTypes, context.getCatalog(), context.getSearchPath());
  }

  /**
   * Plans a part of a statement, which gets its own parameters from those of {@code sourceTypes}.
   */
  Plan planPart(RenumberedSql sql, int[] sourceTypes) {
    Plan plan = planStatement(sql.sql(), sql.selectTypes(sourceTypes));
    return plan.withRoot(new SelectParametersNode(sql, plan.root()));
  }

  private Plan applyRules(ParsedStatement statement, List<Rule> candidates) {
    Supplier<Plan> planning = null;
    try {
      for (int index = 0; planning == null && index < candidates.size(); index++) {
        planning = candidates.get(index).matchStatement(statement);
      }
      planning = planning != null ? planning : matchPlainStatement(statement);
    } catch (SqlException refusal) {
      throw confirmRefusal(statement, refusal);
    }
    return planning.get();
  }

  private @Nullable Supplier<Plan> matchExplain(ParsedStatement statement) {
    ExplainCommand explain = ExplainCommand.parseCommand(statement.getSql(), statement.getTokens());
    return explain == null
        ? null
        : () -> {
          Plan plan = planStatement(explain.statement(), statement.getDeclaredTypes());
          var field =
              new Description.Field("QUERY PLAN", 0, (short) 0, TypeOids.TEXT, (short) -1, -1);
          return new Plan(
              new Description(plan.description().parameterTypes(), List.of(field)),
              new ExplainNode(plan.root(), explain.analyzes()),
              false);
        };
  }

  private @Nullable Supplier<Plan> matchMerge(ParsedStatement statement) {
    MergeStatement merge = Parser.parseMerge(statement.getSql(), statement.getTokens());
    return merge == null ? null : () -> MergePlanner.planMerge(this, statement, merge);
  }

  /** The planners of writes inside WITH need that clause at the start of the text. */
  private @Nullable Supplier<Plan> matchParenthesizedWrites(ParsedStatement statement) {
    if (statement.getTokens().isEmpty() || !statement.getTokens().getFirst().is("(")) {
      return null;
    }
    List<CommonTable> with = statement.getStatement().with();
    if (with.stream().allMatch(entry -> entry.body() instanceof Query)) {
      return null;
    }
    String sql = statement.getSql();
    var clause = new Span(with.getFirst().span().start(), with.getLast().bodySpan().end());
    String movedSql =
        clause.getText(sql) + ' ' + sql.substring(0, clause.start()) + sql.substring(clause.end());
    return () -> planRewritten(statement, movedSql);
  }

  private @Nullable Supplier<Plan> matchTemplate(
      ParsedStatement statement, @Nullable LiteralTemplate template) {
    return template == null
        ? null
        : () -> {
          Plan plan = planRewritten(statement, template.getSql(), template.getParameterTypes());
          return template.isEquivalent(plan.description().parameterTypes(), context.getCatalog())
              ? new Plan(
                  new Description(new int[0], plan.description().fields()),
                  new BindLiteralsNode(template.getParameters(), plan.root()),
                  false)
              : applyRules(statement.withoutTemplate(), rules);
        };
  }

  private @Nullable Supplier<Plan> matchViews(ParsedStatement statement) {
    if (context.getCatalog().views().isEmpty()) {
      return null;
    }
    ViewExpander.Expansion expansion =
        ViewExpander.expandViews(
            statement.getAnalysis(), context.getCatalog(), context.getSearchPath(), Set.of());
    return expansion.views().isEmpty()
        ? null
        : () -> planExpansion(statement, resolveViewRows(statement, expansion));
  }

  /** Lets a shard decide which of the ambiguous names in {@code expansion} are whole rows. */
  private ViewExpander.Expansion resolveViewRows(
      ParsedStatement statement, ViewExpander.Expansion expansion) {
    if (expansion.ambiguousAliases().isEmpty()) {
      return expansion;
    }
    var rows =
        new AmbiguousViewRows(
            statement.getAnalysis(),
            expansion.ambiguousAliases(),
            statement.getNextParameterNumber());
    Description probe;
    try {
      probe = context.describeStatement(rows.formatProbe(), statement.getDeclaredTypes());
    } catch (SqlException error) {
      throw error.getFields().containsKey('P') ? error.withoutPosition() : error;
    }
    return ViewExpander.expandViews(
        parseText(rows.addCasts(probe.parameterTypes()), statement.getDeclaredTypes())
            .getAnalysis(),
        context.getCatalog(),
        context.getSearchPath(),
        rows.listGroupedRowAliases(probe.parameterTypes()));
  }

  private Plan planExpansion(ParsedStatement statement, ViewExpander.Expansion expansion) {
    Plan plan;
    try {
      plan = planRewritten(statement, expansion.sql());
    } catch (SqlException error) {
      throw error.hasSqlState(SqlState.INSUFFICIENT_PRIVILEGE) && !context.hasWritten()
          ? confirmRefusal(statement, CheckViewsNode.createRefusal(error))
          : error;
    }
    var explain =
        ShardStatement.of(
            Access.READ, "EXPLAIN " + statement.getSql(), plan.description().parameterTypes());
    return plan.withRoot(
        new CheckViewsNode(
            expansion.views(),
            explain,
            !statement.getAnalysis().lockingBlocks().isEmpty()
                || ViewExpander.writesView(statement.getAnalysis()),
            plan.root()));
  }

  private @Nullable Supplier<Plan> matchActivity(ParsedStatement statement) {
    ActivityRelations.Rewrite rewrite =
        statement.needsLiterals()
            ? ActivityRelations.rewriteStatement(
                statement.getAnalysis(), statement.getNextParameterNumber())
            : null;
    if (rewrite == null) {
      return null;
    }
    return () -> {
      try {
        Plan plan = planStatement(rewrite.sql(), statement.getDeclaredTypes());
        return plan.bindLastParameter(
            new BindActivityNode(rewrite.sections(), rewrite.runsOnAnyShard(), plan.root()));
      } catch (SqlException error) {
        // A shard cannot describe the original text, whose views lack the added columns.
        throw error.getFields().containsKey('P') ? error.withoutPosition() : error;
      }
    };
  }

  private @Nullable Supplier<Plan> matchSystemRelations(ParsedStatement statement) {
    if (!statement.needsLiterals()) {
      return null;
    }
    Analysis analysis = statement.getAnalysis();
    String exportSql = SchemaExports.rewriteStatement(analysis, statement.getTokens());
    if (exportSql != null) {
      return () -> planRewritten(statement, exportSql);
    }
    String filteredSql = InternalObjects.hideObjects(analysis, statement.getTokens());
    if (filteredSql != null) {
      return () -> planRewritten(statement, filteredSql);
    }
    String sessionSql =
        SessionRelations.replaceReferences(analysis, statement.getNextParameterNumber());
    if (sessionSql != null) {
      return () -> bindValue(planRewritten(statement, sessionSql), BindValueNode.Value.SESSION);
    }
    String streamSql =
        StreamRelations.replaceReferences(
            analysis, statement.getTokens(), statement.getNextParameterNumber());
    if (streamSql != null) {
      return () -> {
        Plan plan = planRewritten(statement, streamSql);
        return plan.bindLastParameter(new BindStreamNode(plan.root()));
      };
    }
    String declaredSql =
        context.getCatalog().timeChecks().hasConstraints()
            ? DeclaredChecks.replaceReferences(analysis, statement.getTokens())
            : null;
    if (declaredSql != null) {
      return () -> planRewritten(statement, declaredSql);
    }
    String replacedSql =
        NowLiterals.replaceLiterals(
            statement.getSql(), statement.getStatement(), analysis.findTarget());
    if (!replacedSql.equals(statement.getSql())) {
      return () -> planRewritten(statement, replacedSql);
    }
    return matchShardSums(
        statement,
        StatisticsRelations.replaceReferences(analysis, statement.getNextParameterNumber()),
        "SELECT kiloshard.measure_statistics()");
  }

  private @Nullable Supplier<Plan> matchSystemFunctions(ParsedStatement statement) {

    String guardedSql =
        RedirectedFunctions.replacePlainCalls(statement.getSql(), statement.getTokens());
    if (guardedSql != null) {
      return () -> planRewritten(statement, guardedSql);
    }
    return matchShardSums(
        statement,
        RedirectedFunctions.replaceSizeCalls(
            statement.getSql(), statement.getTokens(), statement.getNextParameterNumber()),
        "SELECT kiloshard.measure_sizes()");
  }

  private @Nullable Supplier<Plan> matchShardSums(
      ParsedStatement statement, @Nullable String rewrittenSql, String measureSql) {
    return rewrittenSql == null
        ? null
        : () -> {
          Plan plan = planRewritten(statement, rewrittenSql);
          return plan.bindLastParameter(new SumShardsNode(measureSql, plan.root()));
        };
  }

  private @Nullable Supplier<Plan> matchAdvisoryLocks(ParsedStatement statement) {
    String guardedSql =
        RedirectedFunctions.replaceAdvisoryLockCalls(
            statement.getSql(), statement.getTokens(), statement.getNextParameterNumber());
    return guardedSql == null
        ? null
        : () -> bindValue(planRewritten(statement, guardedSql), BindValueNode.Value.SESSION);
  }

  private @Nullable Supplier<Plan> matchRelativeTimes(ParsedStatement statement) {
    var words = new RelativeWords(statement.getSql(), statement.getTokens());
    return words.countWords() == 0
        ? null
        : () -> {
          String resolvedSql =
              context.resolveRelativeTimes(
                  words, Arrays.copyOf(statement.getDeclaredTypes(), statement.countParameters()));
          if (resolvedSql.equals(statement.getSql())) {
            return applyRules(statement, List.of());
          }
          Plan plan = planRewritten(statement, resolvedSql);
          return new Plan(plan.description(), plan.root(), false);
        };
  }

  private Supplier<Plan> matchPlainStatement(ParsedStatement statement) {
    Map<Integer, Integer> timeCasts = NowLiterals.findTimeCastParameters(statement.getTokens());
    Supplier<Plan> planning = matchTimeCalls(statement);
    if (context.getCatalog().views().isEmpty()) {
      return () -> resolveTimeParameters(planning.get(), timeCasts);
    }
    Analysis analysis = statement.getAnalysis();
    MaterializedViewUses.requirePopulated(analysis);
    return () ->
        MaterializedViewUses.guardWrites(
            analysis, resolveTimeParameters(planning.get(), timeCasts));
  }

  private Supplier<Plan> matchTimeCalls(ParsedStatement statement) {
    String sql = statement.getSql();
    int number = statement.getNextParameterNumber();
    String timedSql = TransactionTime.replaceCalls(sql, statement.getTokens(), number);
    if (timedSql != null) {
      return () -> planWithTime(statement, timedSql, BindValueNode.Value.TRANSACTION_TIME);
    }
    String stampedSql = TransactionTime.replaceStatementTime(sql, statement.getTokens(), number);
    if (stampedSql != null) {
      return () -> planWithTime(statement, stampedSql, BindValueNode.Value.STATEMENT_TIME);
    }
    Supplier<Plan> planning = new NodePlanner(this).matchStatement(statement);
    KeysetRewrite keyset = KeysetRewrite.rewriteStatement(sql, statement.getStatement());
    return keyset == null ? planning : () -> addKeysetPlan(planning.get(), keyset);
  }

  private Plan planWithTime(ParsedStatement statement, String timedSql, BindValueNode.Value time) {
    int[] types = Arrays.copyOf(statement.getDeclaredTypes(), statement.getNextParameterNumber());
    types[types.length - 1] = TypeOids.TIMESTAMPTZ;
    return bindValue(planRewritten(statement, timedSql, types), time);
  }

  private static Plan bindValue(Plan plan, BindValueNode.Value value) {
    return plan.bindLastParameter(new BindValueNode(value, plan.root()));
  }

  private Plan addKeysetPlan(Plan original, KeysetRewrite rewrite) {
    int[] types = original.description().parameterTypes();
    for (Map.Entry<Integer, Integer> pair : rewrite.equalParameters().entrySet()) {
      // A shard cannot infer a user-defined type for a parameter that the rewrite leaves unused.
      if (types[pair.getKey()] != types[pair.getValue()]
          || TypeOids.isUserDefined(types[pair.getKey()])) {
        return original;
      }
    }
    return original.withRoot(
        new ChooseKeysetNode(
            rewrite.equalParameters(),
            planStatement(rewrite.sql(), types).root(),
            original.root()));
  }

  private static Plan resolveTimeParameters(Plan plan, Map<Integer, Integer> castTypesByIndex) {
    int[] types = plan.description().parameterTypes().clone();
    castTypesByIndex.forEach(
        (index, castType) ->
            types[index] = RelativeWords.mayHoldTime(types[index]) ? types[index] : castType);
    Arrays.setAll(
        types,
        index -> RelativeWords.mayHoldTime(types[index]) ? types[index] : TypeOids.UNSPECIFIED);
    return Arrays.stream(types).allMatch(oid -> oid == TypeOids.UNSPECIFIED)
        ? plan
        : plan.withRoot(new ResolveTimesNode(types, plan.root()));
  }

  Plan planRewritten(ParsedStatement original, String rewrittenSql) {
    return planRewritten(original, rewrittenSql, original.getDeclaredTypes());
  }

  /**
   * An error's position refers to the rewritten text, so the original is described to get the same
   * error again. In a transaction block that is impossible, as the first error aborts it.
   */
  Plan planRewritten(ParsedStatement original, String rewrittenSql, int[] parameterTypes) {
    try {
      return planStatement(rewrittenSql, parameterTypes);
    } catch (SqlException error) {
      if (!error.getFields().containsKey('P')) {
        throw error;
      }
      throw context.isInTransactionBlock()
          ? error.withoutPosition()
          : confirmRefusal(original, error.withoutPosition());
    }
  }

  /**
   * Lets a shard analyze the statement before it is refused. That reveals a stale catalog, and
   * gives an invalid statement PostgreSQL's own error.
   */
  private SqlException confirmRefusal(ParsedStatement statement, SqlException refusal) {
    if (refusal.hasSqlState(SqlState.STATEMENT_TOO_COMPLEX)) {
      return refusal;
    }
    context.describeStatement(statement.getSql(), statement.getDeclaredTypes());
    return refusal.hasSqlState(SqlState.SYNTAX_ERROR)
        ? SqlException.unsupported(
            refusal.getMessage().replace("syntax error", "unsupported syntax"),
            "See docs/sql.md for the supported statements.")
        : refusal;
  }
}

package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.rewrite.ParameterCasts;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Parser;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Turns the text of a data statement into a planned query. One instance serves all event loops. */
public final class QueryEngine {

  private final PlanCache cache;
  private final int maxIntermediateBytes;
  private final IntermediateMemory memory;
  private final ViewPrivileges viewPrivileges = new ViewPrivileges();

  public QueryEngine(ClusterConfig config) {
    cache = new PlanCache(config.getInt(Setting.PLAN_CACHE_SIZE));
    maxIntermediateBytes = config.getInt(Setting.INTERMEDIATE_RESULT_BYTES);
    memory = new IntermediateMemory(maxIntermediateBytes, Runtime.getRuntime().maxMemory());
  }

  /**
   * Plans one statement for the catalog and the search path of {@code context}.
   *
   * @param parameterTypes the OIDs that the client declared; missing and zero entries are inferred
   */
  public CompletableFuture<PreparedQuery> prepare(
      QueryContext context, String sql, int[] parameterTypes) {
    PlanCache.Key key = PlanCache.createKey(context, sql, parameterTypes);
    PreparedQuery cached = cache.findPlan(key);
    if (cached != null) {
      return completedFuture(cached);
    }
    return new StatementRewriter(this, context, key).prepareStatement();
  }

  public int getMaxIntermediateBytes() {
    return maxIntermediateBytes;
  }

  /** Reads an intermediate result to its end, within the configured size limit. */
  public CompletableFuture<Result> collectRows(Result result) {
    return Results.collectRows(result, maxIntermediateBytes);
  }

  /** Plans a write that is derived from one to which all rewrites have been applied. */
  public CompletableFuture<PreparedQuery> prepareWithoutRewrites(
      QueryContext context, String sql, int[] parameterTypes) {
    Analysis analysis =
        Analysis.analyzeStatement(
            sql,
            Parser.parseStatement(sql),
            context.getGateway().getCatalog(),
            context.getSearchPath());
    return planQuery(context, analysis, parameterTypes);
  }

  ViewPrivileges getViewPrivileges() {
    return viewPrivileges;
  }

  PreparedQuery storePlan(PlanCache.Key key, PreparedQuery plan) {
    return cache.storePlan(key, plan);
  }

  CompletableFuture<PreparedQuery> planQuery(
      QueryContext context, Analysis analysis, int[] parameterTypes) {
    return planWithTypes(
        context,
        analysis,
        parameterTypes,
        (typed, description) -> createQuery(context, typed, description));
  }

  CompletableFuture<PreparedQuery> planStagedWrite(
      QueryContext context, Analysis analysis, int[] parameterTypes) {
    return planWithTypes(
        context,
        analysis,
        parameterTypes,
        (typed, description) ->
            StagedWrite.prepareStages(this, context, typed, description, memory));
  }

  /**
   * Describes the statement, and casts its parameters of user-defined types. A shard that gets only
   * a part of the statement could infer other types.
   */
  private static CompletableFuture<PreparedQuery> planWithTypes(
      QueryContext context,
      Analysis analysis,
      int[] parameterTypes,
      BiFunction<Analysis, Description, CompletableFuture<PreparedQuery>> planner) {
    return describeStatement(context, analysis.sql(), parameterTypes)
        .thenCompose(
            description ->
                UserTypeNames.queryNames(context, description.parameterTypes())
                    .thenCompose(typeNames -> addCasts(context, analysis, typeNames))
                    .thenCompose(typed -> planner.apply(typed, description)));
  }

  private static CompletableFuture<Analysis> addCasts(
      QueryContext context, Analysis analysis, Map<Integer, String> typeNames) {
    if (typeNames.isEmpty()) {
      return completedFuture(analysis);
    }
    Catalog catalog = context.getGateway().getPlanningCatalog();
    List<String> searchPath = context.getSearchPath();
    return PlanningTasks.runOffLoopIfLong(
        context,
        analysis.sql(),
        () -> {
          String sql = ParameterCasts.addCasts(analysis.sql(), typeNames);
          return Analysis.analyzeStatement(sql, Parser.parseStatement(sql), catalog, searchPath);
        });
  }

  private CompletableFuture<PreparedQuery> createQuery(
      QueryContext context, Analysis analysis, Description description) {
    Table target = analysis.findTarget();
    if (target != null
        && analysis.root().getStatement() instanceof Insert
        && analysis.root().getSubtreeSources().stream().anyMatch(Source::isDistributed)) {
      return InsertEngine.prepareInsert(this, context, analysis, target, description);
    }
    return PlanningTasks.runOffLoopIfLong(
        context,
        analysis.sql(),
        () ->
            target != null && target.kind() == Table.Kind.REFERENCE
                ? new ReferenceWrite(analysis, target, description, maxIntermediateBytes)
                : new RoutedQuery(analysis, description, memory));
  }

  public static CompletableFuture<Description> describeStatement(
      QueryContext context, String sql, int[] parameterTypes) {
    return context
        .getGateway()
        .describeStatement(ShardStatement.of(ShardStatement.Access.READ, sql, parameterTypes));
  }
}

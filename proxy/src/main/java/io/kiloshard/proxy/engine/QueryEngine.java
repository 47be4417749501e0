package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.ExchangeLimits;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.sql.planner.ParsedStatement;
import io.kiloshard.sql.planner.StatementPlanner;
import io.kiloshard.sql.rewrite.LiteralTemplate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns the text of a data statement into a planned query. One instance serves all event loops. */
public final class QueryEngine {

  private static final int MAX_UNUSABLE_TEMPLATE_COUNT = 128;

  private final PlanCache cache;
  private final Cache<PlanCache.Key, Boolean> unusableTemplates =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_UNUSABLE_TEMPLATE_COUNT)
          .build();
  private final UniqueKeyCompiler uniqueKeyCompiler;
  private final int maxIntermediateBytes;
  private final IntermediateMemory memory;
  private final ExchangeLimits exchangeLimits;
  private final ConcurrentPlannings plannings = new ConcurrentPlannings();
  private final ViewPrivileges viewPrivileges = new ViewPrivileges();

  public QueryEngine(ClusterConfig config, UniqueKeyCompiler uniqueKeyCompiler) {
    this(
        config.getInt(Setting.PLAN_CACHE_SIZE),
        config.getInt(Setting.INTERMEDIATE_RESULT_BYTES),
        ExchangeLimits.fromConfig(config),
        uniqueKeyCompiler);
  }

  QueryEngine(
      int cacheSize,
      int maxIntermediateBytes,
      ExchangeLimits exchangeLimits,
      UniqueKeyCompiler uniqueKeyCompiler) {
    this.exchangeLimits = exchangeLimits;
    this.uniqueKeyCompiler = uniqueKeyCompiler;
    cache = new PlanCache(cacheSize);
    this.maxIntermediateBytes = maxIntermediateBytes;
    memory = new IntermediateMemory(maxIntermediateBytes, Runtime.getRuntime().maxMemory());
  }

  /**
   * Plans one statement for the catalog and the search path of {@code context}.
   *
   * @param parameterTypes the OIDs that the client declared; missing and zero entries are inferred
   */
  public CompletableFuture<PreparedQuery> prepare(
      QueryContext context, String sql, int[] parameterTypes) {
    return prepare(context, sql, parameterTypes, /* mayWait= */ true);
  }

  private CompletableFuture<PreparedQuery> prepare(
      QueryContext context, String sql, int[] parameterTypes, boolean mayWait) {
    PlanCache.Key key = PlanCache.createKey(context, sql, parameterTypes);
    List<Catalog> earlierCatalogs = context.getGateway().listEarlierCatalogs();
    PlanCache.Entry cached = cache.findPlan(key, earlierCatalogs);
    if (cached != null) {
      return completedFuture(cached.query());
    }
    LiteralTemplate template =
        parameterTypes.length == 0 && sql.length() < PlanningTasks.MIN_LENGTH
            ? ParsedStatement.findSharedTemplate(sql)
            : null;
    PreparedQuery bound = template == null ? null : bindCachedTemplate(context, template);
    if (bound != null) {
      return completedFuture(bound);
    }
    var statement = new ParsedStatement(sql, parameterTypes, key.catalog(), key.searchPath());
    Supplier<CompletableFuture<PreparedQuery>> planner =
        () ->
            runPlanner(
                context,
                session ->
                    session.compilePlan(new StatementPlanner(session).planUncached(statement)));
    return mayWait
        ? plannings.planOrWait(
            template == null
                ? key
                : PlanCache.createKey(context, template.getSql(), template.getParameterTypes()),
            context.getGateway().getEventLoop(),
            planner,
            () -> prepare(context, sql, parameterTypes, /* mayWait= */ false))
        : planner.get();
  }

  /**
   * Returns the plan of an earlier statement that differs only in its literals, or null. That needs
   * neither the planner nor another thread.
   */
  public @Nullable PreparedQuery bindCachedTemplate(
      QueryContext context, LiteralTemplate template) {
    PlanCache.Key key = createKey(context, template);
    PlanCache.Entry entry = cache.findPlan(key, context.getGateway().listEarlierCatalogs());
    if (entry == null) {
      return null;
    }
    Description description = entry.plan().description();
    return template.isEquivalent(description.parameterTypes(), key.catalog())
        ? new PlannedQuery(
            new Description(new int[0], description.fields()),
            MapParametersOperator.bindLiterals(template.getParameters(), entry.query().root()))
        : null;
  }

  /** Records that {@code template} has no plan that {@link #bindCachedTemplate} can return. */
  public void recordUnusableTemplate(QueryContext context, LiteralTemplate template) {
    unusableTemplates.put(createKey(context, template), true);
  }

  public boolean isTemplateUnusable(QueryContext context, LiteralTemplate template) {
    return unusableTemplates.getIfPresent(createKey(context, template)) != null;
  }

  private static PlanCache.Key createKey(QueryContext context, LiteralTemplate template) {
    return PlanCache.createKey(context, template.getSql(), template.getParameterTypes());
  }

  /** See {@link StatementPlanner#planUnclaimedWrite}. */
  public CompletableFuture<Operator> planUnclaimedWrite(
      QueryContext context, String sql, int[] parameterTypes) {
    return runPlanner(
        context,
        session ->
            session
                .compilePlan(new StatementPlanner(session).planUnclaimedWrite(sql, parameterTypes))
                .root());
  }

  public int getMaxIntermediateBytes() {
    return maxIntermediateBytes;
  }

  /** Reads an intermediate result to its end, within the configured size limit. */
  public CompletableFuture<Result> collectRows(Result result) {
    return Results.collectRows(result, maxIntermediateBytes);
  }

  /**
   * Runs {@code task} on a thread that may block. The future completes on the session's event loop.
   */
  <T> CompletableFuture<T> runPlanner(QueryContext context, Function<PlanningSession, T> task) {
    var session = new PlanningSession(this, cache, context);
    return PlanningTasks.runOffLoop(context, () -> task.apply(session));
  }

  UniqueKeyCompiler getUniqueKeyCompiler() {
    return uniqueKeyCompiler;
  }

  ExchangeLimits getExchangeLimits() {
    return exchangeLimits;
  }

  IntermediateMemory getMemory() {
    return memory;
  }

  ViewPrivileges getViewPrivileges() {
    return viewPrivileges;
  }

  public static CompletableFuture<Description> describeStatement(
      QueryContext context, String sql, int[] parameterTypes) {
    return context
        .getGateway()
        .describeStatement(ShardStatement.of(ShardStatement.Access.READ, sql, parameterTypes));
  }
}

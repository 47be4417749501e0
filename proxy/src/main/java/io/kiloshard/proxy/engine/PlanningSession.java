package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.sql.analysis.PlanDependencies;
import io.kiloshard.sql.plan.DeferredPlan;
import io.kiloshard.sql.plan.Plan;
import io.kiloshard.sql.plan.PlanningContext;
import io.kiloshard.sql.plan.ResultColumn;
import io.kiloshard.sql.plan.ShardQuery;
import io.kiloshard.sql.rewrite.RelativeWords;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connects the planner, which blocks on its own thread, to a session on an event loop. */
final class PlanningSession implements PlanningContext, ExplainContext {
  /** Clients look up the table OIDs of a description on the home shard. */
  private static final long FOREIGN_OID_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final PlanCache cache;
  private final QueryContext session;
  private final Executor eventLoop;
  private final Catalog catalog;
  private final int homeShardId;
  private final List<String> searchPath;
  private final PlanCompiler compiler;
  private @Nullable Long expiryNanos;

  /** Must be called on the event loop. */
  PlanningSession(QueryEngine engine, PlanCache cache, QueryContext session) {
    this.cache = cache;
    this.session = session;
    eventLoop = session.getGateway().getEventLoop();
    catalog = session.getGateway().getPlanningCatalog();
    homeShardId = session.getGateway().getHomeShardId();
    searchPath = session.getSearchPath();
    compiler = new PlanCompiler(engine, catalog);
  }

  PlannedQuery compilePlan(Plan plan) {
    return compiler.compilePlan(plan);
  }

  @Override
  public Operator compileDeferred(DeferredPlan plan) {
    return compiler.compileNode(plan.createPlan(this));
  }

  @Override
  public <T> Optional<T> querySession(Function<QueryContext, CompletableFuture<T>> action) {
    return Optional.of(awaitResult(action));
  }

  @Override
  public long estimateBytes(ShardQuery query, Parameters parameters) {
    return awaitResult(context -> ChooseExchangeOperator.estimateBytes(context, query, parameters));
  }

  @Override
  public Catalog getCatalog() {
    return catalog;
  }

  @Override
  public List<String> getSearchPath() {
    return searchPath;
  }

  @Override
  public boolean isInTransactionBlock() {
    return awaitResult(context -> completedFuture(context.isInTransactionBlock()));
  }

  @Override
  public boolean hasWritten() {
    return awaitResult(context -> completedFuture(context.getGateway().hasWritten()));
  }

  @Override
  public Description describeStatement(String sql, int[] parameterTypes) {
    return awaitResult(
        context ->
            QueryEngine.describeStatement(context, sql, parameterTypes)
                .whenComplete(
                    (_, _) -> {
                      if (!context.getGateway().isHomeShardResponsive()) {
                        expiryNanos = Environment.getNanos() + FOREIGN_OID_LIFETIME_NANOS;
                      }
                    }));
  }

  @Override
  public List<ResultColumn> describeColumns(ShardStatement query) {
    return awaitResult(
        context -> new ShardDescriber(context.getDetachedGateway()).describeColumns(query));
  }

  @Override
  public Map<Integer, String> findTypeNames(int[] typeOids) {
    return awaitResult(context -> UserTypeNames.queryNames(context, typeOids));
  }

  @Override
  public String resolveRelativeTimes(RelativeWords words, int[] parameterTypes) {
    return awaitResult(
        context -> new RelativeTimeResolver(context).resolveLiterals(words, parameterTypes));
  }

  @Override
  public @Nullable Plan findCachedPlan(String sql, int[] parameterTypes) {
    PlanCache.Entry entry =
        cache.findPlan(new PlanCache.Key(catalog, homeShardId, searchPath, sql, parameterTypes));
    if (entry == null) {
      return null;
    }
    if (entry.expiryNanos() != null) {
      expiryNanos = entry.expiryNanos();
    }
    compiler.addCompiled(entry.plan().root(), entry.query().root());
    return entry.plan();
  }

  @Override
  public void cachePlan(
      String sql, int[] parameterTypes, Plan plan, Supplier<PlanDependencies> dependencies) {
    if (sql.length() <= PlanCache.MAX_SQL_LENGTH) {
      cache.storePlan(
          new PlanCache.Key(catalog, homeShardId, searchPath, sql, parameterTypes),
          new PlanCache.Entry(plan, compilePlan(plan), dependencies.get(), expiryNanos));
    }
  }

  private <T> T awaitResult(Function<QueryContext, CompletableFuture<T>> action) {
    try {
      return completedFuture(session).thenComposeAsync(action, eventLoop).join();
    } catch (CompletionException e) {
      throw SqlException.from(e);
    }
  }
}

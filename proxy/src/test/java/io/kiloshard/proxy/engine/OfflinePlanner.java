package io.kiloshard.proxy.engine;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.ExchangeLimits;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.testing.TestCatalog;
import io.kiloshard.proxy.engine.unique.UniqueKeyOperators;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.PlanDependencies;
import io.kiloshard.sql.plan.DeferredPlan;
import io.kiloshard.sql.plan.Plan;
import io.kiloshard.sql.plan.PlanningContext;
import io.kiloshard.sql.plan.ResultColumn;
import io.kiloshard.sql.plan.ShardQuery;
import io.kiloshard.sql.planner.StatementPlanner;
import io.kiloshard.sql.rewrite.RelativeWords;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Parser;
import io.kiloshard.sql.syntax.Query;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Plans and explains statements over {@link TestCatalog} without a shard. Every value is a bigint.
 */
final class OfflinePlanner implements PlanningContext, ExplainContext {
  private final PlanCompiler compiler =
      new PlanCompiler(
          new QueryEngine(
              1, 1 << 20, new ExchangeLimits(1 << 25, 1 << 30), new UniqueKeyOperators()),
          getCatalog());

  /** The size of each table. An estimate is that of the largest table that a query names. */
  private final Map<String, Long> tableBytes;

  OfflinePlanner(Map<String, Long> tableBytes) {
    this.tableBytes = tableBytes;
  }

  @Override
  public long estimateBytes(ShardQuery query, Parameters parameters) {
    return Lexer.tokenize(query.statement().sql()).stream()
        .mapToLong(token -> tableBytes.getOrDefault(token.value(), 0L))
        .max()
        .orElse(0);
  }

  List<String> explainStatement(String sql) {
    Plan plan = new StatementPlanner(this).planStatement(sql, new int[0]);
    return compiler.compileNode(plan.root()).explain(this, Parameters.EMPTY).formatLines();
  }

  @Override
  public Operator compileDeferred(DeferredPlan plan) {
    return compiler.compileNode(plan.createPlan(this));
  }

  @Override
  public <T> Optional<T> querySession(Function<QueryContext, CompletableFuture<T>> action) {
    return Optional.empty();
  }

  @Override
  public Catalog getCatalog() {
    return TestCatalog.CATALOG;
  }

  @Override
  public List<String> getSearchPath() {
    return TestCatalog.SEARCH_PATH;
  }

  @Override
  public boolean isInTransactionBlock() {
    return false;
  }

  @Override
  public boolean hasWritten() {
    return false;
  }

  @Override
  public Description describeStatement(String sql, int[] parameterTypes) {
    int[] types =
        Arrays.copyOf(
            parameterTypes,
            Math.max(parameterTypes.length, Lexer.findParameters(Lexer.tokenize(sql)).length()));
    Arrays.setAll(
        types, index -> types[index] == TypeOids.UNSPECIFIED ? TypeOids.INT8 : types[index]);
    Block root =
        Analysis.analyzeStatement(sql, Parser.parseStatement(sql), getCatalog(), getSearchPath())
            .root();
    List<Description.Field> fields =
        root.getOutputNames().stream()
            .map(name -> new Description.Field(name, 0, (short) 0, TypeOids.INT8, (short) 8, -1))
            .toList();
    return new Description(
        types, fields.isEmpty() && !(root.getStatement() instanceof Query) ? null : fields);
  }

  @Override
  public List<ResultColumn> describeColumns(ShardStatement query) {
    return requireNonNull(describeStatement(query.sql(), query.parameterTypes()).fields()).stream()
        .map(field -> new ResultColumn(field.name(), TypeOids.INT8, "bigint", null, true))
        .toList();
  }

  @Override
  public Map<Integer, String> findTypeNames(int[] typeOids) {
    return Map.of();
  }

  @Override
  public String resolveRelativeTimes(RelativeWords words, int[] parameterTypes) {
    return words.replaceWords((_, word) -> word);
  }

  @Override
  public @Nullable Plan findCachedPlan(String sql, int[] parameterTypes) {
    return null;
  }

  @Override
  public void cachePlan(
      String sql, int[] parameterTypes, Plan plan, Supplier<PlanDependencies> dependencies) {}
}

package io.kiloshard.proxy.query;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.copy.CopyEngine;
import io.kiloshard.proxy.index.IndexedWrite;
import io.kiloshard.proxy.insert.InsertEngine;
import io.kiloshard.proxy.merge.Results;
import io.kiloshard.proxy.paging.KeysetQuery;
import io.kiloshard.proxy.reference.ReferenceWrite;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.insert.InsertDefaults;
import io.kiloshard.sql.lexer.Lexer;
import io.kiloshard.sql.lexer.Token;
import io.kiloshard.sql.model.Insert;
import io.kiloshard.sql.model.Query;
import io.kiloshard.sql.model.Statement;
import io.kiloshard.sql.paging.KeysetRewrite;
import io.kiloshard.sql.parser.ExplainCommand;
import io.kiloshard.sql.parser.Parser;
import io.kiloshard.sql.plan.StagedWritePlanner;
import io.kiloshard.sql.plan.WriteGuard;
import io.kiloshard.sql.rewrite.LiteralTemplate;
import io.kiloshard.sql.rewrite.NowLiterals;
import io.kiloshard.sql.rewrite.RelativeWords;
import io.kiloshard.sql.rewrite.SizeFunctions;
import io.kiloshard.sql.rewrite.StatisticsRelations;
import io.kiloshard.sql.rewrite.TransactionTime;
import io.kiloshard.sql.rewrite.ViewExpander;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns the text of a data statement into a planned query. One instance serves all event loops. */
public final class QueryEngine {
  /** The rest of a statement's planning, which starts on the session's event loop. */
  private interface NextStep {
    CompletableFuture<PreparedQuery> start();
  }

  private final PlanCache cache;
  private final int maxIntermediateBytes;
  private final IntermediateMemory memory;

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
    return runStage(context, key, () -> rewriteStatement(context, key));
  }

  public int getMaxIntermediateBytes() {
    return maxIntermediateBytes;
  }

  /** Reads an intermediate result to its end, within the configured size limit. */
  public CompletableFuture<Result> collectRows(Result result) {
    return Results.collectRows(result, maxIntermediateBytes);
  }

  /** Runs {@code stage}, which uses only {@code key}, and then the step that it has chosen. */
  private CompletableFuture<PreparedQuery> runStage(
      QueryContext context, PlanCache.Key key, Supplier<NextStep> stage) {
    return PlanningTasks.runOffLoopIfLong(context, key.sql(), stage)
        .exceptionally(
            failure ->
                () ->
                    failure.getCause() instanceof SqlException refusal
                        ? confirmRefusal(context, key, refusal)
                        : failedFuture(failure))
        .thenCompose(NextStep::start);
  }

  /** Each rewrite prepares its own result, until no rewrite applies. */
  private NextStep rewriteStatement(QueryContext context, PlanCache.Key key) {
    String sql = key.sql();
    int[] types = key.parameterTypes();
    List<Token> tokens = Lexer.tokenize(sql);
    ExplainCommand explain = ExplainCommand.parseCommand(sql, tokens);
    if (explain != null) {
      return () ->
          prepare(context, explain.statement(), types)
              .thenApply(query -> new ExplainQuery(query, explain.analyzes()));
    }
    if (!tokens.isEmpty() && tokens.getFirst().is("copy")) {
      return () -> CopyEngine.prepare(this, context, sql);
    }
    Statement statement = Parser.parseStatement(sql, tokens);
    int parameterCount = Math.max(types.length, Lexer.findParameters(tokens).length());
    if (mayNeedNames(key.catalog(), tokens)) {
      Analysis analysis =
          Analysis.analyzeStatement(sql, statement, key.catalog(), key.searchPath());
      String replacedSql =
          Objects.requireNonNullElseGet(
              ViewExpander.expandViews(analysis),
              () -> NowLiterals.replaceLiterals(sql, statement, findTarget(analysis)));
      if (!replacedSql.equals(sql)) {
        return () -> prepareRewritten(context, key, replacedSql, types);
      }
      String summedSql = StatisticsRelations.replaceReferences(analysis, parameterCount + 1);
      if (summedSql != null) {
        return () ->
            prepareRewritten(context, key, summedSql, types)
                .thenApply(ShardSumQuery::bindStatistics);
      }
    }
    String sizedSql = SizeFunctions.replaceCalls(sql, tokens, parameterCount + 1);
    if (sizedSql != null) {
      return () ->
          prepareRewritten(context, key, sizedSql, types).thenApply(ShardSumQuery::bindSizes);
    }
    LiteralTemplate template =
        parameterCount == 0 ? LiteralTemplate.extractLiterals(sql, statement) : null;
    if (template != null) {
      return () ->
          prepareRewritten(context, key, template.getSql(), template.getParameterTypes())
              .thenCompose(
                  query ->
                      LiteralTemplate.isEquivalent(
                              statement, query.getDescription().parameterTypes(), key.catalog())
                          ? completedFuture(
                              BoundQuery.bindLiterals(query, template.getParameters()))
                          : runStage(
                              context,
                              key,
                              () -> planAndCache(context, key, tokens, statement, parameterCount)));
    }
    return planAndCache(context, key, tokens, statement, parameterCount);
  }

  /**
   * Tests whether a rewrite that needs resolved names may apply. Most statements avoid that
   * analysis.
   */
  private static boolean mayNeedNames(Catalog catalog, List<Token> tokens) {
    return !catalog.views().isEmpty()
        || NowLiterals.containsLiteral(tokens)
        || StatisticsRelations.isMentioned(tokens);
  }

  private NextStep planAndCache(
      QueryContext context,
      PlanCache.Key key,
      List<Token> tokens,
      Statement statement,
      int parameterCount) {
    String sql = key.sql();
    int[] types = key.parameterTypes();
    Map<Integer, Integer> timeCasts = NowLiterals.findTimeCastParameters(tokens);
    NextStep planning = planWithTime(context, key, tokens, statement, parameterCount);
    NextStep caching =
        () ->
            planning
                .start()
                .thenApply(
                    query -> cache.storePlan(key, RelativeTimeQuery.wrapQuery(query, timeCasts)));
    var words = new RelativeWords(sql, tokens);
    return words.countWords() == 0
        ? caching
        : () ->
            new RelativeTimeResolver(context)
                .resolveLiterals(words, Arrays.copyOf(types, parameterCount))
                .thenCompose(
                    resolvedSql ->
                        resolvedSql.equals(sql)
                            ? caching.start()
                            : prepareRewritten(context, key, resolvedSql, types));
  }

  private NextStep planWithTime(
      QueryContext context,
      PlanCache.Key key,
      List<Token> tokens,
      Statement statement,
      int parameterCount) {
    String timedSql = TransactionTime.replaceCalls(key.sql(), tokens, parameterCount + 1);
    if (timedSql != null) {
      int[] timedTypes = Arrays.copyOf(key.parameterTypes(), parameterCount + 1);
      timedTypes[parameterCount] = TypeOids.TIMESTAMPTZ;
      return () ->
          prepareRewritten(context, key, timedSql, timedTypes)
              .thenApply(BoundQuery::bindTransactionTime);
    }
    NextStep planning = planStatement(context, key, statement);
    KeysetRewrite keyset = KeysetRewrite.rewriteStatement(key.sql(), statement);
    return keyset == null
        ? planning
        : () ->
            planning
                .start()
                .thenCompose(query -> KeysetQuery.prepare(this, context, query, keyset));
  }

  private NextStep planStatement(QueryContext context, PlanCache.Key key, Statement statement) {
    Analysis original =
        Analysis.analyzeStatement(key.sql(), statement, key.catalog(), key.searchPath());
    if (StagedWritePlanner.isApplicable(original)) {
      return () ->
          describeStatement(context, key.sql(), key.parameterTypes())
              .thenCompose(
                  description -> StagedWrite.prepare(this, context, original, description, memory));
    }
    Table target = findTarget(original);
    String expandedSql = target == null ? null : expandDefaults(key.sql(), statement, target);
    if (expandedSql != null) {
      return () -> prepareRewritten(context, key, expandedSql, key.parameterTypes());
    }
    String sql = WriteGuard.guardWrites(original);
    Analysis analysis =
        sql.equals(key.sql())
            ? original
            : Analysis.analyzeStatement(
                sql, Parser.parseStatement(sql), key.catalog(), key.searchPath());
    return () ->
        describeStatement(context, sql, key.parameterTypes())
            .thenCompose(description -> createQuery(context, analysis, target, description))
            .thenCompose(query -> IndexedWrite.addMaintenance(this, context, analysis, query));
  }

  private static @Nullable String expandDefaults(String sql, Statement write, Table target) {
    String expandedSql = TransactionTime.expandAssignedDefaults(sql, write, target);
    return expandedSql == null && write instanceof Insert insert
        ? InsertDefaults.expandDefaults(sql, insert, target)
        : expandedSql;
  }

  private static @Nullable Table findTarget(Analysis analysis) {
    return analysis.root().getStatement() instanceof Query
        ? null
        : analysis.root().getSources().getFirst().getTable();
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
    Table target = analysis.root().getSources().getFirst().getTable();
    return describeStatement(context, sql, parameterTypes)
        .thenCompose(description -> createQuery(context, analysis, target, description));
  }

  private CompletableFuture<PreparedQuery> createQuery(
      QueryContext context, Analysis analysis, @Nullable Table target, Description description) {
    if (target != null
        && analysis.root().getStatement() instanceof Insert
        && analysis.root().getSubtreeSources().stream().anyMatch(Source::isDistributed)) {
      return InsertEngine.prepare(this, context, analysis, target, description);
    }
    return PlanningTasks.runOffLoopIfLong(
        context,
        analysis.sql(),
        () ->
            target != null && target.kind() == Table.Kind.REFERENCE
                ? new ReferenceWrite(analysis, target, description, maxIntermediateBytes)
                : new RoutedQuery(analysis, description, memory));
  }

  /**
   * An error's position refers to the rewritten text, so the client's own text is described to get
   * the same error again. In a transaction block that is impossible, as the first error aborts it.
   */
  private CompletableFuture<PreparedQuery> prepareRewritten(
      QueryContext context, PlanCache.Key original, String sql, int[] parameterTypes) {
    return prepare(context, sql, parameterTypes)
        .exceptionallyCompose(
            failure -> {
              var fields = new LinkedHashMap<>(SqlException.from(failure).getFields());
              if (fields.remove('P') == null) {
                return failedFuture(failure);
              }
              var error = new SqlException(fields);
              return context.isInTransactionBlock()
                  ? failedFuture(error)
                  : confirmRefusal(context, original, error);
            });
  }

  /**
   * Lets a shard judge the statement before it is refused. That reveals a stale catalog, and gives
   * an invalid statement PostgreSQL's own error.
   */
  private static CompletableFuture<PreparedQuery> confirmRefusal(
      QueryContext context, PlanCache.Key key, SqlException refusal) {
    if (refusal.hasSqlState(SqlState.STATEMENT_TOO_COMPLEX)) {
      return failedFuture(refusal);
    }
    SqlException error =
        refusal.hasSqlState(SqlState.SYNTAX_ERROR)
            ? SqlException.unsupported(
                refusal.getMessage().replace("syntax error", "unsupported syntax"),
                "See docs/sql.md for the supported statements.")
            : refusal;
    return describeStatement(context, key.sql(), key.parameterTypes())
        .thenCompose(_ -> failedFuture(error));
  }

  private static CompletableFuture<Description> describeStatement(
      QueryContext context, String sql, int[] parameterTypes) {
    return context
        .getGateway()
        .describe(ShardStatement.of(ShardStatement.Access.READ, sql, parameterTypes));
  }
}

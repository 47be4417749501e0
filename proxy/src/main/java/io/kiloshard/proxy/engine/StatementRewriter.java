package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.proxy.engine.copy.CopyEngine;
import io.kiloshard.proxy.index.IndexedWrite;
import io.kiloshard.proxy.unique.UniqueLookup;
import io.kiloshard.proxy.unique.UniqueWrite;
import io.kiloshard.proxy.unique.WritePlanner;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.planner.ReadHoister;
import io.kiloshard.sql.planner.StagedWritePlanner;
import io.kiloshard.sql.rewrite.DeclaredChecks;
import io.kiloshard.sql.rewrite.InsertDefaults;
import io.kiloshard.sql.rewrite.InternalObjects;
import io.kiloshard.sql.rewrite.KeysetRewrite;
import io.kiloshard.sql.rewrite.LiteralTemplate;
import io.kiloshard.sql.rewrite.NowLiterals;
import io.kiloshard.sql.rewrite.RedirectedFunctions;
import io.kiloshard.sql.rewrite.RelativeWords;
import io.kiloshard.sql.rewrite.SessionRelations;
import io.kiloshard.sql.rewrite.StatisticsRelations;
import io.kiloshard.sql.rewrite.TimeDefaults;
import io.kiloshard.sql.rewrite.TimeTextGuard;
import io.kiloshard.sql.rewrite.TransactionTime;
import io.kiloshard.sql.rewrite.ViewExpander;
import io.kiloshard.sql.rewrite.WriteGuard;
import io.kiloshard.sql.syntax.ExplainCommand;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Parser;
import io.kiloshard.sql.syntax.Statement;
import io.kiloshard.sql.syntax.Token;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Applies the first rewrite that one uncached statement needs, and prepares the result. A statement
 * that needs none is planned. A method that returns a {@link NextStep} may run off the event loop,
 * so it uses no session state.
 */
final class StatementRewriter {
  /** The rest of the preparation, which starts on the session's event loop. */
  private interface NextStep {
    CompletableFuture<PreparedQuery> start();
  }

  private record Parsed(List<Token> tokens, Statement statement, int parameterCount) {}

  private final QueryEngine engine;
  private final QueryContext context;
  private final PlanCache.Key key;
  private final String sql;
  private final int[] types;

  StatementRewriter(QueryEngine engine, QueryContext context, PlanCache.Key key) {
    this.engine = engine;
    this.context = context;
    this.key = key;
    sql = key.sql();
    types = key.parameterTypes();
  }

  CompletableFuture<PreparedQuery> prepareStatement() {
    return runStage(this::parseStatement);
  }

  private CompletableFuture<PreparedQuery> runStage(Supplier<NextStep> stage) {
    return PlanningTasks.runOffLoopIfLong(context, sql, stage)
        .exceptionally(
            failure ->
                () ->
                    failure.getCause() instanceof SqlException refusal
                        ? confirmRefusal(refusal)
                        : failedFuture(failure))
        .thenCompose(NextStep::start);
  }

  private NextStep parseStatement() {
    List<Token> tokens = Lexer.tokenize(sql);
    ExplainCommand explain = ExplainCommand.parseCommand(sql, tokens);
    if (explain != null) {
      return () ->
          engine
              .prepare(context, explain.statement(), types)
              .thenApply(query -> new ExplainQuery(query, explain.analyzes()));
    }
    if (!tokens.isEmpty() && tokens.getFirst().is("copy")) {
      return () -> CopyEngine.prepareCopy(engine, context, sql);
    }
    return rewriteNames(
        new Parsed(
            tokens,
            Parser.parseStatement(sql, tokens),
            Math.max(types.length, Lexer.findParameters(tokens).length())));
  }

  /** Applies the rewrites that need resolved names. Most statements avoid that analysis. */
  private NextStep rewriteNames(Parsed parsed) {
    if (key.catalog().views().isEmpty()
        && !NowLiterals.containsLiteral(parsed.tokens)
        && !referencesSystemObject(parsed.tokens)) {
      return rewriteValues(parsed);
    }
    Analysis analysis = analyzeStatement(sql, parsed.statement);
    ViewExpander.Expansion expansion =
        ViewExpander.expandViews(analysis, key.catalog(), key.searchPath());
    if (!expansion.views().isEmpty()) {
      return () -> prepareExpansion(analysis, expansion);
    }
    String filteredSql = InternalObjects.hideObjects(analysis, parsed.tokens);
    if (filteredSql != null) {
      return () -> prepareRewritten(filteredSql, types);
    }
    String sessionSql = SessionRelations.replaceReferences(analysis, parsed.parameterCount + 1);
    if (sessionSql != null) {
      return () -> prepareRewritten(sessionSql, types).thenApply(BoundQuery::bindSession);
    }
    String declaredSql =
        key.catalog().timeChecks().hasConstraints()
            ? DeclaredChecks.replaceReferences(analysis, parsed.tokens)
            : null;
    if (declaredSql != null) {
      return () -> prepareRewritten(declaredSql, types);
    }
    String replacedSql = NowLiterals.replaceLiterals(sql, parsed.statement, analysis.findTarget());
    if (!replacedSql.equals(sql)) {
      return () -> prepareRewritten(replacedSql, types);
    }
    String summedSql = StatisticsRelations.replaceReferences(analysis, parsed.parameterCount + 1);
    return summedSql == null
        ? rewriteValues(parsed)
        : () -> prepareRewritten(summedSql, types).thenApply(ShardSumQuery::bindStatistics);
  }

  private static boolean referencesSystemObject(List<Token> tokens) {
    for (Token token : tokens) {
      if (token.isIdentifier()
          && (token.value().startsWith("pg_") || InternalObjects.isFiltered(token.value()))) {
        return true;
      }
    }
    return false;
  }

  private CompletableFuture<PreparedQuery> prepareExpansion(
      Analysis original, ViewExpander.Expansion expansion) {
    return prepareRewritten(expansion.sql(), types)
        .<PreparedQuery>thenApply(
            query -> new ViewQuery(query, original, expansion.views(), engine.getViewPrivileges()))
        .exceptionallyCompose(
            failure -> {
              SqlException error = SqlException.from(failure);
              return error.hasSqlState(SqlState.INSUFFICIENT_PRIVILEGE)
                      && !context.getGateway().hasWritten()
                  ? confirmRefusal(ViewQuery.createRefusal(error))
                  : failedFuture(error);
            });
  }

  private NextStep rewriteValues(Parsed parsed) {
    String guardedSql = RedirectedFunctions.replaceSetvalCalls(sql, parsed.tokens);
    if (guardedSql != null) {
      return () -> prepareRewritten(guardedSql, types);
    }
    String sizedSql =
        RedirectedFunctions.replaceSizeCalls(sql, parsed.tokens, parsed.parameterCount + 1);
    if (sizedSql != null) {
      return () -> prepareRewritten(sizedSql, types).thenApply(ShardSumQuery::bindSizes);
    }
    LiteralTemplate template =
        parsed.parameterCount == 0 ? LiteralTemplate.extractLiterals(sql, parsed.statement) : null;
    if (template == null) {
      return guardAdvisoryLocks(parsed);
    }
    return () ->
        prepareRewritten(template.getSql(), template.getParameterTypes())
            .thenCompose(
                query ->
                    LiteralTemplate.isEquivalent(
                            parsed.statement,
                            query.getDescription().parameterTypes(),
                            key.catalog())
                        ? completedFuture(BoundQuery.bindLiterals(query, template.getParameters()))
                        : runStage(() -> guardAdvisoryLocks(parsed)));
  }

  private NextStep guardAdvisoryLocks(Parsed parsed) {
    String guardedSql =
        RedirectedFunctions.replaceAdvisoryLockCalls(sql, parsed.tokens, parsed.parameterCount + 1);
    return guardedSql == null
        ? resolveRelativeTimes(parsed)
        : () -> prepareRewritten(guardedSql, types).thenApply(BoundQuery::bindSession);
  }

  /** A statement is cached under its own text only if it has no relative time. */
  private NextStep resolveRelativeTimes(Parsed parsed) {
    Map<Integer, Integer> timeCasts = NowLiterals.findTimeCastParameters(parsed.tokens);
    NextStep planning = rewriteTimeCalls(parsed);
    NextStep caching =
        () ->
            planning
                .start()
                .thenApply(
                    query -> engine.storePlan(key, RelativeTimeQuery.wrapQuery(query, timeCasts)));
    var words = new RelativeWords(sql, parsed.tokens);
    if (words.countWords() == 0) {
      return caching;
    }
    return () ->
        new RelativeTimeResolver(context)
            .resolveLiterals(words, Arrays.copyOf(types, parsed.parameterCount))
            .thenCompose(
                resolvedSql ->
                    resolvedSql.equals(sql)
                        ? caching.start()
                        : prepareRewritten(resolvedSql, types));
  }

  private NextStep rewriteTimeCalls(Parsed parsed) {
    String timedSql = TransactionTime.replaceCalls(sql, parsed.tokens, parsed.parameterCount + 1);
    if (timedSql != null) {
      return () -> prepareWithTime(timedSql, parsed).thenApply(BoundQuery::bindTransactionTime);
    }
    String stampedSql =
        TransactionTime.replaceStatementTime(sql, parsed.tokens, parsed.parameterCount + 1);
    if (stampedSql != null) {
      return () -> prepareWithTime(stampedSql, parsed).thenApply(BoundQuery::bindStatementTime);
    }
    NextStep planning = planStatement(parsed.statement);
    KeysetRewrite keyset = KeysetRewrite.rewriteStatement(sql, parsed.statement);
    return keyset == null
        ? planning
        : () ->
            planning
                .start()
                .thenCompose(query -> KeysetQuery.prepare(engine, context, query, keyset));
  }

  private CompletableFuture<PreparedQuery> prepareWithTime(String timedSql, Parsed parsed) {
    int[] timedTypes = Arrays.copyOf(types, parsed.parameterCount + 1);
    timedTypes[parsed.parameterCount] = TypeOids.TIMESTAMPTZ;
    return prepareRewritten(timedSql, timedTypes);
  }

  private NextStep planStatement(Statement statement) {
    Analysis original = analyzeStatement(sql, statement);
    var timeGuard = new TimeTextGuard(original, key.catalog());
    String checkedSql = timeGuard.getSql();
    if (!checkedSql.equals(sql)) {
      return () -> prepareRewritten(checkedSql, types);
    }
    String hoistedSql = ReadHoister.hoistReads(original);
    if (hoistedSql != null) {
      // The first use of a parameter decides its type, and the rewrite changes the order of uses.
      return () ->
          QueryEngine.describeStatement(context, sql, types)
              .thenCompose(
                  description -> prepareRewritten(hoistedSql, description.parameterTypes()));
    }
    if (StagedWritePlanner.isApplicable(original)) {
      return () -> engine.planStagedWrite(context, original, types);
    }
    if (TimeDefaults.needsColumnCount(original)) {
      return () ->
          InsertEngine.addColumnList(context, original, types)
              .thenCompose(listedSql -> prepareRewritten(listedSql, types));
    }
    String expandedSql = InsertDefaults.expandDefaults(original);
    if (expandedSql != null) {
      return () -> prepareRewritten(expandedSql, types);
    }
    NextStep planning =
        UniqueWrite.isNeeded(original)
            ? () ->
                UniqueWrite.prepareWrite(
                    engine, createWritePlanner(engine), context, original, types)
            : guardWrites(original);
    UniqueLookup.Match match = UniqueLookup.findMatch(original);
    return () ->
        planning
            .start()
            .thenCompose(
                query ->
                    match == null
                        ? completedFuture(query)
                        : UniqueLookup.prepareLookup(engine, context, original, match, query))
            .thenApply(query -> TextParameterQuery.wrapQuery(query, timeGuard.getParameterCasts()));
  }

  /** The result is part of a cached plan, so it must not refer to a session. */
  private static WritePlanner createWritePlanner(QueryEngine engine) {
    return (session, text, parameterTypes) -> {
      var rewriter =
          new StatementRewriter(
              engine, session, PlanCache.createKey(session, text, parameterTypes));
      return rewriter.runStage(
          () -> rewriter.guardWrites(rewriter.analyzeStatement(text, Parser.parseStatement(text))));
    };
  }

  private NextStep guardWrites(Analysis original) {
    String guardedSql = WriteGuard.guardWrites(original);
    Analysis analysis =
        guardedSql.equals(sql)
            ? original
            : analyzeStatement(guardedSql, Parser.parseStatement(guardedSql));
    return () ->
        engine
            .planQuery(context, analysis, types)
            .thenCompose(query -> IndexedWrite.addMaintenance(engine, context, analysis, query));
  }

  private Analysis analyzeStatement(String text, Statement statement) {
    return Analysis.analyzeStatement(text, statement, key.catalog(), key.searchPath());
  }

  /**
   * An error's position refers to the rewritten text, so the client's own text is described to get
   * the same error again. In a transaction block that is impossible, as the first error aborts it.
   */
  private CompletableFuture<PreparedQuery> prepareRewritten(
      String rewrittenSql, int[] parameterTypes) {
    return engine
        .prepare(context, rewrittenSql, parameterTypes)
        .exceptionallyCompose(
            failure -> {
              SqlException original = SqlException.from(failure);
              if (!original.getFields().containsKey('P')) {
                return failedFuture(failure);
              }
              SqlException error = original.withoutPosition();
              return context.isInTransactionBlock() ? failedFuture(error) : confirmRefusal(error);
            });
  }

  /**
   * Lets a shard analyze the statement before it is refused. That reveals a stale catalog, and
   * gives an invalid statement PostgreSQL's own error.
   */
  private CompletableFuture<PreparedQuery> confirmRefusal(SqlException refusal) {
    if (refusal.hasSqlState(SqlState.STATEMENT_TOO_COMPLEX)) {
      return failedFuture(refusal);
    }
    SqlException error =
        refusal.hasSqlState(SqlState.SYNTAX_ERROR)
            ? SqlException.unsupported(
                refusal.getMessage().replace("syntax error", "unsupported syntax"),
                "See docs/sql.md for the supported statements.")
            : refusal;
    return QueryEngine.describeStatement(context, sql, types).thenCompose(_ -> failedFuture(error));
  }
}

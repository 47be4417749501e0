package io.kiloshard.proxy.frontend;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.proxy.routing.StatementStatistics;
import io.kiloshard.proxy.session.Session;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.IndexAdvisor;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Parser;
import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Samples the statements that run on several shards, in proportion to their cost. Thread-safe. */
final class ScatterProfiler {
  /** The expected cost between two samples, each of which parses its statement. */
  private static final double SAMPLE_SHARD_SECONDS = 2;

  /** A lookup through a global key reaches this many shards at any cluster size. */
  private static final int MAX_ROUTED_SHARD_COUNT = 2;

  private static final int MAX_ANALYZED_CHARACTERS = 8 * 1024;
  private static final int MAX_LISTED_COUNT = 20;

  private final Cache<String, ScatteredStatement> statements =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(256)
          .expireAfterWrite(Duration.ofHours(1))
          .build();

  void recordStatement(Session session, String sql, long durationNanos) {
    StatementStatistics statistics = session.getGateway().getStatistics();
    if (!isScattered(statistics)) {
      return;
    }
    // A cached page covers every shard with one request.
    double shardSeconds =
        durationNanos / 1e9 * Math.min(statistics.getShardCount(), statistics.getRequestCount());
    if (Environment.getRandom().nextDouble(SAMPLE_SHARD_SECONDS) < shardSeconds) {
      var sample =
          new ScatteredStatement(
              LiteralMask.maskLiterals(sql),
              Math.max(shardSeconds, SAMPLE_SHARD_SECONDS),
              suggestIndex(session, sql));
      statements
          .asMap()
          .merge(sample.statement(), sample, (earlier, latest) -> latest.addEarlier(earlier));
    }
  }

  ScatteredStatement.Listing listStatements() {
    Stream<ScatteredStatement> all = statements.asMap().values().stream();
    return new ScatteredStatement.Listing(ScatteredStatement.selectTop(all, MAX_LISTED_COUNT));
  }

  /** Returns the index that would route the statement that {@code session} has just run. */
  static @Nullable String suggestIndex(Session session, String sql) {
    if (sql.length() > MAX_ANALYZED_CHARACTERS
        || !isScattered(session.getGateway().getStatistics())) {
      return null;
    }
    try {
      return IndexAdvisor.suggestIndex(
              Analysis.analyzeStatement(
                  sql,
                  Parser.parseStatement(sql, Lexer.tokenize(sql)),
                  session.getGateway().getPlanningCatalog(),
                  session.getSearchPath()))
          .map(LiteralMask::replaceControlCharacters)
          .orElse(null);
    } catch (SqlException notDataStatement) {
      return null;
    }
  }

  private static boolean isScattered(StatementStatistics statistics) {
    return statistics.getRequestCount() > 0 && statistics.getShardCount() > MAX_ROUTED_SHARD_COUNT;
  }
}

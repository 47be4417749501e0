package io.kiloshard.proxy.frontend;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.proxy.routing.StatementStatistics;
import io.kiloshard.proxy.session.Session;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Token;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records statement latency and errors, and logs slow statements. Thread-safe. */
final class StatementMetrics {
  private static final Logger SLOW_QUERY_LOG = LoggerFactory.getLogger("slow-query");
  private static final int MAX_LOGGED_CHARACTERS = 2048;
  private static final int MAX_MASKED_CHARACTERS = 64 * 1024;
  private static final long LOG_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final MeterRegistry registry;
  private final Timer latency;
  private final long slowThresholdNanos;
  private volatile long nextLogNanos = System.nanoTime();

  StatementMetrics(MeterRegistry registry, long slowThresholdMillis) {
    this.registry = registry;
    slowThresholdNanos = TimeUnit.MILLISECONDS.toNanos(slowThresholdMillis);
    latency =
        Timer.builder("kiloshard.proxy.statement")
            .serviceLevelObjectives(
                IntStream.of(1, 2, 5, 10, 25, 100, 500, 2000)
                    .mapToObj(Duration::ofMillis)
                    .toArray(Duration[]::new))
            .register(registry);
  }

  void recordStatement(Session session, String sql, long startNanos, long endNanos) {
    long durationNanos = endNanos - startNanos;
    latency.record(durationNanos, TimeUnit.NANOSECONDS);
    // The rate limit keeps a stalled shard from blocking the event loops on log output.
    if (durationNanos >= slowThresholdNanos && endNanos - nextLogNanos >= 0) {
      nextLogNanos = endNanos + LOG_INTERVAL_NANOS;
      StatementStatistics statistics = session.getGateway().getStatistics();
      SLOW_QUERY_LOG.warn(
          "duration_ms={} user={} shards={} rows_from_shards={} statement={}",
          TimeUnit.NANOSECONDS.toMillis(durationNanos),
          session.getSettings().getUser(),
          statistics.getShardCount(),
          statistics.getRowCount(),
          maskLiterals(sql));
    }
  }

  void recordError(SqlException error) {
    registry.counter("kiloshard.proxy.errors", "sqlstate", error.getSqlState()).increment();
  }

  /** Returns one line without the literals and comments of {@code sql}, which may hold secrets. */
  private static String maskLiterals(String sql) {
    if (sql.length() > MAX_MASKED_CHARACTERS) {
      return "(" + sql.length() + " characters)";
    }
    var masked = new StringBuilder();
    int previousEnd = 0;
    try {
      for (Token token : Lexer.tokenize(sql)) {
        masked.append(token.start() > previousEnd && previousEnd > 0 ? " " : "");
        switch (token.kind()) {
          case STRING, BIT_STRING, NUMBER -> masked.append('?');
          default -> masked.append(sql, token.start(), token.end());
        }
        previousEnd = token.end();
      }
    } catch (SqlException e) {
      return "(malformed)";
    }
    masked.setLength(Math.min(masked.length(), MAX_LOGGED_CHARACTERS));
    return masked.toString().replaceAll("\\p{Cntrl}", " ");
  }
}

package io.kiloshard.agent.execution;

import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What one shard's executor has derived and learned about a statement. */
final class StatementProfile {
  /** A longer text usually has inlined values and runs once. */
  private static final int MAX_PREPARED_LENGTH = 16 * 1024;

  private static final Pattern SESSION_STATE_WRITE =
      Pattern.compile("set_config|advisory_lock|setseed|pg_settings", Pattern.CASE_INSENSITIVE);

  private static final Pattern NEXTVAL = Pattern.compile("nextval", Pattern.CASE_INSENSITIVE);
  private static final Pattern STRING_DELIMITER = Pattern.compile("'|\\$\\D");

  private static final Pattern CONTAINER_LITERAL = Pattern.compile("['$]\\s*[{(\\[\\\\]");

  /** Matches what could observe a batch's timeouts or its shared transaction. */
  private static final Pattern BATCH_STATE_READ =
      Pattern.compile(
          "^\\s*show\\b|current_setting|pg_settings|advisory_|xact_id|\\b[cx]min\\b|txid_|pg_sleep",
          Pattern.CASE_INSENSITIVE);

  final ShardStatement statement;

  /** The variant with the bucket filter, whose last parameter has an explicit cast. */
  final @Nullable ShardStatement filteredStatement;

  /** Whether the backend must be reset afterwards. A false match only costs time. */
  final boolean mayChangeSession;

  final boolean batchable;
  final boolean callsNextval;

  /** PostgreSQL converts a string literal once, with the TimeZone and DateStyle at Parse. */
  final boolean hasStringLiteral;

  /** PostgreSQL checks the domains inside an array, row or range literal once, at Parse. */
  final boolean hasContainerLiteral;

  /** The slow executions since the statement last ran alone and was fast. */
  private int slowCount;

  StatementProfile(ShardStatement statement) {
    this.statement = statement;
    String filteredSql = statement.filteredSql();
    filteredStatement =
        filteredSql == null
            ? null
            : ShardStatement.of(statement.access(), filteredSql, statement.parameterTypes());
    mayChangeSession = SESSION_STATE_WRITE.matcher(statement.sql()).find();
    callsNextval = NEXTVAL.matcher(statement.sql()).find();
    hasStringLiteral = STRING_DELIMITER.matcher(statement.sql()).find();
    hasContainerLiteral = CONTAINER_LITERAL.matcher(statement.sql()).find();
    batchable =
        (statement.access() == Access.READ || statement.access() == Access.BATCHED_WRITE)
            && isWorthPreparing()
            && !mayChangeSession
            && !BATCH_STATE_READ.matcher(statement.sql()).find();
  }

  /** One timeout may be a stall of the host, and isolating a hot statement opens many backends. */
  boolean isSlow() {
    return slowCount > 1;
  }

  void recordBatchTimeout() {
    slowCount = Math.min(slowCount + 1, 2);
  }

  void recordIsolatedRun(long durationNanos) {
    boolean slow =
        TimeUnit.NANOSECONDS.toMillis(durationNanos)
            >= StatementBatcher.STATEMENT_TIMEOUT_MILLIS / 2;
    slowCount = slow && slowCount > 0 ? 2 : 0;
  }

  boolean isWorthPreparing() {
    return statement.sql().length() <= MAX_PREPARED_LENGTH;
  }
}

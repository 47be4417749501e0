package io.kiloshard.core.shard;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * A client's {@code now()} and {@code statement_timestamp()}, in microseconds since the Unix epoch.
 */
public record StartTimes(long transactionMicros, long statementMicros) {
  // The transaction-local settings from which CHECK constraints read these times.
  public static final String TRANSACTION_SETTING = "kiloshard.transaction_time";
  public static final String STATEMENT_SETTING = "kiloshard.statement_time";

  /** Returns text that PostgreSQL reads as the same timestamptz under any settings. */
  public static String formatTime(long unixMicros) {
    return Instant.EPOCH.plus(unixMicros, ChronoUnit.MICROS).toString();
  }
}

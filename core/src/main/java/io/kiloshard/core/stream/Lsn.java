package io.kiloshard.core.stream;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;

/**
 * The LSNs of the change stream. The transaction with timestamp T has its rows at 4T, its commit at
 * 4T + 1 and its end at 4T + 2, so an LSN means the same on every shard and in every slot.
 */
public final class Lsn {
  private Lsn() {}

  public static long ofRows(long timestamp) {
    return 4 * timestamp;
  }

  public static long ofCommit(long timestamp) {
    return 4 * timestamp + 1;
  }

  public static long ofEnd(long timestamp) {
    return 4 * timestamp + 2;
  }

  /** Returns the highest timestamp whose transaction ends at or before {@code lsn}. */
  public static long toTimestamp(long lsn) {
    return Math.max(0, lsn - 2) / 4;
  }

  public static String format(long lsn) {
    return "%X/%X".formatted(lsn >>> Integer.SIZE, (int) lsn);
  }

  /** Refuses an LSN of 2^63 or more, which no timestamp has. */
  public static long parse(String text) {
    if (!text.matches("([0-7]\\p{XDigit}{7}|\\p{XDigit}{1,7})/\\p{XDigit}{1,8}")) {
      throw new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "invalid LSN \"" + text + "\"");
    }
    String[] halves = text.split("/", -1);
    return (Long.parseLong(halves[0], 16) << Integer.SIZE) | Long.parseLong(halves[1], 16);
  }
}

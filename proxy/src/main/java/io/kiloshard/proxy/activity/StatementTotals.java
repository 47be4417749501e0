package io.kiloshard.proxy.activity;

import java.util.List;

/** The totals of one user's executions of one statement: a row of {@code pg_stat_statements}. */
public final class StatementTotals {
  /** The control method that takes {@code Empty} and returns a {@link Listing}. */
  public static final String LIST_METHOD = "statement.list_totals";

  /** The control method that takes and returns {@code Empty}. */
  public static final String RESET_METHOD = "statement.reset_totals";

  /** The totals of one proxy. */
  public record Listing(List<StatementTotals> statements) {}

  record Key(String user, long queryId) {}

  private String user = "";
  private long queryId;
  private String query = "";
  private long callCount;
  private double totalMillis;
  private double squaredMillis;
  private double minMillis = Double.MAX_VALUE;
  private double maxMillis;
  private long rowCount;
  private long shardCount;
  private long shardRowCount;

  /** For JSON. */
  private StatementTotals() {}

  static StatementTotals createEmpty(Key key, String query) {
    var totals = new StatementTotals();
    totals.user = key.user();
    totals.queryId = key.queryId();
    totals.query = query;
    return totals;
  }

  /** Records one execution, which has read {@code readRowCount} rows from its shards. */
  public void recordCall(
      long durationNanos, long resultRowCount, int usedShardCount, long readRowCount) {
    double millis = durationNanos * 1e-6;
    callCount++;
    totalMillis += millis;
    squaredMillis += millis * millis;
    minMillis = Math.min(minMillis, millis);
    maxMillis = Math.max(maxMillis, millis);
    rowCount += resultRowCount;
    shardCount += usedShardCount;
    shardRowCount += readRowCount;
  }

  /** Adds {@code other} to this object, and returns it. */
  StatementTotals addTotals(StatementTotals other) {
    callCount += other.callCount;
    totalMillis += other.totalMillis;
    squaredMillis += other.squaredMillis;
    minMillis = Math.min(minMillis, other.minMillis);
    maxMillis = Math.max(maxMillis, other.maxMillis);
    rowCount += other.rowCount;
    shardCount += other.shardCount;
    shardRowCount += other.shardRowCount;
    return this;
  }

  StatementTotals copyTotals() {
    return createEmpty(getKey(), query).addTotals(this);
  }

  Key getKey() {
    return new Key(user, queryId);
  }

  public long getQueryId() {
    return queryId;
  }

  long getCallCount() {
    return callCount;
  }

  double getTotalMillis() {
    return totalMillis;
  }
}

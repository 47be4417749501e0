package io.kiloshard.core.shard;

import org.jspecify.annotations.Nullable;

/**
 * A statement with its arguments.
 *
 * @param copyData the whole input of a {@code COPY FROM STDIN}. A large load is a series of calls
 * @param rowLimit the most rows in the first batch, or 0 to leave that to the agent. A limit opens
 *     a portal at once, which pins a backend, so it suits results that are read incrementally
 * @param keyHash the hash of the one shard key value of all sharded rows that the call can read,
 *     write or lock, or {@link #ANY_KEY}. Its low bits are the bucket. It is PostgreSQL's extended
 *     hash with seed 0, and in a child table the parent's ID
 * @param isWholeStatement whether this is the only call that touches user tables for its client
 *     statement
 * @param executionCount above 1 only for a {@link RepeatedCalls repeated call}
 * @param exchange null unless the call writes, reads or releases an exchange
 */
public record ShardCall(
    ShardStatement statement,
    Parameters parameters,
    byte @Nullable [] copyData,
    int rowLimit,
    long keyHash,
    boolean isWholeStatement,
    int executionCount,
    @Nullable ExchangeCall exchange) {
  public static final long ANY_KEY = -1;

  /** A row limit with which a query takes its snapshot, but neither reads nor locks a row yet. */
  public static final int NO_ROWS = -1;

  private static final ShardCall NO_STATEMENT = ofCatalogRead("");

  public ShardCall(
      ShardStatement statement,
      Parameters parameters,
      byte @Nullable [] copyData,
      int rowLimit,
      long keyHash,
      boolean isWholeStatement,
      int executionCount) {
    this(
        statement, parameters, copyData, rowLimit, keyHash, isWholeStatement, executionCount, null);
  }

  public ShardCall(ShardStatement statement, Parameters parameters) {
    this(statement, parameters, null, 0);
  }

  public ShardCall(
      ShardStatement statement, Parameters parameters, byte @Nullable [] copyData, int rowLimit) {
    this(statement, parameters, copyData, rowLimit, ANY_KEY, false, 1);
  }

  public ShardCall withRouting(long newKeyHash, boolean isOnlyCall) {
    return new ShardCall(
        statement,
        parameters,
        copyData,
        rowLimit,
        newKeyHash,
        isOnlyCall,
        executionCount,
        exchange);
  }

  public ShardCall withEffects(Effects effects) {
    return withStatement(statement.withEffects(effects), parameters);
  }

  public ShardCall withStatement(ShardStatement newStatement, Parameters newParameters) {
    return new ShardCall(
        newStatement,
        newParameters,
        copyData,
        rowLimit,
        keyHash,
        isWholeStatement,
        executionCount,
        exchange);
  }

  /** As {@link #ofText}, for a query with {@link Effects#READS_CATALOGS}. */
  public static ShardCall ofCatalogRead(String sql, @Nullable String... arguments) {
    return ofText(ShardStatement.Access.READ, sql, arguments).withEffects(Effects.READS_CATALOGS);
  }

  /** Creates a call with text arguments of inferred types, text results and no bucket filter. */
  public static ShardCall ofText(
      ShardStatement.Access access, String sql, @Nullable String... arguments) {
    return new ShardCall(
        ShardStatement.of(access, sql, new int[arguments.length]), Parameters.ofText(arguments));
  }

  public ShardCall withWriteScope(@Nullable WriteScope scope) {
    var scoped =
        new ShardStatement(
            statement.sql(),
            statement.filteredSql(),
            statement.parameterTypes(),
            statement.access(),
            scope,
            statement.effects());
    return withStatement(scoped, parameters);
  }

  /** Returns this call with a portal that evaluates only the rows that are requested from it. */
  public ShardCall withFetchSize(long rowCount) {
    return new ShardCall(
        statement,
        parameters,
        copyData,
        rowCount == 0 ? NO_ROWS : Math.clamp(rowCount, 1, Integer.MAX_VALUE),
        keyHash,
        isWholeStatement,
        executionCount,
        exchange);
  }

  public ShardCall withExchange(ExchangeCall call) {
    return new ShardCall(
        statement, parameters, copyData, rowLimit, keyHash, isWholeStatement, executionCount, call);
  }

  /** Creates a call that an agent answers from its files, without a statement. */
  public static ShardCall ofExchange(ExchangeCall call) {
    return NO_STATEMENT.withExchange(call);
  }
}

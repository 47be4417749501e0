package io.kiloshard.core.shard;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One SQL statement as a shard runs it. Keep the instance in the cached plan: a connection sends
 * the text once and a number afterwards.
 *
 * @param filteredSql the statement with one more last parameter, a bytea {@code BucketSet.toBitmap}
 *     of the request's buckets. The agent runs it when the shard holds rows of any other bucket. It
 *     is null when the statement cannot touch rows outside the request's buckets
 * @param parameterTypes one OID for each parameter of {@code sql}; 0 lets the shard infer the type
 * @param writeScope null if a write may change any row of any table
 * @param lateralSql {@code sql} with {@link CombinedReads#formatArgument} for each parameter, or
 *     null unless its executions may run as one statement
 */
public record ShardStatement(
    String sql,
    @Nullable String filteredSql,
    int[] parameterTypes,
    Access access,
    @Nullable WriteScope writeScope,
    Effects effects,
    @Nullable String lateralSql) {

  /** A longer text usually has inlined values and runs once. */
  private static final int MAX_PREPARED_LENGTH = 16 * 1024;

  /** What the statement does, which decides how the agent runs it. */
  public enum Access {
    /** Reads only. It is safe to repeat, and pins no backend. */
    READ,
    /** Writes rows. In autocommit it may share a commit with other writes, and be replayed. */
    BATCHED_WRITE,
    /** Writes or locks, in a transaction of its own when in autocommit. */
    WRITE,
    /**
     * Changes the schema or the catalog, in a transaction. The transaction then counts as writing
     * every bucket, its requests skip the catalog version and membership checks, and it commits
     * behind the catalog barrier: no statement admitted under the old version runs after the
     * commit, and the agent loads the new catalog before it replies.
     */
    DDL,
    /** Savepoint commands, which are valid in a failed transaction. No check applies. */
    TRANSACTION_CONTROL,
    /** Runs on its own backend outside any transaction block, as VACUUM must. */
    MAINTENANCE,
    /**
     * As {@link #DDL}, but stores a catalog that differs only in its members. Unless the
     * transaction also has DDL on that shard, its commit holds only requests without buckets.
     */
    MEMBERSHIP;

    public boolean changesCatalog() {
      return this == DDL || this == MEMBERSHIP;
    }
  }

  public ShardStatement {
    // The OID of a user-defined type is valid on one shard only.
    parameterTypes = parameterTypes.clone();
    for (int index = 0; index < parameterTypes.length; index++) {
      if (TypeOids.isUserDefined(parameterTypes[index])) {
        parameterTypes[index] = TypeOids.UNSPECIFIED;
      }
    }
  }

  public ShardStatement(
      String sql, @Nullable String filteredSql, int[] parameterTypes, Access access) {
    this(sql, filteredSql, parameterTypes, access, null);
  }

  public ShardStatement(
      String sql,
      @Nullable String filteredSql,
      int[] parameterTypes,
      Access access,
      @Nullable WriteScope writeScope) {
    this(sql, filteredSql, parameterTypes, access, writeScope, Effects.UNKNOWN);
  }

  public ShardStatement(
      String sql,
      @Nullable String filteredSql,
      int[] parameterTypes,
      Access access,
      @Nullable WriteScope writeScope,
      Effects effects) {
    this(sql, filteredSql, parameterTypes, access, writeScope, effects, null);
  }

  public ShardStatement withLateralSql(String text) {
    return new ShardStatement(sql, filteredSql, parameterTypes, access, writeScope, effects, text);
  }

  public ShardStatement withBucketFilter(@Nullable String text) {
    return new ShardStatement(sql, text, parameterTypes, access, writeScope, effects, lateralSql);
  }

  public ShardStatement withoutBucketFilter() {
    return withBucketFilter(null);
  }

  public ShardStatement withEffects(Effects newEffects) {
    return new ShardStatement(sql, filteredSql, parameterTypes, access, writeScope, newEffects);
  }

  /** Creates a statement that needs no bucket filter, and writes or locks rows of one table. */
  public static ShardStatement ofTableWrite(Table table, String sql, int... parameterTypes) {
    List<TableName> readTables =
        table.hasTrait(Table.Trait.TRIGGERS)
            ? null
            : Stream.concat(
                    Stream.of(table.name()), table.foreignKeys().stream().map(ForeignKey::target))
                .toList();
    return new ShardStatement(
        sql,
        null,
        parameterTypes,
        Access.WRITE,
        WriteScope.ofTables(List.of(table)),
        new Effects(
            readTables,
            table.hasIndirectWrites() ? null : List.of(table.name()),
            Effects.UNKNOWN.flags()));
  }

  /** Returns the statement with {@code suffix} at the end of each text. */
  public ShardStatement appendSql(String suffix) {
    return new ShardStatement(
        sql + suffix,
        filteredSql == null ? null : filteredSql + suffix,
        parameterTypes,
        access,
        writeScope,
        effects,
        lateralSql == null ? null : lateralSql + suffix);
  }

  /** Creates a statement that needs no bucket filter. */
  public static ShardStatement of(Access access, String sql, int... parameterTypes) {
    return new ShardStatement(sql, null, parameterTypes, access);
  }

  /**
   * Tests for a step of a schema change that has a fixed result type, and writes and exclusively
   * locks no user table.
   */
  public boolean isBookkeeping() {
    return access == Access.DDL && List.of().equals(effects.writtenTables());
  }

  public boolean isWorthPreparing() {
    return sql.length() <= MAX_PREPARED_LENGTH;
  }

  /** Tests whether a request for this statement must carry the client's {@link StartTimes}. */
  public boolean needsStartTimes(Catalog catalog) {
    return switch (access) {
      case READ ->
          !catalog.timeChecks().typeNames().isEmpty()
              && effects.hasFlag(Effects.Flag.CASTS_WITH_TIME_CHECK);
      // Setting the times would take a REPEATABLE READ snapshot before LOCK has waited.
      case WRITE, BATCHED_WRITE ->
          catalog.timeChecks().isReachableByWrite(effects.writtenTables())
              && !effects.hasFlag(Effects.Flag.LOCKS_TABLES);
      // The statement may add and validate the first constraint that reads the time.
      case DDL -> true;
      case MAINTENANCE, MEMBERSHIP, TRANSACTION_CONTROL -> false;
    };
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || other instanceof ShardStatement statement
            && access == statement.access
            && sql.equals(statement.sql)
            && Objects.equals(filteredSql, statement.filteredSql)
            && Objects.equals(lateralSql, statement.lateralSql)
            && Objects.equals(writeScope, statement.writeScope)
            && effects.equals(statement.effects)
            && Arrays.equals(parameterTypes, statement.parameterTypes);
  }

  @Override
  public int hashCode() {
    return sql.hashCode();
  }

  /** Tests whether the statement uses a table or function whose change can invalidate its plan. */
  public boolean usesChangedTable(Catalog before, Catalog after) {
    String text = sql.toLowerCase(Locale.ROOT);
    boolean selectsAllColumns =
        text.replace("(*)", "").contains("*") || text.contains("table") || text.contains("natural");
    return before.routines().stream()
            .anyMatch(
                routine ->
                    !after.routines().contains(routine)
                        && SqlText.containsName(text, routine.name()))
        || Stream.concat(before.tables().stream(), after.tables().stream())
            .map(Table::name)
            // A plan does not depend on what a trigger or a partition adds to its unknown effects.
            .filter(
                name ->
                    effects.listsTable(name)
                        || effects.dependsOnTable(name) && SqlText.containsName(text, name.name()))
            .anyMatch(
                name ->
                    before
                        .findTable(name)
                        .flatMap(
                            old ->
                                after
                                    .findTable(name)
                                    .filter(next -> old.isCompatibleWith(next, selectsAllColumns)))
                        .isEmpty());
  }
}

package io.kiloshard.core.shard;

import io.kiloshard.core.catalog.TableName;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Prepares an exclusive lock on all shards, which would otherwise deadlock with each transaction
 * that has used one of {@code tables} on one shard and needs it on another. See
 * journal/ddl-under-load.md.
 *
 * <p>The first step, with {@link #HOLD_ALL}, holds the transactions that have not used the table on
 * the shard. Once all shards have it, the second admits those that began by {@code maxStartMillis},
 * and waits for their end.
 *
 * @param deadlockCount the statement's earlier attempts, each of which extends that wait
 */
public record TableDrainStep(List<TableName> tables, long maxStartMillis, int deadlockCount) {
  public static final long HOLD_ALL = 0;

  public ShardCall createCall() {
    return ShardCall.ofText(
            ShardStatement.Access.DDL,
            "SELECT $1::pg_catalog.int8, $2::pg_catalog.int4",
            Long.toString(maxStartMillis),
            Integer.toString(deadlockCount))
        .withWriteScope(WriteScope.EMPTY)
        .withEffects(new Effects(tables, List.of(), Set.of(Effects.Flag.DRAINS_TABLE)));
  }

  /** Returns null unless {@code call} is a result of {@link #createCall}. */
  public static @Nullable TableDrainStep parseCall(ShardCall call) {
    Effects effects = call.statement().effects();
    return call.statement().isBookkeeping() && effects.hasFlag(Effects.Flag.DRAINS_TABLE)
        ? new TableDrainStep(
            Objects.requireNonNull(effects.readTables()),
            parseArgument(call, 0),
            (int) parseArgument(call, 1))
        : null;
  }

  private static long parseArgument(ShardCall call, int index) {
    return Long.parseLong(new String(call.parameters().values()[index], StandardCharsets.UTF_8));
  }
}

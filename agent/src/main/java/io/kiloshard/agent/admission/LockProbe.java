package io.kiloshard.agent.admission;

import io.kiloshard.agent.admission.RowQueues.LockState;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.backend.SettingCommands;
import io.kiloshard.core.config.DurationSyntax;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.RowTarget;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Learns whether a statement would wait, from its lock query and the shortest lock_timeout. */
public record LockProbe(BackendPool pool, ScheduledExecutorService eventLoop)
    implements RowQueues.Host {
  private static final String LOCK_TIMEOUT = "lock_timeout";

  public static SqlException createTimeoutError() {
    return new SqlException(SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
  }

  @Override
  public @Nullable Future<?> scheduleLockTimeout(PendingStatement statement, Runnable task) {
    String value = statement.request.settings().getValues().get(LOCK_TIMEOUT);
    long millis = value == null ? 0 : DurationSyntax.parseDuration(value, "ms").orElse(0);
    return millis == 0 ? null : eventLoop.schedule(task, millis, TimeUnit.MILLISECONDS);
  }

  @Override
  public CompletableFuture<LockState> probeLock(PendingStatement statement) {
    RowTarget target = statement.profile.statement.effects().rowTarget();
    RowTarget.LockQuery query = target == null ? null : target.lockQuery();
    if (query == null) {
      return CompletableFuture.completedFuture(LockState.UNKNOWN);
    }
    var commands = new ArrayList<Command>();
    commands.add(Command.ofUnprepared("BEGIN"));
    commands.add(SettingCommands.setForTransaction(LOCK_TIMEOUT, "1"));
    commands.add(SettingCommands.setForTransaction("statement_timeout", "1000"));
    statement.appendStartTimes(commands);
    // The statement is not admitted yet, so its plan may be for another schema version.
    commands.add(createCommand(query, statement.request.call()).withUnnamedStatement());
    return pool.acquireBackend(BackendPool.Purpose.SHARED, statement.request.settings())
        .thenCompose(
            backend ->
                backend
                    .runExchange(commands)
                    .thenCompose(
                        outcome ->
                            backend
                                .runCommands(List.of(Command.ofUnprepared("ROLLBACK")))
                                .whenComplete(
                                    (_, _) ->
                                        pool.releaseBackend(BackendPool.Purpose.SHARED, backend))
                                .thenApply(_ -> classifyOutcome(outcome.error()))))
        .exceptionally(_ -> LockState.UNKNOWN);
  }

  private static LockState classifyOutcome(@Nullable SqlException error) {
    if (error == null) {
      return LockState.FREE;
    }
    return error.hasSqlState(SqlState.LOCK_NOT_AVAILABLE) ? LockState.BLOCKED : LockState.UNKNOWN;
  }

  private static Command createCommand(RowTarget.LockQuery query, ShardCall call) {
    int count = query.parameterIndexes().size();
    int[] types = new int[count];
    short[] formats = new short[count];
    byte[][] values = new byte[count][];
    for (int index = 0; index < count; index++) {
      int sourceIndex = query.parameterIndexes().get(index);
      types[index] = call.statement().parameterTypes()[sourceIndex];
      formats[index] = call.parameters().getFormat(sourceIndex);
      values[index] = call.parameters().values()[sourceIndex];
    }
    return new Command(
        ShardStatement.of(ShardStatement.Access.WRITE, query.sql(), types),
        new Parameters(formats, values, new short[0]));
  }
}

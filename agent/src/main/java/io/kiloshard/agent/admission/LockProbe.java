package io.kiloshard.agent.admission;

import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.backend.SettingCommands;
import io.kiloshard.core.config.DurationSyntax;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs a statement with the shortest lock_timeout and rolls it back, to learn whether it waits. */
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
  public CompletableFuture<Boolean> probeLock(PendingStatement statement) {
    var commands = new ArrayList<Command>();
    commands.add(Command.ofUnprepared("BEGIN"));
    commands.add(SettingCommands.setForTransaction(LOCK_TIMEOUT, "1"));
    commands.add(SettingCommands.setForTransaction("statement_timeout", "1000"));
    statement.appendStartTimes(commands);
    // The statement is not admitted yet, so its plan may be for another schema version.
    commands.add(statement.createCommand().withUnnamedStatement());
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
                                .thenApply(
                                    _ ->
                                        outcome.error() != null
                                            && outcome.error().hasTimeoutSqlState())))
        .exceptionally(_ -> false);
  }
}

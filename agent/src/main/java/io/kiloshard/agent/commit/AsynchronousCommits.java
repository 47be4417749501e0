package io.kiloshard.agent.commit;

import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.agent.isolation.WriteSet;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.shard.InternalCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes the flush out of the lock duration of a contended row. PostgreSQL commits without waiting
 * for its WAL, and the agent then flushes and replicates it. Until that is done, no reply may
 * reveal the commit. See journal/commit-hot-rows.md. Confined to the event loop.
 */
public final class AsynchronousCommits {
  /**
   * Makes the commit flush. Most {@code nextval} calls rely on a WAL record of another transaction,
   * and the commit that stores their value on another shard does not flush that record.
   */
  public static final ShardStatement WRITE_WAL =
      Command.createStatement(InternalCall.createSql("write_wal()"));

  private record UnflushedCommit(WriteSet writes, CompletableFuture<Void> flush) {}

  private final ShardRuntime runtime;
  private final BackendPool pool;
  private final List<UnflushedCommit> unflushed = new ArrayList<>();

  /** Those that PostgreSQL has committed since the running flush was sent. */
  private final List<UnflushedCommit> queue = new ArrayList<>();

  private boolean isFlushing;

  AsynchronousCommits(ShardRuntime runtime, BackendPool pool) {
    this.runtime = runtime;
    this.pool = pool;
    runtime.addCloseHook(
        () ->
            List.copyOf(unflushed)
                .forEach(
                    commit -> commit.flush().completeExceptionally(runtime.createClosedError())));
  }

  /**
   * Whether {@code reply} only says that a transaction has written one row. That needs no durable
   * predecessor: the transaction's own commit comes later in the WAL, and a crash rolls it back.
   */
  public static boolean isProvisional(ShardRequest request, ShardReply reply) {
    return request instanceof Execute execute
        && execute.transaction() != null
        && reply instanceof Completed completed
        && completed.rows().rowCount() == 0
        && completed.notices().isEmpty()
        && (completed.commandTag().equals("UPDATE 1")
            || completed.commandTag().equals("INSERT 0 1"));
  }

  /**
   * Returns null if {@code reply} may be sent now. The future fails if the runtime closes before
   * the commits that the reply can reveal are durable.
   */
  public @Nullable CompletableFuture<Void> findPendingFlush(
      ShardRequest request, ShardReply reply) {
    if (unflushed.isEmpty()
        || reply instanceof ShardReply.NotExecuted
        || isProvisional(request, reply)) {
      return null;
    }
    Footprint footprint =
        request instanceof Execute execute
            ? Footprint.ofRequest(execute, execute.call().statement().effects().getAccessedTables())
            : Footprint.ALL;
    CompletableFuture<?>[] flushes =
        unflushed.stream()
            .filter(commit -> commit.writes().overlaps(footprint))
            .map(UnflushedCommit::flush)
            .toArray(CompletableFuture<?>[]::new);
    return flushes.length == 0 ? null : CompletableFuture.allOf(flushes);
  }

  /** Runs {@code commit}, which must not wait for a flush. Completes once it is durable. */
  <T> CompletableFuture<T> runCommit(WriteSet writes, Supplier<CompletableFuture<T>> commit) {
    var entry = new UnflushedCommit(writes, new CompletableFuture<>());
    unflushed.add(entry);
    return commit
        .get()
        .thenCompose(
            result -> {
              queue.add(entry);
              startFlush();
              return entry.flush().thenApply(_ -> result);
            });
  }

  /** Completes once the WAL that any backend has written so far is durable. */
  public CompletableFuture<Void> flushWal() {
    return runCommit(new WriteSet(), CompletableFuture::allOf);
  }

  private void startFlush() {
    if (isFlushing || queue.isEmpty()) {
      return;
    }
    isFlushing = true;
    List<UnflushedCommit> group = List.copyOf(queue);
    queue.clear();
    runtime.restartOnFailure(
        pool.runReserved(BackendPool.SUPERUSER_SETTINGS, new Command(WRITE_WAL))
            .thenRun(
                () -> {
                  isFlushing = false;
                  unflushed.removeAll(group);
                  startFlush();
                  group.forEach(commit -> commit.flush().complete(null));
                }));
  }
}

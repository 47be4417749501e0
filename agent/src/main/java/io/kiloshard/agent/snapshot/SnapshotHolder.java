package io.kiloshard.agent.snapshot;

import io.kiloshard.agent.backend.Backend;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.isolation.ShardClock;
import io.kiloshard.agent.snapshot.SnapshotFile.Layout;
import io.kiloshard.core.shard.ShardStatement;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The open transaction that takes the bases of {@link SnapshotFile}s and writes them. After an
 * error, all its commands fail. Confined to the event loop.
 */
final class SnapshotHolder {
  private static final ShardStatement BEGIN =
      Command.createStatement("BEGIN ISOLATION LEVEL READ COMMITTED");
  private static final ShardStatement EXPORT = Command.createStatement(SnapshotFile.EXPORT_SQL);
  private static final ShardStatement SELECT_BASE = Command.createStatement(SnapshotFile.BASE_SQL);

  /** The reads that are being prepared or are running. The transaction must outlast them. */
  int readerCount;

  /** No commit that the holder's first snapshot shows has a higher timestamp. */
  long startTimestamp = Long.MAX_VALUE;

  private final BackendPool pool;
  private final CompletableFuture<Backend> backend;
  private final CompletableFuture<SnapshotFile> file;

  /** The commands that wait for the running exchange, and then share {@link #lastExchange}. */
  private final List<Command> queue = new ArrayList<>();

  private CompletableFuture<?> lastExchange;

  SnapshotHolder(BackendPool pool, ShardClock clock, Layout layout) {
    this.pool = pool;
    backend = pool.acquireBackend(BackendPool.Purpose.SHARED, BackendPool.SUPERUSER_SETTINGS);
    var export = new Command(EXPORT);
    file =
        backend
            .thenCompose(leased -> leased.runCommands(List.of(new Command(BEGIN), export)))
            .thenApply(
                _ -> {
                  startTimestamp = clock.getLastTimestamp();
                  return new SnapshotFile(layout, decodeRow(export));
                });
    lastExchange = file;
  }

  /**
   * Takes a base, and writes the file {@code fileIndex}. Completes with false if it cannot.
   *
   * @param xidFinder is called after the base has been taken, and returns the commits to hide
   */
  CompletableFuture<Boolean> writeSnapshot(
      int fileIndex, Supplier<CompletableFuture<Optional<long[]>>> xidFinder) {
    var base = new Command(SELECT_BASE);
    return runCommand(base)
        .thenCompose(_ -> xidFinder.get())
        .thenCompose(
            hiddenXids ->
                hiddenXids
                    .flatMap(xids -> file.join().formatWrite(fileIndex, decodeRow(base), xids))
                    .map(sql -> runCommand(Command.ofUnprepared(sql)).thenApply(_ -> true))
                    .orElseGet(() -> CompletableFuture.completedFuture(false)));
  }

  void close() {
    lastExchange.whenComplete(
        (_, _) ->
            backend.thenAccept(
                leased ->
                    leased
                        .rollBack()
                        .thenRun(() -> pool.releaseBackend(BackendPool.Purpose.SHARED, leased))));
  }

  private CompletableFuture<?> runCommand(Command command) {
    if (lastExchange.isCompletedExceptionally()) {
      return lastExchange;
    }
    queue.add(command);
    if (queue.size() == 1) {
      lastExchange = lastExchange.thenCompose(_ -> sendQueue());
    }
    return lastExchange;
  }

  private CompletableFuture<Void> sendQueue() {
    List<Command> commands = List.copyOf(queue);
    queue.clear();
    return backend.join().runCommands(commands);
  }

  private static List<String> decodeRow(Command command) {
    return Arrays.stream(command.getRows().decodeRows().getFirst())
        .map(value -> new String(value, StandardCharsets.UTF_8))
        .toList();
  }
}

package io.kiloshard.agent.backup;

import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.backup.ArchiveFiles;
import io.kiloshard.core.backup.WalChain;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.replication.Replication;
import io.kiloshard.core.routing.Address;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of pg_basebackup, in the background. Its files count only after {@link #publish}. */
final class BaseBackup {
  private static final Logger LOG = LoggerFactory.getLogger(BaseBackup.class);
  private static final String PARTIAL_PREFIX = "partial-";

  /** Limits the load on a host with many shards. */
  private static final Semaphore PERMITS = new Semaphore(4);

  private final WalChain chain;
  private final long baseMillis;
  private final int timeline;
  private final Path directory;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private final Thread thread;

  /** Starts a backup of the primary, whose WAL on {@code timeline} continues {@code chain}. */
  BaseBackup(ShardRuntime runtime, int timeline, WalChain chain, long baseMillis) {
    this.chain = chain;
    this.baseMillis = baseMillis;
    this.timeline = timeline;
    directory = chain.directory().resolve(PARTIAL_PREFIX + Environment.getEpochMillis());
    thread =
        runtime.startThread(
            "base-backup",
            () ->
                runBackup(
                    runtime.getAgent().getReloadedConfig(),
                    runtime.getInfo().getPrimaryNode().address()));
  }

  boolean isDone() {
    return result.isDone();
  }

  /** Whether the end of this backup is in the WAL that {@code source} adds to {@code current}. */
  boolean isContinuedBy(WalSource source, WalChain current) {
    return chain.equals(current) && timeline == source.getTimeline();
  }

  /** Gives a successful backup its name, or throws its failure. */
  void publish() throws IOException {
    if (result.isCompletedExceptionally()) {
      throw new IOException(result.exceptionNow().getMessage());
    }
    Files.move(directory, chain.getBaseDirectory(baseMillis), StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(chain.directory());
  }

  void cancel() {
    thread.interrupt();
  }

  private void runBackup(ClusterConfig config, Address server) {
    try {
      PERMITS.acquire();
      try {
        for (long millis : ArchiveFiles.listNumbers(chain.directory(), PARTIAL_PREFIX)) {
          DurableFiles.deleteTree(chain.directory().resolve(PARTIAL_PREFIX + millis));
        }
        runProcess(createProcess(config, server));
        for (String name : Replication.SECRET_FILES) {
          Files.deleteIfExists(directory.resolve(name));
        }
      } finally {
        PERMITS.release();
      }
      result.complete(null);
    } catch (IOException | UncheckedIOException | InterruptedException e) {
      deletePartialFiles();
      result.completeExceptionally(e);
    }
  }

  /** They can include the {@link Replication#SECRET_FILES}. */
  private void deletePartialFiles() {
    try {
      DurableFiles.deleteTree(directory);
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Cannot delete {}: {}", directory, e.toString());
    }
  }

  /** Unlike a read of the process's output, {@code waitFor} can be interrupted. */
  private static void runProcess(ProcessBuilder builder) throws IOException, InterruptedException {
    Process process = builder.redirectErrorStream(true).start();
    try (BufferedReader output = process.inputReader()) {
      var message =
          CompletableFuture.supplyAsync(
              () -> output.lines().collect(Collectors.joining(" ")), Thread::startVirtualThread);
      try {
        if (process.waitFor() != 0) {
          throw new IOException(message.join());
        }
      } finally {
        process.destroyForcibly().onExit().join();
      }
    }
  }

  private ProcessBuilder createProcess(ClusterConfig config, Address server) throws IOException {
    var builder =
        new ProcessBuilder(
            PostgresInstallation.findInstallation(config, server)
                .getProgram("pg_basebackup")
                .toString(),
            "--pgdata=" + directory,
            "--wal-method=none",
            "--checkpoint=fast",
            "--no-password",
            "--host=" + server.host(),
            "--port=" + server.port());
    Map<String, String> environment = builder.environment();
    environment.keySet().removeIf(name -> name.startsWith("PG"));
    config
        .createSuperuserProperties()
        .forEach(
            (name, value) ->
                environment.put("PG" + name.toString().toUpperCase(Locale.ROOT), value.toString()));
    return builder;
  }
}

package io.kiloshard.cli.node;

import io.kiloshard.core.postgres.PostgresInstallation;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Replays WAL in a data directory up to a recovery target, in a server that accepts no connection
 * and then shuts down in recovery. Unlike a single-user server, it has a checkpointer, which
 * removes the replayed segments and lets the next start begin at the last replayed checkpoint.
 */
final class WalReplay {
  /** Supplies the files that recovery requests. */
  @FunctionalInterface
  interface WalFetcher {
    /** Returns false if there is no file {@code name}. PostgreSQL then looks in pg_wal. */
    boolean fetchFile(String name, Path target) throws IOException;
  }

  /**
   * The command inherits the server's standard input and output, which PostgreSQL does not use. It
   * prints a request and reads its exit code, so it needs no access to the source of the files.
   */
  private static final String RESTORE_COMMAND = "echo %f %p; read code; exit ${code:-1}";

  private static final int MAX_REPORTED_LINE_COUNT = 10;

  private WalReplay() {}

  /** {@code targetOptions} are the server's options that name the target. */
  static void replayToTarget(
      PostgresInstallation installation,
      Path directory,
      List<String> targetOptions,
      WalFetcher fetcher)
      throws IOException {
    installation.writePrivateFile(directory.resolve("recovery.signal"), "");
    ProcessBuilder builder =
        installation.createProcess(
            "postgres",
            directory,
            "--listen_addresses=",
            "--unix_socket_directories=.",
            "--ssl=off",
            "--hot_standby=off",
            "--logging_collector=off",
            "--log_destination=stderr",
            "--log_min_messages=fatal",
            "--restore_command=" + RESTORE_COMMAND,
            "--recovery_target_action=shutdown");
    builder.command().addAll(targetOptions);
    Process server = builder.start();
    CompletableFuture<String> errors =
        CompletableFuture.supplyAsync(() -> readErrors(server), Thread::startVirtualThread);
    // Closing the replies makes every further request fail, which ends the recovery.
    try (Writer replies = server.outputWriter()) {
      serveRequests(server.inputReader(), replies, directory, fetcher, installation);
    } catch (IOException | RuntimeException e) {
      server.destroy();
      throw e;
    } finally {
      server.onExit().join();
    }
    if (server.exitValue() != 0) {
      throw new IOException("the recovery in " + directory + " failed: " + errors.join());
    }
    Files.delete(directory.resolve("recovery.signal"));
  }

  private static void serveRequests(
      BufferedReader requests,
      Writer replies,
      Path directory,
      WalFetcher fetcher,
      PostgresInstallation installation)
      throws IOException {
    for (String line = requests.readLine(); line != null; line = requests.readLine()) {
      String[] nameAndPath = line.split(" ", 2);
      Path target = directory.resolve(nameAndPath[1]);
      boolean isFetched = fetcher.fetchFile(nameAndPath[0], target);
      if (isFetched) {
        installation.transferOwnership(target);
      }
      replies.write(isFetched ? "0\n" : "1\n");
      replies.flush();
    }
  }

  private static String readErrors(Process server) {
    return server.errorReader().lines().toList().stream()
        .limit(MAX_REPORTED_LINE_COUNT)
        .collect(Collectors.joining(" "));
  }
}

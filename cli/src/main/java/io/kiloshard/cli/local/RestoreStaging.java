package io.kiloshard.cli.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kiloshard.controller.backup.IdNumberClaims;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.json.Json;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a restore into one data directory all-or-nothing. Until it commits, a record lists what it
 * creates. No node starts while that record exists, and the next restore undoes what it lists.
 */
public final class RestoreStaging implements AutoCloseable {
  public static final String DIRECTORY_NAME = ".restore";

  /**
   * What an uncommitted restore can have created.
   *
   * @param fileNames in the data directory
   * @param claimant whose claims of ID numbers no other host relies on
   */
  private record Pending(List<String> fileNames, @Nullable ClusterConfig claimant) {}

  private final Path root;
  private final IdNumberClaims claims;
  private final FileChannel lockChannel;

  private RestoreStaging(Path root, IdNumberClaims claims, FileChannel lockChannel) {
    this.root = root;
    this.claims = claims;
    this.lockChannel = lockChannel;
  }

  /** Excludes other restores into {@code root}, and undoes an interrupted one. */
  public static RestoreStaging open(Path root, IdNumberClaims claims) throws IOException {
    Path directory = Files.createDirectories(root.resolve(DIRECTORY_NAME));
    FileChannel channel = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
    try {
      if (!tryLock(channel)) {
        throw new IOException("another restore into " + root + " is running");
      }
      var staging = new RestoreStaging(root, claims, channel);
      staging.rollBack();
      return staging;
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  /** Throws if a restore into {@code root} is running or was interrupted. */
  public static void checkComplete(Path root) throws IOException {
    if (Files.exists(getRecordFile(root))) {
      throw new IOException(
          "the restore into " + root + " is incomplete; repeat 'kiloshard backup restore'");
    }
  }

  /** Records {@code fileNames}, which must not exist yet. Returns an empty temporary directory. */
  Path begin(List<String> fileNames, @Nullable ClusterConfig claimant) throws IOException {
    for (String name : fileNames) {
      if (Files.exists(root.resolve(name))) {
        throw new IOException(root.resolve(name) + " already exists");
      }
    }
    DurableFiles.writeAtomically(
        getRecordFile(root), Json.encode(new Pending(fileNames, claimant)));
    DurableFiles.syncPath(root);
    // The child processes of a killed restore can still write to their directory.
    return Files.createDirectory(
        root.resolve(DIRECTORY_NAME).resolve(UUID.randomUUID().toString()));
  }

  void commit() throws IOException {
    DurableFiles.syncPath(root);
    Files.delete(getRecordFile(root));
    DurableFiles.syncPath(root.resolve(DIRECTORY_NAME));
  }

  @Override
  public void close() throws IOException {
    try (lockChannel) {
      rollBack();
      DurableFiles.deleteTree(root.resolve(DIRECTORY_NAME));
    }
  }

  private void rollBack() throws IOException {
    if (Files.exists(getRecordFile(root))) {
      Pending pending = Json.decode(Files.readAllBytes(getRecordFile(root)), Pending.class);
      for (String name : pending.fileNames()) {
        DurableFiles.deleteTree(root.resolve(name));
      }
      if (pending.claimant() != null) {
        claims.removeClaims(pending.claimant());
      }
      commit();
    }
    try (Stream<Path> files = Files.list(root.resolve(DIRECTORY_NAME))) {
      for (Path directory : files.filter(Files::isDirectory).toList()) {
        DurableFiles.deleteTree(directory);
      }
    }
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  private static Path getRecordFile(Path root) {
    return root.resolve(DIRECTORY_NAME).resolve("pending.json");
  }
}

package io.kiloshard.cli.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kiloshard.controller.backup.Archive;
import io.kiloshard.controller.backup.IdNumberClaims;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.json.Json;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a restore into one data directory all-or-nothing. Until it commits, a record names the new
 * cluster, whose nodes do not start. The next restore deletes only what provably belongs to that
 * cluster, since the operator may have put other files there.
 */
public final class RestoreStaging implements AutoCloseable {
  public static final String DIRECTORY_NAME = ".restore";

  /**
   * An uncommitted restore.
   *
   * @param markerName the file that each of its node directories contains
   * @param configFileName null unless it stores {@code config} in the data directory
   * @param ownsClaims whether no other host relies on its claims of ID numbers
   */
  private record Pending(
      ClusterConfig config,
      String markerName,
      @Nullable String configFileName,
      boolean ownsClaims) {}

  private final Path root;
  private final Archive archive;
  private final FileChannel lockChannel;

  private RestoreStaging(Path root, Archive archive, FileChannel lockChannel) {
    this.root = root;
    this.archive = archive;
    this.lockChannel = lockChannel;
  }

  /** Excludes other restores into {@code root}, and undoes an interrupted one. */
  public static RestoreStaging open(Path root, Archive archive) throws IOException {
    Path directory = Files.createDirectories(root.resolve(DIRECTORY_NAME));
    FileChannel channel = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
    try {
      if (!tryLock(channel)) {
        throw new IOException("another restore into " + root + " is running");
      }
      var staging = new RestoreStaging(root, archive, channel);
      staging.rollBack();
      return staging;
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  /**
   * Throws if a restore of {@code config} into {@code root} is running or was interrupted. Null
   * stands for a cluster that would be created there.
   */
  public static void checkComplete(Path root, @Nullable ClusterConfig config) throws IOException {
    Pending pending = readRecord(root);
    if (pending != null && (config == null || config.secret().equals(pending.config().secret()))) {
      throw new IOException(
          "the restore into " + root + " is incomplete; repeat 'kiloshard backup restore'");
    }
  }

  /** Returns an empty directory in which to prepare the directories of {@code localNodes}. */
  Path begin(ClusterConfig config, List<NodeConfig> localNodes, @Nullable Path newConfigFile)
      throws IOException {
    for (NodeConfig node : localNodes) {
      if (Files.exists(root.resolve(node.name()))) {
        throw new IOException(root.resolve(node.name()) + " already exists");
      }
    }
    String markerName = DIRECTORY_NAME + "-" + UUID.randomUUID();
    DurableFiles.writeAtomically(
        getRecordFile(root),
        Json.encode(
            new Pending(
                config,
                markerName,
                newConfigFile == null ? null : newConfigFile.getFileName().toString(),
                localNodes.equals(config.nodes()))));
    DurableFiles.syncPath(root);
    // The child processes of a killed restore can still write to their directory.
    return Files.createDirectory(root.resolve(DIRECTORY_NAME).resolve(markerName));
  }

  /** Moves {@code nodeName} from the result of {@link #begin} to its place, or creates it empty. */
  void installDirectory(Path temporaryDirectory, String nodeName) throws IOException {
    Path directory = Files.createDirectories(temporaryDirectory.resolve(nodeName));
    Files.createFile(directory.resolve(temporaryDirectory.getFileName()));
    DurableFiles.syncPath(directory);
    Files.move(directory, root.resolve(nodeName));
  }

  void commit() throws IOException {
    Pending pending = Objects.requireNonNull(readRecord(root));
    deleteRecord();
    for (Path directory : listMarkedDirectories(pending)) {
      Files.delete(directory.resolve(pending.markerName()));
    }
  }

  @Override
  public void close() throws IOException {
    try (lockChannel) {
      rollBack();
      DurableFiles.deleteTree(root.resolve(DIRECTORY_NAME));
    }
  }

  private void rollBack() throws IOException {
    Pending pending = readRecord(root);
    if (pending != null) {
      for (Path directory : listMarkedDirectories(pending)) {
        // The rename is atomic, whereas an interrupted deletion could lose the marker first.
        Files.move(directory, root.resolve(DIRECTORY_NAME).resolve(UUID.randomUUID().toString()));
      }
      if (pending.configFileName() != null) {
        deleteIfContains(root.resolve(pending.configFileName()), pending.config().secret());
      }
      if (pending.ownsClaims()) {
        IdNumberClaims.findForRestore(archive).removeClaims(pending.config());
      }
      deleteRecord();
    }
    try (Stream<Path> files = Files.list(root.resolve(DIRECTORY_NAME))) {
      for (Path directory : files.filter(Files::isDirectory).toList()) {
        DurableFiles.deleteTree(directory);
      }
    }
  }

  private List<Path> listMarkedDirectories(Pending pending) {
    return pending.config().nodes().stream()
        .map(node -> root.resolve(node.name()))
        .filter(directory -> Files.exists(directory.resolve(pending.markerName())))
        .toList();
  }

  private static void deleteIfContains(Path file, String text) throws IOException {
    if (Files.exists(file) && Files.readString(file).contains(text)) {
      Files.delete(file);
    }
  }

  private void deleteRecord() throws IOException {
    DurableFiles.syncPath(root);
    Files.delete(getRecordFile(root));
    DurableFiles.syncPath(root.resolve(DIRECTORY_NAME));
  }

  private static @Nullable Pending readRecord(Path root) throws IOException {
    Path file = getRecordFile(root);
    return Files.exists(file) ? Json.decode(Files.readAllBytes(file), Pending.class) : null;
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

package io.kiloshard.core.file;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.UserPrincipal;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** File operations for node state that must survive a power loss. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Replaces {@code file} atomically and durably. Only its owner can read the new file. */
  public static void writeAtomically(Path file, String content) throws IOException {
    writeAtomically(file, content.getBytes(StandardCharsets.UTF_8));
  }

  public static void writeAtomically(Path file, byte[] content) throws IOException {
    writeAtomically(file, content, /* owner= */ null);
  }

  /** The new file has {@code owner} before it has its name. Null means this process's user. */
  public static void writeAtomically(Path file, byte[] content, @Nullable UserPrincipal owner)
      throws IOException {
    Path directory = requireNonNull(file.toAbsolutePath().getParent());
    Path temporaryFile = Files.createTempFile(directory, "." + file.getFileName(), ".tmp");
    try {
      Files.write(temporaryFile, content);
      if (owner != null) {
        Files.setOwner(temporaryFile, owner);
      }
      syncPath(temporaryFile);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    syncPath(directory);
  }

  /** Calls fsync on a file or directory. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Deletes {@code root} and its contents, if it exists, without following symbolic links. */
  public static void deleteTree(Path root) throws IOException {
    if (!Files.exists(root, LinkOption.NOFOLLOW_LINKS)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(path);
      }
    }
  }
}

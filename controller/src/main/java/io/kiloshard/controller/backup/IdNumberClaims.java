package io.kiloshard.controller.backup;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.file.DurableFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The ID server numbers of the clusters that were restored from one archive, as one empty file for
 * each number and cluster. A cluster creates its files before it lists the others', so of two
 * concurrent claims at least one sees the other.
 *
 * @param relatedDirectories those of the cluster's other archives, and of the one that was copied
 */
public record IdNumberClaims(Path directory, List<Path> relatedDirectories) {
  private static final int CLUSTER_NAME_LENGTH = 16;

  /** Returns the numbers that restored clusters other than that of {@code config} have claimed. */
  public NavigableSet<Integer> listOtherNumbers(ClusterConfig config) throws IOException {
    var numbers = new TreeSet<Integer>();
    for (Path file : listFiles()) {
      String name = file.getFileName().toString();
      if (name.matches("\\d-.+") && !name.endsWith(formatSuffix(config))) {
        numbers.add(Integer.parseInt(name.substring(0, 1)));
      }
    }
    return numbers;
  }

  /** Throws if {@link #directory} is read-only. A related directory is then skipped. */
  public void addClaims(ClusterConfig config, Collection<Integer> numbers) throws IOException {
    for (Path related : relatedDirectories) {
      if (Files.isWritable(Files.exists(related) ? related : related.resolve("..").normalize())) {
        createFiles(related, config, numbers);
      }
    }
    createFiles(directory, config, numbers);
  }

  public void removeClaims(ClusterConfig config) throws IOException {
    for (Path file : listFiles()) {
      if (file.toString().endsWith(formatSuffix(config))) {
        Files.deleteIfExists(file);
      }
    }
  }

  private static void createFiles(Path parent, ClusterConfig config, Collection<Integer> numbers)
      throws IOException {
    if (Files.notExists(parent)) {
      Files.createDirectories(parent);
      DurableFiles.syncPath(parent.resolve(".."));
    }
    if (!Files.isWritable(parent)) {
      throw new AccessDeniedException(parent.toString());
    }
    for (int number : numbers) {
      Files.write(parent.resolve(number + formatSuffix(config)), new byte[0]);
    }
    DurableFiles.syncPath(parent);
  }

  private List<Path> listFiles() throws IOException {
    var files = new ArrayList<Path>();
    for (Path parent : Stream.concat(Stream.of(directory), relatedDirectories.stream()).toList()) {
      if (!Files.notExists(parent)) {
        Archive.listNames(parent).forEach(name -> files.add(parent.resolve(name)));
      }
    }
    return files;
  }

  private static String formatSuffix(ClusterConfig config) {
    return "-" + config.deriveSecret("id-number-claim").substring(0, CLUSTER_NAME_LENGTH);
  }
}

package io.kiloshard.controller.backup;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The ID server numbers of the clusters that were restored from one archive, as one empty file for
 * each number and cluster. A cluster creates its files before it lists the others', so of two
 * concurrent claims at least one sees the other.
 */
public record IdNumberClaims(Path directory) {
  private static final int CLUSTER_NAME_LENGTH = 16;

  /** Returns the numbers that restored clusters other than that of {@code config} have claimed. */
  public NavigableSet<Integer> listOtherNumbers(ClusterConfig config) throws IOException {
    var numbers = new TreeSet<Integer>();
    for (String name : listNames()) {
      if (name.matches("\\d-.+") && !name.endsWith(formatSuffix(config))) {
        numbers.add(Integer.parseInt(name.substring(0, 1)));
      }
    }
    return numbers;
  }

  public void addClaims(ClusterConfig config, Collection<Integer> numbers) throws IOException {
    if (Files.notExists(directory)) {
      Files.createDirectories(directory);
      DurableFiles.syncPath(directory.resolve(".."));
    }
    for (int number : numbers) {
      Files.write(directory.resolve(number + formatSuffix(config)), new byte[0]);
    }
    DurableFiles.syncPath(directory);
  }

  public void removeClaims(ClusterConfig config) throws IOException {
    for (String name : listNames()) {
      if (name.endsWith(formatSuffix(config))) {
        Files.deleteIfExists(directory.resolve(name));
      }
    }
  }

  private List<String> listNames() throws IOException {
    return Files.notExists(directory) ? List.of() : Archive.listNames(directory);
  }

  private static String formatSuffix(ClusterConfig config) {
    return "-" + config.deriveSecret("id-number-claim").substring(0, CLUSTER_NAME_LENGTH);
  }
}

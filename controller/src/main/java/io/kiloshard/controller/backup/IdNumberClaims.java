package io.kiloshard.controller.backup;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.ServerNumbers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/**
 * The ID server numbers of related clusters, as one empty file for each number and cluster. They
 * are complete only in the current archive of each cluster, which is neither a copy nor superseded.
 * A cluster creates its files before it lists the others', so of two concurrent claims at least one
 * sees the other.
 *
 * @param directoriesByClusterId where each current archive was found or expected
 * @param unreachableDirectories those of the current archives that this host did not find
 */
public record IdNumberClaims(
    List<Archive> archives,
    Map<String, String> directoriesByClusterId,
    List<String> unreachableDirectories) {
  private static final int CLUSTER_NAME_LENGTH = 16;

  /** Returns the claims that a restore from {@code source} must respect. */
  public static IdNumberClaims findForRestore(Archive source) throws IOException {
    var directories = new HashMap<String, String>();
    source.readLocations().ifPresent(stored -> directories.putAll(stored.directoriesByClusterId()));
    String clusterId = source.readConfig().secret();
    String recordedDirectory = directories.getOrDefault(clusterId, source.getDirectory());
    directories.put(
        clusterId,
        findCurrentArchive(clusterId, source.getDirectory())
            .map(Archive::getDirectory)
            .orElse(recordedDirectory));
    IdNumberClaims claims = findInDirectories(directories);
    var archives = new ArrayList<>(claims.archives);
    archives.add(source);
    return new IdNumberClaims(
        archives, claims.directoriesByClusterId, claims.unreachableDirectories);
  }

  static IdNumberClaims findInDirectories(Map<String, String> directoriesByClusterId) {
    var archives = new ArrayList<Archive>();
    var currentDirectories = new HashMap<>(directoriesByClusterId);
    var unreachableDirectories = new ArrayList<String>();
    directoriesByClusterId.forEach(
        (clusterId, directory) ->
            findCurrentArchive(clusterId, directory)
                .ifPresentOrElse(
                    archive -> {
                      archives.add(archive);
                      currentDirectories.put(clusterId, archive.getDirectory());
                    },
                    () -> unreachableDirectories.add(directory)));
    return new IdNumberClaims(archives, currentDirectories, unreachableDirectories);
  }

  /**
   * Follows the locations from a copy to its source, and from there to each successor. A renamed
   * archive is current only if no later one has its recorded path.
   */
  private static Optional<Archive> findCurrentArchive(String clusterId, String firstDirectory) {
    var visitedDirectories = new HashSet<String>();
    Optional<Archive> current = Optional.empty();
    try {
      for (String directory = firstDirectory;
          directory != null && visitedDirectories.add(directory); ) {
        Archive archive = Archive.open(Path.of(directory));
        if (!archive.readConfig().secret().equals(clusterId)) {
          break;
        }
        // Commit 593509b0 has recorded no locations.
        ArchiveLocations locations = archive.readLocations().orElse(null);
        if (locations == null) {
          return Optional.of(archive);
        }
        if (locations.inode() == archive.readInode()) {
          current = Optional.of(archive);
        } else if (locations.inode() == ArchiveLocations.SUPERSEDED) {
          current = Optional.empty();
        }
        directory = locations.directoriesByClusterId().get(clusterId);
      }
      return current;
    } catch (IOException | InvalidPathException e) {
      return current;
    }
  }

  /** Returns the numbers of the related clusters other than that of {@code config}. */
  public NavigableSet<Integer> listOtherNumbers(ClusterConfig config) throws IOException {
    var numbers = new TreeSet<Integer>();
    for (Archive archive : archives) {
      for (String name : archive.listClaimNames()) {
        if (!name.endsWith(formatSuffix(config))) {
          numbers.add(Integer.parseInt(name.substring(0, 1)));
        }
      }
      ClusterConfig archived = archive.readConfig();
      if (!archived.secret().equals(Archive.identifyCluster(config))) {
        numbers.addAll(ServerNumbers.listPredecessorIdNumbers(archived));
        numbers.addAll(ServerNumbers.listIdNumbers(archived));
      }
    }
    return numbers;
  }

  /** Writes to every archive that is writable, and then throws if one was not. */
  public void addClaims(ClusterConfig config, Collection<Integer> numbers) throws IOException {
    IOException failure = null;
    for (Archive archive : archives) {
      try {
        archive.createClaims(formatNames(config, numbers));
      } catch (IOException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  public void removeClaims(ClusterConfig config) throws IOException {
    for (Archive archive : archives) {
      for (String name : archive.listClaimNames()) {
        if (name.endsWith(formatSuffix(config))) {
          Files.deleteIfExists(archive.getClaimDirectory().resolve(name));
        }
      }
    }
  }

  static List<String> formatNames(ClusterConfig config, Collection<Integer> numbers) {
    return numbers.stream().map(number -> number + formatSuffix(config)).toList();
  }

  private static String formatSuffix(ClusterConfig config) {
    return "-" + config.deriveSecret("id-number-claim").substring(0, CLUSTER_NAME_LENGTH);
  }
}

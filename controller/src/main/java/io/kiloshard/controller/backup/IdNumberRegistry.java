package io.kiloshard.controller.backup;

import io.kiloshard.controller.state.RecordCopy;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.ServerNumbers;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.metadata.RelatedArchives;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maintains the {@link IdNumberClaims} of a running cluster. Thread-safe. */
final class IdNumberRegistry {
  static final String COPY_FILE_NAME = "related-archives.json";

  private static final Logger LOG = LoggerFactory.getLogger(IdNumberRegistry.class);

  private final ClusterConfig config;
  private final String nodeName;
  private final MetadataStore store;
  private final RecordCopy<RelatedArchives> recordCopy;
  private volatile Optional<RelatedArchives> cachedRecord = Optional.empty();

  IdNumberRegistry(ClusterConfig config, String nodeName, MetadataStore store) {
    this.config = config;
    this.nodeName = nodeName;
    this.store = store;
    recordCopy =
        new RecordCopy<>(
            config.getNodeDirectory(nodeName),
            COPY_FILE_NAME,
            RelatedArchives.class,
            (saved, stored) -> stored.withMissingDirectories(saved));
    RelatedArchives.watchRecord(store, stored -> cachedRecord = Optional.of(stored));
  }

  void saveRecord() {
    cachedRecord.ifPresent(recordCopy::saveValue);
  }

  /**
   * Adds the directories of this node's copy, which a restore or {@link #saveRecord} has written.
   */
  void restoreRecord() {
    recordCopy
        .readValue()
        .ifPresent(
            saved ->
                RelatedArchives.updateRecord(
                    store, stored -> stored.withMissingDirectories(saved)));
  }

  /** Makes {@code archive} the current one, with the claims of its predecessor. */
  void registerArchive(Archive archive) throws IOException {
    RelatedArchives stored = RelatedArchives.readRecord(store);
    var directories = new HashMap<>(stored.directoriesByClusterId());
    String previousDirectory =
        directories.put(Archive.identifyCluster(config), archive.getDirectory());
    var locations = new ArchiveLocations(directories, archive.readInode());
    if (!hasLocations(archive, locations)) {
      archive.createClaims(stored.claimNames());
      if (previousDirectory != null && !previousDirectory.equals(archive.getDirectory())) {
        archive.createClaims(supersedeArchive(previousDirectory, directories));
      }
      archive.writeLocations(locations);
    }
    var changed = new RelatedArchives(directories, Set.copyOf(archive.listClaimNames()));
    RelatedArchives.updateRecord(store, _ -> changed);
  }

  /** Records {@code serverNumber} for a new ID server, or throws if another cluster may use it. */
  Empty claimNumber(int serverNumber) throws IOException {
    restoreRecord();
    IdNumberClaims claims =
        IdNumberClaims.findInDirectories(
            RelatedArchives.readRecord(store).directoriesByClusterId());
    checkUnused(claims, serverNumber);
    claims.addClaims(config, List.of(serverNumber));
    checkUnused(claims, serverNumber);
    if (!claims.unreachableDirectories().isEmpty()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%s cannot reach the archives %s, which record the ID server numbers of related clusters"
              .formatted(nodeName, claims.unreachableDirectories()));
    }
    return new Empty();
  }

  private void checkUnused(IdNumberClaims claims, int serverNumber) throws IOException {
    if (ServerNumbers.listPredecessorIdNumbers(config).contains(serverNumber)
        || claims.listOtherNumbers(config).contains(serverNumber)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "an original of this cluster has the ID server number %1$d, or a restored cluster that has a file id-numbers/%1$d-* in %2$s"
              .formatted(serverNumber, claims.directoriesByClusterId().values()));
    }
  }

  /** Returns false for a damaged file, which is then replaced. */
  private static boolean hasLocations(Archive archive, ArchiveLocations locations) {
    try {
      return archive.readLocations().equals(Optional.of(locations));
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns the names of the claims in {@code directory}, which may have been deleted. */
  private List<String> supersedeArchive(String directory, Map<String, String> directories) {
    List<String> names = List.of();
    try {
      Archive previous = Archive.open(Path.of(directory));
      if (previous.readConfig().secret().equals(Archive.identifyCluster(config))) {
        names = previous.listClaimNames();
        previous.writeLocations(new ArchiveLocations(directories, ArchiveLocations.SUPERSEDED));
        // A restore may have added claims before it could read the new location.
        names = previous.listClaimNames();
      }
    } catch (IOException e) {
      LOG.warn("Cannot mark the archive {} as superseded: {}", directory, e.toString());
    }
    return names;
  }
}

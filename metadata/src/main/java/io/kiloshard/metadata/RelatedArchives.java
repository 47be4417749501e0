package io.kiloshard.metadata;

import io.kiloshard.core.json.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * The archives that record the ID server numbers of related clusters.
 *
 * @param directoriesByClusterId the last known archive of this cluster and of each cluster that it
 *     was restored from
 * @param claimNames the claims in this cluster's archive, which a new archive takes over
 */
public record RelatedArchives(
    int formatVersion, Map<String, String> directoriesByClusterId, Set<String> claimNames) {
  /** The controllers' method that claims an ID server number, or throws if it is not free. */
  public static final String CLAIM_METHOD = "controller.claim_id_number";

  private static final int FORMAT_VERSION = 1;
  private static final String RECORD_PATH = "related-archives";
  private static final RelatedArchives NONE = new RelatedArchives(Map.of(), Set.of());

  public RelatedArchives {
    Json.checkFormatVersion("the related archives", formatVersion, FORMAT_VERSION);
  }

  public RelatedArchives(Map<String, String> directoriesByClusterId, Set<String> claimNames) {
    this(FORMAT_VERSION, directoriesByClusterId, claimNames);
  }

  public static RelatedArchives readRecord(MetadataStore store) {
    return store.readRecord(RECORD_PATH, RelatedArchives.class).map(Versioned::value).orElse(NONE);
  }

  public static void watchRecord(MetadataStore store, Consumer<RelatedArchives> listener) {
    store.watchRecord(RECORD_PATH, RelatedArchives.class, listener);
  }

  /** Adds the directories of {@code earlier} for the clusters that this record lacks. */
  public RelatedArchives withMissingDirectories(RelatedArchives earlier) {
    var directories = new HashMap<>(earlier.directoriesByClusterId);
    directories.putAll(directoriesByClusterId);
    return new RelatedArchives(directories, claimNames);
  }

  public static void updateRecord(MetadataStore store, UnaryOperator<RelatedArchives> change) {
    RelatedArchives stored = readRecord(store);
    if (!change.apply(stored).equals(stored)) {
      store.createRecord(RECORD_PATH, NONE);
      store.updateRecord(RECORD_PATH, RelatedArchives.class, change);
    }
  }
}

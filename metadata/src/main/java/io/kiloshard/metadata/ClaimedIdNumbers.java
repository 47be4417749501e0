package io.kiloshard.metadata;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.json.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The ID server numbers of the clusters that were restored from this cluster's archives. */
public record ClaimedIdNumbers(int formatVersion, Map<String, Set<Integer>> numbersByArchive) {
  private static final int FORMAT_VERSION = 1;
  private static final String RECORD_PATH = "claimed-id-numbers";
  private static final ClaimedIdNumbers NONE = new ClaimedIdNumbers(FORMAT_VERSION, Map.of());

  public ClaimedIdNumbers {
    Json.checkFormatVersion("the claimed ID server numbers", formatVersion, FORMAT_VERSION);
  }

  /** Replaces the numbers of the archive in {@code directory}. */
  public static void storeNumbers(MetadataStore store, String directory, Set<Integer> numbers) {
    if (!numbers.equals(readRecord(store).numbersByArchive.get(directory))) {
      store.createRecord(RECORD_PATH, NONE);
      store.updateRecord(
          RECORD_PATH, ClaimedIdNumbers.class, claims -> claims.withNumbers(directory, numbers));
    }
  }

  /** Returns the directories in which the cluster has archived. */
  public static Set<String> listArchives(MetadataStore store) {
    return readRecord(store).numbersByArchive.keySet();
  }

  /** Throws if a restored cluster has {@code serverNumber}. */
  public static void checkUnclaimed(MetadataStore store, int serverNumber) {
    for (var entry : readRecord(store).numbersByArchive.entrySet()) {
      if (entry.getValue().contains(serverNumber)) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            ("a cluster that was restored from %1$s has the ID server number %2$d; stop it for"
                    + " good, and delete the files %1$s/id-numbers/%2$d-* while this cluster archives there")
                .formatted(entry.getKey(), serverNumber));
      }
    }
  }

  private static ClaimedIdNumbers readRecord(MetadataStore store) {
    return store.readRecord(RECORD_PATH, ClaimedIdNumbers.class).map(Versioned::value).orElse(NONE);
  }

  private ClaimedIdNumbers withNumbers(String directory, Set<Integer> numbers) {
    var changed = new HashMap<>(numbersByArchive);
    changed.put(directory, numbers);
    return new ClaimedIdNumbers(formatVersion, changed);
  }
}

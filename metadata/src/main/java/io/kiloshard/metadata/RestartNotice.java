package io.kiloshard.metadata;

import java.util.List;

/** The shards whose agent or server {@code kiloshard restart} is replacing now. */
public record RestartNotice(List<Integer> shardIds, long nonce) {
  public static final String RECORD_PATH = "restart";

  /** Replaces the previous notice. Proxies limit how long they follow one. */
  public static void publishNotice(MetadataStore store, List<Integer> shardIds) {
    var notice = new RestartNotice(shardIds, System.nanoTime());
    if (!store.createRecord(RECORD_PATH, notice)) {
      store.updateRecord(RECORD_PATH, RestartNotice.class, _ -> notice);
    }
  }
}

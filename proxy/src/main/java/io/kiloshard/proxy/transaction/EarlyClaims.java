package io.kiloshard.proxy.transaction;

import io.kiloshard.core.catalog.TableName;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The claims of global unique keys that were committed before a transaction's first write. The
 * transaction holds these keys through the lock on their token, without a lock on the claims. See
 * journal/global-unique-keys.md.
 */
public final class EarlyClaims {
  /** A claim in {@code table}. */
  public record Key(TableName table, UUID digest, @Nullable String shardKey) {}

  private List<Key> heldKeys = List.of();
  private @Nullable Runnable deletion;

  /** Registers {@code keys}. {@code rollbackAction} deletes their claims. */
  public void recordKeys(List<Key> keys, Runnable rollbackAction) {
    heldKeys = keys;
    deletion = rollbackAction;
  }

  public boolean holdsKey(Key key) {
    return heldKeys.contains(key);
  }

  /** Returns the shard key of a held claim, or null. */
  public @Nullable String findShardKey(TableName table, UUID digest) {
    return heldKeys.stream()
        .filter(key -> key.table().equals(table) && key.digest().equals(digest))
        .findAny()
        .map(Key::shardKey)
        .orElse(null);
  }

  /** Must precede any statement of the transaction that can change the claim of {@code digest}. */
  public void forgetKey(UUID digest) {
    if (!heldKeys.isEmpty()) {
      heldKeys = heldKeys.stream().filter(key -> !key.digest().equals(digest)).toList();
    }
  }

  void forgetAllKeys() {
    heldKeys = List.of();
  }

  void deleteClaims() {
    if (deletion != null) {
      deletion.run();
      deletion = null;
    }
  }
}

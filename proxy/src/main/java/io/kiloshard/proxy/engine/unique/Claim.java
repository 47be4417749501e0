package io.kiloshard.proxy.engine.unique;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.json.Json;
import io.kiloshard.sql.plan.KeySql;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A key, and the shard key of the row that has it or will have it.
 *
 * @param shardKey as text; null if it is not generated yet
 * @param keyValues a JSON array
 */
record Claim(UUID digest, @Nullable String shardKey, String keyValues) {
  /** Decodes the columns of {@link KeySql#formatKeyColumns} at {@code index}. Null means no key. */
  static @Nullable Claim decodeColumns(byte[][] row, int index, @Nullable String shardKey) {
    return row[index] == null
        ? null
        : new Claim(
            UUID.fromString(new String(row[index], UTF_8)),
            shardKey,
            new String(row[index + 1], UTF_8));
  }

  /** Creates the claim for the values that {@link KeyTexts} has decoded. */
  static Claim ofTexts(List<String> texts, String shardKey) {
    return new Claim(KeySql.computeDigest(texts), shardKey, new String(Json.encode(texts), UTF_8));
  }

  static @Nullable String decodeText(byte @Nullable [] value) {
    return value == null ? null : new String(value, UTF_8);
  }

  Claim withShardKey(@Nullable String newShardKey) {
    return new Claim(digest, newShardKey, keyValues);
  }
}

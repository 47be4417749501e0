package io.kiloshard.proxy.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.sql.plan.ConflictKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The conflict keys in the chunks of one upsert. A shard detects that a row is updated twice only
 * within one chunk.
 */
final class UpsertedKeys {
  private static final int BYTES_PER_VALUE = 128;

  private final ConflictKey key;
  private final int[] columnTypes;
  private final int maxBytes;

  /** An assignment can remove trailing spaces, so the map's keys have none. */
  private final Map<List<@Nullable String>, List<@Nullable String>> valuesByTrimmedKey =
      new HashMap<>();

  private long byteCount;

  UpsertedKeys(ConflictKey key, int[] columnTypes, int maxBytes) {
    this.key = key;
    this.columnTypes = columnTypes;
    this.maxBytes = maxBytes;
  }

  /** Throws if one of {@code rows} can reach the same stored row as one of an earlier chunk. */
  void addChunk(List<byte[][]> rows) {
    if (key.columnIndexes().isEmpty()) {
      return;
    }
    var added = new HashMap<List<@Nullable String>, List<@Nullable String>>();
    for (byte[][] row : rows) {
      var values = new ArrayList<@Nullable String>();
      var trimmed = new ArrayList<@Nullable String>();
      for (int index : key.columnIndexes()) {
        String value = row[index] == null ? null : new String(row[index], ISO_8859_1);
        values.add(value);
        trimmed.add(value != null && isText(index) ? value.stripTrailing() : value);
        byteCount += BYTES_PER_VALUE + (value == null ? 0 : value.length());
      }
      List<@Nullable String> earlier = valuesByTrimmedKey.get(trimmed);
      if (earlier != null) {
        throw key.updatesEveryRow() && earlier.equals(values) && !values.contains(null)
            ? new SqlException(
                SqlState.CARDINALITY_VIOLATION,
                "ON CONFLICT DO UPDATE command cannot affect row a second time")
            : createLimitError("its conflict key may repeat");
      }
      added.put(trimmed, values);
    }
    if (byteCount > maxBytes) {
      throw createLimitError("its conflict keys exceed " + maxBytes + " bytes");
    }
    valuesByTrimmedKey.putAll(added);
  }

  private boolean isText(int columnIndex) {
    return columnTypes[columnIndex] == TypeOids.TEXT
        || columnTypes[columnIndex] == TypeOids.VARCHAR;
  }

  static SqlException createLimitError(String reason) {
    return new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "INSERT ... SELECT with ON CONFLICT DO UPDATE is limited to %s values and %s bytes if %s"
                .formatted(
                    InsertSelectOperator.VALUES_PER_CHUNK,
                    InsertSelectOperator.BYTES_PER_CHUNK,
                    reason))
        .withHint("Run the statement for smaller ranges of rows.");
  }
}

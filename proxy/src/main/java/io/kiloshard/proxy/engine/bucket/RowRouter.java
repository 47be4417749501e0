package io.kiloshard.proxy.engine.bucket;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.pgwire.value.ShardKeys;
import io.kiloshard.sql.analysis.KeyKind;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decides the bucket of each new row of a sharded or child table. Immutable. */
public final class RowRouter {
  private final Table table;
  private final Column keyColumn;
  private final KeyKind keyKind;
  private final int maxKeyCharacters;

  public RowRouter(Table table) {
    this.table = table;
    keyColumn = table.getShardKeyColumn();
    keyKind = requireNonNull(KeyKind.findForColumn(table, keyColumn.name()));
    String length = keyColumn.typeName().replaceAll("\\D", "");
    maxKeyCharacters =
        keyColumn.typeOid() == TypeOids.VARCHAR && !length.isEmpty()
            ? Integer.parseInt(length)
            : Integer.MAX_VALUE;
  }

  /** Returns the bucket of the key as a shard will store it, or {@link ShardKeys#UNKNOWN}. */
  public int findBucket(int valueTypeOid, boolean isBinary, byte @Nullable [] key) {
    if (key == null) {
      throw createColumnError(
          SqlState.NOT_NULL_VIOLATION,
          keyColumn.name(),
          "null value in column \"%s\" of relation \"%s\" violates not-null constraint");
    }
    return keyKind == KeyKind.ID
        ? ShardKeys.getIdBucket(valueTypeOid, isBinary, key)
        : ShardKeys.getBucket(keyKind.getTypeOid(), valueTypeOid, isBinary, truncateSpaces(key));
  }

  /** As {@link #findBucket}, but returns the whole hash. Not for child tables. */
  public long findKeyHash(int valueTypeOid, boolean isBinary, byte[] key) {
    return ShardKeys.getHash(keyKind.getTypeOid(), valueTypeOid, isBinary, truncateSpaces(key));
  }

  /** Rejects an explicit routing ID under which the row would be looked up in another bucket. */
  public void checkIdBucket(int idBucket, int rowBucket) {
    if (idBucket != rowBucket) {
      throw createColumnError(
              SqlState.CHECK_VIOLATION,
              requireNonNull(table.routingId()),
              "value in column \"%s\" of relation \"%s\" does not carry the bucket of its row")
          .withHint(
              "Omit the column, or use an ID from kiloshard.next_id(key), with a cast if the driver sends no types. To keep existing IDs, add \""
                  + keyColumn.name()
                  + "\" to every unique constraint.");
    }
  }

  /** Assignment to {@code varchar(n)} silently drops trailing spaces beyond n characters. */
  private byte[] truncateSpaces(byte[] key) {
    if (key.length <= maxKeyCharacters) {
      return key;
    }
    String text = new String(key, StandardCharsets.UTF_8);
    int minLength = key.length - (text.codePointCount(0, text.length()) - maxKeyCharacters);
    int length = key.length;
    while (length > minLength && key[length - 1] == ' ') {
      length--;
    }
    return Arrays.copyOf(key, length);
  }

  private SqlException createColumnError(String sqlState, String columnName, String message) {
    return new SqlException(sqlState, message.formatted(columnName, table.name().name()))
        .withField('s', table.name().schema())
        .withField('t', table.name().name())
        .withField('c', columnName);
  }
}

package io.kiloshard.proxy.engine.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.pgwire.value.ColumnArrays;
import io.kiloshard.proxy.engine.bucket.RowsByBucket;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.sql.analysis.KeyKind;
import io.kiloshard.sql.plan.KeySql;
import io.kiloshard.sql.planner.KeyMatcher;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Claims the global unique keys of many rows that are about to be inserted, with one plain INSERT
 * for each key and shard. That suffices if no key has a claim yet. Otherwise the rows need an
 * INSERT ... VALUES, which takes the new claims over. Immutable. See journal/bulk-load.md.
 */
public final class NewKeyClaims {
  private record Key(
      List<String> columnNames,
      List<KeyKind> kinds,
      boolean nullsDistinct,
      ShardStatement insert) {}

  private final Table table;
  private final List<Key> keys;

  private NewKeyClaims(Table table, List<Key> keys) {
    this.table = table;
    this.keys = keys;
  }

  /** Returns null unless the values of {@code columnNames} and the shard key determine all keys. */
  public static @Nullable NewKeyClaims create(Table table, Collection<String> columnNames) {
    var keys = new ArrayList<Key>();
    for (GlobalUniqueKey key : table.globalUniqueKeys()) {
      key.requireClaims(table.name());
      List<KeyKind> kinds = KeyMatcher.findKinds(table, key);
      // A trigger can skip a row, or free a key.
      if (kinds == null
          || key.isAssignedImplicitly()
          || table.hasTrait(Table.Trait.TRIGGERS)
          || !columnNames.containsAll(key.columns())) {
        return null;
      }
      keys.add(
          new Key(KeyMatcher.listColumnNames(key), kinds, key.nullsDistinct(), createInsert(key)));
    }
    return new NewKeyClaims(table, keys);
  }

  private static ShardStatement createInsert(GlobalUniqueKey key) {
    List<TableName> claims = List.of(key.claims());
    return new ShardStatement(
        "INSERT INTO %s SELECT pg_catalog.unnest($1), pg_catalog.unnest($2) ORDER BY 1 ON CONFLICT DO NOTHING"
            .formatted(key.claims().toSql()),
        null,
        new int[] {TypeOids.UUID_ARRAY, TypeOids.TEXT_ARRAY},
        ShardStatement.Access.WRITE,
        WriteScope.EMPTY,
        new Effects(claims, claims, Set.of()));
  }

  /**
   * Returns false if a key is repeated or has a claim, or if only a shard can interpret a value.
   *
   * @param columns finds a column by its name
   */
  public CompletableFuture<Boolean> tryClaimKeys(
      ShardGateway gateway, int rowCount, Function<String, ColumnValues> columns) {
    CompletableFuture<Boolean> isClaimed = completedFuture(true);
    for (Key key : keys) {
      isClaimed =
          isClaimed.thenCompose(
              hasEarlierKeys ->
                  hasEarlierKeys
                      ? tryClaimKey(gateway, key, rowCount, columns)
                      : completedFuture(false));
    }
    return isClaimed;
  }

  private CompletableFuture<Boolean> tryClaimKey(
      ShardGateway gateway, Key key, int rowCount, Function<String, ColumnValues> columns) {
    List<byte[][]> claims = computeClaims(key, rowCount, columns);
    if (claims == null || claims.isEmpty()) {
      return completedFuture(claims != null);
    }
    var claimsByBucket =
        new RowsByBucket(
            claims.stream()
                .mapToInt(claim -> Buckets.hashBytes(claim[0], 0, claim[0].length))
                .toArray());
    return gateway
        .scatterCall(
            claimsByBucket.getBuckets(),
            share -> {
              var arrays = new ColumnArrays(List.of(TypeOids.UUID, TypeOids.TEXT));
              for (int index : claimsByBucket.findRows(share)) {
                arrays.appendValues(claims.get(index));
              }
              return new ShardCall(key.insert, arrays.drainParameters());
            })
        .thenApply(
            replies ->
                replies.stream().mapToLong(reply -> reply.result().getAffectedRowCount()).sum()
                    == claims.size());
  }

  /** Returns the digest and the shard key of each row that can conflict, or null. */
  private @Nullable List<byte[][]> computeClaims(
      Key key, int rowCount, Function<String, ColumnValues> columns) {
    String shardKeyName = table.getShardKeyColumn().name();
    KeyKind shardKeyKind = requireNonNull(KeyKind.findForColumn(table, shardKeyName));
    ColumnValues shardKeys = columns.apply(shardKeyName);
    List<ColumnValues> parts = key.columnNames.stream().map(columns).toList();
    var claims = new ArrayList<byte[][]>(rowCount);
    var texts = new ArrayList<String>();
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      texts.clear();
      for (int index = 0; index < parts.size(); index++) {
        byte[] value = parts.get(index).reader().apply(rowIndex);
        String text = decodeText(key.kinds.get(index), parts.get(index), value);
        if (text != null) {
          texts.add(text);
        } else if (value != null || !key.nullsDistinct) {
          return null;
        }
      }
      String shardKey = decodeText(shardKeyKind, shardKeys, shardKeys.reader().apply(rowIndex));
      if (shardKey == null) {
        return null;
      }
      if (texts.size() == parts.size()) {
        claims.add(
            new byte[][] {encodeUuid(KeySql.computeDigest(texts)), shardKey.getBytes(UTF_8)});
      }
    }
    return claims;
  }

  /** Assignment to {@code varchar(n)} can drop trailing spaces. */
  private static @Nullable String decodeText(
      KeyKind kind, ColumnValues column, byte @Nullable [] value) {
    String text = KeyValueTexts.decodeValue(kind, column.typeOid(), column.isBinary(), value);
    return text == null || text.endsWith(" ") ? null : text;
  }

  private static byte[] encodeUuid(UUID value) {
    return ByteBuffer.allocate(2 * Long.BYTES)
        .putLong(value.getMostSignificantBits())
        .putLong(value.getLeastSignificantBits())
        .array();
  }
}

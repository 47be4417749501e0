package io.kiloshard.proxy.engine;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.catalog.WriteRules;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.id.Ids;
import io.kiloshard.pgwire.value.ColumnArrays;
import io.kiloshard.pgwire.value.ShardKeys;
import io.kiloshard.proxy.engine.bucket.RowRouter;
import io.kiloshard.proxy.engine.bucket.RowsByBucket;
import io.kiloshard.proxy.engine.bulk.ColumnValues;
import io.kiloshard.proxy.engine.bulk.NewKeyClaims;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.sql.analysis.WriteReach;
import io.kiloshard.sql.plan.ArrayInsertText;
import io.kiloshard.sql.plan.InsertChunks;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stores rows of an INSERT ... SELECT by one {@link ArrayInsertText} on each shard. Immutable. */
final class ArrayInsert {
  private final InsertChunks chunks;
  private final ArrayInsertText text;
  private final Table table;
  private final NewKeyClaims claims;
  private final ShardStatement statement;
  private final List<String> arrayNames;

  private ArrayInsert(InsertChunks chunks, ArrayInsertText text, NewKeyClaims claims) {
    this.chunks = chunks;
    this.text = text;
    this.claims = claims;
    table = chunks.table();
    statement =
        ShardStatement.ofTableWrite(
            table,
            text.sql(),
            text.elementTypes().stream().mapToInt(TypeOids::findArrayType).toArray());
    arrayNames = Stream.concat(text.columnNames().stream(), text.idNames().stream()).toList();
  }

  /** Returns null if all rows need INSERT ... VALUES. */
  static @Nullable ArrayInsert create(InsertChunks chunks) {
    ArrayInsertText text = chunks.arrayText();
    NewKeyClaims claims =
        text == null ? null : NewKeyClaims.create(chunks.table(), text.columnNames());
    return text == null || claims == null ? null : new ArrayInsert(chunks, text, claims);
  }

  /** Returns the number of stored rows, or nothing if these rows need INSERT ... VALUES. */
  CompletableFuture<OptionalLong> tryInsertRows(QueryContext context, List<byte[][]> selectedRows) {
    int idCount = text.idNames().size();
    CompletableFuture<long[]> allocation =
        idCount == 0
            ? completedFuture(new long[0])
            : context.allocateIds(selectedRows.size() * idCount, 0);
    return allocation.thenCompose(
        ids -> {
          List<byte[][]> rows =
              idCount == 0
                  ? selectedRows
                  : selectedRows.stream()
                      .map(row -> Arrays.copyOf(row, arrayNames.size()))
                      .toList();
          int[] buckets = routeRows(rows, ids);
          if (buckets == null) {
            return completedFuture(OptionalLong.empty());
          }
          return claims
              .tryClaimKeys(context.getGateway(), rows.size(), name -> getColumn(rows, name))
              .thenCompose(
                  isClaimed ->
                      isClaimed
                          ? sendRows(context.getGateway(), rows, new RowsByBucket(buckets))
                          : completedFuture(OptionalLong.empty()));
        });
  }

  /** Also adds {@code ids} to the rows. Returns null if only a shard can interpret a value. */
  private int @Nullable [] routeRows(List<byte[][]> rows, long[] ids) {
    int[] buckets = new int[rows.size()];
    if (!table.isDistributed()) {
      Arrays.fill(buckets, Buckets.HOME_BUCKET);
      return buckets;
    }
    var router = new RowRouter(table);
    ColumnValues keys = getColumn(rows, requireNonNull(table.shardKey()));
    String idName = table.routingId();
    ColumnValues explicitIds =
        idName != null && !idName.equals(table.shardKey()) && text.columnNames().contains(idName)
            ? getColumn(rows, idName)
            : null;
    boolean isKeyGenerated = text.idNames().contains(table.shardKey());
    for (int rowIndex = 0; rowIndex < buckets.length; rowIndex++) {
      if (isKeyGenerated) {
        setIds(rows.get(rowIndex), rowIndex, ids, Buckets.HOME_BUCKET);
      }
      int bucket =
          router.findBucket(keys.typeOid(), keys.isBinary(), keys.reader().apply(rowIndex));
      byte[] id = explicitIds == null ? null : explicitIds.reader().apply(rowIndex);
      int idBucket =
          explicitIds == null || id == null
              ? bucket
              : ShardKeys.getIdBucket(explicitIds.typeOid(), explicitIds.isBinary(), id);
      if (bucket == ShardKeys.UNKNOWN || idBucket != bucket) {
        return null;
      }
      setIds(rows.get(rowIndex), rowIndex, ids, bucket);
      buckets[rowIndex] = bucket;
    }
    return buckets;
  }

  /** An ID that is itself the shard key does not depend on the bucket. */
  private void setIds(byte[][] row, int rowIndex, long[] ids, int bucket) {
    int idCount = text.idNames().size();
    for (int index = 0; index < idCount; index++) {
      long id = ids[rowIndex * idCount + index];
      boolean isShardKey = text.idNames().get(index).equals(table.shardKey());
      row[text.columnNames().size() + index] =
          ByteBuffer.allocate(Long.BYTES)
              .putLong(isShardKey ? id : Ids.withBucket(id, bucket))
              .array();
    }
  }

  private ColumnValues getColumn(List<byte[][]> rows, String name) {
    int index = arrayNames.indexOf(name);
    boolean isLiteral = chunks.literals().containsKey(index);
    return new ColumnValues(
        isLiteral ? TypeOids.UNKNOWN : text.elementTypes().get(index),
        !isLiteral,
        rowIndex -> rows.get(rowIndex)[index]);
  }

  private CompletableFuture<OptionalLong> sendRows(
      ShardGateway gateway, List<byte[][]> rows, RowsByBucket rowsByBucket) {
    if (rowsByBucket.getBuckets().size() > 1) {
      WriteReach.checkTransitionTables(gateway.getCatalog(), table, WriteRules.Event.INSERT);
    }
    return gateway
        .scatterCall(
            rowsByBucket.getBuckets(),
            share -> {
              var arrays = new ColumnArrays(text.elementTypes());
              for (int rowIndex : rowsByBucket.findRows(share)) {
                arrays.appendValues(rows.get(rowIndex));
              }
              return new ShardCall(statement, arrays.drainParameters());
            })
        .thenApply(
            replies ->
                OptionalLong.of(
                    replies.stream()
                        .mapToLong(reply -> reply.result().getAffectedRowCount())
                        .sum()));
  }
}

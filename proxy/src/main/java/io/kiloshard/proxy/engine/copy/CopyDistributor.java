package io.kiloshard.proxy.engine.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.catalog.WriteRules;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.pgwire.value.ShardKeys;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.bucket.RowRouter;
import io.kiloshard.proxy.engine.bucket.RowsByBucket;
import io.kiloshard.proxy.engine.bulk.ColumnValues;
import io.kiloshard.proxy.engine.bulk.NewKeyClaims;
import io.kiloshard.proxy.engine.copy.CopyReader.Batch;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.analysis.WriteReach;
import io.kiloshard.sql.copy.CopyOptions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends each row of a COPY batch to the shards that store it, as one COPY statement per shard. */
final class CopyDistributor {
  private final CopyIn plan;
  private final Table table;
  private final CopyOptions options;
  private final QueryContext context;
  private final CopyCodec codec;
  private final SuppliedColumns supplied;
  private final ShardStatement statement;

  /** Null if every batch needs {@link CopyAsInsert}. */
  private final @Nullable NewKeyClaims claims;

  /** Set if a supplied value could equal the client's NULL marker, which text cannot escape. */
  private final @Nullable TextCodec nullConverter;

  private final ByteBuf encodeBuffer = Unpooled.buffer();

  // Each index is -1 if the column is absent.
  private final int keyFieldIndex;
  private final int idFieldIndex;
  private final int suppliedKeyIndex;

  CopyDistributor(CopyIn plan, QueryContext context, CopyCodec codec) {
    this.plan = plan;
    this.context = context;
    this.codec = codec;
    table = plan.table();
    options = plan.options();
    supplied = new SuppliedColumns(table, plan.columns(), options.isBinary());
    claims =
        table.kind() == Table.Kind.REFERENCE && table.hasTrait(Table.Trait.TRIGGERS)
            ? null
            : NewKeyClaims.create(table, plan.columns());
    var columns = new ArrayList<>(supplied.getNames());
    suppliedKeyIndex = columns.indexOf(table.shardKey());
    keyFieldIndex = table.shardKey() == null ? -1 : plan.columns().indexOf(table.shardKey());
    idFieldIndex = table.routingId() == null ? -1 : plan.columns().indexOf(table.routingId());
    nullConverter =
        codec instanceof TextCodec text && !columns.isEmpty() && !options.nullText().equals("\\N")
            ? text
            : null;
    CopyOptions shardOptions =
        nullConverter == null ? options : options.withNullText(TextCodec.DISTINCT_NULL_TEXT);
    columns.addAll(plan.columns());
    statement =
        ShardStatement.ofTableWrite(
            table,
            "COPY %s %s FROM STDIN %s"
                .formatted(
                    table.name().toSql(),
                    SqlText.formatColumnList(columns.stream()),
                    shardOptions.formatInputOptions()));
  }

  /** Returns the number of rows that were stored. */
  CompletableFuture<Long> loadRows(Batch batch) {
    if (batch.getRowCount() == 0) {
      return CompletableFuture.completedFuture(0L);
    }
    if (claims == null) {
      return insertRows(batch);
    }
    return supplied
        .generateValues(plan.engine(), context, batch.getRowCount())
        .thenCompose(values -> sendRows(batch, values, claims));
  }

  private CompletableFuture<Long> insertRows(Batch batch) {
    return new CopyAsInsert(plan, context)
        .insertRows(
            IntStream.range(0, batch.getRowCount())
                .mapToObj(rowIndex -> readRow(batch, rowIndex))
                .toList());
  }

  private CompletableFuture<Long> sendRows(
      Batch batch, SuppliedColumns.Values values, NewKeyClaims keys) {
    ShardGateway gateway = context.getGateway();
    if (!table.isDistributed()) {
      int[] rowIndexes = IntStream.range(0, batch.getRowCount()).toArray();
      ShardCall call = createCall(batch, values, rowIndexes, _ -> Buckets.HOME_BUCKET);
      CompletableFuture<Result> result =
          table.kind() == Table.Kind.REFERENCE
              ? loadCopies(gateway, call)
              : gateway.execute(Buckets.HOME_BUCKET, call);
      return result
          .thenApply(Result::getAffectedRowCount)
          .exceptionally(
              failure -> {
                throw CopyErrors.translateLine(
                    SqlException.from(failure), codec, batch, rowIndexes);
              });
    }
    int[] buckets = routeRows(batch, values);
    var rows = new RowsByBucket(buckets);
    if (rows.getBuckets().size() > 1) {
      WriteReach.checkTransitionTables(gateway.getCatalog(), table, WriteRules.Event.INSERT);
    }
    return keys.tryClaimKeys(gateway, batch.getRowCount(), name -> getColumn(batch, values, name))
        .thenCompose(
            isClaimed ->
                isClaimed
                    ? Futures.mapConcurrently(
                            gateway.splitByShard(rows.getBuckets()),
                            part -> sendPart(batch, values, rows, buckets, part))
                        .thenApply(counts -> counts.stream().mapToLong(Long::longValue).sum())
                    : insertRows(batch));
  }

  /** {@code name} is a column of the input, or the shard key. */
  private ColumnValues getColumn(Batch batch, SuppliedColumns.Values values, String name) {
    int fieldIndex = plan.columns().indexOf(name);
    return new ColumnValues(
        table.findColumn(name).orElseThrow().typeOid(),
        options.isBinary(),
        rowIndex -> {
          try {
            return fieldIndex < 0
                ? values.encodeRow(rowIndex, Buckets.HOME_BUCKET)[suppliedKeyIndex]
                : readField(batch, rowIndex, fieldIndex);
          } catch (SqlException error) {
            throw describeRowError(error, batch, rowIndex);
          }
        });
  }

  /** As with any write of a reference table, the home copy orders the writers of one key. */
  private static CompletableFuture<Result> loadCopies(ShardGateway gateway, ShardCall call) {
    return gateway
        .scatterCall(BucketSet.of(Buckets.HOME_BUCKET), _ -> call)
        .thenCompose(
            replies -> {
              int homeShardId = replies.getFirst().shardId();
              return gateway
                  .executeOnShards(
                      gateway.getCatalog().shardIds().stream()
                          .filter(shardId -> shardId != homeShardId)
                          .toList(),
                      call)
                  .thenApply(_ -> replies.getFirst().result());
            });
  }

  /** Each shard has its own scatter, which tells whose rows an error's line number counts. */
  private CompletableFuture<Long> sendPart(
      Batch batch,
      SuppliedColumns.Values values,
      RowsByBucket rows,
      int[] buckets,
      BucketSet part) {
    var shares = new HashSet<BucketSet>();
    return context
        .getGateway()
        .scatterCall(
            part,
            share -> {
              shares.add(share);
              return createCall(batch, values, rows.findRows(share), rowIndex -> buckets[rowIndex]);
            })
        .handle(
            (replies, failure) -> {
              if (failure != null) {
                throw CopyErrors.translateLine(
                    SqlException.from(failure),
                    codec,
                    batch,
                    rows.findRows(shares.size() == 1 ? part : BucketSet.EMPTY));
              }
              return replies.stream()
                  .mapToLong(reply -> reply.result().getAffectedRowCount())
                  .sum();
            });
  }

  private int[] routeRows(Batch batch, SuppliedColumns.Values values) {
    var router = new RowRouter(table);
    Column keyColumn = table.getShardKeyColumn();
    int[] buckets = new int[batch.getRowCount()];
    for (int rowIndex = 0; rowIndex < buckets.length; rowIndex++) {
      try {
        buckets[rowIndex] = routeRow(router, keyColumn, batch, values, rowIndex);
      } catch (SqlException error) {
        throw describeRowError(error, batch, rowIndex);
      }
    }
    return buckets;
  }

  private SqlException describeRowError(SqlException error, Batch batch, int rowIndex) {
    return CopyErrors.addLine(
        findMissingField(batch, rowIndex).orElse(error), table, batch.lineNumbers()[rowIndex]);
  }

  /** An empty line or another delimiter is the likelier cause of an invalid key. */
  private Optional<SqlException> findMissingField(Batch batch, int rowIndex) {
    return IntStream.range(0, plan.columns().size())
        .filter(
            index ->
                codec instanceof LineCodec lines
                    && lines.findFieldStart(
                            batch.data(), batch.getStart(rowIndex), batch.getEnd(rowIndex), index)
                        > batch.getEnd(rowIndex))
        .mapToObj(
            index ->
                CopyCodec.createFormatError(
                    "missing data for column \"" + plan.columns().get(index) + '"'))
        .findFirst();
  }

  private int routeRow(
      RowRouter router,
      Column keyColumn,
      Batch batch,
      SuppliedColumns.Values values,
      int rowIndex) {
    byte[] key =
        keyFieldIndex < 0
            ? values.encodeRow(rowIndex, Buckets.HOME_BUCKET)[suppliedKeyIndex]
            : readField(batch, rowIndex, keyFieldIndex);
    int bucket =
        checkDecoded(
            router.findBucket(keyColumn.typeOid(), options.isBinary(), key), keyColumn.name(), key);
    byte[] id =
        idFieldIndex < 0 || idFieldIndex == keyFieldIndex
            ? null
            : readField(batch, rowIndex, idFieldIndex);
    if (id != null) {
      int idBucket = ShardKeys.getIdBucket(TypeOids.INT8, options.isBinary(), id);
      router.checkIdBucket(checkDecoded(idBucket, plan.columns().get(idFieldIndex), id), bucket);
    }
    return bucket;
  }

  private byte[][] readRow(Batch batch, int rowIndex) {
    int width = plan.columns().size();
    try {
      if (codec.hasExtraFields(
          batch.data(), batch.getStart(rowIndex), batch.getEnd(rowIndex), width)) {
        throw CopyCodec.createFormatError("extra data after last expected column");
      }
      return IntStream.range(0, width)
          .mapToObj(index -> readField(batch, rowIndex, index))
          .toArray(byte[][]::new);
    } catch (SqlException error) {
      throw describeRowError(error, batch, rowIndex);
    }
  }

  private byte @Nullable [] readField(Batch batch, int rowIndex, int fieldIndex) {
    byte[] value =
        codec.readField(batch.data(), batch.getStart(rowIndex), batch.getEnd(rowIndex), fieldIndex);
    String column = plan.columns().get(fieldIndex);
    if (value == null) {
      return options.forceNotNull().contains(column) ? options.nullText().getBytes(UTF_8) : null;
    }
    return options.forceNull().contains(column)
            && Arrays.equals(value, options.nullText().getBytes(UTF_8))
        ? null
        : value;
  }

  private int checkDecoded(int bucket, String columnName, byte @Nullable [] value) {
    if (bucket != ShardKeys.UNKNOWN) {
      return bucket;
    }
    SqlException error =
        options.isBinary() || value == null
            ? new SqlException(
                SqlState.INVALID_BINARY_REPRESENTATION, "incorrect binary data format")
            : new SqlException(
                SqlState.INVALID_TEXT_REPRESENTATION,
                "invalid input syntax for type %s: \"%s\""
                    .formatted(
                        table.findColumn(columnName).orElseThrow().typeName(),
                        new String(value, UTF_8)));
    throw CopyErrors.addColumn(error, columnName);
  }

  private ShardCall createCall(
      Batch batch, SuppliedColumns.Values values, int[] rowIndexes, IntUnaryOperator rowBuckets) {
    codec.writeSignature(encodeBuffer.clear());
    for (int rowIndex : rowIndexes) {
      byte[][] leadingValues = values.encodeRow(rowIndex, rowBuckets.applyAsInt(rowIndex));
      int start = batch.getStart(rowIndex);
      int end = batch.getEnd(rowIndex);
      if (nullConverter == null) {
        codec.writeExtendedRow(encodeBuffer, leadingValues, batch.data(), start, end);
      } else {
        nullConverter.writeWithDistinctNulls(encodeBuffer, leadingValues, batch.data(), start, end);
      }
    }
    codec.writeTrailer(encodeBuffer);
    return new ShardCall(statement, Parameters.EMPTY, ByteBufUtil.getBytes(encodeBuffer), 0);
  }
}

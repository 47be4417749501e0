package io.kiloshard.protocol;

import com.google.protobuf.UnsafeByteOperations;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.protocol.wire.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts the values that several messages share. */
final class ValueCodec {
  private ValueCodec() {}

  static Values.BucketSet encodeBuckets(BucketSet buckets) {
    var builder = Values.BucketSet.newBuilder();
    return buckets.size() == 1
        ? builder.setBucket(buckets.findNext(0)).build()
        : builder.setBitmap(UnsafeByteOperations.unsafeWrap(buckets.toBitmap())).build();
  }

  static BucketSet decodeBuckets(Values.BucketSet buckets) {
    return buckets.hasBucket()
        ? BucketSet.of(buckets.getBucket())
        : BucketSet.copyOf(BitSet.valueOf(buckets.getBitmap().asReadOnlyByteBuffer()));
  }

  /** Passes nothing on for {@link BucketSet#ALL}. */
  static void encodeBucketSubset(BucketSet buckets, Consumer<Values.BucketSet> sink) {
    if (buckets.size() < Buckets.COUNT) {
      sink.accept(encodeBuckets(buckets));
    }
  }

  static BucketSet decodeBucketSubset(boolean isPresent, Values.BucketSet buckets) {
    return isPresent ? decodeBuckets(buckets) : BucketSet.ALL;
  }

  static Values.TableName encodeTableName(TableName table) {
    return Values.TableName.newBuilder().setSchema(table.schema()).setName(table.name()).build();
  }

  static TableName decodeTableName(Values.TableName table) {
    return new TableName(table.getSchema(), table.getName());
  }

  /** Passes nothing on for {@link TableSet#ALL}. */
  static void encodeTableSet(TableSet tables, Consumer<Values.TableSet> sink) {
    int[] hashes = tables.getHashes();
    if (hashes != null) {
      var builder = Values.TableSet.newBuilder();
      for (int hash : hashes) {
        builder.addHashes(hash);
      }
      sink.accept(builder.build());
    }
  }

  static TableSet decodeTableSet(boolean isPresent, Values.TableSet tables) {
    return isPresent ? TableSet.fromHashes(unboxInts(tables.getHashesList())) : TableSet.ALL;
  }

  static Values.SessionSettings encodeSettings(SessionSettings settings) {
    return Values.SessionSettings.newBuilder()
        .setUser(settings.getUser())
        .putAllValues(settings.getValues())
        .build();
  }

  static SessionSettings decodeSettings(Values.SessionSettings settings) {
    return WireDictionary.internValue(
        new SessionSettings(settings.getUser(), settings.getValuesMap()));
  }

  static Values.TransactionId encodeTransactionId(TransactionId id) {
    return Values.TransactionId.newBuilder()
        .setStartMillis(id.startMillis())
        .setRandom(id.random())
        .build();
  }

  static TransactionId decodeTransactionId(Values.TransactionId id) {
    return new TransactionId(id.getStartMillis(), id.getRandom());
  }

  static Values.Projection encodeProjection(PageQuery.Projection projection) {
    return Values.Projection.newBuilder()
        .addAllColumns(projection.columns())
        .addAllSortColumns(projection.sortColumns())
        .setPartitionIndex(projection.partitionIndex())
        .setHasCanonicalLastKey(projection.hasCanonicalLastKey())
        .build();
  }

  static PageQuery.Projection decodeProjection(Values.Projection projection) {
    return new PageQuery.Projection(
        List.copyOf(projection.getColumnsList()),
        List.copyOf(projection.getSortColumnsList()),
        projection.getPartitionIndex(),
        projection.getHasCanonicalLastKey());
  }

  static <T> void ifPresent(@Nullable T value, Consumer<T> action) {
    if (value != null) {
      action.accept(value);
    }
  }

  /** Applies {@code mapper} in order, which the dictionaries rely on. */
  static <T, R> List<R> mapList(List<T> values, Function<T, R> mapper) {
    if (values.isEmpty()) {
      return List.of();
    }
    var results = new ArrayList<R>(values.size());
    for (T value : values) {
      results.add(mapper.apply(value));
    }
    return results;
  }

  static List<Integer> boxInts(int[] values) {
    return Arrays.stream(values).boxed().toList();
  }

  static int[] unboxInts(List<Integer> values) {
    int[] result = new int[values.size()];
    Arrays.setAll(result, values::get);
    return result;
  }
}

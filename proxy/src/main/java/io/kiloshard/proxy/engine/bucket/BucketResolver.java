package io.kiloshard.proxy.engine.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.WriteScope.PartitionColumn;
import io.kiloshard.pgwire.value.ArrayValues;
import io.kiloshard.pgwire.value.PartitionHashes;
import io.kiloshard.pgwire.value.ShardKeys;
import io.kiloshard.pgwire.value.ValueDecoder;
import io.kiloshard.proxy.engine.merge.RowRange;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.BucketConstraint.Home;
import io.kiloshard.sql.analysis.BucketConstraint.Intersection;
import io.kiloshard.sql.analysis.BucketConstraint.KeyArray;
import io.kiloshard.sql.analysis.BucketConstraint.Union;
import io.kiloshard.sql.analysis.KeyKind;
import io.kiloshard.sql.analysis.KeyValue;
import io.kiloshard.sql.plan.LimitClause;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Evaluates bucket constraints and row counts over the parameters of one execution. */
public record BucketResolver(int[] parameterTypes, Parameters parameters) {
  /** The constraint allows several buckets, or its key cannot be decoded. */
  public static final int MANY_BUCKETS = ShardKeys.UNKNOWN;

  /** The constraint allows no bucket, as for a NULL key. */
  public static final int NO_BUCKET = -2;

  /** A wider range has most buckets. */
  private static final int MAX_RANGE_WIDTH = Buckets.COUNT;

  /** Returns the only bucket that is needed, {@link #NO_BUCKET} or {@link #MANY_BUCKETS}. */
  public int findSingleBucket(BucketConstraint constraint) {
    return switch (constraint) {
      case BucketConstraint.Key(KeyKind kind, KeyValue value) -> findKeyBucket(kind, value);
      case Intersection(List<BucketConstraint> parts) -> findInIntersection(parts);
      case Union(List<BucketConstraint> parts) -> findInUnion(parts);
      case Home _ -> Buckets.HOME_BUCKET;
      case KeyArray _, BucketConstraint.KeyRange _ -> {
        BucketSet buckets = resolveBuckets(constraint);
        yield buckets.isEmpty()
            ? NO_BUCKET
            : buckets.size() == 1 ? buckets.findNext(0) : MANY_BUCKETS;
      }
    };
  }

  /** Returns the key's bucket, {@link #NO_BUCKET} or {@link #MANY_BUCKETS}. */
  public int findKeyBucket(KeyKind kind, KeyValue key) {
    byte[] value = getBytes(key);
    return value == null ? NO_BUCKET : hashKey(kind, getType(key), isBinary(key), value);
  }

  /** Returns nothing if only a shard can interpret {@code key}. */
  public OptionalLong hashPartition(PartitionColumn column, KeyValue key) {
    byte[] value = getBytes(key);
    return value == null
        ? OptionalLong.empty()
        : PartitionHashes.hashValue(column, getType(key), isBinary(key), value);
  }

  /** Returns the buckets to run on. An empty constraint gets one, which has no matching row. */
  public BucketSet resolveNonEmpty(BucketConstraint constraint) {
    BucketSet buckets = resolveBuckets(constraint);
    return buckets.isEmpty() ? BucketSet.of(Buckets.HOME_BUCKET) : buckets;
  }

  public RowRange resolveRange(LimitClause range) {
    return new RowRange(
        resolveCount(range.offset(), 0, "OFFSET", "2201X"),
        resolveCount(range.limit(), Long.MAX_VALUE, "LIMIT", "2201W"),
        range.withTies());
  }

  private long resolveCount(
      KeyValue count, long valueForNull, String clause, String negativeState) {
    byte[] bytes = getBytes(count);
    if (bytes == null) {
      return valueForNull;
    }
    long value =
        ValueDecoder.decodeLong(getType(count), isBinary(count), bytes)
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.INVALID_TEXT_REPRESENTATION,
                        "argument of " + clause + " is not a valid bigint"));
    if (value < 0) {
      throw new SqlException(negativeState, clause + " must not be negative");
    }
    return value;
  }

  private int findInIntersection(List<BucketConstraint> parts) {
    int bucket = MANY_BUCKETS;
    for (int index = 0; index < parts.size() && bucket == MANY_BUCKETS; index++) {
      bucket = findSingleBucket(parts.get(index));
    }
    return bucket;
  }

  private int findInUnion(List<BucketConstraint> parts) {
    int common = NO_BUCKET;
    for (int index = 0; index < parts.size() && common != MANY_BUCKETS; index++) {
      int bucket = findSingleBucket(parts.get(index));
      if (bucket != NO_BUCKET) {
        common = common == NO_BUCKET || common == bucket ? bucket : MANY_BUCKETS;
      }
    }
    return common;
  }

  private BucketSet resolveBuckets(BucketConstraint constraint) {
    return switch (constraint) {
      case Intersection(List<BucketConstraint> parts) when parts.isEmpty() -> BucketSet.ALL;
      case Intersection(List<BucketConstraint> parts) ->
          parts.stream().map(this::resolveBuckets).reduce(BucketSet.ALL, BucketSet::intersect);
      case Union(List<BucketConstraint> parts) ->
          parts.stream().map(this::resolveBuckets).reduce(BucketSet.EMPTY, BucketSet::union);
      case KeyArray array -> resolveArray(array);
      case BucketConstraint.KeyRange range -> resolveKeyRange(range);
      case BucketConstraint.Key _, Home _ -> {
        int bucket = findSingleBucket(constraint);
        yield bucket == NO_BUCKET
            ? BucketSet.EMPTY
            : bucket == MANY_BUCKETS ? BucketSet.ALL : BucketSet.of(bucket);
      }
    };
  }

  private BucketSet resolveKeyRange(BucketConstraint.KeyRange range) {
    OptionalLong low = decodeInteger(range.low());
    OptionalLong high = decodeInteger(range.high());
    if (low.isEmpty() || high.isEmpty()) {
      return BucketSet.ALL;
    }
    if (low.getAsLong() > high.getAsLong()) {
      return BucketSet.EMPTY;
    }
    long width = high.getAsLong() - low.getAsLong();
    if (Long.compareUnsigned(width, MAX_RANGE_WIDTH) > 0) {
      return BucketSet.ALL;
    }
    int[] buckets = new int[(int) width + 1];
    var key = ByteBuffer.allocate(Long.BYTES);
    Arrays.setAll(
        buckets,
        index ->
            hashKey(
                range.kind(),
                TypeOids.INT8,
                true,
                key.putLong(0, low.getAsLong() + index).array()));
    return BucketSet.of(buckets);
  }

  private OptionalLong decodeInteger(KeyValue value) {
    byte[] bytes = getBytes(value);
    return bytes == null
        ? OptionalLong.empty()
        : ValueDecoder.decodeLong(getType(value), isBinary(value), bytes);
  }

  private BucketSet resolveArray(KeyArray constraint) {
    KeyValue array = constraint.array();
    byte[] value = getBytes(array);
    List<byte[]> elements =
        value == null ? List.of() : ArrayValues.decodeElements(isBinary(array), value);
    int elementType =
        array instanceof KeyValue.Constant
            ? TypeOids.TEXT
            : ArrayValues.getElementType(getType(array));
    if (elements == null || elementType == TypeOids.UNSPECIFIED) {
      return BucketSet.ALL;
    }
    var buckets = new BitSet(Buckets.COUNT);
    for (byte[] element : elements) {
      int bucket = hashKey(constraint.kind(), elementType, isBinary(array), element);
      if (bucket == MANY_BUCKETS) {
        return BucketSet.ALL;
      }
      buckets.set(bucket);
    }
    return BucketSet.copyOf(buckets);
  }

  static int hashKey(KeyKind kind, int valueType, boolean isBinary, byte[] value) {
    return kind == KeyKind.ID
        ? ShardKeys.getIdBucket(valueType, isBinary, value)
        : ShardKeys.getBucket(kind.getTypeOid(), valueType, isBinary, value);
  }

  public byte @Nullable [] getBytes(KeyValue value) {
    return switch (value) {
      case KeyValue.Parameter(int index) -> requireNonNull(parameters.values())[index];
      case KeyValue.Constant(String text) -> text == null ? null : text.getBytes(UTF_8);
    };
  }

  public int getType(KeyValue value) {
    return value instanceof KeyValue.Parameter(int index) ? parameterTypes[index] : TypeOids.TEXT;
  }

  public boolean isBinary(KeyValue value) {
    return value instanceof KeyValue.Parameter(int index)
        && parameters.getFormat(index) == Parameters.BINARY_FORMAT;
  }

  /** Returns the value for {@link ShardCall#keyHash}. */
  public long findKeyHash(BucketConstraint.@Nullable Key key) {
    byte[] value = key == null ? null : getBytes(key.value());
    if (key == null || value == null) {
      return ShardCall.ANY_KEY;
    }
    int type = getType(key.value());
    boolean isBinary = isBinary(key.value());
    return key.kind() == KeyKind.ID
        ? ValueDecoder.decodeLong(type, isBinary, value).orElse(ShardCall.ANY_KEY)
        : ShardKeys.getHash(key.kind().getTypeOid(), type, isBinary, value);
  }
}

package io.kiloshard.core.routing;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable set of buckets. In JSON it is an ascending array. */
public final class BucketSet {
  private static final int WORD_COUNT = Buckets.COUNT / Long.SIZE;

  public static final BucketSet EMPTY = fromPredicate(bucket -> false);
  public static final BucketSet ALL = fromPredicate(bucket -> true);

  private static final BucketSet[] SINGLETONS =
      IntStream.range(0, Buckets.COUNT)
          .mapToObj(bucket -> of(new int[] {bucket}))
          .toArray(BucketSet[]::new);

  private final long[] words;
  private final int size;

  private BucketSet(long[] words) {
    this.words = words;
    int bitCount = 0;
    for (long word : words) {
      bitCount += Long.bitCount(word);
    }
    size = bitCount;
  }

  public static BucketSet of(int bucket) {
    return SINGLETONS[bucket];
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static BucketSet of(int... buckets) {
    long[] words = new long[WORD_COUNT];
    for (int bucket : buckets) {
      words[Objects.checkIndex(bucket, Buckets.COUNT) >> 6] |= 1L << bucket;
    }
    return new BucketSet(words);
  }

  public static BucketSet copyOf(BitSet buckets) {
    return new BucketSet(Arrays.copyOf(buckets.toLongArray(), WORD_COUNT));
  }

  public static BucketSet fromPredicate(IntPredicate predicate) {
    return of(IntStream.range(0, Buckets.COUNT).filter(predicate).toArray());
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public boolean contains(int bucket) {
    return (words[bucket >> 6] & 1L << bucket) != 0;
  }

  public boolean containsAll(BucketSet other) {
    long missing = 0;
    for (int index = 0; index < WORD_COUNT; index++) {
      missing |= other.words[index] & ~words[index];
    }
    return missing == 0;
  }

  public boolean intersects(BucketSet other) {
    long common = 0;
    for (int index = 0; index < WORD_COUNT; index++) {
      common |= other.words[index] & words[index];
    }
    return common != 0;
  }

  public BucketSet union(BucketSet other) {
    return containsAll(other) ? this : combineWords(other, (left, right) -> left | right);
  }

  public BucketSet intersect(BucketSet other) {
    return containsAll(other) ? other : combineWords(other, (left, right) -> left & right);
  }

  public BucketSet subtract(BucketSet other) {
    return intersects(other) ? combineWords(other, (left, right) -> left & ~right) : this;
  }

  private BucketSet combineWords(BucketSet other, LongBinaryOperator operator) {
    long[] result = new long[WORD_COUNT];
    for (int index = 0; index < WORD_COUNT; index++) {
      result[index] = operator.applyAsLong(words[index], other.words[index]);
    }
    return new BucketSet(result);
  }

  /** Returns the lowest bucket at or above {@code start}, or -1. */
  public int findNext(int start) {
    for (int index = start >> 6; index < WORD_COUNT; index++) {
      long word = index == start >> 6 ? words[index] & -1L << start : words[index];
      if (word != 0) {
        return index * Long.SIZE + Long.numberOfTrailingZeros(word);
      }
    }
    return -1;
  }

  public IntStream stream() {
    return IntStream.iterate(findNext(0), bucket -> bucket >= 0, bucket -> findNext(bucket + 1));
  }

  @JsonValue
  public int[] toArray() {
    return stream().toArray();
  }

  /**
   * Returns the bytea value in which PostgreSQL's {@code get_bit(value, bucket)} is 1 for members.
   */
  public byte[] toBitmap() {
    var bitmap = ByteBuffer.allocate(Buckets.COUNT / Byte.SIZE).order(ByteOrder.LITTLE_ENDIAN);
    bitmap.asLongBuffer().put(words);
    return bitmap.array();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof BucketSet set && Arrays.equals(words, set.words);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(words);
  }

  @Override
  public String toString() {
    return size == Buckets.COUNT ? "all" : Arrays.toString(toArray());
  }
}

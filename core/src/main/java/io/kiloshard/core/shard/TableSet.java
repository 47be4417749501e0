package io.kiloshard.core.shard;

import io.kiloshard.core.catalog.TableName;
import java.util.Arrays;
import java.util.Collection;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of tables, each represented by the hash of its name. A collision makes two sets
 * intersect, which costs a wait or a retry but never a wrong answer.
 */
public final class TableSet {
  public static final TableSet EMPTY = new TableSet(new int[0]);
  public static final TableSet ALL = new TableSet(null);

  /** Stands for the locks that belong to no table, such as advisory locks. */
  public static final TableSet OTHER_LOCKS = new TableSet(new int[] {0});

  /** Ascending, or null for all tables. */
  private final int @Nullable [] hashes;

  private TableSet(int @Nullable [] hashes) {
    this.hashes = hashes;
  }

  /** Returns {@link #ALL} for null. */
  public static TableSet of(@Nullable Collection<TableName> tables) {
    if (tables == null) {
      return ALL;
    }
    return switch (tables.size()) {
      case 0 -> EMPTY;
      case 1 -> new TableSet(new int[] {hashName(tables.iterator().next())});
      default -> sortHashes(tables.stream().mapToInt(TableSet::hashName));
    };
  }

  /** The inverse of {@link #getHashes}. */
  public static TableSet fromHashes(int @Nullable [] hashes) {
    return hashes == null ? ALL : hashes.length == 0 ? EMPTY : new TableSet(hashes);
  }

  /** Returns null for {@link #ALL}. The caller must not change the array. */
  public int @Nullable [] getHashes() {
    return hashes;
  }

  public boolean isEmpty() {
    return hashes != null && hashes.length == 0;
  }

  public boolean intersects(TableSet other) {
    if (hashes == null || other.hashes == null) {
      return !isEmpty() && !other.isEmpty();
    }
    return countShared(hashes, other.hashes) > 0;
  }

  public boolean containsAll(TableSet other) {
    return hashes == null
        || other.hashes != null && countShared(hashes, other.hashes) == other.hashes.length;
  }

  public TableSet union(TableSet other) {
    if (hashes == null || other.hashes == null) {
      return ALL;
    }
    if (containsAll(other)) {
      return this;
    }
    return other.containsAll(this)
        ? other
        : sortHashes(IntStream.concat(Arrays.stream(hashes), Arrays.stream(other.hashes)));
  }

  /** A record's own hash code is unspecified, so it may differ between two nodes. */
  private static int hashName(TableName table) {
    return 31 * table.schema().hashCode() + table.name().hashCode();
  }

  private static TableSet sortHashes(IntStream hashes) {
    return new TableSet(hashes.distinct().sorted().toArray());
  }

  private static int countShared(int[] sorted, int[] values) {
    int count = 0;
    for (int value : values) {
      count += Arrays.binarySearch(sorted, value) >= 0 ? 1 : 0;
    }
    return count;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TableSet set && Arrays.equals(hashes, set.hashes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(hashes);
  }

  @Override
  public String toString() {
    return hashes == null ? "all" : Arrays.toString(hashes);
  }
}

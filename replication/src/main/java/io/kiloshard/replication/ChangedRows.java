package io.kiloshard.replication;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TypeOids;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A condition that matches every old and new version of a table's changed rows, in bounded memory.
 * The target's matching rows are replaced by the source's, so a false match only costs time.
 */
public final class ChangedRows {
  private static final int HASH_MASK = (1 << 22) - 1;

  /** PostgreSQL's limit on the arguments of a function. */
  private static final int MAX_COLUMN_COUNT = 100;

  /**
   * The limits of all value lists together. Beyond one, the longest list is left out, and without
   * any the condition takes one scan of the table.
   */
  private static final int MAX_VALUE_CHARACTERS = 1 << 20;

  private static final int MAX_VALUE_COUNT = 60_000;

  private static final Set<Integer> FAST_TYPES =
      Set.of(
          TypeOids.INT2,
          TypeOids.INT4,
          TypeOids.INT8,
          TypeOids.UUID,
          TypeOids.DATE,
          TypeOids.TIMESTAMP,
          TypeOids.TIMESTAMPTZ,
          TypeOids.VARCHAR,
          TypeOids.TEXT);

  private final MessageDigest digest = createDigest();
  private final List<String> columnNames;
  private final BitSet hashes = new BitSet();
  private final List<Column> keyColumns;

  /** By the name of one column, or by those of all {@link #keyColumns}. */
  private final Map<List<String>, ValueList> valuesByColumns = new HashMap<>();

  /** The distinct values of one column, or the distinct tuples of several, as SQL. */
  private static final class ValueList {
    final Set<String> literals = new HashSet<>();
    boolean hasNull;
    int characterCount;

    void addValue(List<String> names, Map<String, @Nullable String> row) {
      if (row.get(names.getFirst()) == null) {
        hasNull = true;
        return;
      }
      String literal =
          names.stream()
              .map(name -> SqlText.quoteLiteral(Objects.requireNonNull(row.get(name))))
              .collect(Collectors.joining(","));
      if (literals.add(literal)) {
        characterCount += literal.length() + 6;
      }
    }

    /** A list for each column would make an index scan read all rows of the first one's values. */
    String formatTupleCondition(List<Column> columns) {
      return "(%s) IN (SELECT %s FROM (VALUES (%s)) tuples)"
          .formatted(
              columns.stream()
                  .map(column -> formatColumn(column.name()))
                  .collect(Collectors.joining(",")),
              IntStream.range(0, columns.size())
                  .mapToObj(index -> "column" + (index + 1) + "::" + columns.get(index).typeName())
                  .collect(Collectors.joining(",")),
              String.join("),(", literals));
    }

    String formatCondition(String name, BinaryOperator<String> membershipFormatter) {
      String column = formatColumn(name);
      String membership = membershipFormatter.apply(name, String.join(",", literals));
      return !hasNull
          ? membership
          : "(" + column + " IS NULL" + (literals.isEmpty() ? "" : " OR " + membership) + ")";
    }
  }

  /**
   * Creates an empty set.
   *
   * @param identity columns whose old and new values the stream has
   * @param isSearchable tests whether a column can be compared with a list of literals
   * @param keyColumns searchable columns without NULL values, to be compared as a tuple
   */
  public ChangedRows(
      List<String> identity, Predicate<String> isSearchable, List<Column> keyColumns) {
    columnNames = identity.stream().limit(MAX_COLUMN_COUNT).toList();
    this.keyColumns = keyColumns;
    List<String> keyNames = keyColumns.stream().map(Column::name).toList();
    columnNames.stream()
        .filter(isSearchable)
        .forEach(
            name ->
                valuesByColumns.put(
                    keyNames.contains(name) ? keyNames : List.of(name), new ValueList()));
  }

  /** Comparing such a column is much faster than hashing a row, even without an index. */
  public static boolean hasFastComparison(Column column) {
    return FAST_TYPES.contains(column.typeOid());
  }

  public void addRows(ChangeEvent.RowChange change) {
    var newRow = new HashMap<>(change.oldRow());
    newRow.putAll(change.newRow());
    addRow(change.oldRow());
    addRow(newRow);
  }

  /** Tests whether further rows could soon turn the condition's index lookups into a scan. */
  public boolean isNearlyFull() {
    return exceedsLimits(MAX_VALUE_COUNT / 2, MAX_VALUE_CHARACTERS / 2);
  }

  private boolean exceedsLimits(int valueCount, int characterCount) {
    Collection<ValueList> lists = valuesByColumns.values();
    return lists.stream().mapToLong(list -> list.characterCount).sum() > characterCount
        || lists.stream().mapToInt(list -> list.literals.size()).sum() > valueCount;
  }

  public void addAllRows() {
    hashes.set(0, HASH_MASK);
  }

  /** The conditions of two sets match no common row if their rows have different hashes. */
  public int computeHash(Map<String, @Nullable String> row) {
    for (String name : columnNames) {
      digest.update(Objects.requireNonNullElse(row.get(name), "").getBytes(StandardCharsets.UTF_8));
    }
    return ByteBuffer.wrap(digest.digest()).getInt() & HASH_MASK;
  }

  public void addRow(Map<String, @Nullable String> row) {
    hashes.set(computeHash(row));
    valuesByColumns.forEach((names, list) -> list.addValue(names, row));
    Collection<ValueList> lists = valuesByColumns.values();
    while (exceedsLimits(MAX_VALUE_COUNT, MAX_VALUE_CHARACTERS)) {
      lists.remove(Collections.max(lists, Comparator.comparingInt(list -> list.characterCount)));
    }
  }

  /** Returns the condition, for the alias {@code t}. */
  public String formatCondition() {
    return formatCondition((name, literals) -> formatColumn(name) + " IN (" + literals + ")");
  }

  /** {@code membershipFormatter} compares the named column with comma-separated literals. */
  public String formatCondition(BinaryOperator<String> membershipFormatter) {
    if (columnNames.isEmpty() || hashes.cardinality() > HASH_MASK / 2) {
      return "true";
    }
    var conditions = new ArrayList<String>();
    valuesByColumns.forEach(
        (names, list) ->
            conditions.add(
                names.size() == 1
                    ? list.formatCondition(names.getFirst(), membershipFormatter)
                    : list.formatTupleCondition(keyColumns)));
    // concat prints values as logical decoding does.
    conditions.add(
        "(('x' || pg_catalog.md5(pg_catalog.convert_to(pg_catalog.concat(%s), 'UTF8')))::bit(32)::int4 & %d) = ANY ('{%s}'::int4[])"
            .formatted(
                columnNames.stream()
                    .map(ChangedRows::formatColumn)
                    .collect(Collectors.joining(",")),
                HASH_MASK,
                hashes.stream().mapToObj(Integer::toString).collect(Collectors.joining(","))));
    return String.join(" AND ", conditions);
  }

  private static String formatColumn(String name) {
    return "t." + SqlText.quoteIdentifier(name);
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("MD5");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}

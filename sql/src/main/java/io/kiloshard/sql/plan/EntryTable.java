package io.kiloshard.sql.plan;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.GlobalIndex;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The SQL of a global index. Entry columns are named by position, so they survive a rename. An
 * entry travels as its keys followed by its row's bucket.
 */
public record EntryTable(Table table, GlobalIndex index) {
  public static final String SHARD_KEY = "key_0";

  public String formatCreateTable() {
    return "CREATE TABLE %s (%s, bucket int4 NOT NULL, epoch int8 NOT NULL, PRIMARY KEY (%s) INCLUDE (bucket))"
        .formatted(
            getName(),
            formatList(getKeyCount(), key -> "key_" + key + " " + getColumn(key).typeName()),
            formatKeys(getKeyCount(), ""));
  }

  /**
   * Keeps the keys out of {@code pg_stats}, where users without access to the table could read
   * them.
   */
  public String formatDisableStatistics() {
    return "ALTER TABLE "
        + getName()
        + " "
        + formatList(getKeyCount(), key -> "ALTER key_" + key + " SET STATISTICS 0");
  }

  public int getKeyCount() {
    return index.columns().size();
  }

  public Column getColumn(int keyIndex) {
    return table.findColumn(index.columns().get(keyIndex)).orElseThrow();
  }

  /** Returns the expressions that give the entry of a row of the indexed table. */
  public String formatRowEntry(String qualifier) {
    return formatRowKeys(qualifier) + ", " + table.formatBucketExpression(qualifier);
  }

  /** Selects the entry of each row {@code t} in the layout of the entry table. */
  public String formatExpectedEntries() {
    return "SELECT %s, %s AS bucket, 0 AS epoch FROM %s t WHERE true"
        .formatted(
            formatList(
                getKeyCount(),
                key -> "t." + SqlText.quoteIdentifier(index.columns().get(key)) + " AS key_" + key),
            table.formatBucketExpression("t"),
            table.name().toSql());
  }

  public String formatStoredEntries() {
    return "SELECT * FROM %s t WHERE true".formatted(getName());
  }

  /** Tests whether the row of the entry {@code e} exists. */
  public String formatRowTest() {
    return "EXISTS (SELECT FROM %s t WHERE (%s) = (%s, e.bucket))"
        .formatted(table.name().toSql(), formatRowEntry("t"), formatKeys(getKeyCount(), "e."));
  }

  /** Tests whether the entry {@code e} is stored. */
  public String formatEntryTest() {
    return "EXISTS (SELECT FROM %s t WHERE (%s, t.bucket) = (%s, e.bucket))"
        .formatted(getName(), formatKeys(getKeyCount(), "t."), formatKeys(getKeyCount(), "e."));
  }

  public String formatOldEntries() {
    return "SELECT %s, bucket FROM %s t WHERE epoch < %s"
        .formatted(formatKeys(getKeyCount(), ""), getName(), index.epoch());
  }

  /** Raising the epoch of an existing entry keeps a concurrent cleanup from deleting it. */
  public String formatInsert(int entryCount) {
    return "INSERT INTO %s AS t SELECT %s*, %s FROM %s ON CONFLICT (%s) DO UPDATE SET epoch = excluded.epoch WHERE t.epoch < excluded.epoch"
        .formatted(
            getName(),
            entryCount > 1 ? "DISTINCT " : "",
            index.epoch(),
            formatValues(entryCount),
            formatKeys(getKeyCount(), ""));
  }

  public String formatFindOrphans(int entryCount) {
    return "SELECT * FROM %s WHERE NOT EXISTS (SELECT FROM %s t WHERE (%s) = (%s))"
        .formatted(
            formatValues(entryCount),
            table.name().toSql(),
            formatRowKeys("t"),
            formatKeys(getKeyCount(), "entry."));
  }

  public String formatDelete(int entryCount) {
    return "DELETE FROM %s t USING %s WHERE (%s) = (%s) AND t.epoch < %s"
        .formatted(
            getName(),
            formatValues(entryCount),
            formatKeys(getKeyCount(), "t."),
            formatKeys(getKeyCount(), "entry."),
            index.epoch());
  }

  /**
   * Selects the sort keys and buckets of the entries with first key $1, from a cursor $2, $3, ….
   */
  public String formatPage(
      int sortKeyCount, boolean descending, int cursorCount, boolean includesCursor) {
    String cursor =
        cursorCount == 0
            ? ""
            : " AND (%s) %s%s (%s)"
                .formatted(
                    formatList(cursorCount, key -> "key_" + (key + 1)),
                    descending ? "<" : ">",
                    includesCursor ? "=" : "",
                    formatList(cursorCount, key -> "$" + (key + 2)));
    return "SELECT %s, bucket FROM %s WHERE key_0 = $1%s ORDER BY %s"
        .formatted(
            formatList(sortKeyCount, key -> "key_" + (key + 1)),
            getName(),
            cursor,
            formatList(sortKeyCount, key -> (key + 1) + (descending ? " DESC" : "")));
  }

  private String getName() {
    return index.entries().toSql();
  }

  private String formatRowKeys(String qualifier) {
    return formatList(
        getKeyCount(), key -> qualifier + '.' + SqlText.quoteIdentifier(index.columns().get(key)));
  }

  private String formatValues(int entryCount) {
    int width = getKeyCount() + 1;
    List<String> types =
        IntStream.range(0, width)
            .mapToObj(key -> key < getKeyCount() ? getColumn(key).typeName() : "int4")
            .toList();
    String rows =
        formatList(
            entryCount,
            row ->
                '('
                    + formatList(
                        width, key -> "$" + (row * width + key + 1) + "::" + types.get(key))
                    + ')');
    return "(VALUES %s) entry (%s, bucket)".formatted(rows, formatKeys(getKeyCount(), ""));
  }

  private static String formatKeys(int count, String prefix) {
    return formatList(count, key -> prefix + "key_" + key);
  }

  private static String formatList(int count, IntFunction<String> formatter) {
    return IntStream.range(0, count).mapToObj(formatter).collect(joining(", "));
  }
}

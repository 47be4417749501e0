package io.kiloshard.core.catalog;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The SQL of a global index whose entries hold the included columns of their rows.
 *
 * <p>A trigger records the key of each changed row in an outbox table, in the row's bucket and
 * transaction. The bucket's agent reads each such row again, stores it as an entry with a higher
 * version, and deletes the record. The entry of a deleted row stays as a tombstone, so that a
 * delayed older version cannot return. See journal/covering-index.md.
 */
public record CoveringIndex(Table table, GlobalIndex index) {
  public static final String OUTBOX_SHARD_KEY = "shard_key";

  /** Returns the covering indexes of {@code catalog}, also those that are being built. */
  public static List<CoveringIndex> listIndexes(Catalog catalog) {
    return catalog.tables().stream()
        .flatMap(
            table ->
                table.globalIndexes().stream()
                    .filter(GlobalIndex::hasIncludedColumns)
                    .map(index -> new CoveringIndex(table, index)))
        .toList();
  }

  public Column getPartitionColumn() {
    return getColumn(index.columns().getFirst());
  }

  /** Returns the entry table's name for a column of the table, if the index has that column. */
  public Optional<String> findEntryColumn(String columnName) {
    int position = listColumns().indexOf(columnName);
    return position < 0 ? Optional.empty() : Optional.of(listEntryColumns().get(position));
  }

  public String formatCreateEntries() {
    // An index-only scan needs the visibility map, which only VACUUM sets.
    return """
        CREATE TABLE %s (%s, bucket int4, is_deleted bool, owner_epoch int8, version int8, PRIMARY KEY (%s) INCLUDE (%s, is_deleted))
          WITH (autovacuum_vacuum_scale_factor = 0.01, autovacuum_vacuum_insert_scale_factor = 0.01)"""
        .formatted(
            index.entries().toSql(),
            formatDefinitions(listColumns()),
            formatKeys(""),
            String.join(", ", listValueColumns()));
  }

  /** The transaction ID lets a reader skip the dead records of earlier transactions. */
  public String formatCreateOutbox() {
    int keyType = table.getShardKeyColumn().typeOid();
    return """
        CREATE TABLE %s (shard_key %s, %s, is_backfill bool,
          transaction_id xid8 DEFAULT pg_catalog.pg_current_xact_id(), record_id uuid DEFAULT pg_catalog.gen_random_uuid(),
          PRIMARY KEY (transaction_id, record_id, shard_key)) WITH (vacuum_truncate = false)"""
        .formatted(
            getOutbox(),
            switch (keyType) {
              case TypeOids.INT2, TypeOids.INT4, TypeOids.INT8 -> "int8";
              case TypeOids.UUID -> "uuid";
              default -> "text";
            },
            formatDefinitions(index.columns()));
  }

  /** Returns the statements that create the trigger function and its triggers. */
  public List<String> formatCreateTriggers() {
    String function = index.entries().toSql();
    String name = index.entries().name();
    String insert = "INSERT INTO " + getOutbox();
    // A TRUNCATE of the entries could precede an entry that is already on its way.
    String body =
        """
        BEGIN
          IF TG_OP = 'TRUNCATE' THEN
            EXECUTE %1$s || TG_RELID::regclass || ' t';
            RETURN NULL;
          END IF;
          IF TG_OP <> 'DELETE' THEN
            %2$s SELECT %3$s WHERE %4$s;
          END IF;
          IF TG_OP = 'DELETE' OR TG_OP = 'UPDATE' AND (%5$s) <> (%6$s) THEN
            %2$s SELECT %7$s;
          END IF;
          RETURN NULL;
        END"""
            .formatted(
                SqlText.quoteLiteral(insert + " SELECT " + formatRecord("t") + " FROM "),
                insert,
                formatRecord("NEW"),
                formatSizeCheck("NEW"),
                formatColumns("OLD", index.columns()),
                formatColumns("NEW", index.columns()),
                formatRecord("OLD"));
    return List.of(
        "CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS %s"
            .formatted(function, SqlText.quoteLiteral(body)),
        "CREATE TRIGGER %s_rows AFTER INSERT OR DELETE ON %s FOR EACH ROW EXECUTE FUNCTION %s()"
            .formatted(name, table.name().toSql(), function),
        "CREATE TRIGGER %s_updates AFTER UPDATE ON %s FOR EACH ROW WHEN (ROW(%s)::record *<> ROW(%s)::record) EXECUTE FUNCTION %s()"
            .formatted(
                name,
                table.name().toSql(),
                formatColumns("OLD", listColumns()),
                formatColumns("NEW", listColumns()),
                function),
        "CREATE TRIGGER %s_truncate BEFORE TRUNCATE ON %s EXECUTE FUNCTION %s()"
            .formatted(name, table.name().toSql(), function));
  }

  /** Records every row {@code t} in the outbox. The statement ends with a condition. */
  public String formatBackfill() {
    return "INSERT INTO %s SELECT %s, true FROM %s t WHERE %s"
        .formatted(getOutbox(), formatRecord("t"), table.name().toSql(), formatSizeCheck("t"));
  }

  /**
   * Reads the records after the key ($1, $2) in the buckets of the bitmap $3. The columns are the
   * record's key, the oldest running transaction, the buckets of the row and its entry, the
   * partition, and the entry as a row value without its last two fields.
   */
  public String formatReadOutbox(Catalog catalog, int limit) {
    Table outbox = catalog.findTable(index.deriveOutboxName()).orElseThrow();
    String rowBucket = outbox.formatBucketExpression("o");
    return """
        SELECT o.transaction_id, o.record_id, pg_catalog.pg_snapshot_xmin(pg_catalog.pg_current_snapshot()), %s, %s, o.key_0,
               ROW(%s, %s, %1$s, t.%s IS NULL)::text
          FROM (SELECT * FROM %s o WHERE (transaction_id, record_id) > ($1::xid8, $2::uuid) AND %s ORDER BY transaction_id, record_id LIMIT %s) o
          LEFT JOIN LATERAL (SELECT * FROM %s t WHERE (%s) = (%3$s) LIMIT 1) t ON true
         ORDER BY 1, 2"""
        .formatted(
            rowBucket,
            catalog.findTable(index.entries()).orElseThrow().formatBucketExpression("o"),
            formatKeys("o."),
            formatColumns("t", index.includedColumns()),
            SqlText.quoteIdentifier(index.columns().getFirst()),
            getOutbox(),
            outbox.formatBucketFilter("o", 3),
            limit,
            table.name().toSql(),
            formatColumns("t", index.columns()));
  }

  /** Deletes the records whose keys are in the arrays $1 and $2. */
  public String formatDeleteRecords() {
    return "DELETE FROM %s WHERE (transaction_id, record_id) IN (SELECT * FROM unnest($1::text::xid8[], $2::text::uuid[]))"
        .formatted(getOutbox());
  }

  /** Stores the entries of the array $1, unless newer versions of them exist. */
  public String formatStoreEntries() {
    List<String> columns =
        Stream.concat(
                listEntryColumns().stream(),
                Stream.of("bucket", "is_deleted", "owner_epoch", "version"))
            .toList();
    return """
        INSERT INTO %1$s AS e SELECT DISTINCT ON (%2$s) * FROM pg_catalog.unnest($1::text::%1$s[]) ORDER BY %2$s, owner_epoch DESC, version DESC
            ON CONFLICT (%2$s) DO UPDATE SET %3$s WHERE (e.owner_epoch, e.version) < (excluded.owner_epoch, excluded.version)"""
        .formatted(
            index.entries().toSql(),
            formatKeys(""),
            columns.stream().map(name -> name + " = excluded." + name).collect(joining(", ")));
  }

  /** Selects the entry of each row {@code t} in the layout of the entry table. */
  public String formatExpectedEntries() {
    return "SELECT %s, %s AS bucket, false AS is_deleted, 0 AS owner_epoch, 0 AS version FROM %s t WHERE true"
        .formatted(
            listColumns().stream()
                .map(
                    name ->
                        formatColumns("t", List.of(name))
                            + " AS "
                            + findEntryColumn(name).orElseThrow())
                .collect(joining(", ")),
            table.formatBucketExpression("t"),
            table.name().toSql());
  }

  /** Tests whether a row has exactly the values of the entry {@code e}. */
  public String formatRowTest() {
    return formatMatch(
            table.name().toSql(),
            formatColumns("t", index.columns()),
            formatColumns("t", listColumns()))
        + ")";
  }

  /** Tests whether the entry {@code e} is stored, with any version. */
  public String formatEntryTest() {
    return formatMatch(
            index.entries().toSql(), formatKeys("t."), formatColumns("t", listEntryColumns()))
        + " AND NOT t.is_deleted)";
  }

  /** Tests whether the outbox has a record for the entry {@code e}. */
  public String formatOutboxTest() {
    return "EXISTS (SELECT FROM %s t WHERE (%s) = (%s))"
        .formatted(getOutbox(), formatKeys("t."), formatKeys("e."));
  }

  private String formatMatch(String relation, String keys, String values) {
    return "EXISTS (SELECT FROM %s t WHERE (%s) = (%s) AND ROW(%s)::text = ROW(%s)::text"
        .formatted(
            relation, keys, formatKeys("e."), values, formatColumns("e", listEntryColumns()));
  }

  /** Returns the keys, and then the included columns. */
  public List<String> listColumns() {
    return Stream.concat(index.columns().stream(), index.includedColumns().stream()).toList();
  }

  /** Returns the entry table's names for {@link #listColumns}. */
  public List<String> listEntryColumns() {
    return Stream.concat(
            listNumberedNames("key_", index.columns().size()).stream(), listValueColumns().stream())
        .toList();
  }

  private List<String> listValueColumns() {
    return listNumberedNames("value_", index.includedColumns().size());
  }

  private static List<String> listNumberedNames(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(number -> prefix + number).toList();
  }

  private Column getColumn(String name) {
    return table.findColumn(name).orElseThrow();
  }

  private String getOutbox() {
    return index.deriveOutboxName().toSql();
  }

  private String formatDefinitions(List<String> names) {
    return names.stream()
        .map(name -> findEntryColumn(name).orElseThrow() + " " + getColumn(name).typeName())
        .collect(joining(", "));
  }

  private String formatKeys(String prefix) {
    return String.join(", ", listNumberedNames(prefix + "key_", index.columns().size()));
  }

  private String formatRecord(String row) {
    return formatColumns(row, List.of(table.getShardKeyColumn().name()))
        + ", "
        + formatColumns(row, index.columns());
  }

  /** An entry that exceeds the limit of a B-tree would stay in the outbox forever. */
  private String formatSizeCheck(String row) {
    return "kiloshard.check_entry_size(pg_catalog.pg_column_size(ROW(%s)))"
        .formatted(formatColumns(row, listColumns()));
  }

  private static String formatColumns(String row, List<String> names) {
    return names.stream()
        .map(name -> row + '.' + SqlText.quoteIdentifier(name))
        .collect(joining(", "));
  }
}

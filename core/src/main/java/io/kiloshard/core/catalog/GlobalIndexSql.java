package io.kiloshard.core.catalog;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.config.ClusterConfig;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The SQL of a global index.
 *
 * <p>A trigger records the key of each changed row in an outbox table, in the row's bucket and
 * transaction. The bucket's agent reads each such row again, stores it as an entry with a higher
 * version, and deletes the record. The entry of a deleted row stays as a tombstone, so that a
 * delayed older version cannot return, until a sweep removes it. Entry columns are named by
 * position, so they survive a rename. See journal/global-index.md.
 */
public record GlobalIndexSql(Table table, GlobalIndex index) {
  public static final String ENTRY_SHARD_KEY = "key_0";
  public static final String OUTBOX_SHARD_KEY = "shard_key";

  private static final String ENTRY_OPTIONS =
      "autovacuum_vacuum_scale_factor = 0.005, autovacuum_vacuum_insert_scale_factor = 0.005";

  /** Returns all indexes of {@code catalog}, also those that are not ready or have no outbox. */
  public static Stream<GlobalIndexSql> listIndexes(Catalog catalog) {
    return catalog.tables().stream()
        .flatMap(
            table -> table.globalIndexes().stream().map(index -> new GlobalIndexSql(table, index)));
  }

  public Column getPartitionColumn() {
    return getColumn(index.columns().getFirst());
  }

  /** Returns the entry table's name for a column of the table, if the index has that column. */
  public Optional<String> findEntryColumn(String columnName) {
    int position = listColumns().indexOf(columnName);
    return position < 0 ? Optional.empty() : Optional.of(listEntryColumns().get(position));
  }

  /**
   * Tests whether an entry's key decides its row's bucket, so that one agent at a time writes it.
   */
  public boolean keyDecidesBucket() {
    return index.columns().stream()
        .anyMatch(name -> name.equals(table.shardKey()) || name.equals(table.routingId()));
  }

  /**
   * An index-only scan needs the visibility map, which only VACUUM sets.
   *
   * @param baseTypeNames by column, for those whose domain could reject the value of an old row
   * @param partitionKey the table's, in the entries' column names, or null if it has no partitions
   */
  public String formatCreateEntries(
      Map<String, String> baseTypeNames, @Nullable String partitionKey) {
    return """
        CREATE TABLE %s (%s, bucket int2, is_deleted bool, owner_epoch int8, version int8, PRIMARY KEY (%s) INCLUDE (%s))
          %s"""
        .formatted(
            index.entries().toSql(),
            formatDefinitions(listColumns(), baseTypeNames),
            formatKeys(),
            Stream.concat(listValueColumns().stream(), Stream.of("bucket", "is_deleted"))
                .collect(joining(", ")),
            partitionKey == null ? "WITH (" + ENTRY_OPTIONS + ")" : "PARTITION BY " + partitionKey);
  }

  /**
   * The transaction ID lets a reader skip the dead records of earlier transactions. The WAL
   * position is unique within one, and costs less than a random ID.
   */
  public String formatCreateOutbox() {

    return """
        CREATE TABLE %s (shard_key %s, %s, is_backfill bool, lsn pg_lsn DEFAULT pg_catalog.pg_current_wal_insert_lsn(),
          transaction_id xid8 DEFAULT pg_catalog.pg_current_xact_id(),
          PRIMARY KEY (transaction_id, lsn, shard_key)) WITH (vacuum_truncate = false)"""
        .formatted(getOutbox(), getOutboxKeyType(), formatDefinitions(index.columns(), Map.of()));
  }

  /** Returns what follows the creation of the tables, in {@code catalogVersion}. */
  public List<String> listSetupStatements(long catalogVersion) {
    String name = index.entries().name();
    String target = table.name().toSql();
    String function = index.entries().toSql();
    return List.of(
        formatDisableStatistics(index.entries().toSql(), listEntryColumns().stream()),
        formatDisableStatistics(
            getOutbox(), Stream.concat(Stream.of(OUTBOX_SHARD_KEY), listKeyColumns().stream())),
        "CREATE INDEX %s_tombstones ON %s (version) WHERE is_deleted"
            .formatted(name, index.entries().toSql()),
        formatCreateFunction(),
        "CREATE TRIGGER %s_rows AFTER INSERT OR UPDATE OR DELETE ON %s FOR EACH ROW EXECUTE FUNCTION %s()"
            .formatted(name, target, function),
        "ALTER TABLE %s ENABLE ALWAYS TRIGGER %s_rows".formatted(target, name),
        isPartitioned()
            ? formatUpdatePartitions(catalogVersion)
            : "CREATE TRIGGER %s_truncate BEFORE TRUNCATE ON %s EXECUTE FUNCTION %s()"
                .formatted(name, target, function));
  }

  /** Tests whether each partition of the table has a partition of the entries with its bounds. */
  public boolean isPartitioned() {
    return table.hasTrait(Table.Trait.PARTITIONED);
  }

  /** Selects the second argument of {@link #formatCreateEntries}. */
  public String formatSelectPartitionKey() {
    return "SELECT kiloshard.format_entry_partition_key(%s, %s)"
        .formatted(SqlText.quoteLiteral(table.name().toSql()), formatColumnNames());
  }

  /** Creates and drops partitions of the entries. {@code catalogVersion} makes new names unique. */
  public String formatUpdatePartitions(long catalogVersion) {
    return "SELECT kiloshard.update_entry_partitions(%s, %s, %s, %s, %s)"
        .formatted(
            SqlText.quoteLiteral(table.name().toSql()),
            SqlText.quoteLiteral(index.entries().name()),
            formatColumnNames(),
            SqlText.quoteLiteral(ENTRY_OPTIONS),
            catalogVersion);
  }

  private String formatColumnNames() {
    return SqlText.quoteLiteral(SqlText.formatArray(index.columns().stream()));
  }

  /** Creates or replaces the trigger function, which names the table's columns. */
  public String formatCreateFunction() {
    String truncation =
        isPartitioned()
            ? "'TRUNCATE %s.', TG_ARGV[0]".formatted(index.entries().schema())
            // Without the check in formatStoreEntries, a TRUNCATE could precede an entry in flight.
            : "%s, TG_RELID::regclass, %s"
                .formatted(
                    SqlText.quoteLiteral(
                        "INSERT INTO %s SELECT %s FROM ".formatted(getOutbox(), formatRecord("t"))),
                    SqlText.quoteLiteral(" t WHERE " + formatIsIndexed("t")));
    // Moves and imports both write as replicas, but only a move brings its own outbox records.
    String body =
        """
        BEGIN
          IF pg_catalog.current_setting('session_replication_role') = 'replica' AND session_user <> '%1$s' THEN
            RETURN NULL;
          ELSIF TG_OP = 'INSERT' THEN
            %2$s
          ELSIF TG_OP = 'DELETE' THEN
            %3$s
          ELSIF TG_OP = 'TRUNCATE' THEN
            EXECUTE pg_catalog.concat(%4$s);
          ELSIF ROW(%5$s)::record *<> ROW(%6$s)::record THEN
            %2$s
            IF ROW(%7$s)::record *<> ROW(%8$s)::record THEN
              %3$s
            END IF;
          END IF;
          RETURN NULL;
        END"""
            .formatted(
                ClusterConfig.IMPORT_USER_NAME,
                formatInsertRecord("NEW", formatEntryCondition("NEW")),
                formatInsertRecord("OLD", formatIsIndexed("OLD")),
                truncation,
                formatColumns("OLD", listColumns()),
                formatColumns("NEW", listColumns()),
                formatColumns("OLD", index.columns()),
                formatColumns("NEW", index.columns()));
    return "CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS %s"
        .formatted(index.entries().toSql(), SqlText.quoteLiteral(body));
  }

  /** Drops whatever remains of the index's tables, function and triggers. */
  public List<String> listDropStatements() {
    return List.of(
        "DROP FUNCTION IF EXISTS %s() CASCADE".formatted(index.entries().toSql()),
        "DROP TABLE IF EXISTS %s, %s".formatted(index.entries().toSql(), getOutbox()));
  }

  /**
   * Records each row {@code t} that passes {@code condition} in the outbox, in index order, so that
   * adjacent entries are stored together.
   */
  public String formatBackfill(String condition) {
    return "INSERT INTO %s SELECT %s, true FROM %s t WHERE %s AND %s ORDER BY %s"
        .formatted(
            getOutbox(),
            formatRecord("t"),
            table.name().toSql(),
            condition,
            formatEntryCondition("t"),
            formatColumns("t", index.columns()));
  }

  /**
   * Reads the records from the position ($1, $2) on, in the buckets of the bitmap $3. The columns
   * are the record's key, the oldest running transaction, the row's bucket, the partition, and the
   * entry as a row value without its last two fields.
   */
  public String formatReadOutbox(Catalog catalog, int limit) {
    Table outbox = catalog.findTable(index.deriveOutboxName()).orElseThrow();
    String rowBucket = outbox.formatBucketExpression("o");
    // Equal keys can differ, as 1.0 and 1.00 do.
    Stream<String> keys =
        index.columns().stream()
            .map(
                name ->
                    "coalesce(t.%s, o.%s)"
                        .formatted(
                            SqlText.quoteIdentifier(name), findEntryColumn(name).orElseThrow()));
    Stream<String> values =
        index.includedColumns().stream().map(name -> "t." + SqlText.quoteIdentifier(name));
    return """
        SELECT o.transaction_id, o.lsn, o.shard_key, pg_catalog.pg_snapshot_xmin(pg_catalog.pg_current_snapshot()), %1$s, o.key_0,
               ROW(%2$s, %1$s, t.%3$s IS NULL)::text
          FROM (SELECT * FROM %4$s o WHERE (transaction_id, lsn) >= ($1::xid8, $2::pg_lsn) AND %5$s ORDER BY transaction_id, lsn LIMIT %6$s) o
          LEFT JOIN LATERAL (SELECT * FROM %7$s t WHERE (%8$s) = (%9$s) LIMIT 1) t ON true
         ORDER BY 1, 2"""
        .formatted(
            rowBucket,
            Stream.concat(keys, values).collect(joining(", ")),
            SqlText.quoteIdentifier(index.columns().getFirst()),
            getOutbox(),
            outbox.formatBucketFilter("o", 3),
            limit,
            table.name().toSql(),
            formatComparedKeys("t", index.columns()),
            formatComparedKeys("o", listKeyColumns()));
  }

  /** Deletes the records whose keys are in the arrays $1 to $3. */
  public String formatDeleteRecords() {
    return "DELETE FROM %s WHERE (transaction_id, lsn, shard_key) IN (SELECT * FROM unnest($1::text::xid8[], $2::text::pg_lsn[], $3::text::%s[]))"
        .formatted(getOutbox(), getOutboxKeyType());
  }

  /**
   * Stores the entries of the array $1, unless newer versions of them exist. It can wait for the
   * lock of a partition while that is truncated or replaced, and so then fails unless the shard
   * still has the version of {@code catalog}.
   */
  public String formatStoreEntries(Catalog catalog) {
    return isPartitioned()
        ? "WITH stored AS (%s RETURNING 1) SELECT kiloshard.check_catalog_version(%s) FROM (SELECT pg_catalog.count(*) FROM stored) s"
            .formatted(formatUpsertEntries(), catalog.version())
        : formatUpsertEntries();
  }

  private String formatUpsertEntries() {
    Stream<String> columns =
        Stream.concat(
            listEntryColumns().stream(),
            Stream.of("bucket", "is_deleted", "owner_epoch", "version"));
    return """
        INSERT INTO %1$s AS e SELECT DISTINCT ON (%2$s) * FROM pg_catalog.unnest($1::text::%1$s[]) ORDER BY %2$s, owner_epoch DESC, version DESC
            ON CONFLICT (%2$s) DO UPDATE SET %3$s WHERE (e.owner_epoch, e.version) < (excluded.owner_epoch, excluded.version)"""
        .formatted(
            index.entries().toSql(),
            formatKeys(),
            columns.map(name -> name + " = excluded." + name).collect(joining(", ")));
  }

  /** Selects the oldest running transaction, if the buckets of the bitmap $1 have a tombstone. */
  public String formatFindSweepHorizon(Catalog catalog) {
    return "SELECT pg_catalog.pg_snapshot_xmin(pg_catalog.pg_current_snapshot())::xid FROM %s ORDER BY version LIMIT 1"
        .formatted(formatTombstones(catalog));
  }

  /**
   * Deletes the first tombstones from version $3 on, in the buckets of the bitmap $1, that
   * transactions before $2 have stored. Returns their versions.
   */
  public String formatDeleteTombstones(Catalog catalog, int limit) {
    return """
        WITH expired AS MATERIALIZED (
          SELECT tableoid, ctid FROM %2$s AND pg_catalog.age(xmin) > pg_catalog.age($2::xid) AND version >= $3
           ORDER BY version LIMIT %3$s FOR UPDATE SKIP LOCKED)
        DELETE FROM %1$s WHERE ctid = ANY (ARRAY(SELECT ctid FROM expired))
           AND ((tableoid, ctid) IN (SELECT * FROM expired)) IS TRUE RETURNING version"""
        .formatted(index.entries().toSql(), formatTombstones(catalog), limit);
  }

  private String formatTombstones(Catalog catalog) {
    return "%s e WHERE is_deleted AND %s"
        .formatted(
            index.entries().toSql(),
            catalog.findTable(index.entries()).orElseThrow().formatBucketFilter("e", 1));
  }

  /** Selects the entry of each row {@code t} in the layout of the entry table. */
  public String formatExpectedEntries() {
    return "SELECT %s, %s AS bucket, false AS is_deleted, 0 AS owner_epoch, 0 AS version FROM %s t WHERE %s"
        .formatted(
            formatEntryValues(),
            table.formatBucketExpression("t"),
            table.name().toSql(),
            formatIsIndexed("t"));
  }

  /** Selects the entry table's columns up to {@code bucket} for each row {@code t}. */
  public String formatInitialEntries() {
    return "SELECT %s, %s::pg_catalog.int2 AS bucket FROM %s t WHERE %s"
        .formatted(
            formatEntryValues(),
            table.formatBucketExpression("t"),
            table.name().toSql(),
            formatEntryCondition("t"));
  }

  /**
   * Stores rows of {@link #formatInitialEntries} from the FROM item {@code rows}. Their version is
   * the lowest, so that an entry or tombstone from the outbox wins in either order.
   */
  public String formatStoreInitialEntries(String rows, boolean mayConflict) {
    return "INSERT INTO %s SELECT *, false, 0, 0 FROM %s ORDER BY %s%s"
        .formatted(
            index.entries().toSql(),
            rows,
            formatKeys(),
            mayConflict ? " ON CONFLICT DO NOTHING" : "");
  }

  private String formatEntryValues() {
    return listColumns().stream()
        .map(
            name ->
                formatColumns("t", List.of(name)) + " AS " + findEntryColumn(name).orElseThrow())
        .collect(joining(", "));
  }

  public String formatStoredEntries() {
    return "SELECT * FROM %s t WHERE NOT is_deleted".formatted(index.entries().toSql());
  }

  /** Tests whether a row has exactly the values of the entry {@code e}. */
  public String formatRowTest() {
    return formatMatch(
        table.name().toSql(),
        formatComparedKeys("t", index.columns()),
        formatColumns("t", listColumns()),
        table.formatBucketExpression("t") + " = e.bucket");
  }

  /** Tests whether the entry {@code e} is stored, with any version. */
  public String formatEntryTest() {
    return formatMatch(
        index.entries().toSql(),
        formatComparedKeys("t", listKeyColumns()),
        formatColumns("t", listEntryColumns()),
        "t.bucket = e.bucket AND NOT t.is_deleted");
  }

  /** Tests whether the outbox has a record for the entry {@code e}. */
  public String formatOutboxTest() {
    return "(%s) IN (SELECT %s FROM %s t)"
        .formatted(
            formatComparedKeys("e", listKeyColumns()),
            formatComparedKeys("t", listKeyColumns()),
            getOutbox());
  }

  private String formatMatch(String relation, String keys, String values, String condition) {
    return "EXISTS (SELECT FROM %s t WHERE (%s) = (%s) AND ROW(%s)::text = ROW(%s)::text AND %s)"
        .formatted(
            relation,
            keys,
            formatComparedKeys("e", listKeyColumns()),
            values,
            formatColumns("e", listEntryColumns()),
            condition);
  }

  /** Returns the keys, and then the included columns. */
  private List<String> listColumns() {
    return Stream.concat(index.columns().stream(), index.includedColumns().stream()).toList();
  }

  /** Returns the entry table's names for {@link #listColumns}. */
  private List<String> listEntryColumns() {
    return Stream.concat(listKeyColumns().stream(), listValueColumns().stream()).toList();
  }

  private List<String> listKeyColumns() {
    return listNumberedNames("key_", index.columns().size());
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

  /** ALTER TABLE may widen the shard key's type. */
  private String getOutboxKeyType() {
    return switch (table.getShardKeyColumn().typeOid()) {
      case TypeOids.INT2, TypeOids.INT4, TypeOids.INT8 -> "int8";
      case TypeOids.UUID -> "uuid";
      default -> "text";
    };
  }

  private String getOutbox() {
    return index.deriveOutboxName().toSql();
  }

  private String formatDefinitions(List<String> names, Map<String, String> baseTypeNames) {
    return names.stream()
        .map(
            name ->
                findEntryColumn(name).orElseThrow()
                    + " "
                    + baseTypeNames.getOrDefault(name, getColumn(name).typeName()))
        .collect(joining(", "));
  }

  private String formatKeys() {
    return String.join(", ", listKeyColumns());
  }

  /**
   * Lists the key columns of {@code row}, which has them under {@code names}, as operands of {@code
   * =}. The operator of an extension's type may be outside the search path, but arrays are always
   * compared as an index compares their elements. COALESCE gives a domain's base type.
   */
  private String formatComparedKeys(String row, List<String> names) {
    return IntStream.range(0, names.size())
        .mapToObj(
            position ->
                (TypeOids.isUserDefined(getColumn(index.columns().get(position)).typeOid())
                        ? "ARRAY[coalesce(%s, NULL)]"
                        : "%s")
                    .formatted(formatColumns(row, List.of(names.get(position)))))
        .collect(joining(", "));
  }

  private String formatInsertRecord(String row, String condition) {
    return "IF %s THEN INSERT INTO %s VALUES (%s); END IF;"
        .formatted(condition, getOutbox(), formatRecord(row));
  }

  private String formatRecord(String row) {
    return formatColumns(row, List.of(table.getShardKeyColumn().name()))
        + ", "
        + formatColumns(row, index.columns());
  }

  private String formatIsIndexed(String row) {
    return index.splitValues().isEmpty()
        ? "true"
        : "%s <> ALL (%s)"
            .formatted(
                formatColumns(row, index.columns().subList(0, 1)),
                SqlText.quoteLiteral(SqlText.formatArray(index.splitValues().stream())));
  }

  private String formatEntryCondition(String row) {
    return formatIsIndexed(row)
        + " AND "
        + EntrySizes.formatCheck(row, listColumns().stream().map(this::getColumn).toList());
  }

  /**
   * Keeps the values out of {@code pg_stats}, where users without access to the table could read
   * them.
   */
  private static String formatDisableStatistics(String relation, Stream<String> columns) {
    return columns
        .map(name -> "ALTER " + name + " SET STATISTICS 0")
        .collect(joining(", ", "ALTER TABLE " + relation + " ", ""));
  }

  private static String formatColumns(String row, List<String> names) {
    return names.stream()
        .map(name -> row + '.' + SqlText.quoteIdentifier(name))
        .collect(joining(", "));
  }
}

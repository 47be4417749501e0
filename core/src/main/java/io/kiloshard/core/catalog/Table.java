package io.kiloshard.core.catalog;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A user table and the placement of its rows.
 *
 * @param shardKey the column that decides a row's bucket, in sharded and child tables
 * @param routingId an identity column whose every value, explicit ones too, carries its row's
 *     bucket. It is set when a unique constraint relies on it instead of the shard key
 * @param parent the table whose routing ID a child table's shard key holds
 * @param columns in the order of {@code SELECT *}
 * @param hasDeferrableConstraints if so, writes to the table never share a commit
 * @param hasCascades whether a foreign key action can write other rows when this table is written
 * @param writeRules null if there are none, or if the release that stored the catalog did not
 *     record them
 */
public record Table(
    TableName name,
    Kind kind,
    @Nullable String shardKey,
    @Nullable String routingId,
    @Nullable TableName parent,
    List<Column> columns,
    List<Index> indexes,
    boolean hasDeferrableConstraints,
    boolean hasCascades,
    List<GlobalIndex> globalIndexes,
    List<ForeignKey> foreignKeys,
    List<GlobalUniqueKey> globalUniqueKeys,
    List<Trait> traits,
    List<EscrowColumn> escrowColumns,
    @Nullable WriteRules writeRules) {
  /** Properties that few tables have. */
  public enum Trait {
    /** Declared with {@code keep_ids}, so it never gets a routing ID. */
    KEEPS_IDS,
    /** Its rows are stored in its partitions. */
    PARTITIONED,
    /** Its rows are also those of a partitioned table, which has the same placement. */
    PARTITION,
    /** Has a user's trigger, which may change the new row and write other rows of its bucket. */
    TRIGGERS,
    /** Its triggers write no other row, and assign no column by which pages are cached. */
    ROW_LOCAL_TRIGGERS,
    /**
     * Is a top-level table whose partitions have only the triggers and foreign keys that it
     * declares. A write that names it then declares no partition, and a read of one also declares
     * this table.
     */
    UNIFORM_PARTITIONS,
    /** Has a trigger that notifies. */
    NOTIFIES
  }

  /** A catalog of format version 1 lacks the last three lists. */
  public Table {
    globalUniqueKeys = Objects.requireNonNullElse(globalUniqueKeys, List.of());
    traits = Objects.requireNonNullElse(traits, List.of());
    escrowColumns = Objects.requireNonNullElse(escrowColumns, List.of());
  }

  /** Creates a table without write rules. */
  public Table(
      TableName name,
      Kind kind,
      @Nullable String shardKey,
      @Nullable String routingId,
      @Nullable TableName parent,
      List<Column> columns,
      List<Index> indexes,
      boolean hasDeferrableConstraints,
      boolean hasCascades,
      List<GlobalIndex> globalIndexes,
      List<ForeignKey> foreignKeys,
      List<GlobalUniqueKey> globalUniqueKeys,
      List<Trait> traits,
      List<EscrowColumn> escrowColumns) {
    this(
        name,
        kind,
        shardKey,
        routingId,
        parent,
        columns,
        indexes,
        hasDeferrableConstraints,
        hasCascades,
        globalIndexes,
        foreignKeys,
        globalUniqueKeys,
        traits,
        escrowColumns,
        null);
  }

  public Table withWriteRules(@Nullable WriteRules newRules) {
    return new Table(
        name,
        kind,
        shardKey,
        routingId,
        parent,
        columns,
        indexes,
        hasDeferrableConstraints,
        hasCascades,
        globalIndexes,
        foreignKeys,
        globalUniqueKeys,
        traits,
        escrowColumns,
        newRules);
  }

  /** Tests whether a row can belong to both tables, as to a partition and its partitioned table. */
  public boolean mayShareRows(Table other) {
    return name.equals(other.name) || mayContain(other) || other.mayContain(this);
  }

  private boolean mayContain(Table partition) {
    if (!hasTrait(Trait.PARTITIONED) || !partition.hasTrait(Trait.PARTITION)) {
      return false;
    }
    TableName root = findPartitionRoot();
    TableName otherRoot = partition.findPartitionRoot();
    return root == null || otherRoot == null || root.equals(otherRoot);
  }

  /**
   * Tests whether a trigger of this table can set {@code columnName} in an UPDATE. One that moves a
   * row into a partition fires its INSERT triggers.
   */
  public boolean mayAssignInUpdate(String columnName) {
    return writeRules == null
        ? hasTrait(Trait.TRIGGERS) && !columnName.equals(shardKey)
        : writeRules.triggers().stream()
            .filter(
                trigger ->
                    hasTrait(Trait.PARTITION) || trigger.events().contains(WriteRules.Event.UPDATE))
            .anyMatch(trigger -> trigger.assignedColumns().contains(columnName));
  }

  /** Returns the top-level table, or null if the release that stored this one did not record it. */
  public @Nullable TableName findPartitionRoot() {
    return !hasTrait(Trait.PARTITION)
        ? name
        : writeRules == null ? null : writeRules.partitionRoot();
  }

  /** Tests whether two rows can have equal keys in the unique {@code index} until it is checked. */
  public boolean isDeferrable(Index index) {
    return writeRules == null
        ? hasDeferrableConstraints
        : writeRules.deferrableKeys().contains(index.name());
  }

  public boolean hasTrait(Trait trait) {
    return traits.contains(trait);
  }

  /** Tests for a table of a global index or of a global unique key, which clients must not name. */
  public boolean isInternal() {
    return name.schema().equals(GlobalUniqueKey.CLAIM_SCHEMA)
        || name.name().startsWith(GlobalIndex.ENTRY_TABLE_PREFIX);
  }

  /** Tests whether a write can change a table that the statement does not name. */
  public boolean hasIndirectWrites() {
    return hasCascades
        || hasTrait(Trait.TRIGGERS) && !hasTrait(Trait.ROW_LOCAL_TRIGGERS)
        || hasUnknownPartitionEffects();
  }

  /**
   * Tests whether a write can have effects that only another table of its partitioning declares.
   */
  public boolean hasUnknownPartitionEffects() {
    return hasTrait(Trait.PARTITION)
        || hasTrait(Trait.PARTITIONED) && !hasTrait(Trait.UNIFORM_PARTITIONS);
  }

  /**
   * Returns the name and, for a partition, that of the top-level table, by which writes reach it.
   */
  public List<TableName> listDeclaredNames() {
    return Stream.of(name, findPartitionRoot()).filter(Objects::nonNull).distinct().toList();
  }

  public Table withGlobalUniqueKeys(List<GlobalUniqueKey> newKeys) {
    return new Table(
        name,
        kind,
        shardKey,
        routingId,
        parent,
        columns,
        indexes,
        hasDeferrableConstraints,
        hasCascades,
        globalIndexes,
        foreignKeys,
        newKeys,
        traits,
        escrowColumns,
        writeRules);
  }

  /** Tests whether a write may be replayed, and commit together with those of other clients. */
  public boolean canShareCommit() {
    return !hasDeferrableConstraints && !hasTrait(Trait.TRIGGERS);
  }

  public Table withTrait(Trait trait) {
    return new Table(
        name,
        kind,
        shardKey,
        routingId,
        parent,
        columns,
        indexes,
        hasDeferrableConstraints,
        hasCascades,
        globalIndexes,
        foreignKeys,
        globalUniqueKeys,
        Stream.concat(traits.stream(), Stream.of(trait)).toList(),
        escrowColumns,
        writeRules);
  }

  public Table withGlobalIndexes(List<GlobalIndex> newIndexes) {
    return withDefinition(columns, indexes, newIndexes);
  }

  private Table withDefinition(
      List<Column> newColumns, List<Index> newIndexes, List<GlobalIndex> newGlobalIndexes) {
    return new Table(
        name,
        kind,
        shardKey,
        routingId,
        parent,
        newColumns,
        newIndexes,
        hasDeferrableConstraints,
        hasCascades,
        newGlobalIndexes,
        foreignKeys,
        globalUniqueKeys,
        traits,
        escrowColumns,
        writeRules);
  }

  /** Where the rows are. */
  public enum Kind {
    /** In the bucket given by the shard key's hash. */
    SHARDED,
    /** In the bucket that the shard key, a parent's ID, carries. */
    CHILD,
    /** On every member shard. */
    REFERENCE,
    /** In the home bucket. The table is empty on the other shards, except during a move. */
    UNSHARDED
  }

  /** Whether the rows are spread over all buckets. */
  public boolean isDistributed() {
    return kind == Kind.SHARDED || kind == Kind.CHILD;
  }

  public Optional<Column> findColumn(String columnName) {
    return columns.stream().filter(column -> column.name().equals(columnName)).findAny();
  }

  public Column getShardKeyColumn() {
    return findColumn(Objects.requireNonNull(shardKey)).orElseThrow();
  }

  /** Returns the names of the columns that a copy of a row must supply. */
  public List<String> listStoredColumnNames() {
    return columns.stream()
        .filter(column -> column.generation() != Column.Generation.COMPUTED)
        .map(Column::name)
        .toList();
  }

  public String formatStoredColumns() {
    return listStoredColumnNames().stream()
        .map(SqlText::quoteIdentifier)
        .collect(Collectors.joining(", "));
  }

  /** Throws 0A000 for a reference table whose dump is being restored, which adds the key last. */
  public Index requirePrimaryKey() {
    return findPrimaryKey()
        .orElseThrow(
            () ->
                SqlException.unsupported(
                    "reference table " + name + " accepts only COPY until it has a primary key",
                    "Add a primary key."));
  }

  /**
   * Tests whether a statement that was planned for this definition has the same effect under {@code
   * next}. That allows added columns without a default, unless {@code selectsAllColumns}, and any
   * non-unique index that starts no new kind of cached page.
   */
  public boolean isCompatibleWith(Table next, boolean selectsAllColumns) {
    int keptCount =
        selectsAllColumns ? next.columns.size() : Math.min(columns.size(), next.columns.size());
    return next.columns.subList(0, keptCount).equals(columns)
        && next.columns.stream()
            .skip(keptCount)
            .allMatch(
                column ->
                    column.defaultExpression() == null
                        && column.generation() == Column.Generation.NONE)
        && indexes.stream().filter(Index::unique).allMatch(next.indexes::contains)
        && listLeadingColumns().containsAll(next.listLeadingColumns())
        && withDefinition(next.columns, next.indexes, globalIndexes).equals(next);
  }

  /** Tests whether {@code next} differs only by columns after the present ones. */
  public boolean isExtendedBy(Table next) {
    return next.columns.size() >= columns.size()
        && equals(
            next.withDefinition(
                next.columns.subList(0, columns.size()), next.indexes, next.globalIndexes));
  }

  /**
   * Returns the definition without defaults, non-unique indexes and write rules, which no copied
   * row depends on.
   */
  public Table extractLayout() {
    return withDefinition(
            columns.stream()
                .map(
                    column ->
                        column.generation() == Column.Generation.NONE
                            ? column.withGeneration(Column.Generation.NONE, null)
                            : column)
                .toList(),
            indexes.stream().filter(Index::unique).toList(),
            globalIndexes)
        .withWriteRules(null);
  }

  private List<String> listLeadingColumns() {
    return Stream.concat(
            Stream.ofNullable(shardKey),
            indexes.stream()
                .filter(index -> index.keys().size() > 1)
                .map(index -> index.keys().getFirst().column()))
        .toList();
  }

  public Optional<Index> findPrimaryKey() {
    return indexes.stream().filter(Index::primary).findAny();
  }

  /**
   * Returns an int4 SQL expression for the bucket of a row of a distributed table.
   *
   * @param qualifier the table's name or alias in the statement, as SQL
   */
  public String formatBucketExpression(String qualifier) {
    return formatMaskedHash(qualifier, getShardKeyColumn().name(), TypeOids.INT8)
        + "::pg_catalog.int4";
  }

  /** Hashes an integer key as {@code integerTypeOid}. The integer types have equal hashes. */
  private String formatMaskedHash(String qualifier, String keyAlias, int integerTypeOid) {
    String value = qualifier + "." + SqlText.quoteIdentifier(keyAlias);
    String function =
        switch (getShardKeyColumn().typeOid()) {
          case TypeOids.INT2, TypeOids.INT4, TypeOids.INT8 ->
              switch (integerTypeOid) {
                case TypeOids.INT2 -> "hashint2extended";
                case TypeOids.INT4 -> "hashint4extended";
                default -> "hashint8extended";
              };
          case TypeOids.UUID -> "uuid_hash_extended";
          default -> "hashtextextended";
        };
    String hash = kind == Kind.CHILD ? value : "pg_catalog." + function + "(" + value + ", 0)";
    return "(" + hash + " & " + Buckets.MASK + ")";
  }

  /** Returns a predicate that keeps the rows of {@code buckets}. Not for reference tables. */
  public String formatBucketCondition(String qualifier, BucketSet buckets) {
    return isDistributed()
        ? "pg_catalog.get_bit(pg_catalog.decode('%s', 'hex'), %s) <> 0"
            .formatted(
                HexFormat.of().formatHex(buckets.toBitmap()), formatBucketExpression(qualifier))
        : Boolean.toString(buckets.contains(Buckets.HOME_BUCKET));
  }

  /**
   * Returns a predicate that keeps the rows of the buckets in a {@code BucketSet.toBitmap}
   * parameter. PostgreSQL estimates that IS NOT NULL keeps nearly all rows, so the plan does not
   * change. It evaluates the predicate before any other that calls a function, because it has no
   * cast, a subscript has no cost, and each agent lowers the costs of these functions.
   */
  public String formatBucketFilter(String qualifier, int parameterNumber) {
    return formatBucketFilter(qualifier, getShardKeyColumn().name(), parameterNumber);
  }

  /** As above, where a column alias list gives the shard key the name {@code keyAlias}. */
  public String formatBucketFilter(String qualifier, String keyAlias, int parameterNumber) {
    return "(ARRAY[true])[pg_catalog.get_bit($%d::pg_catalog.bytea, %s)] IS NOT NULL"
        .formatted(
            parameterNumber, formatMaskedHash(qualifier, keyAlias, getShardKeyColumn().typeOid()));
  }
}

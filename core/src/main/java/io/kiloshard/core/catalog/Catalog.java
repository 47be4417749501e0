package io.kiloshard.core.catalog;

import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.BucketSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The distributed schema. Every member shard stores it, and each change raises its version.
 *
 * @param schemaVersion the last version that changed more than the members. Plans, descriptions and
 *     requests for buckets stay valid while it is unchanged
 * @param shardIds the member shards in ascending order: those that have every table and a copy of
 *     each reference table
 * @param timeTypeNames the user-defined types that contain a date or time, without their schema
 */
public record Catalog(
    int formatVersion,
    long version,
    long schemaVersion,
    List<Integer> shardIds,
    List<Table> tables,
    List<View> views,
    List<String> timeTypeNames,
    TimeChecks timeChecks,
    List<Routine> routines,
    SchemaHistory history) {
  public static final int FORMAT_VERSION = 1;
  public static final TableName STORAGE_TABLE = new TableName("kiloshard", "catalog");

  public Catalog {
    Json.checkFormatVersion("the catalog", formatVersion, FORMAT_VERSION);
    shardIds = shardIds.stream().sorted().toList();
    tables = TableList.copyOf(tables);
    views = List.copyOf(views);
    routines = Objects.requireNonNullElse(routines, List.of());
    timeTypeNames = List.copyOf(timeTypeNames);
    history = Objects.requireNonNullElse(history, SchemaHistory.startAt(version));
  }

  public static Catalog createInitial(List<Integer> shardIds) {
    return new Catalog(
        FORMAT_VERSION,
        1,
        1,
        shardIds,
        List.of(),
        List.of(),
        List.of(),
        TimeChecks.NONE,
        List.of(),
        SchemaHistory.startAt(1));
  }

  public Catalog changeSchema(List<Table> newTables) {
    return new Catalog(
        formatVersion,
        version + 1,
        version + 1,
        shardIds,
        newTables,
        views,
        timeTypeNames,
        timeChecks,
        routines,
        SchemaHistory.startAt(version + 1));
  }

  /** Returns this catalog with {@code newVersion} as both its version and its schema version. */
  public Catalog withVersion(long newVersion) {
    return new Catalog(
        formatVersion,
        newVersion,
        newVersion,
        shardIds,
        tables,
        views,
        timeTypeNames,
        timeChecks,
        routines,
        SchemaHistory.startAt(newVersion));
  }

  /**
   * Negates the version, for a shard that has lost commits. No request has a negative version, so
   * the agent rejects all client statements until a repair stores a new catalog.
   */
  public Catalog markForRepair() {
    return withVersion(-Math.abs(version));
  }

  public boolean needsRepair() {
    return version < 0;
  }

  Catalog withTables(List<Table> newTables) {
    return new Catalog(
        formatVersion,
        version,
        schemaVersion,
        shardIds,
        newTables,
        views,
        timeTypeNames,
        timeChecks,
        routines,
        history);
  }

  public Catalog withViews(List<View> newViews) {
    return new Catalog(
        formatVersion,
        version,
        schemaVersion,
        shardIds,
        tables,
        newViews,
        timeTypeNames,
        timeChecks,
        routines,
        history);
  }

  public Catalog withTimeTypeNames(List<String> names) {
    return new Catalog(
        formatVersion,
        version,
        schemaVersion,
        shardIds,
        tables,
        views,
        names,
        timeChecks,
        routines,
        history);
  }

  public Catalog withTimeChecks(TimeChecks checks) {
    return new Catalog(
        formatVersion,
        version,
        schemaVersion,
        shardIds,
        tables,
        views,
        timeTypeNames,
        checks,
        routines,
        history);
  }

  public Catalog withRoutines(List<Routine> newRoutines) {
    return new Catalog(
        formatVersion,
        version,
        schemaVersion,
        shardIds,
        tables,
        views,
        timeTypeNames,
        timeChecks,
        newRoutines,
        history);
  }

  /** Returns {@link SchemaHistory#layoutVersion}, which a change of the members also raises. */
  public long getLayoutVersion() {
    return version == schemaVersion ? history.layoutVersion() : version;
  }

  /** Returns {@link SchemaHistory#rows}, which a change of the members also restarts. */
  public RowHistory getRowHistory() {
    return version == schemaVersion ? history.rows() : RowHistory.startAt(version);
  }

  public Catalog withHistory(SchemaHistory newHistory) {
    return new Catalog(
        formatVersion,
        version,
        schemaVersion,
        shardIds,
        tables,
        views,
        timeTypeNames,
        timeChecks,
        routines,
        newHistory);
  }

  public Stream<String> listColumnNames(TableName name) {
    return findTable(name).stream().flatMap(table -> table.columns().stream()).map(Column::name);
  }

  public Optional<Routine> findRoutine(String name) {
    return routines.stream().filter(routine -> routine.name().equals(name)).findAny();
  }

  public Catalog changeMembers(List<Integer> newShardIds) {
    return new Catalog(
        formatVersion,
        version + 1,
        schemaVersion,
        newShardIds,
        tables,
        views,
        timeTypeNames,
        timeChecks,
        routines,
        history);
  }

  /**
   * Returns the version on which a proxy and a shard must agree for a request on {@code buckets}.
   * Only a request without buckets depends on the members, because it may be meant for all of them.
   */
  public long getRequestVersion(BucketSet buckets) {
    return buckets.isEmpty() ? version : schemaVersion;
  }

  public Optional<Table> findTable(TableName name) {
    return TableList.copyOf(tables).findTable(name);
  }

  /** Returns the top-level table of a partition, and otherwise {@code table} itself. */
  public Table getPartitionRoot(Table table) {
    return Optional.ofNullable(table.findPartitionRoot()).flatMap(this::findTable).orElse(table);
  }

  /** Resolves the parts of a name as PostgreSQL does: in its schema, else along the search path. */
  public Optional<Table> resolveTable(List<String> nameParts, List<String> searchPath) {
    return resolveName(nameParts, searchPath).flatMap(this::findTable);
  }

  public Optional<View> resolveView(List<String> nameParts, List<String> searchPath) {
    return resolveName(nameParts, searchPath).flatMap(this::findView);
  }

  private Optional<View> findView(TableName name) {
    return views.stream().filter(view -> view.name().equals(name)).findAny();
  }

  /** Returns the table or view that {@code nameParts} mean. */
  public Optional<TableName> resolveName(List<String> nameParts, List<String> searchPath) {
    List<String> schemas =
        nameParts.size() > 1 ? List.of(nameParts.get(nameParts.size() - 2)) : searchPath;
    return schemas.stream()
        .map(schema -> new TableName(schema, nameParts.getLast()))
        .filter(candidate -> findTable(candidate).isPresent() || findView(candidate).isPresent())
        .findFirst();
  }
}

package io.kiloshard.core.shard;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.TableName;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a statement can read, write and observe, as declared by the code that rendered it. Nothing
 * after the planner inspects the statement's text.
 *
 * @param readTables the user tables that it can read, through foreign key checks too, or null for
 *     any table
 * @param writtenTables the user tables whose rows it can change or lock, through foreign key
 *     actions too, or null for any table
 * @param rowTarget null unless the statement waits for the locks on known rows of one table
 */
public record Effects(
    @Nullable List<TableName> readTables,
    @Nullable List<TableName> writtenTables,
    Set<Flag> flags,
    @Nullable RowTarget rowTarget) {

  /** The properties that decide how a backend may run the statement. */
  public enum Flag {
    /** Changes state that outlives the transaction, so the backend must be reset afterwards. */
    CHANGES_SESSION,
    /** Could observe a batch's timeouts or its shared transaction, so it must run alone. */
    UNBATCHABLE,
    /** Advances a sequence. */
    CALLS_NEXTVAL,
    /** PostgreSQL checks the domains inside an array, row or range literal once, at Parse. */
    CONTAINER_LITERAL,
    /** Names a type whose conversion evaluates a CHECK that reads the time. */
    CASTS_WITH_TIME_CHECK,
    /**
     * Selects user rows for a client under the statement's snapshot. An INSERT of values does not.
     */
    SCANS_ROWS,
    /** Can select rows of a source that its client statement neither writes nor locks. */
    SCANS_UNLOCKED_ROWS,
    /** Has ON CONFLICT DO UPDATE. */
    UPDATES_ON_CONFLICT,
    /**
     * May lock a table with an escrow column, or its rows, although its written tables do not say
     * so.
     */
    LOCKS_ESCROW_TABLES,
    /** Has NOWAIT or SKIP LOCKED, so its result can depend on any lock of another transaction. */
    OBSERVES_LOCKS,
    /**
     * Has a locking clause, and is a write or has an OFFSET, so it can lock rows that its row count
     * omits.
     */
    LOCKS_OTHER_ROWS,
    /** Is LOCK TABLE, which takes no snapshot. */
    LOCKS_TABLES,
    /** Takes an ACCESS EXCLUSIVE lock, for which PostgreSQL assigns a transaction ID. */
    LOCKS_EXCLUSIVELY,
    /** Is a client's statement, whose plan depends on the definitions of its tables. */
    PLANNED,
    /**
     * Uses a view, function, row type or system relation, which any table's definition can affect.
     */
    DEPENDS_ON_ANY_TABLE,
    /** Is a {@link TableDrainStep}. */
    DRAINS_TABLE
  }

  /** The default: any table and any literal, but no use of the backend's own state. */
  public static final Effects UNKNOWN =
      new Effects(null, null, Set.of(Flag.CONTAINER_LITERAL, Flag.CASTS_WITH_TIME_CHECK));

  /** For a statement that reads no row of a user's table, and so waits for no fence. */
  public static final Effects READS_CATALOGS =
      new Effects(List.of(), List.of(), UNKNOWN.flags()).withFlags(Flag.DEPENDS_ON_ANY_TABLE);

  /** For a statement that reads the backend's settings. */
  public static final Effects READS_SETTINGS =
      new Effects(List.of(), List.of(), Set.of(Flag.UNBATCHABLE));

  public Effects {
    readTables = readTables == null ? null : List.copyOf(readTables);
    writtenTables = writtenTables == null ? null : List.copyOf(writtenTables);
    flags = Set.copyOf(flags);
  }

  public Effects(
      @Nullable List<TableName> readTables,
      @Nullable List<TableName> writtenTables,
      Set<Flag> flags) {
    this(readTables, writtenTables, flags, null);
  }

  public Effects withRowTarget(@Nullable RowTarget target) {
    return new Effects(readTables, writtenTables, flags, target);
  }

  /** Whether the statement depends only on one row, which a unique key names. */
  public boolean hasKeyedTarget() {
    return rowTarget != null && !rowTarget.indexName().equals(RowTarget.NO_INDEX);
  }

  /** Whether an agent may answer the statement with a reservation. */
  public boolean hasIncrements() {
    return rowTarget != null && !rowTarget.increments().isEmpty();
  }

  public boolean hasFlag(Flag flag) {
    return flags.contains(flag);
  }

  public boolean mayRead(TableName table) {
    return readTables == null || readTables.contains(table);
  }

  public boolean mayWrite(TableName table) {
    return writtenTables == null || writtenTables.contains(table);
  }

  /** Tests whether a change of the table's definition can invalidate the statement. */
  public boolean dependsOnTable(TableName table) {
    return Stream.of(readTables, writtenTables)
        .anyMatch(tables -> tables == null ? hasFlag(Flag.PLANNED) : tables.contains(table));
  }

  /**
   * Tests whether the statement may have another plan or description under {@code current} than
   * under the committed catalog {@code earlier}.
   *
   * @param mayUseColumn tests the name of a column that one of its tables has gained
   */
  public boolean mayBeAffected(Catalog earlier, Catalog current, Predicate<String> mayUseColumn) {
    return readTables == null
        || writtenTables == null
        || hasFlag(Flag.DEPENDS_ON_ANY_TABLE)
        || current.history().baseVersion() > earlier.schemaVersion()
        || Stream.concat(readTables.stream(), writtenTables.stream())
            .anyMatch(
                table ->
                    current.history().mayAffectTable(table, earlier.schemaVersion())
                        || current
                            .listColumnNames(table)
                            .skip(earlier.listColumnNames(table).count())
                            .anyMatch(mayUseColumn));
  }

  /** Tests whether {@code table} is among the tables that are known. */
  public boolean listsTable(TableName table) {
    return Stream.of(readTables, writtenTables)
        .anyMatch(tables -> tables != null && tables.contains(table));
  }

  public Effects withFlags(Flag... addedFlags) {
    var allFlags = new HashSet<>(flags);
    allFlags.addAll(List.of(addedFlags));
    return new Effects(readTables, writtenTables, allFlags, rowTarget);
  }

  public Effects withoutFlag(Flag flag) {
    var keptFlags = new HashSet<>(flags);
    keptFlags.remove(flag);
    return new Effects(readTables, writtenTables, keptFlags, rowTarget);
  }

  /** Returns the tables that the statement can read, write or lock. */
  public TableSet getAccessedTables() {
    return TableSet.of(readTables).union(TableSet.of(writtenTables));
  }

  /** Returns the tables that pass {@link #listsTable}. */
  public TableSet getListedTables() {
    return TableSet.of(
        Stream.of(readTables, writtenTables)
            .filter(Objects::nonNull)
            .flatMap(List::stream)
            .toList());
  }
}

package io.kiloshard.sql.analysis;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.Routine;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableAccess;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.WriteRules;
import io.kiloshard.core.catalog.WriteRules.Event;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Modification;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The tables that one phase of a write can read and change, through foreign key actions and
 * triggers at any depth. PostgreSQL runs the first phase of all writes in a statement before the
 * second phase of any.
 */
public final class WriteReach {
  private record Write(Table table, Event event) {}

  private final Catalog catalog;
  private final Set<Table> readTables = new HashSet<>();
  private final Set<Table> changedTables = new HashSet<>();
  private final Set<TableName> excludedTables = new HashSet<>();
  private final Set<Write> visitedWrites = new HashSet<>();
  private boolean precedesInsert;
  private boolean mayReadAnyTable;
  private boolean mayChangeAnyTable;

  private WriteReach(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Returns the reach of the first phase: the changes to the target, and its BEFORE triggers. */
  public static WriteReach findRowPhase(Catalog catalog, Block write) {
    var reach = new WriteReach(catalog);
    listWrites(write).forEach(reach::addRowPhase);
    if (!write.sources.getFirst().isPlainInsertTarget()) {
      reach.readTables.add(requireNonNull(write.findWrittenTable()));
    }
    return reach;
  }

  /** Returns the reach of the second phase: foreign key actions and AFTER triggers. */
  public static WriteReach findEndPhase(Catalog catalog, Block write) {
    var reach = new WriteReach(catalog);
    listWrites(write).forEach(part -> reach.addEndPhase(part, write.statement::assignsAny));
    return reach;
  }

  /**
   * As {@link #findEndPhase}, without what a later INSERT into the same table makes a trigger
   * repeat.
   */
  public static WriteReach findEndPhaseBeforeInsert(Catalog catalog, Block write) {
    var reach = new WriteReach(catalog);
    reach.precedesInsert = true;
    listWrites(write).forEach(part -> reach.addEndPhase(part, write.statement::assignsAny));
    return reach;
  }

  /** Returns the reach of a call of {@code routine}. */
  public static WriteReach findCall(Catalog catalog, Routine routine) {
    var reach = new WriteReach(catalog);
    TableAccess access = routine.access();
    if (access != null) {
      reach.addAccess(access);
    } else {
      reach.mayReadAnyTable = routine.readsTables();
      reach.mayChangeAnyTable = routine.readsTables() && routine.writesTables();
    }
    return reach;
  }

  /**
   * Tests whether a BEFORE trigger can skip, or act on, a row that is deleted from {@code table}.
   */
  public static boolean hasBeforeDeleteTrigger(Catalog catalog, Table table) {
    var reach = new WriteReach(catalog);
    return !reach.listTriggers(new Write(table, Event.DELETE), true).isEmpty()
        || reach.mayChangeAnyTable;
  }

  /** Tests whether a BEFORE trigger can skip a row that is inserted into {@code table}. */
  public static boolean hasBeforeInsertTrigger(Catalog catalog, Table table) {
    return !new WriteReach(catalog).listTriggers(new Write(table, Event.INSERT), true).isEmpty();
  }

  /**
   * Tests whether a BEFORE trigger can read the shard key of a row that is inserted into {@code
   * table}, unless {@code isExempt} accepts that trigger.
   */
  public static boolean readsInsertedKey(
      Catalog catalog, Table table, Predicate<WriteRules.Trigger> isExempt) {
    var reach = new WriteReach(catalog);
    return reach.listTriggers(new Write(table, Event.INSERT), true).stream()
            .anyMatch(trigger -> trigger.readsKey() && !isExempt.test(trigger))
        || reach.mayReadAnyTable;
  }

  /** Tests whether a BEFORE trigger of an upsert can update or delete rows of its {@code table}. */
  public static boolean changesRowsBeforeUpsert(Catalog catalog, Table table) {
    return changesRowsBefore(catalog, table, List.of(Event.INSERT, Event.UPDATE));
  }

  /** The same for an INSERT without DO UPDATE. */
  public static boolean changesRowsBeforeInsert(Catalog catalog, Table table) {
    return changesRowsBefore(catalog, table, List.of(Event.INSERT));
  }

  private static boolean changesRowsBefore(Catalog catalog, Table table, List<Event> events) {
    var reach = new WriteReach(catalog);
    events.forEach(event -> reach.addRowPhase(new Write(table, event)));
    return reach.mayChangeAnyTable
        || reach.visitedWrites.stream()
            .anyMatch(write -> write.event != Event.INSERT && write.table.mayShareRows(table));
  }

  /**
   * Tests whether a trigger or a foreign key action of {@code upsert} could notice that it runs in
   * parts, or could change the conflict key {@code keyNames} of a row.
   */
  public static boolean observesUpsertParts(Catalog catalog, Block upsert, List<String> keyNames) {
    var reach = new WriteReach(catalog);
    return changesRowsBeforeUpsert(catalog, requireNonNull(upsert.findWrittenTable()))
        || listWrites(upsert).stream().anyMatch(write -> reach.assignsImplicitly(write, keyNames))
        || findEndPhase(catalog, upsert).conflictsWith(findRowPhase(catalog, upsert));
  }

  /**
   * Throws 0A000 if a trigger could notice that several statements in turn insert the rows of one.
   */
  public static void checkInsertInParts(Catalog catalog, Table table) {
    if (observesInsertParts(catalog, table)) {
      throw SqlException.unsupported(
          "an INSERT or COPY that runs in parts is not supported for table %s, because its AFTER trigger would see only some of the rows"
              .formatted(table.name()),
          "Insert fewer rows in each statement, or list them in VALUES.");
    }
  }

  public static boolean observesInsertParts(Catalog catalog, Table table) {
    var insert = new Write(table, Event.INSERT);
    var rowPhase = new WriteReach(catalog);
    var endPhase = new WriteReach(catalog);
    rowPhase.addRowPhase(insert);
    // With a global unique key, a later part can also update rows.
    endPhase.precedesInsert = table.globalUniqueKeys().isEmpty();
    endPhase.addEndPhase(insert, _ -> false);
    return endPhase.conflictsWith(rowPhase);
  }

  /**
   * Throws 0A000 if a trigger of {@code write} reads a transition table, of which each shard has a
   * part.
   */
  public static void checkTransitionTables(Catalog catalog, Block write) {
    listWrites(write).forEach(part -> checkTransitionTables(catalog, part.table, part.event));
  }

  /** The same for {@code event} on {@code table}. */
  public static void checkTransitionTables(Catalog catalog, Table table, Event event) {
    if (table.isDistributed()
        && new WriteReach(catalog)
            .listTriggers(new Write(table, event), false).stream()
                .anyMatch(WriteRules.Trigger::hasTransitionTable)) {
      throw SqlException.unsupported(
          "a write to several buckets of table %s is not supported, because its trigger has a transition table"
              .formatted(table.name()),
          "Write one shard key in each statement, or let the trigger use only NEW and OLD.");
    }
  }

  /**
   * Throws 0A000 if {@code searchPath} gives a function or trigger of the statement one of its
   * {@link TableAccess#excludedTables}.
   */
  public static void checkSearchPath(Analysis analysis, List<String> searchPath) {
    var reach = new WriteReach(analysis.catalog());
    for (RoutineCalls.Call call : analysis.routineCalls().getCalls()) {
      reach.addAccess(Objects.requireNonNullElse(call.routine().access(), TableAccess.NONE));
    }
    for (Block write : analysis.writes()) {
      Table table = write.findWrittenTable();
      if (table != null && (table.hasIndirectWrites() || table.hasTrait(Table.Trait.TRIGGERS))) {
        listWrites(write).forEach(reach::addNestedWrite);
      }
    }
    reach.checkExcludedTables(searchPath);
  }

  /** The same for the triggers of an insert into {@code table}. */
  public static void checkSearchPath(Catalog catalog, Table table, List<String> searchPath) {
    var reach = new WriteReach(catalog);
    reach.addNestedWrite(new Write(table, Event.INSERT));
    reach.checkExcludedTables(searchPath);
  }

  private void checkExcludedTables(List<String> searchPath) {
    for (TableName name : excludedTables) {
      if (catalog.resolveName(List.of(name.name()), searchPath).filter(name::equals).isPresent()) {
        throw SqlException.unsupported(
            "a function or trigger of this statement is not supported while search_path makes \"%s\" mean %s"
                .formatted(name.name(), name),
            "Change search_path, or qualify the name in the function.");
      }
    }
  }

  /** Returns the reference tables that foreign key actions change, on each copy by itself. */
  public Set<Table> findChangedReferenceTables() {
    return streamReferenceWrites().map(Write::table).collect(Collectors.toSet());
  }

  /** Returns the tables that the BEFORE triggers of those changes read. */
  public Set<Table> findReferenceTriggerReads() {
    return streamReferenceWrites()
        .flatMap(write -> listTriggers(write, true).stream())
        .flatMap(trigger -> trigger.access().reads().stream())
        .flatMap(name -> catalog.findTable(name).stream())
        .collect(Collectors.toSet());
  }

  private Stream<Write> streamReferenceWrites() {
    return visitedWrites.stream().filter(write -> write.table.kind() == Table.Kind.REFERENCE);
  }

  public boolean mayChange(Table table) {
    return mayChangeAnyTable || changedTables.stream().anyMatch(table::mayShareRows);
  }

  public boolean mayRead(Table table) {
    return mayReadAnyTable || readTables.stream().anyMatch(table::mayShareRows);
  }

  /** Tests whether {@code reader} can read a table that this phase changes. */
  public boolean isVisibleTo(WriteReach reader) {
    return mayChangeAnyTable
        ? reader.mayReadAnyTable || !reader.readTables.isEmpty()
        : changedTables.stream().anyMatch(reader::mayRead);
  }

  /** Tests whether the order of this phase and {@code other} can matter. */
  public boolean conflictsWith(WriteReach other) {
    return isVisibleTo(other) || other.isVisibleTo(this);
  }

  private static List<Write> listWrites(Block write) {
    Table table = requireNonNull(write.findWrittenTable());
    var writes = new ArrayList<Write>();
    if (write.statement instanceof Insert) {
      writes.add(new Write(table, Event.INSERT));
    }
    if (!write.statement.getAssignments().isEmpty()) {
      writes.add(new Write(table, Event.UPDATE));
      if (table.hasTrait(Table.Trait.PARTITIONED) && write.statement instanceof Modification) {
        // A row that changes its partition is deleted and inserted.
        writes.addAll(List.of(new Write(table, Event.DELETE), new Write(table, Event.INSERT)));
      }
    }
    return writes.isEmpty() ? List.of(new Write(table, Event.DELETE)) : writes;
  }

  private void addRowPhase(Write write) {
    changedTables.add(write.table);
    listTriggers(write, true).forEach(trigger -> addAccess(trigger.access()));
  }

  private void addEndPhase(Write write, Predicate<List<String>> assignsAny) {
    for (WriteRules.Trigger trigger : listTriggers(write, false)) {
      if (precedesInsert && visitedWrites.isEmpty() && isRepeatedByInsert(trigger, write.table)) {
        trigger
            .access()
            .writes()
            .forEach(name -> catalog.findTable(name).ifPresent(changedTables::add));
        continue;
      }
      addAccess(trigger.access());
      if (trigger.hasTransitionTable()) {
        readTables.add(write.table);
      }
    }
    if (write.event == Event.INSERT) {
      return;
    }
    for (Table child : catalog.tables()) {
      for (ForeignKey key : child.foreignKeys()) {
        if (key.hasAction()
            && catalog.findTable(key.target()).filter(write.table::mayShareRows).isPresent()) {
          boolean isDelete = write.event == Event.DELETE;
          if (isDelete && key.cascadesDeletes()) {
            addNestedWrite(new Write(child, Event.DELETE));
          } else if (isDelete
              ? key.assignsColumns()
              : (key.assignsColumns() || key.cascadesUpdates())
                  && (assignsAny.test(key.targetColumns())
                      || assignsImplicitly(write, key.targetColumns()))) {
            addNestedWrite(new Write(child, Event.UPDATE));
          }
        }
      }
    }
  }

  /** No other trigger may read a table, because it could see a value that is not final. */
  private static boolean isRepeatedByInsert(WriteRules.Trigger trigger, Table table) {
    WriteRules rules = table.writeRules();
    return trigger.isRecomputation()
        && trigger.events().contains(Event.INSERT)
        && !table.hasTrait(Table.Trait.PARTITIONED)
        && !table.hasTrait(Table.Trait.PARTITION)
        && rules != null
        && rules.triggers().stream().filter(other -> !other.access().reads().isEmpty()).count()
            == 1;
  }

  private boolean assignsImplicitly(Write write, List<String> columnNames) {
    return write.table.columns().stream()
            .anyMatch(
                column ->
                    column.generation() == Column.Generation.COMPUTED
                        && columnNames.contains(column.name()))
        || listTriggers(write, true).stream()
            .anyMatch(trigger -> !Collections.disjoint(trigger.assignedColumns(), columnNames));
  }

  private void addAccess(TableAccess access) {
    excludedTables.addAll(access.excludedTables());
    access.reads().forEach(name -> catalog.findTable(name).ifPresent(readTables::add));
    for (TableName name : access.writes()) {
      List<Event> events =
          access.reads().contains(name) ? List.of(Event.values()) : List.of(Event.INSERT);
      catalog
          .findTable(name)
          .ifPresent(table -> events.forEach(event -> addNestedWrite(new Write(table, event))));
    }
  }

  /** A statement of a trigger or of a foreign key action runs both its phases at once. */
  private void addNestedWrite(Write write) {
    if (visitedWrites.add(write)) {
      if (write.event != Event.INSERT) {
        readTables.add(write.table);
      }
      addRowPhase(write);
      addEndPhase(write, _ -> true);
    }
  }

  private List<WriteRules.Trigger> listTriggers(Write write, boolean isBefore) {
    var triggers = new ArrayList<WriteRules.Trigger>();
    for (Table table : catalog.tables()) {
      if (table.hasTrait(Table.Trait.TRIGGERS) && table.mayShareRows(write.table)) {
        WriteRules rules = table.writeRules();
        if (rules == null) {
          markUnknown();
        } else {
          rules.triggers().stream()
              .filter(
                  trigger ->
                      trigger.isBefore() == isBefore && trigger.events().contains(write.event))
              .forEach(triggers::add);
        }
      }
    }
    return triggers;
  }

  private void markUnknown() {
    mayReadAnyTable = true;
    mayChangeAnyTable = true;
  }
}

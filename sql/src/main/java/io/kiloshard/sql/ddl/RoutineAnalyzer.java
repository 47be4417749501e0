package io.kiloshard.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Routine;
import io.kiloshard.core.catalog.Routine.Scope;
import io.kiloshard.core.catalog.Routine.SettingUse;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableAccess;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.Functions;
import io.kiloshard.sql.analysis.KeyKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Derives where each of the user's functions can run. See journal/functions-and-triggers.md. */
public final class RoutineAnalyzer {
  /** These have a prefix or suffix of the functions that read one server's state. */
  private static final Pattern SHARD_INDEPENDENT =
      Pattern.compile(
          "current_setting|pg_(typeof|trigger_depth|column_size|size_pretty|exception_\\w+)");

  /** The planner rewrites or refuses calls of these, but does not see a function's body. */
  private static final Pattern REWRITTEN =
      Pattern.compile(
          "setval|next_ids?|pg_\\w*advisory\\w+|pg_(relation|table|indexes|total_relation|database)_size|pg_backend_pid");

  private final Catalog catalog;
  private final Set<String> sequenceNames;
  private final SchemaExclusions exclusions;
  private final Map<String, List<RoutineDefinition>> definitionsByName;
  private final Map<String, Routine> routinesByName = new HashMap<>();
  private final Set<String> activeNames = new HashSet<>();

  public RoutineAnalyzer(
      Catalog catalog, List<RoutineDefinition> definitions, Set<String> sequenceNames) {
    this.catalog = catalog.withRoutines(List.of());
    this.sequenceNames = sequenceNames;
    exclusions = new SchemaExclusions(catalog, definitions);
    definitionsByName =
        definitions.stream()
            .filter(definition -> !definition.isTrigger())
            .collect(
                Collectors.groupingBy(RoutineDefinition::name, TreeMap::new, Collectors.toList()));
  }

  /** Returns the functions that a statement can call. */
  public List<Routine> listRoutines() {
    return definitionsByName.keySet().stream().map(this::getRoutine).toList();
  }

  /** Analyzes a trigger function for the rows of {@code table}. */
  public Routine analyzeTrigger(RoutineDefinition definition, Table table) {
    var body = new RoutineBody(definition.source());
    var keys = new ArrayList<RoutineStatements.KeyVariable>();
    for (Column column : table.columns()) {
      KeyKind kind = KeyKind.findForColumn(table, column.name());
      if (kind != null && !body.assignsField(column.name())) {
        keys.add(
            new RoutineStatements.KeyVariable(
                List.of(List.of("new", column.name()), List.of("old", column.name())),
                Set.of(kind)));
      }
    }
    Scope ownScope = table.isDistributed() ? Scope.BUCKET : Scope.HOME;
    Routine routine =
        exclusions.analyzeRoutine(
            definition,
            table.name().schema(),
            candidate -> candidate.scope() == Scope.ANY_SHARD || candidate.scope() == ownScope,
            excludedSchemas -> analyzeBody(definition, body, keys, null, excludedSchemas));
    TableAccess access = routine.access();
    // A deferred trigger runs under the search path of COMMIT, and can fire any other trigger.
    return access != null && !access.excludedTables().isEmpty() && mayDeferTriggers()
        ? Routine.createRefused(
            definition.name(),
            definition.acceptsRow(),
            "has an unqualified name that can mean " + access.excludedTables())
        : routine;
  }

  private boolean mayDeferTriggers() {
    return catalog.tables().stream()
        .anyMatch(
            table -> table.hasDeferrableConstraints() && table.hasTrait(Table.Trait.TRIGGERS));
  }

  /** See {@link Recomputations}. */
  public boolean isRecomputation(RoutineDefinition definition, Table table) {
    return Collections.disjoint(
            new RoutineBody(definition.source()).listCalledNames(), definitionsByName.keySet())
        && Recomputations.isRecomputation(catalog, table, definition);
  }

  private Routine getRoutine(String name) {
    Routine routine = routinesByName.get(name);
    if (routine != null) {
      return routine;
    }
    if (!activeNames.add(name)) {
      return Routine.createRefused(name, true, "is mutually recursive");
    }
    routine =
        requireNonNull(definitionsByName.get(name)).stream()
            .map(this::analyzeFunction)
            .reduce(RoutineAnalyzer::combineOverloads)
            .orElseThrow();
    activeNames.remove(name);
    routinesByName.put(name, routine);
    return routine;
  }

  private static Routine combineOverloads(Routine first, Routine second) {
    boolean acceptsRow = first.acceptsRow() || second.acceptsRow();
    String reason = first.refusalReason() != null ? first.refusalReason() : second.refusalReason();
    if (reason != null
        || !Objects.equals(first.key(), second.key())
        || first.isAggregate() != second.isAggregate()) {
      return Routine.createRefused(
          first.name(),
          acceptsRow,
          Objects.requireNonNullElse(reason, "has overloads that need different plans"));
    }
    return new Routine(
        first.name(),
        first.scope() == Scope.ANY_SHARD ? second.scope() : first.scope(),
        first.readsTables() || second.readsTables(),
        first.writesTables() || second.writesTables(),
        first.isVolatile() || second.isVolatile(),
        first.isDeclaredStable() && second.isDeclaredStable(),
        first.returnsSet() || second.returnsSet(),
        first.isAggregate(),
        acceptsRow,
        first.key(),
        null,
        requireNonNull(first.access()).addAccess(requireNonNull(second.access())),
        first.settingUse().combineWith(second.settingUse()));
  }

  private Routine analyzeFunction(RoutineDefinition definition) {
    return exclusions.analyzeRoutine(
        definition,
        definition.schema(),
        routine -> routine.scope() != Scope.REFUSED,
        excludedSchemas -> analyzeKeys(definition, excludedSchemas));
  }

  /** Tries without a key, and then with each argument that could be one. */
  private Routine analyzeKeys(RoutineDefinition definition, Set<String> excludedSchemas) {
    var body = new RoutineBody(definition.source());
    Routine unkeyed = analyzeBody(definition, body, List.of(), null, excludedSchemas);
    for (int index = 0;
        unkeyed.scope() == Scope.REFUSED && index < definition.argumentTypes().size();
        index++) {
      String name = definition.argumentNames().get(index);
      // PL/pgSQL counts the OUT arguments too.
      String number =
          "$" + (definition.isPlpgsql() ? definition.argumentPositions().get(index) : index + 1);
      if (definition.isPlpgsql() && (body.assignsVariable(name) || body.assignsVariable(number))) {
        continue;
      }
      List<List<String>> spellings =
          name.isEmpty() ? List.of(List.of(number)) : List.of(List.of(number), List.of(name));
      for (KeyKind kind : listKinds(definition.argumentTypes().get(index))) {
        Routine keyed =
            analyzeBody(
                definition,
                body,
                List.of(new RoutineStatements.KeyVariable(spellings, Set.of(kind))),
                // CALL also has an argument for each OUT parameter.
                new Routine.Key(
                    definition.isProcedure()
                        ? definition.argumentPositions().get(index) - 1
                        : index,
                    kind.name()),
                excludedSchemas);
        if (keyed.scope() == Scope.BUCKET) {
          return keyed;
        }
      }
    }
    return unkeyed;
  }

  private static List<KeyKind> listKinds(int typeOid) {
    return switch (typeOid) {
      case TypeOids.INT2, TypeOids.INT4, TypeOids.INT8 -> List.of(KeyKind.INTEGER, KeyKind.ID);
      case TypeOids.TEXT, TypeOids.VARCHAR -> List.of(KeyKind.TEXT);
      case TypeOids.UUID -> List.of(KeyKind.UUID);
      default -> List.of();
    };
  }

  private Routine analyzeBody(
      RoutineDefinition definition,
      RoutineBody body,
      List<RoutineStatements.KeyVariable> keys,
      Routine.@Nullable Key key,
      Set<String> excludedSchemas) {
    var reach = new RoutineStatements(catalog, sequenceNames, definition, keys, excludedSchemas);
    body.getStatements().forEach(reach::analyzeStatement);
    var calledNames = new TreeSet<>(body.listCalledNames());
    calledNames.addAll(new RoutineBody(definition.signature()).listCalledNames());
    reach.expandedTexts.forEach(
        text -> calledNames.addAll(new RoutineBody(text).listCalledNames()));
    calledNames.forEach(name -> addCall(definition, name, reach));
    if (body.getRefusalReason() != null) {
      return Routine.createRefused(
          definition.name(), definition.acceptsRow(), body.getRefusalReason());
    }
    if (TriggerNotifications.isCalledBy(definition.source())) {
      reach.isVolatile = true;
      reach.refusalReason =
          definition.isTrigger() ? reach.refusalReason : "notifies outside a trigger function";
    }
    if (body.hasRelativeTime()
        || CheckTime.readsShardClock(definition.source())
        || reach.expandedTexts.stream().anyMatch(CheckTime::readsShardClock)) {
      reach.refusalReason = "may read a shard's clock; write now() or CURRENT_DATE";
    }
    if (reach.usesHome && reach.usesBucket) {
      reach.refusalReason = "uses both a sharded table and the home bucket";
    }
    if (reach.refusalReason != null) {
      return Routine.createRefused(definition.name(), definition.acceptsRow(), reach.refusalReason);
    }
    return new Routine(
        definition.name(),
        reach.usesBucket ? Scope.BUCKET : reach.usesHome ? Scope.HOME : Scope.ANY_SHARD,
        reach.readsTables,
        reach.writesTables,
        reach.writesTables || reach.isVolatile,
        definition.isDeclaredStable() && !reach.callsVolatileReader,
        definition.returnsSet(),
        definition.isAggregate(),
        definition.acceptsRow(),
        reach.usesBucket ? key : null,
        null,
        reach.access,
        reach.settingUse.combineWith(
            reach.usesHome && definition.source().contains("pg_settings")
                ? SettingUse.ANY
                : definition.isDeclaredImmutable() ? SettingUse.NONE : SettingUse.IMPLICIT));
  }

  private void addCall(RoutineDefinition caller, String name, RoutineStatements reach) {
    try {
      Functions.checkAllowed(name);
    } catch (SqlException error) {
      reach.refusalReason =
          "calls "
              + name
              + (name.equals("pg_notify") && !caller.isTrigger()
                  ? " outside a trigger function"
                  : "");
    }
    if (REWRITTEN.matcher(name).matches()) {
      reach.refusalReason = "calls " + name;
    }
    reach.writesTables |= Functions.isHomeWriterName(name);
    reach.usesHome |=
        Functions.isHomeWriterName(name)
            || Functions.isHomeReaderName(name) && !SHARD_INDEPENDENT.matcher(name).matches();
    reach.isVolatile |= Functions.isVolatileName(name);
    if (name.equals("current_setting")) {
      reach.settingUse = SettingUse.ANY;
    }
    // An overload of the caller has the caller's name, and is combined with it anyway.
    if (definitionsByName.containsKey(name)
        && (caller.isTrigger() || !name.equals(caller.name()) || reach.usesBucket)) {
      Routine callee = getRoutine(name);
      if (callee.scope() == Scope.BUCKET || callee.scope() == Scope.REFUSED) {
        reach.refusalReason = "calls function " + name + ", which may reach another bucket";
      }
      reach.usesHome |= callee.scope() == Scope.HOME;
      reach.readsTables |= callee.readsTables();
      reach.writesTables |= callee.writesTables();
      reach.isVolatile |= callee.isVolatile();
      reach.settingUse = reach.settingUse.combineWith(callee.settingUse());
      reach.callsVolatileReader |= callee.readsTables() && !callee.isDeclaredStable();
      reach.access =
          reach.access.addAccess(Objects.requireNonNullElse(callee.access(), TableAccess.NONE));
    }
  }
}

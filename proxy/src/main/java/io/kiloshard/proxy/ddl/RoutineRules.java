package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.Routine;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.Functions;
import io.kiloshard.sql.ddl.RoutineAnalyzer;
import io.kiloshard.sql.ddl.RoutineBody;
import io.kiloshard.sql.ddl.RoutineDefinition;
import io.kiloshard.sql.ddl.StatementRules;
import io.kiloshard.sql.ddl.TriggerNotifications;
import io.kiloshard.sql.plan.Invalidation;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Refuses the triggers and stored expressions whose functions could leave their row's bucket. */
final class RoutineRules {
  private static final Pattern TSVECTOR_TRIGGERS =
      Pattern.compile("tsvector_update_trigger(_column)?");
  private static final String SUPPRESSING_TRIGGER = "suppress_redundant_updates_trigger";

  private RoutineRules() {}

  /**
   * Returns {@code catalog} with the functions of {@code schema}, which {@code sql} has produced.
   */
  static Catalog addRoutines(Catalog catalog, ShardSchema schema, String sql) {
    var analyzer = new RoutineAnalyzer(catalog, schema.routines(), schema.sequenceNames());
    Catalog next = catalog.withRoutines(analyzer.listRoutines());
    for (Routine routine : next.routines()) {
      if (Functions.isAggregateName(routine.name())) {
        throw SqlException.unsupported(
            "function " + routine.name() + " has the name of an aggregate", "Choose another name.");
      }
    }
    for (ShardSchema.RoutineUse use : schema.routineUses()) {
      Routine routine = next.findRoutine(use.name()).orElseThrow();
      // Such a default is evaluated in the home bucket.
      boolean runsAtHome =
          schema
              .findRelation(use.defaultTableOid())
              .flatMap(relation -> next.findTable(relation.name()))
              .filter(table -> !table.isDistributed())
              .isPresent();
      // A statement does not declare the tables that its defaults and constraints read.
      boolean isAllowed =
          !routine.readsTables()
              && (routine.scope() == Routine.Scope.ANY_SHARD
                  || runsAtHome && routine.scope() == Routine.Scope.HOME);
      if (!isAllowed) {
        throw routine.createRefusal("in " + use.user());
      }
    }
    for (String name : StatementRules.listConversionNames(sql)) {
      next.findRoutine(name)
          .filter(routine -> routine.scope() != Routine.Scope.ANY_SHARD)
          .ifPresent(
              routine -> {
                throw routine.createRefusal("in USING");
              });
    }
    for (Relation relation : schema.relations()) {
      Table table = next.findTable(relation.name()).orElseThrow();
      relation.triggers().forEach(trigger -> checkTrigger(next, table, trigger, schema, analyzer));
    }
    return next;
  }

  /**
   * Returns the tables of {@code catalog}, with their write rules and with {@link
   * Table.Trait#ROW_LOCAL_TRIGGERS} and {@link Table.Trait#NOTIFIES} where they apply.
   */
  static List<Table> markRowLocalTriggers(Catalog catalog, ShardSchema schema) {
    var analyzer = new RoutineAnalyzer(catalog, schema.routines(), schema.sequenceNames());
    return catalog.tables().stream()
        .map(
            table -> {
              Relation relation = schema.findRelation(table.name()).orElse(null);
              if (relation == null) {
                return table;
              }
              boolean isRowLocal =
                  table.hasTrait(Table.Trait.TRIGGERS)
                      && relation.triggers().stream()
                          .flatMap(trigger -> schema.findRoutine(trigger.functionOid()).stream())
                          .noneMatch(
                              definition ->
                                  analyzer.analyzeTrigger(definition, table).writesTables())
                      && Invalidation.listPartitionColumns(table).stream()
                          .noneMatch(
                              column -> isAssignedByTrigger(relation, schema, column.name()));
              Table marked =
                  hasNotifyingTrigger(relation, schema)
                      ? table.withTrait(Table.Trait.NOTIFIES)
                      : table;
              return new WriteRulesBuilder(schema, analyzer)
                  .addRules(isRowLocal ? marked.withTrait(Table.Trait.ROW_LOCAL_TRIGGERS) : marked);
            })
        .toList();
  }

  private static boolean hasNotifyingTrigger(Relation relation, ShardSchema schema) {
    return relation.triggers().stream()
        .flatMap(trigger -> schema.findRoutine(trigger.functionOid()).stream())
        .anyMatch(definition -> TriggerNotifications.isCalledBy(definition.source()));
  }

  /** Tests whether a trigger of {@code relation} can set {@code column} of the row to be stored. */
  static boolean isAssignedByTrigger(Relation relation, ShardSchema schema, String column) {
    return relation.triggers().stream()
        .anyMatch(trigger -> findAssignments(trigger, schema).test(column));
  }

  static Predicate<String> findAssignments(Relation.Trigger trigger, ShardSchema schema) {
    if (!trigger.precedesInsert() && !trigger.precedesUpdate()) {
      return _ -> false;
    }
    return schema
        .findRoutine(trigger.functionOid())
        .<Predicate<String>>map(definition -> new RoutineBody(definition.source())::assignsColumn)
        .orElse(trigger.firstArgument()::equals);
  }

  private static void checkTrigger(
      Catalog catalog,
      Table table,
      Relation.Trigger trigger,
      ShardSchema schema,
      RoutineAnalyzer analyzer) {
    if (!trigger.isRowLevel()) {
      throw createError(
          table, trigger, "a statement can run in several parts", "Use FOR EACH ROW.");
    }
    if (trigger.firesOnReplica()) {
      throw createError(
          table,
          trigger,
          "it would fire in bucket moves",
          "Use ENABLE TRIGGER without ALWAYS or REPLICA.");
    }
    if (trigger.hasGuard() != (table.kind() == Table.Kind.REFERENCE)) {
      throw createError(
          table,
          trigger,
          "it was created for another placement",
          "Set the placement first, then use CREATE TRIGGER as a statement of its own.");
    }
    Predicate<String> isAssigned = findAssignments(trigger, schema);
    Stream<String> fixedColumns =
        table.kind() == Table.Kind.REFERENCE
            ? Stream.concat(
                table.findPrimaryKey().stream().flatMap(key -> key.getColumnNames().stream()),
                table.columns().stream()
                    .filter(column -> column.generation() == Column.Generation.IDENTITY_ALWAYS)
                    .map(Column::name))
            : Stream.of(table.shardKey(), table.routingId()).filter(Objects::nonNull);
    fixedColumns
        .filter(isAssigned)
        .findFirst()
        .ifPresent(
            column -> {
              throw createError(
                  table,
                  trigger,
                  "it can change column \"" + column + "\", which locates the row",
                  "Assign only other columns of NEW, and end with RETURN NEW, OLD or NULL.");
            });
    RoutineDefinition definition = schema.findRoutine(trigger.functionOid()).orElse(null);
    if (definition != null) {
      checkFunction(
          catalog,
          table,
          trigger,
          analyzer.analyzeTrigger(definition, table),
          TriggerNotifications.isCalledBy(definition.source()));
    } else if (!TSVECTOR_TRIGGERS.matcher(trigger.functionName()).matches()
        && !trigger.functionName().equals(SUPPRESSING_TRIGGER)) {
      throw createError(
          table, trigger, "its function cannot be analyzed", "Write the function in PL/pgSQL.");
    }
  }

  private static void checkFunction(
      Catalog catalog, Table table, Relation.Trigger trigger, Routine routine, boolean notifies) {
    Routine.Scope ownScope = table.isDistributed() ? Routine.Scope.BUCKET : Routine.Scope.HOME;
    if (routine.scope() != Routine.Scope.ANY_SHARD && routine.scope() != ownScope) {
      throw routine.createRefusal("in a trigger of table " + table.name());
    }
    // Such an action also runs on every copy, and on the rows of a bucket that is moving.
    boolean isRepeatable =
        table.kind() == Table.Kind.REFERENCE
            ? routine.scope() == Routine.Scope.ANY_SHARD && !routine.isVolatile()
            : !routine.writesTables() && !notifies;
    if (!isRepeatable && followsReferenceTable(catalog, table, new HashSet<>())) {
      throw createError(
          table,
          trigger,
          "a foreign key action from a reference table would fire it on several shards",
          "Remove ON DELETE and ON UPDATE from that foreign key, or let the trigger change only NEW.");
    }
  }

  private static boolean followsReferenceTable(
      Catalog catalog, Table table, Set<TableName> visited) {
    return visited.add(table.name())
        && table.foreignKeys().stream()
            .filter(ForeignKey::hasAction)
            .flatMap(key -> catalog.findTable(key.target()).stream())
            .anyMatch(
                target ->
                    target.kind() == Table.Kind.REFERENCE
                        || followsReferenceTable(catalog, target, visited));
  }

  private static SqlException createError(
      Table table, Relation.Trigger trigger, String reason, String hint) {
    return SqlException.unsupported(
        "trigger \"%s\" of table %s is not supported, because %s"
            .formatted(trigger.name(), table.name(), reason),
        hint);
  }
}

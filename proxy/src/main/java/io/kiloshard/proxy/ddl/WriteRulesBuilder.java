package io.kiloshard.proxy.ddl;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableAccess;
import io.kiloshard.core.catalog.WriteRules;
import io.kiloshard.sql.analysis.KeyColumns;
import io.kiloshard.sql.ddl.RoutineAnalyzer;
import io.kiloshard.sql.ddl.RoutineBody;
import io.kiloshard.sql.ddl.RoutineDefinition;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Token;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives the {@link WriteRules} of tables from a shard's schema. */
record WriteRulesBuilder(ShardSchema schema, RoutineAnalyzer analyzer) {
  private static final int BEFORE_BIT = 2;
  private static final Map<WriteRules.Event, Integer> EVENT_BITS =
      Map.of(WriteRules.Event.INSERT, 4, WriteRules.Event.DELETE, 8, WriteRules.Event.UPDATE, 16);

  /** Tests whether {@code table} has any feature that the rules describe. */
  static boolean needsRules(Table table) {
    return table.hasTrait(Table.Trait.TRIGGERS)
        || table.hasTrait(Table.Trait.PARTITION)
        || table.hasDeferrableConstraints()
        || !table.globalUniqueKeys().isEmpty();
  }

  Table addRules(Table table) {
    if (!needsRules(table)) {
      return table;
    }
    Relation relation = schema.findRelation(table.name()).orElseThrow();
    return table.withWriteRules(
        new WriteRules(
            schema.findRelation(relation.rootOid()).map(Relation::name).orElse(null),
            relation.triggers().stream().map(trigger -> describeTrigger(table, trigger)).toList(),
            relation.uniqueKeys().stream()
                .filter(key -> !key.isImmediate())
                .map(Relation.UniqueKey::name)
                .toList(),
            table.globalUniqueKeys().isEmpty() ? List.of() : listKeyChecks(table, relation)));
  }

  private WriteRules.Trigger describeTrigger(Table table, Relation.Trigger trigger) {
    Optional<RoutineDefinition> function = schema.findRoutine(trigger.functionOid());
    // The definition includes the WHEN condition, and the arguments of a built-in function.
    var body =
        new RoutineBody(
            function.map(RoutineDefinition::source).orElse("") + "\n;" + trigger.definition());
    return new WriteRules.Trigger(
        (trigger.type() & BEFORE_BIT) != 0,
        EVENT_BITS.keySet().stream()
            .filter(event -> (trigger.type() & requireNonNull(EVENT_BITS.get(event))) != 0)
            .collect(Collectors.toSet()),
        function
            .map(definition -> analyzer.analyzeTrigger(definition, table).access())
            .orElse(TableAccess.NONE),
        table.columns().stream()
            .map(Column::name)
            .filter(RoutineRules.findAssignments(trigger, schema))
            .toList(),
        Stream.of(table.shardKey(), table.routingId())
            .filter(Objects::nonNull)
            .anyMatch(
                key ->
                    body.readsField(key)
                        || function.isEmpty()
                            && trigger.definition().contains(SqlText.quoteLiteral(key))),
        Lexer.tokenize(trigger.definition()).stream().anyMatch(token -> token.is("referencing")),
        Lexer.tokenize(trigger.definition()).stream()
                .noneMatch(
                    token -> token.is("when") || token.is("referencing") || token.is("constraint"))
            && function
                .filter(definition -> analyzer.isRecomputation(definition, table))
                .isPresent(),
        isDeferrable(trigger) ? trigger.name() : null);
  }

  private static boolean isDeferrable(Relation.Trigger trigger) {
    List<Token> tokens = Lexer.tokenize(trigger.definition());
    return IntStream.range(1, tokens.size())
        .anyMatch(index -> tokens.get(index).is("deferrable") && !tokens.get(index - 1).is("not"));
  }

  private static List<WriteRules.Check> listKeyChecks(Table table, Relation relation) {
    return relation.checks().stream()
        .map(
            check ->
                new WriteRules.Check(
                    check.name(),
                    check.expression(),
                    relation.attributes().stream()
                        // The number 0 stands for the whole row.
                        .filter(
                            attribute ->
                                check.numbers().contains(attribute.number())
                                    || check.numbers().contains(0))
                        .map(attribute -> attribute.column().name())
                        .toList()))
        .filter(
            check ->
                check.columns().stream().anyMatch(name -> KeyColumns.dependsOnKey(table, name)))
        .sorted(Comparator.comparing(WriteRules.Check::name))
        .toList();
  }
}

package io.kiloshard.sql.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Routine;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Token;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lets a function ignore equally named tables of other schemas that it cannot use. The planner then
 * refuses only the statements whose search path selects such a table.
 */
final class SchemaExclusions {
  private final Catalog catalog;

  /** The schemas that a function can put on the search path, where the planner does not see it. */
  private final Set<String> settableSchemas = new HashSet<>();

  SchemaExclusions(Catalog catalog, List<RoutineDefinition> definitions) {
    this.catalog = catalog;
    for (RoutineDefinition definition : definitions) {
      settableSchemas.addAll(definition.userSchemas());
      settableSchemas.addAll(listWords(Objects.requireNonNullElse(definition.searchPath(), "")));
    }
  }

  /**
   * Returns the analysis for all schemas, unless only one that excludes some is usable.
   *
   * @param ownSchema the schema whose tables the function most likely means
   * @param analyzer analyzes {@code definition} without the given schemas
   */
  Routine analyzeRoutine(
      RoutineDefinition definition,
      String ownSchema,
      Predicate<Routine> isUsable,
      Function<Set<String>, Routine> analyzer) {
    Routine unrestricted = analyzer.apply(Set.of());
    if (isUsable.test(unrestricted) || definition.searchPath() != null) {
      return unrestricted;
    }
    List<TableName> relations =
        RoutineStatements.listRelations(catalog, listWords(definition.source()));
    Set<String> schemas = relations.stream().map(TableName::schema).collect(Collectors.toSet());
    String base =
        Stream.of(ownSchema, definition.schema())
            .filter(schemas::contains)
            .findFirst()
            .orElse("public");
    Predicate<String> isUsableBesideBase =
        schema -> {
          var others = new HashSet<>(schemas);
          others.removeAll(List.of(base, schema));
          return isUsable.test(analyzer.apply(others));
        };
    if (schemas.size() < 2 || !isUsableBesideBase.test(base)) {
      return unrestricted;
    }
    Set<String> excludedSchemas =
        relations.stream()
            .filter(name -> relations.contains(new TableName(base, name.name())))
            .map(TableName::schema)
            .distinct()
            .filter(schema -> !settableSchemas.contains(schema) && !isUsableBesideBase.test(schema))
            .collect(Collectors.toSet());
    Routine restricted = analyzer.apply(excludedSchemas);
    return isUsable.test(restricted) ? restricted : unrestricted;
  }

  private static Set<String> listWords(String text) {
    try {
      return Lexer.tokenize(text).stream().map(Token::value).collect(Collectors.toSet());
    } catch (SqlException invalidBody) {
      return Set.of();
    }
  }
}

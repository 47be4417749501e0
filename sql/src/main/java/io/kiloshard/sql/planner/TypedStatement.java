package io.kiloshard.sql.planner;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Description;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.plan.PlanningContext;
import io.kiloshard.sql.rewrite.ParameterCasts;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;

/**
 * A statement that a shard has described, which also proves that it is valid. Its parameters of
 * user-defined types have casts, since a shard that gets only a part of it could infer other types.
 */
record TypedStatement(Analysis analysis, Description description) {
  /** A description with the names of some of its types, by index. */
  record NamedTypes(Description description, Map<Integer, String> names) {}

  static TypedStatement describeStatement(StatementPlanner planner, ParsedStatement statement) {
    NamedTypes types =
        describeTypes(
            planner.getContext(),
            statement.getSql(),
            statement.getDeclaredTypes(),
            Description::parameterTypes);
    ParsedStatement typed =
        types.names.isEmpty()
            ? statement
            : planner.parseText(
                ParameterCasts.addCasts(statement.getSql(), types.names),
                statement.getDeclaredTypes());
    return new TypedStatement(typed.getAnalysis(), types.description);
  }

  /** The OIDs of user-defined types change if the home bucket moves between the two requests. */
  static NamedTypes describeTypes(
      PlanningContext context,
      String sql,
      int[] parameterTypes,
      Function<Description, int[]> selector) {
    Description description = context.describeStatement(sql, parameterTypes);
    while (true) {
      int[] oids = selector.apply(description);
      if (Arrays.stream(oids).noneMatch(TypeOids::isUserDefined)) {
        return new NamedTypes(description, Map.of());
      }
      Map<Integer, String> names = context.findTypeNames(oids);
      description = context.describeStatement(sql, parameterTypes);
      if (Arrays.equals(oids, selector.apply(description))) {
        return new NamedTypes(description, names);
      }
    }
  }

  int[] getParameterTypes() {
    return description.parameterTypes();
  }

  int countColumns() {
    return description.fields() == null ? 0 : description.fields().size();
  }
}

package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.KeyKind;
import io.kiloshard.sql.analysis.KeyValue;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.plan.IndexLookupNode;
import io.kiloshard.sql.plan.KeyListLookupNode;
import io.kiloshard.sql.plan.KeyValues;
import io.kiloshard.sql.plan.Plan;
import io.kiloshard.sql.plan.PlanNode;
import io.kiloshard.sql.rewrite.WhereClauses;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Insert;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Routes a statement through the claims of the global unique key by which it selects {@code
 * source}.
 */
record KeyLookupPlanner(
    StatementPlanner planner,
    Analysis analysis,
    Plan plain,
    Source source,
    Table table,
    GlobalUniqueKey key) {
  /**
   * Returns {@code plain} unless a global unique key restricts a table that nothing else routes.
   */
  static Plan addLookup(StatementPlanner planner, Analysis analysis, Plan plain) {
    Block root = analysis.root();
    if (root.getStatement() instanceof Insert
        || analysis.writes().stream().anyMatch(write -> !write.equals(root))) {
      return plain;
    }
    var candidates = new ArrayList<KeyLookupPlanner>();
    for (Source source : root.getSources()) {
      Table table = source.getTable();
      if (table != null
          && !source.isNullable()
          && !source.isInAliasedJoin()
          && source.getConstraint().equals(BucketConstraint.ALL)) {
        for (GlobalUniqueKey key : table.globalUniqueKeys()) {
          if (!key.lacksClaims()) {
            candidates.add(new KeyLookupPlanner(planner, analysis, plain, source, table, key));
          }
        }
      }
    }
    return Stream.concat(
            candidates.stream().map(KeyLookupPlanner::planOneKey),
            candidates.stream().map(KeyLookupPlanner::planKeyList))
        .filter(Objects::nonNull)
        .findFirst()
        .map(plain::withRoot)
        .orElse(plain);
  }

  private @Nullable PlanNode planOneKey() {
    KeyValues values = KeyMatcher.matchKey(table, key, this::findEqualValue);
    return values == null
        ? null
        : new IndexLookupNode(
            table,
            key,
            values,
            plain.description().parameterTypes(),
            analysis.root().getSelect() != null,
            analysis.root().hasTrait(Block.Trait.AGGREGATED),
            planRouted(" = $%d", table.getShardKeyColumn().typeOid()),
            plain.root());
  }

  private @Nullable PlanNode planKeyList() {
    for (Expression filter : source.getFilters()) {
      PlanNode node = filter instanceof Expression.Operation test ? planMembership(test) : null;
      if (node != null) {
        return node;
      }
    }
    return null;
  }

  private @Nullable PlanNode planMembership(Expression.Operation test) {
    boolean isList = test.operator() == Expression.Operator.IN_LIST;
    if (!isList && test.operator() != Expression.Operator.IN_ARRAY) {
      return null;
    }
    Expression tested = test.operands().getFirst();
    int[] partIndexes =
        IntStream.range(0, key.parts().size())
            .filter(index -> refersTo(tested, key.parts().get(index).column()))
            .toArray();
    KeyValues template =
        KeyMatcher.matchKey(
            table,
            key,
            (name, kind) ->
                refersTo(tested, name) ? new KeyValue.Constant(null) : findEqualValue(name, kind));
    if (partIndexes.length != 1 || template == null) {
      return null;
    }
    int partIndex = partIndexes[0];
    KeyKind kind = template.kinds().get(partIndex);
    List<Expression> elements =
        isList
            ? test.operands().subList(1, test.operands().size())
            : KeyValue.findArrayElements(test.operands().getLast(), kind);
    if (elements == null) {
      KeyValue array = KeyValue.extractArray(test.operands().getLast(), kind);
      return array == null
          ? null
          : createListNode(List.of(template.withValue(partIndex, array)), partIndex);
    }
    var keys = new ArrayList<KeyValues>();
    for (Expression element : elements) {
      KeyValue value = KeyValue.extractValue(element, kind);
      if (value == null) {
        return null;
      }
      keys.add(template.withValue(partIndex, value));
    }
    return createListNode(keys, KeyListLookupNode.NO_ARRAY);
  }

  private PlanNode createListNode(List<KeyValues> keys, int arrayPartIndex) {
    Block root = analysis.root();
    boolean isQuery = analysis.writes().isEmpty();
    return new KeyListLookupNode(
        table,
        key,
        keys,
        arrayPartIndex,
        plain.description().parameterTypes(),
        isQuery,
        Routing.analyzeRouting(analysis).access() != ShardStatement.Access.READ,
        root.getSources().size() == 1
            && (!isQuery
                || !root.hasTrait(Block.Trait.AGGREGATED)
                    && !root.hasTrait(Block.Trait.UNKNOWN_OUTPUTS)
                    && Stream.of(
                            root.getOutputTerms(), root.getSortTerms(), root.getDistinctTerms())
                        .flatMap(List::stream)
                        .allMatch(term -> term.column() != null)),
        planRouted(
            " = ANY ($%d)", requireNonNull(source.getShardKey().getKey()).kind().getArrayTypeOid()),
        plain.root());
  }

  /**
   * Plans the statement with {@code comparisonFormat} between the shard key and an added parameter.
   */
  private PlanNode planRouted(String comparisonFormat, int parameterType) {
    int[] clientTypes = plain.description().parameterTypes();
    int[] types = Arrays.copyOf(clientTypes, clientTypes.length + 1);
    types[clientTypes.length] = parameterType;
    String condition = source.getShardKey().getSql() + comparisonFormat.formatted(types.length);
    return planner
        .planStatement(WhereClauses.restrictStatement(analysis, source, condition), types)
        .root();
  }

  private @Nullable KeyValue findEqualValue(String columnName, KeyKind kind) {
    for (Expression filter : source.getFilters()) {
      if (filter instanceof Expression.Operation equality
          && (equality.operator() == Expression.Operator.EQUAL
              || equality.operator() == Expression.Operator.IN_LIST)
          && equality.operands().size() == 2) {
        for (List<Expression> operands :
            List.of(equality.operands(), equality.operands().reversed())) {
          KeyValue value = KeyValue.extractValue(operands.getLast(), kind);
          if (value != null && refersTo(operands.getFirst(), columnName)) {
            return value;
          }
        }
      }
    }
    return null;
  }

  private boolean refersTo(Expression expression, @Nullable String columnName) {
    SourceColumn column = source.getBlock().findColumn(expression);
    Column definition = column == null ? null : column.findDefinition();
    return definition != null && definition.name().equals(columnName);
  }
}

package io.kiloshard.sql.planner;

import static io.kiloshard.core.catalog.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.KeyKind;
import io.kiloshard.sql.analysis.KeyValue;
import io.kiloshard.sql.plan.ClaimFirstNode;
import io.kiloshard.sql.plan.ClaimKeysNode;
import io.kiloshard.sql.plan.KeyValues;
import io.kiloshard.sql.plan.PlanNode;
import io.kiloshard.sql.rewrite.InsertDefaults;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Span;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans a {@link ClaimFirstNode}. */
final class ClaimFirstPlanner {
  private ClaimFirstPlanner() {}

  /**
   * Returns {@code general} unless the statement inserts one row whose keys are literals or
   * parameters.
   */
  static PlanNode planInsert(StatementPlanner planner, Analysis analysis, ClaimKeysNode general) {
    Table table = general.table();
    if (!(general.statement() instanceof Insert insert)
        || !insert.getAssignments().isEmpty()
        // An INSERT that skips its row runs again, and so would its triggers.
        || insert.onConflict() != null && table.hasTrait(Table.Trait.TRIGGERS)
        || analysis.routineCalls().writesTables()
        || analysis.root().getSubtreeSources().size() > 1
        || requireNonNull(InsertDefaults.findValuesRows(insert)).size() > 1
        || general.keys().stream().anyMatch(GlobalUniqueKey::isAssignedImplicitly)) {
      return general;
    }
    KeyMatcher.ValueFinder finder = (name, kind) -> findCell(insert, name, kind);
    List<String> shardKeyName = List.of(table.getShardKeyColumn().name());
    KeyValues shardKey = KeyMatcher.matchColumns(table, shardKeyName, finder);
    List<KeyValues> keyValues =
        general.keys().stream()
            .map(key -> KeyMatcher.matchKey(table, key, finder))
            .filter(Objects::nonNull)
            .toList();
    if (shardKey == null || keyValues.size() < general.keys().size()) {
      return general;
    }
    List<String> columnNames =
        Stream.concat(
                shardKeyName.stream(),
                general.keys().stream().flatMap(key -> KeyMatcher.listColumnNames(key).stream()))
            .toList();
    int tokenNumber = general.parameterTypes().length + 1;
    int[] types = Arrays.copyOf(general.parameterTypes(), tokenNumber + columnNames.size() + 1);
    Arrays.fill(types, tokenNumber, types.length, TypeOids.TEXT);
    types[tokenNumber - 1] = TypeOids.INT8;
    types[types.length - 1] = TypeOids.INT8;
    String qualifier = analysis.root().getSources().getFirst().getQualifier();
    String sql =
        "%s%skiloshard.check_claim($%d, %s, $%d)"
            .formatted(
                analysis.sql().substring(0, insert.span().end()),
                insert.returning().isEmpty() ? " RETURNING " : ", ",
                tokenNumber,
                IntStream.range(0, columnNames.size())
                    .mapToObj(
                        index ->
                            "%s.%s::pg_catalog.text = $%d"
                                .formatted(
                                    qualifier,
                                    quoteIdentifier(columnNames.get(index)),
                                    tokenNumber + 1 + index))
                    .collect(joining(" AND ")),
                types.length);
    String lockingSql =
        addTokenLock(
            sql,
            insert,
            columnNames.get(1),
            keyValues.getFirst().kinds().getFirst(),
            "kiloshard.check_claim($%d, true, $%d)".formatted(tokenNumber, types.length));
    return new ClaimFirstNode(
        shardKey,
        keyValues,
        planner.planUnclaimedWrite(sql, types).root(),
        insert.onConflict() != null
            ? null
            : context -> new StatementPlanner(context).planUnclaimedWrite(lockingSql, types).root(),
        general);
  }

  /** Makes the cell of {@code columnName} evaluate {@code lockCall}, which is true or fails. */
  private static String addTokenLock(
      String sql, Insert insert, String columnName, KeyKind kind, String lockCall) {
    Span cell = listCells(insert).get(insert.columns().indexOf(columnName)).span();
    // Without another branch, a string literal would become text.
    String otherBranch =
        switch (kind) {
          case INTEGER, ID -> "NULL::pg_catalog.int8";
          case UUID -> "NULL::pg_catalog.uuid";
          case TEXT -> "NULL";
        };
    return "%s CASE WHEN %s THEN %s ELSE %s END %s"
        .formatted(
            sql.substring(0, cell.start()),
            lockCall,
            cell.getText(sql),
            otherBranch,
            sql.substring(cell.end()));
  }

  private static List<Expression> listCells(Insert insert) {
    return requireNonNull(InsertDefaults.findValuesRows(insert)).getFirst().cells();
  }

  private static @Nullable KeyValue findCell(Insert insert, String columnName, KeyKind kind) {
    int index = insert.columns().indexOf(columnName);
    List<Expression> cells = listCells(insert);
    return index < 0 || index >= cells.size()
        ? null
        : KeyValue.extractValue(cells.get(index), kind);
  }
}

package io.kiloshard.sql.planner;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.shard.SortKey;
import io.kiloshard.sql.plan.ExchangeNode;
import io.kiloshard.sql.plan.ExchangeStage;
import io.kiloshard.sql.plan.ExchangeStage.Distribution;
import io.kiloshard.sql.plan.LimitClause;
import io.kiloshard.sql.plan.ShardQuery;
import io.kiloshard.sql.planner.exchange.PartitionHash;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Records how the readers of each intermediate result need it, and turns the steps into the stages
 * of an exchange. A result is identified by the index of its first parameter.
 */
final class ExchangeGraph {
  /** A step that can replace another one, and omits rows without a match in {@code partner}. */
  record KeyFilter(Step step, Intermediate partner, long maxPartnerBytes) {}

  private final PlanBuilder builder;
  private final Map<Integer, List<PartitionHash.Key>> partitionKeys = new HashMap<>();
  private final Map<Integer, UnaryOperator<String>> restrictions = new HashMap<>();
  private final Map<Integer, KeyFilter> keyFilters = new HashMap<>();

  ExchangeGraph(PlanBuilder builder) {
    this.builder = builder;
  }

  /** Without {@code keys}, the rows are spread evenly. */
  void setPartitionKeys(Intermediate rows, List<PartitionHash.Key> keys) {
    if (partitionKeys.put(rows.firstParameterIndex(), keys) != null) {
      throw new IllegalStateException("an intermediate result has two partitionings");
    }
  }

  /** {@code restriction} maps the step's query to one without some rows that no reader needs. */
  void setRestriction(Intermediate rows, UnaryOperator<String> restriction) {
    restrictions.put(rows.firstParameterIndex(), restriction);
  }

  /** The filter's partner must precede the step of {@code rows}. */
  void setKeyFilter(Intermediate rows, KeyFilter filter) {
    keyFilters.put(rows.firstParameterIndex(), filter);
  }

  boolean hasKeyFilter(Intermediate rows) {
    return keyFilters.containsKey(rows.firstParameterIndex());
  }

  ExchangeNode createNode(DistributedPlan plan) {
    List<Intermediate> intermediates = listUsedResults(plan);
    var stages = new ArrayList<ExchangeStage>();
    for (Intermediate rows : intermediates) {
      stages.add(createStage(rows, intermediates));
    }
    Step last = plan.lastStep();
    List<SortKey> sortKeys = last.merge() == null ? List.of() : last.merge().sortKeys();
    stages.add(
        new ExchangeStage(
            createVariant(last, sql -> sql + formatOrderBy(sortKeys), intermediates),
            null,
            findRange(last),
            Distribution.RESULT,
            builder.describeColumns(last),
            plan.parameterTypes().length,
            rescansInputs(last)));
    return new ExchangeNode(stages, sortKeys);
  }

  /** The planner adds a table's step before it knows whether the final text reads it. */
  private List<Intermediate> listUsedResults(DistributedPlan plan) {
    var used = new BitSet();
    used.or(Objects.requireNonNull(plan.lastStep().query().usedParameters()));
    var results = new ArrayList<Intermediate>();
    for (Intermediate rows : plan.intermediates().reversed()) {
      if (used.get(rows.firstParameterIndex())) {
        results.add(rows);
        used.or(Objects.requireNonNull(rows.step().query().usedParameters()));
        KeyFilter filter = keyFilters.get(rows.firstParameterIndex());
        if (filter != null) {
          used.set(filter.partner().firstParameterIndex());
        }
      }
    }
    return results.reversed();
  }

  private ExchangeStage createStage(Intermediate rows, List<Intermediate> intermediates) {
    int id = rows.firstParameterIndex();
    List<PartitionHash.Key> keys = partitionKeys.get(id);
    KeyFilter filter = keyFilters.get(id);
    return new ExchangeStage(
        createVariant(rows.step(), sql -> formatOutput(sql, rows), intermediates),
        filter == null
            ? null
            : new ExchangeStage.KeyFilter(
                createVariant(filter.step(), sql -> formatOutput(sql, rows), intermediates),
                intermediates.stream()
                    .map(Intermediate::firstParameterIndex)
                    .toList()
                    .indexOf(filter.partner().firstParameterIndex()),
                filter.maxPartnerBytes()),
        findRange(rows.step()),
        keys == null
            ? Distribution.SINGLE
            : keys.isEmpty() ? Distribution.ROUND_ROBIN : Distribution.HASH,
        rows.columns(),
        id,
        rescansInputs(rows.step()));
  }

  private String formatOutput(String stepSql, Intermediate rows) {
    int id = rows.firstParameterIndex();
    String sql = restrictions.getOrDefault(id, UnaryOperator.identity()).apply(stepSql);
    List<PartitionHash.Key> keys = partitionKeys.getOrDefault(id, List.of());
    List<String> names = listNames(rows.columns());
    return keys.isEmpty()
        ? sql
        : "SELECT *, %s FROM (%s) q(%s)"
            .formatted(PartitionHash.formatPartition(keys, names), sql, String.join(", ", names));
  }

  /** Returns the names c1, c2 and so on, one for each of {@code columns}. */
  static List<String> listNames(List<?> columns) {
    return IntStream.rangeClosed(1, columns.size()).mapToObj(number -> "c" + number).toList();
  }

  private ExchangeStage.Variant createVariant(
      Step step, UnaryOperator<String> rewrite, List<Intermediate> intermediates) {
    ShardQuery query = builder.rewriteQuery(step.query(), rewrite);
    BitSet used = Objects.requireNonNull(query.usedParameters());
    var inputs = new ArrayList<ExchangeStage.Input>();
    for (int index = 0; index < intermediates.size(); index++) {
      int id = intermediates.get(index).firstParameterIndex();
      if (used.get(id)) {
        inputs.add(
            new ExchangeStage.Input(
                index,
                step.partitioning() == null
                    ? ExchangeStage.Share.ALL
                    : step.partitioning().shares().getOrDefault(id, ExchangeStage.Share.ALL)));
      }
    }
    return new ExchangeStage.Variant(query, inputs);
  }

  private static LimitClause findRange(Step step) {
    return step.merge() == null ? LimitClause.ALL : step.merge().range();
  }

  private static boolean rescansInputs(Step step) {
    return step.partitioning() != null && step.partitioning().rescansInputs();
  }

  private static String formatOrderBy(List<SortKey> sortKeys) {
    return sortKeys.isEmpty()
        ? ""
        : sortKeys.stream()
            .map(
                key ->
                    (key.columnIndex() + 1)
                        + (key.descending() ? " DESC" : "")
                        + (key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST"))
            .collect(joining(", ", " ORDER BY ", ""));
  }
}

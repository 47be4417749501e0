package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.SortKey;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.EffectAnalyzer;
import io.kiloshard.sql.analysis.Functions;
import io.kiloshard.sql.analysis.ObjectIdentifiers;
import io.kiloshard.sql.plan.Binding;
import io.kiloshard.sql.plan.LimitClause;
import io.kiloshard.sql.plan.ResultColumn;
import io.kiloshard.sql.plan.ShardQuery;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.SortItem;
import io.kiloshard.sql.syntax.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates the steps of one plan and numbers the parameters that carry results between them. */
final class PlanBuilder {
  /** The protocol allows 65,535, of which the bucket filter and paging take a few. */
  private static final int MAX_PARAMETER_COUNT = 65_500;

  private final ColumnDescriber describer;
  private final List<Intermediate> intermediates = new ArrayList<>();
  private final @Nullable WriteScope writeScope;
  private final EffectAnalyzer effects;
  private final boolean mayWriteHome;
  private int[] parameterTypes;
  private boolean usesExchange;

  PlanBuilder(
      int[] clientParameterTypes,
      ColumnDescriber describer,
      @Nullable WriteScope writeScope,
      EffectAnalyzer effects,
      boolean mayWriteHome) {
    this.effects = effects;
    this.mayWriteHome = mayWriteHome;
    this.writeScope = writeScope;
    this.parameterTypes = clientParameterTypes;
    this.describer = describer;
  }

  void useExchange() {
    usesExchange = true;
  }

  int[] getParameterTypes() {
    return parameterTypes;
  }

  Step createStep(
      String sql, @Nullable String filteredSql, BucketConstraint buckets, Access access) {
    boolean writesHome =
        mayWriteHome
            && Lexer.tokenize(sql).stream()
                .anyMatch(
                    token -> token.isIdentifier() && Functions.isHomeWriterName(token.value()));
    if (writesHome && filteredSql != null) {
      throw SqlException.unsupported(
          "sequence, advisory lock and transaction ID functions are not supported in a clause that several shards evaluate",
          "Call the function in the select list, in the SET list of a table with a primary key, or in a separate statement.");
    }
    return new Step(
        ShardQuery.createQuery(
            sql,
            filteredSql,
            parameterTypes,
            writesHome ? BucketConstraint.HOME : buckets,
            writesHome ? Access.WRITE : access,
            writeScope,
            effects),
        null,
        false,
        null);
  }

  /** Returns {@code query} with {@code rewrite} applied to each of its texts. */
  ShardQuery rewriteQuery(ShardQuery query, UnaryOperator<String> rewrite) {
    ShardStatement statement = query.statement();
    String filteredSql = statement.filteredSql();
    return ShardQuery.createQuery(
        rewrite.apply(statement.sql()),
        filteredSql == null ? null : rewrite.apply(filteredSql),
        query.parameterTypes(),
        query.buckets(),
        statement.access(),
        writeScope,
        effects);
  }

  List<ResultColumn> describeColumns(Step step) {
    List<ResultColumn> columns = describer.describeColumns(step.statement());
    return step.merge() == null ? columns : columns.subList(0, step.merge().visibleColumnCount());
  }

  /**
   * Returns {@code scatter} merged by its last columns, one for each entry of {@code orderBy}, or
   * null if the proxy cannot compare them. The columns of {@code lockCandidates} follow those.
   */
  @Nullable Step mergeRows(
      Step scatter,
      List<SortItem> orderBy,
      LimitClause range,
      String locking,
      @Nullable Intermediate lockCandidates) {
    List<ResultColumn> columns = describeColumns(scatter);
    int keyCount = lockCandidates == null ? 0 : lockCandidates.columns().size();
    int visibleCount = columns.size() - orderBy.size() - keyCount;
    var sortColumns = new ArrayList<SortKey>();
    for (SortItem item : orderBy) {
      ResultColumn column = columns.get(visibleCount + sortColumns.size());
      if (item.usesOperator() || !column.isComparable()) {
        return null;
      }
      sortColumns.add(
          new SortKey(
              visibleCount + sortColumns.size(),
              column.typeOid(),
              item.descending(),
              item.nullsFirst()));
    }
    return addWaitPolicy(scatter, locking)
        .withMerge(new Merge(visibleCount, sortColumns, range, locking, lockCandidates, false));
  }

  /** The proxy appends {@code locking} to the step's text, so its effects lack that clause. */
  private Step addWaitPolicy(Step scatter, String locking) {
    if (!EffectAnalyzer.observesLocks(
        Lexer.tokenize(locking).stream().map(Token::value).toList())) {
      return scatter;
    }
    ShardQuery query = scatter.query();
    ShardStatement statement = query.statement();
    return new Step(
        new ShardQuery(
            effects.addLateralSql(
                statement.withEffects(statement.effects().withFlags(Effects.Flag.OBSERVES_LOCKS))),
            query.buckets(),
            query.parameterTypes(),
            query.usedParameters(),
            query.singleUseParameters()),
        scatter.merge(),
        scatter.isLookup(),
        scatter.partitioning());
  }

  Step concatenateRows(Step scatter) {
    return concatenateRows(scatter, "");
  }

  Step concatenateRows(Step scatter, String locking) {
    return requireNonNull(mergeRows(scatter, List.of(), LimitClause.ALL, locking, null));
  }

  /** Appends {@code step} to the plan and makes its result available to later steps. */
  Intermediate addIntermediate(Binding.Role role, Step step) {
    Intermediate intermediate = allocateParameters(role, step);
    intermediates.add(intermediate);
    return intermediate;
  }

  /** Numbers the parameters that carry the result of {@code step}, without scheduling the step. */
  Intermediate allocateParameters(Binding.Role role, Step step) {
    List<ResultColumn> columns = describeColumns(step);
    checkTransferable(columns);
    if (parameterTypes.length + columns.size() > MAX_PARAMETER_COUNT) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "statement needs more than "
              + MAX_PARAMETER_COUNT
              + " parameters and intermediate columns");
    }
    var intermediate =
        new Intermediate(role, step, columns, parameterTypes.length, null, usesExchange);
    parameterTypes =
        IntStream.concat(
                IntStream.of(parameterTypes), columns.stream().mapToInt(ResultColumn::getArrayType))
            .toArray();
    return intermediate;
  }

  static boolean isTransferable(List<ResultColumn> columns) {
    return columns.stream().noneMatch(column -> column.typeName().matches("record(\\[])?"));
  }

  static void checkTransferable(List<ResultColumn> columns) {
    if (!isTransferable(columns)) {
      throw SqlException.unsupported(
          "an anonymous row value cannot be passed between shards",
          "Select, group and sort by the row's fields as separate columns.");
    }
  }

  /** Refuses a scatter that reads OIDs from an earlier step, which ran on another shard. */
  void checkNoOidInput(String scatterSql) {
    for (Intermediate rows : intermediates) {
      if (rows.columns().stream()
              .anyMatch(column -> column.typeName().matches("oid(vector)?(\\[])?"))
          && scatterSql.contains(rows.formatRelation())) {
        throw ObjectIdentifiers.createError();
      }
    }
  }

  /** Sets the combiner of the intermediate result that was added last. */
  void setCombiner(String sql) {
    Intermediate last = intermediates.removeLast();
    Step combiner = createStep(sql, null, BucketConstraint.NONE, Access.READ);
    intermediates.add(last.withCombiner(combiner));
  }

  /** Lets the intermediate result that was added last drop duplicates from different shards. */
  void setDistinctCombiner() {
    setCombiner("SELECT DISTINCT * FROM " + intermediates.getLast().formatRelation());
  }

  DistributedPlan buildPlan(Step lastStep, DistributedPlan.@Nullable Prefix prefix) {
    return new DistributedPlan(List.copyOf(intermediates), lastStep, parameterTypes, prefix);
  }
}

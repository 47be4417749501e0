package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Analysis.Feature;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Block.Trait;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.EffectAnalyzer;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.analysis.WriteReach;
import io.kiloshard.sql.plan.AlternativesNode;
import io.kiloshard.sql.plan.AtomicNode;
import io.kiloshard.sql.plan.CacheablePage;
import io.kiloshard.sql.plan.ChooseExchangeNode;
import io.kiloshard.sql.plan.Invalidation;
import io.kiloshard.sql.plan.LimitClause;
import io.kiloshard.sql.plan.LimitNode;
import io.kiloshard.sql.plan.PartitionFilter;
import io.kiloshard.sql.plan.PlanNode;
import io.kiloshard.sql.plan.PlanningContext;
import io.kiloshard.sql.plan.PrunePageNode;
import io.kiloshard.sql.plan.ResultColumn;
import io.kiloshard.sql.plan.RetryInPlaceNode;
import io.kiloshard.sql.plan.ShardQuery;
import io.kiloshard.sql.planner.TableFetcher.Selectivity;
import io.kiloshard.sql.rewrite.ViewExpander;
import io.kiloshard.sql.rewrite.WhereClauses;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans a SELECT, UPDATE or DELETE that needs more than one bucket. */
final class DistributedPlanner {
  private static final String SINGLE_KEY_HINT =
      "Restrict every sharded table to one shard key value, or split the statement.";

  private static final int MAX_JOIN_GROUP_COUNT = 32;

  private final Analysis analysis;
  private final Block root;
  private final Description description;
  private final PlanningContext context;
  private final ColumnDescriber describer;

  private DistributedPlanner(Analysis analysis, Description description, PlanningContext context) {
    this.analysis = analysis;
    this.context = context;
    this.root = analysis.root();
    this.description = description;
    var described = new HashMap<ShardStatement, List<ResultColumn>>();
    this.describer = query -> described.computeIfAbsent(query, _ -> describeStep(query));
  }

  /** The shard's {@code description} of the statement also proves that it is valid. */
  static PlanNode planStatement(
      Analysis original, Description description, PlanningContext context) {
    var splicer = new Splicer(original.sql());
    ViewExpander.removeColumnSchemas(
        splicer, original, source -> source.getTable() == null ? null : source.getTable().name());

    String sql = splicer.renderSpan(new Span(0, original.sql().length()));
    Analysis analysis =
        sql.equals(original.sql())
            ? original
            : new StatementPlanner(context)
                .parseText(sql, description.parameterTypes())
                .getAnalysis();
    PlanNode root = planSteps(analysis, description, context);
    return root instanceof LimitNode page
        ? prunePage(analysis, description, context, page)
        : RecursiveLookupPlanner.addLookup(analysis, description.parameterTypes(), context, root);
  }

  /** Pruning pays only if a shard does more for a row of the page than read it. */
  private static PlanNode prunePage(
      Analysis analysis, Description description, PlanningContext context, LimitNode page) {
    Block root = analysis.root();
    PageDriver candidate = PageDriver.findDriver(analysis);
    PageDriver driver = candidate == null ? null : candidate.keepComparableKeys();
    if (driver == null
        || driver.sortColumns().isEmpty()
        || root.getSubtreeSources().stream().filter(Source::isDistributed).count() == 1
            && !root.hasTrait(Trait.AGGREGATED)
        || TableFetcher.estimateSelectivity(driver.source()) != Selectivity.EQUALITY) {
      return page;
    }
    Table table = requireNonNull(driver.source().getTable());
    int[] clientTypes = description.parameterTypes();
    int[] types =
        IntStream.concat(
                IntStream.of(clientTypes),
                IntStream.range(0, driver.sortColumns().size()).map(driver::getSortType))
            .toArray();
    Analysis bounded =
        new StatementPlanner(context)
            .parseText(
                WhereClauses.restrictStatement(
                    analysis, driver.source(), driver.formatBound(clientTypes.length)),
                types)
            .getAnalysis();
    List<String> columns =
        Stream.concat(
                driver.sortColumns().stream().map(SourceColumn::getSql),
                Stream.of(driver.source().getShardKey().getSql()))
            .toList();
    return new PrunePageNode(
        table,
        driver.planPrefix(context, columns, clientTypes),
        driver.sortColumns().size(),
        (LimitNode) planSteps(bounded, new Description(types, description.fields()), context),
        page);
  }

  private static PlanNode planSteps(
      Analysis analysis, Description description, PlanningContext context) {
    var planner = new DistributedPlanner(analysis, description, context);
    planner.checkSupported();
    List<DistributedPlan> plans =
        ColocatedWrites.isApplicable(analysis)
            ? List.of(planner.planColocatedWrites())
            : analysis.root().getStatement() instanceof Query
                ? planner.planAlternatives()
                : List.of(planner.planModification());
    CacheablePage page = CacheablePagePlanner.planPage(analysis, description.parameterTypes());
    BitSet singleUseParameters = PlanLowering.findSingleUseParameters(analysis);
    PartitionFilter partition = CacheablePagePlanner.findPartitionFilter(analysis);
    boolean allowsExchange = allowsExchange(analysis);
    List<PlanNode> trees =
        plans.stream()
            .map(
                plan ->
                    new PlanLowering(plan.parameterTypes(), singleUseParameters, partition, context)
                        .createTree(allowsExchange ? plan.withoutCombiners() : plan, page))
            .toList();
    PlanNode root = trees.size() == 1 ? trees.getFirst() : new AlternativesNode(trees);
    if (needsTransaction(plans.getFirst())) {
      return new AtomicNode(root);
    }
    return plans.getFirst().intermediates().isEmpty()
            || Routing.analyzeRouting(analysis).access() != Access.READ
        ? root
        : new RetryInPlaceNode(
            allowsExchange ? addExchange(analysis, description, plans.getFirst(), root) : root,
            retryContext ->
                new DistributedPlanner(analysis, description, retryContext).planInPlace(),
            hasSubqueries(analysis.root()));
  }

  /** OIDs and the state of the home shard have a meaning only in the step that reads them. */
  private static boolean allowsExchange(Analysis analysis) {
    return Routing.analyzeRouting(analysis).access() == Access.READ
        && !analysis.hasFeature(Feature.PREFERS_HOME)
        && analysis.root().getSubtreeSources().stream()
            .noneMatch(source -> source.isHome() && source.getTable() == null);
  }

  private static PlanNode addExchange(
      Analysis analysis, Description description, DistributedPlan plan, PlanNode root) {
    int clientParameterCount = description.parameterTypes().length;
    List<ShardQuery> probes =
        plan.intermediates().stream()
            .map(Intermediate::step)
            .filter(
                step ->
                    plan.prefix() == null
                        && step.query().buckets().equals(BucketConstraint.ALL)
                        && step.merge() != null
                        && !step.merge().range().hasLimit())
            .map(Step::query)
            .filter(
                query -> requireNonNull(query.usedParameters()).length() <= clientParameterCount)
            .toList();
    return new ChooseExchangeNode(
        root,
        probes,
        (context, costs) ->
            new DistributedPlanner(analysis, description, context).planExchange(costs, 0));
  }

  /** {@code groupCount} derived tables have been added to the client's statement so far. */
  private PlanNode planExchange(ChooseExchangeNode.Costs costs, int groupCount) {
    QueryPlanner planner = createPlanner(true);
    planner.useExchange(costs);
    String groupedSql =
        groupCount < MAX_JOIN_GROUP_COUNT
            ? JoinGrouper.groupSources(planner, root, "kiloshard_join_" + (groupCount + 1))
            : null;
    if (groupedSql != null) {
      Analysis grouped =
          new StatementPlanner(context)
              .parseText(groupedSql, description.parameterTypes())
              .getAnalysis();
      return new DistributedPlanner(grouped, description, context)
          .planExchange(costs, groupCount + 1);
    }
    return planner.getExchange().createNode(finishQuery(planner, planner.planQuery(root), null));
  }

  private static boolean hasSubqueries(Block block) {
    return !block.getNestedBlocks().isEmpty()
        || block.getSources().stream().anyMatch(source -> source.getSubquery() != null);
  }

  private PlanNode planInPlace() {
    QueryPlanner planner = createPlanner(false);
    planner.keepSubqueriesInPlace();
    DistributedPlan plan = finishQuery(planner, planner.planOnOneShard(root), null);
    return new PlanLowering(plan.parameterTypes(), new BitSet(), null, context)
        .createTree(plan, null);
  }

  private static boolean needsTransaction(DistributedPlan plan) {
    Merge merge = plan.lastStep().merge();
    return (merge != null
            && (merge.lockCandidates() != null
                || !merge.locking().isEmpty() && !plan.intermediates().isEmpty()))
        || plan.intermediates().stream()
            .anyMatch(rows -> rows.step().statement().access() != Access.READ);
  }

  private void checkSupported() {
    analysis.routineCalls().checkDistributable(root);
    if (analysis.writes().stream().anyMatch(write -> write != root)
        && !ColocatedWrites.isApplicable(analysis)) {
      throw SqlException.unsupported(
          "a write inside WITH is not supported across shards", SINGLE_KEY_HINT);
    }

    analysis.writes().stream()
        .filter(write -> write.findWrittenTable() != null)
        .forEach(write -> WriteReach.checkTransitionTables(analysis.catalog(), write));
    if (root.getSubtreeSources().stream().anyMatch(this::hasFixedSampleSize)) {
      throw SqlException.unsupported(
          "TABLESAMPLE system_rows is not supported across shards",
          "Use TABLESAMPLE SYSTEM with a percentage and a LIMIT.");
    }
    if (analysis.hasFeature(Feature.SHARD_LOCAL_VALUE)) {
      throw SqlException.unsupported(
          "ctid, tableoid and functions of one server are not supported across shards",
          "Identify rows by their primary key.");
    }
    if (analysis.hasFeature(Feature.AMBIGUOUS_NAMES)) {
      throw SqlException.unsupported(
          "an unqualified column in a subquery over a function or system relation is not supported across shards",
          "Qualify the subquery's columns with their table's name.");
    }
  }

  private boolean hasFixedSampleSize(Source source) {
    return source.isDistributed()
        && source.getItem() instanceof FromItem.TableReference table
        && table.isSampled()
        && Lexer.tokenize(table.span().getText(analysis.sql())).stream()
            .anyMatch(token -> token.value().equals("system_rows"));
  }

  private DistributedPlan planColocatedWrites() {
    PlanBuilder builder = createPlanner(true).getBuilder();
    return builder.buildPlan(ColocatedWrites.createStep(analysis, builder), null);
  }

  private DistributedPlan planModification() {
    QueryPlanner planner = createPlanner(true);
    PlanBuilder builder = planner.getBuilder();
    Source target = root.getSources().getFirst();
    Step step =
        target.isDistributed()
            ? planner.createScatter(
                new Anchor(List.of(target)), Access.WRITE, writer -> writer.renderBlock(root))
            : builder.createStep(
                new StepWriter(planner, Anchor.NONE, 0).renderBlock(root),
                null,
                BucketConstraint.HOME,
                Access.WRITE);
    // A correlated subquery runs inside the step, which takes locks anyway.
    if (target.isDistributed()) {
      analysis.lockingBlocks().stream()
          .filter(block -> block.hasTrait(Trait.CORRELATED))
          .forEach(block -> planner.recordLocks(block, new Anchor(List.of(target))));
    }
    planner.checkLocks();
    return builder.buildPlan(step, null);
  }

  /** Returns equivalent plans, the most promising first. */
  private List<DistributedPlan> planAlternatives() {
    var plans = new ArrayList<DistributedPlan>();
    QueryPlanner broadcasting = createPlanner(true);
    plans.add(finishQuery(broadcasting, broadcasting.planQuery(root), null));
    if (!broadcasting.getFetcher().hasFetchedTables()) {
      return plans;
    }
    // Gathering narrows a fetched table to its partner's keys, which an implied equality has done.
    boolean prefersGathering =
        !root.getSubtreeSources().stream()
                .filter(broadcasting.getFetcher()::isFetched)
                .allMatch(Source::hasImpliedEquality)
            && root.getSubtreeSources().stream()
                .filter(
                    source ->
                        source.isDistributed() && !broadcasting.getFetcher().isFetched(source))
                .anyMatch(DistributedPlanner::isSelective);
    QueryPlanner gathering = createPlanner(false);
    addAlternative(
        plans,
        prefersGathering ? 0 : 1,
        () -> finishQuery(gathering, gathering.planQuery(root), null));
    // Each longer prefix would group a subquery's whole table again.
    boolean groupsInSubquery =
        root.getNestedBlocks().stream()
            .map(Block.Nested::block)
            .anyMatch(
                block -> !block.hasTrait(Trait.CORRELATED) && !block.getGroupings().isEmpty());
    addAlternative(plans, groupsInSubquery ? plans.size() : 0, this::planPrefixLookup);
    return plans;
  }

  private static List<List<Object>> listStatements(DistributedPlan plan) {
    return plan.intermediates().stream()
        .map(rows -> List.of(rows.role(), (Object) rows.step().statement()))
        .toList();
  }

  private static boolean isSelective(Source source) {
    return TableFetcher.estimateSelectivity(source).compareTo(Selectivity.EQUALITY) >= 0;
  }

  /** One valid plan exists, so an alternative that is refused is only left out. */
  private static void addAlternative(
      List<DistributedPlan> plans, int index, Supplier<@Nullable DistributedPlan> alternative) {
    try {
      DistributedPlan plan = alternative.get();
      if (plan != null
          && plans.stream()
              .noneMatch(other -> listStatements(other).equals(listStatements(plan)))) {
        plans.add(index, plan);
      }
    } catch (SqlException error) {
      if (!error.hasSqlState(SqlState.FEATURE_NOT_SUPPORTED)) {
        throw error;
      }
    }
  }

  /**
   * Plans a page that one table orders. Joining a prefix of that table yields a prefix of the
   * result, so the other tables are needed only for the keys in it.
   */
  private @Nullable DistributedPlan planPrefixLookup() {
    int[] types = description.parameterTypes();
    LimitClause range = LimitClause.extractRange((Query) root.getStatement(), types);
    PageDriver driver = PageDriver.findDriver(analysis);
    if (range == null
        || driver == null
        || !driver.determinesOrder()
        || root.hasTrait(Trait.UNKNOWN_OUTPUTS)) {
      return null;
    }
    QueryPlanner planner = createPlanner(false);
    planner.getFetcher().fetchPrefix(driver.source());
    return finishQuery(
        planner,
        planner.planOnOneShard(root),
        new DistributedPlan.Prefix(
            driver.planPrefix(context, TableFetcher.listColumns(driver.source()), types), range));
  }

  private DistributedPlan finishQuery(
      QueryPlanner planner, Step step, DistributedPlan.@Nullable Prefix prefix) {
    DistributedPlan plan = planner.getBuilder().buildPlan(step, prefix);
    planner.checkLocks();
    checkDomainsUnused(plan);
    List<Integer> actualTypes =
        planner.getBuilder().describeColumns(step).stream().map(ResultColumn::typeOid).toList();
    List<Integer> expectedTypes =
        requireNonNull(description.fields()).stream().map(Description.Field::typeOid).toList();
    if (!maskUserTypes(actualTypes).equals(maskUserTypes(expectedTypes))) {
      throw SqlException.unsupported(
          "the result columns of this query cannot be reproduced across shards",
          "List the columns instead of a star, and qualify those of JOIN USING.");
    }
    return plan;
  }

  /** An intermediate result has the base type of each domain. */
  private void checkDomainsUnused(DistributedPlan plan) {
    if (analysis.hasFeature(Feature.INSPECTS_TYPES)
        && !plan.intermediates().isEmpty()
        && root.getSubtreeSources().stream()
            .flatMap(source -> source.getReferencedColumns().stream())
            .map(SourceColumn::findDefinition)
            .anyMatch(column -> column != null && TypeOids.isUserDefined(column.typeOid()))) {
      throw SqlException.unsupported(
          "pg_typeof is not supported together with values of user-defined types that move between shards",
          SINGLE_KEY_HINT);
    }
  }

  private static List<Integer> maskUserTypes(List<Integer> typeOids) {
    return typeOids.stream()
        .map(oid -> TypeOids.isUserDefined(oid) ? TypeOids.UNSPECIFIED : oid)
        .toList();
  }

  private QueryPlanner createPlanner(boolean broadcastsTables) {
    return new QueryPlanner(
        analysis,
        new PlanBuilder(
            description.parameterTypes(),
            describer,
            Invalidation.findTableScope(analysis),
            new EffectAnalyzer(analysis),
            analysis.hasFeature(Feature.WRITES_HOME)),
        broadcastsTables);
  }

  /** The client's statement is valid, so a step that a shard rejects is a limit of the planner. */
  private List<ResultColumn> describeStep(ShardStatement query) {
    try {
      return context.describeColumns(query);
    } catch (SqlException error) {
      if (!error.getSqlState().startsWith("42")
          || error.hasSqlState(SqlState.INSUFFICIENT_PRIVILEGE)) {
        throw error;
      }
      throw SqlException.unsupported(
          "this query cannot be divided between shards: " + error.getMessage(), SINGLE_KEY_HINT);
    }
  }
}

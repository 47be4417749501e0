package io.kiloshard.proxy.engine;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.sql.plan.AlternativesNode;
import io.kiloshard.sql.plan.AtomicNode;
import io.kiloshard.sql.plan.BindActivityNode;
import io.kiloshard.sql.plan.BindLiteralsNode;
import io.kiloshard.sql.plan.BindStreamNode;
import io.kiloshard.sql.plan.BindValueNode;
import io.kiloshard.sql.plan.Binding;
import io.kiloshard.sql.plan.CheckReferenceCopiesNode;
import io.kiloshard.sql.plan.CheckRefreshNode;
import io.kiloshard.sql.plan.CheckTimeTextNode;
import io.kiloshard.sql.plan.CheckViewsNode;
import io.kiloshard.sql.plan.ChooseExchangeNode;
import io.kiloshard.sql.plan.ChooseKeysetNode;
import io.kiloshard.sql.plan.ChooseRouteNode;
import io.kiloshard.sql.plan.DeferWritesNode;
import io.kiloshard.sql.plan.ExchangeNode;
import io.kiloshard.sql.plan.ExplainNode;
import io.kiloshard.sql.plan.InsertSelectNode;
import io.kiloshard.sql.plan.InsertValuesNode;
import io.kiloshard.sql.plan.LimitClause;
import io.kiloshard.sql.plan.LimitNode;
import io.kiloshard.sql.plan.LocateRowsNode;
import io.kiloshard.sql.plan.LockReferenceRowsNode;
import io.kiloshard.sql.plan.LockReferenceTablesNode;
import io.kiloshard.sql.plan.LockRowsNode;
import io.kiloshard.sql.plan.LookupJoinNode;
import io.kiloshard.sql.plan.MergeNode;
import io.kiloshard.sql.plan.ModifyNode;
import io.kiloshard.sql.plan.ModifyReferenceNode;
import io.kiloshard.sql.plan.Plan;
import io.kiloshard.sql.plan.PlanNode;
import io.kiloshard.sql.plan.PrunePageNode;
import io.kiloshard.sql.plan.RecursiveLookupNode;
import io.kiloshard.sql.plan.ResolveTimesNode;
import io.kiloshard.sql.plan.RetryInPlaceNode;
import io.kiloshard.sql.plan.RouteNode;
import io.kiloshard.sql.plan.RowSourceNode;
import io.kiloshard.sql.plan.SelectParametersNode;
import io.kiloshard.sql.plan.SeparateStepsNode;
import io.kiloshard.sql.plan.SumShardsNode;
import io.kiloshard.sql.plan.TranslateErrorNode;
import io.kiloshard.sql.plan.UniqueKeyNode;
import io.kiloshard.sql.plan.WithNode;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates the operator of each node of a plan. */
final class PlanCompiler {
  private final QueryEngine engine;
  private final Catalog catalog;

  /** Plans that share a cached part also share its operators, and so what those have learned. */
  private final IdentityHashMap<PlanNode, Operator> operators = new IdentityHashMap<>();

  PlanCompiler(QueryEngine engine, Catalog catalog) {
    this.engine = engine;
    this.catalog = catalog;
  }

  void addCompiled(PlanNode node, Operator operator) {
    operators.put(node, operator);
  }

  PlannedQuery compilePlan(Plan plan) {
    return new PlannedQuery(plan.description(), compileNode(plan.root()));
  }

  Operator compileNode(PlanNode node) {
    Operator operator = operators.get(node);
    if (operator == null) {
      operator = createOperator(node);
      operators.put(node, operator);
    }
    return operator;
  }

  private Operator createOperator(PlanNode planNode) {
    IntermediateMemory memory = engine.getMemory();
    int maxBytes = memory.getMaxStatementBytes();
    return switch (planNode) {
      case RouteNode node -> new RouteOperator(node, maxBytes);
      case ChooseRouteNode node ->
          new ChooseRouteOperator(
              (RouteOperator) compileNode(node.route()),
              new DeferredOperator(engine, node.distributed()),
              node.hasRowSideEffects(),
              node.readsLatestRows(),
              node.readsSettings());
      case RowSourceNode node -> new ScatterOperator(node, LimitClause.ALL);
      case LimitNode node -> new ScatterOperator(node.input(), node.range());
      case LockRowsNode node ->
          new LockRowsOperator(
              compileBinding(node.candidates()),
              compileRowSource(node.candidates().input()),
              compileRowSource(node.locker()),
              node.range(),
              node.skipsLockedRows(),
              node.hasImmutableKeys(),
              memory);
      case LockReferenceRowsNode node ->
          new LockReferenceRowsOperator(
              node.locks(),
              node.visibleColumnCount(),
              compileNode(node.input()),
              compileOptional(node.probe()),
              maxBytes);
      case LockReferenceTablesNode node ->
          new LockReferenceTablesOperator(node.tables(), compileNode(node.input()));
      case CheckReferenceCopiesNode node ->
          new CheckReferenceCopiesOperator(
              node.lockedTables(), node.changedTables(), compileNode(node.input()));
      case ModifyNode node -> new ModifyOperator(node.query());
      case WithNode node ->
          new WithOperator(
              node.bindings().stream().map(this::compileBinding).toList(),
              compileNode(node.body()),
              memory);
      case LookupJoinNode node ->
          new LookupJoinOperator(
              compileBinding(node.driver()), (WithOperator) compileNode(node.join()), node);
      case RecursiveLookupNode node ->
          new RecursiveLookupOperator(engine, node, compileNode(node.unrestricted()));
      case AlternativesNode node -> new AlternativesOperator(compileNodes(node.plans()));
      case ChooseExchangeNode node ->
          new ChooseExchangeOperator(engine, node, compileNode(node.input()));
      case ExchangeNode node -> new ExchangeOperator(node, engine.getExchangeLimits());
      case RetryInPlaceNode node ->
          new RetryInPlaceOperator(
              compileNode(node.input()),
              new DeferredOperator(engine, node.inPlace()),
              node.hasSubqueries());
      case MergeNode node -> new MergeOperator(compileNodes(node.actions()));
      case DeferWritesNode node ->
          new DeferWritesOperator(compileNode(node.input()), compileNodes(node.writes()), maxBytes);
      case TranslateErrorNode node ->
          new TranslateErrorOperator(node.translator(), compileNode(node.input()), maxBytes);
      case LocateRowsNode node ->
          new LocateRowsOperator(
              node,
              compileBinding(node.candidates()),
              compileRowSource(node.candidates().input()),
              new DeferredOperator(engine, node.oneRow()),
              new DeferredOperator(engine, node.severalRows()),
              compileNode(node.allShards()),
              maxBytes);
      case PrunePageNode node ->
          new PrunePageOperator(
              node,
              compileNode(node.driver()),
              compileRowSource(node.bounded()),
              compileRowSource(node.unbounded()),
              maxBytes);
      case AtomicNode node -> new AtomicOperator(compileNode(node.input()));
      case SeparateStepsNode node -> new SeparateStepsOperator(compileNode(node.input()));
      case SelectParametersNode node ->
          new MapParametersOperator(node.sql()::selectParameters, compileNode(node.input()));
      case BindLiteralsNode node ->
          MapParametersOperator.bindLiterals(node.literals(), compileNode(node.input()));
      case BindActivityNode node -> new BindActivityOperator(node, compileNode(node.input()));
      case BindStreamNode node -> new BindStreamOperator(compileNode(node.input()));
      case BindValueNode node -> new BindValueOperator(node.value(), compileNode(node.input()));
      case SumShardsNode node ->
          new SumShardsOperator(node.measureSql(), compileNode(node.input()));
      case ResolveTimesNode node ->
          new ResolveTimesOperator(node.timeTypes(), compileNode(node.input()));
      case CheckTimeTextNode node ->
          new CheckTimeTextOperator(node.casts(), compileNode(node.input()));
      case CheckRefreshNode node ->
          new CheckRefreshOperator(node.table(), compileNode(node.input()));
      case CheckViewsNode node ->
          new CheckViewsOperator(node, engine.getViewPrivileges(), compileNode(node.input()));
      case ChooseKeysetNode node ->
          new ChooseKeysetOperator(
              node.equalParameters(), compileNode(node.rewritten()), compileNode(node.original()));
      case InsertValuesNode node ->
          new InsertValuesOperator(
              engine, node, node.cellQueries().stream().map(this::compilePlan).toList());
      case InsertSelectNode node ->
          new InsertSelectOperator(engine, node.chunks(), compileNode(node.input()));
      case ModifyReferenceNode node -> new ModifyReferenceOperator(node, maxBytes);
      case UniqueKeyNode node ->
          engine.getUniqueKeyCompiler().compileNode(node, engine, catalog, this::compileNode);
      case ExplainNode node ->
          new ExplainOperator(engine, compileNode(node.input()), node.analyzes());
    };
  }

  private List<Operator> compileNodes(List<PlanNode> nodes) {
    return nodes.stream().map(this::compileNode).toList();
  }

  private ScatterOperator compileRowSource(PlanNode node) {
    return (ScatterOperator) compileNode(node);
  }

  private CompiledBinding compileBinding(Binding binding) {
    return new CompiledBinding(
        binding, compileNode(binding.input()), compileOptional(binding.combiner()));
  }

  private @Nullable Operator compileOptional(@Nullable PlanNode node) {
    return node == null ? null : compileNode(node);
  }
}

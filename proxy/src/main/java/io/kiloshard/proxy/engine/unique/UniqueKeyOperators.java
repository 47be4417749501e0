package io.kiloshard.proxy.engine.unique;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.proxy.engine.Operator;
import io.kiloshard.proxy.engine.QueryEngine;
import io.kiloshard.proxy.engine.UniqueKeyCompiler;
import io.kiloshard.sql.plan.ClaimFirstNode;
import io.kiloshard.sql.plan.ClaimKeysNode;
import io.kiloshard.sql.plan.IndexLookupNode;
import io.kiloshard.sql.plan.KeyListLookupNode;
import io.kiloshard.sql.plan.PlanNode;
import io.kiloshard.sql.plan.UniqueKeyNode;
import java.util.function.Function;

/** Creates the operator of each {@link UniqueKeyNode}. */
public final class UniqueKeyOperators implements UniqueKeyCompiler {
  @Override
  public Operator compileNode(
      UniqueKeyNode planNode,
      QueryEngine engine,
      Catalog catalog,
      Function<PlanNode, Operator> inputCompiler) {
    return switch (planNode) {
      case IndexLookupNode node ->
          new IndexLookupOperator(
              node,
              new ClaimStore(catalog, node.table(), node.key()),
              inputCompiler.apply(node.routed()),
              inputCompiler.apply(node.plain()));
      case KeyListLookupNode node ->
          new KeyListLookupOperator(
              node,
              new ClaimStore(catalog, node.table(), node.key()),
              inputCompiler.apply(node.routed()),
              inputCompiler.apply(node.plain()));
      case ClaimFirstNode node ->
          new ClaimFirstOperator(
              node,
              new ClaimedInsert(engine, node, inputCompiler.apply(node.insert())),
              (ClaimKeysOperator) inputCompiler.apply(node.general()));
      case ClaimKeysNode node ->
          new ClaimKeysOperator(engine, node, catalog, inputCompiler.apply(node.input()));
    };
  }
}

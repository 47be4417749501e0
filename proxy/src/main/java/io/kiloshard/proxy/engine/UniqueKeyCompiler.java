package io.kiloshard.proxy.engine;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.sql.plan.PlanNode;
import io.kiloshard.sql.plan.UniqueKeyNode;
import java.util.function.Function;

/** Creates the operators of global unique keys, whose package depends on this one. */
public interface UniqueKeyCompiler {
  Operator compileNode(
      UniqueKeyNode node,
      QueryEngine engine,
      Catalog catalog,
      Function<PlanNode, Operator> inputCompiler);
}

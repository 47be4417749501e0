package io.kiloshard.sql.plan;

/** A node that can produce a range of its rows without reading the others. */
public sealed interface RowSourceNode extends PlanNode permits ScatterNode, MergeSortNode {
  ScatterNode getScatter();
}

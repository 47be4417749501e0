package io.kiloshard.sql.plan;

/** A node that reads or maintains global unique keys. */
public sealed interface UniqueKeyNode extends PlanNode
    permits ClaimFirstNode, ClaimKeysNode, IndexLookupNode, KeyListLookupNode {}

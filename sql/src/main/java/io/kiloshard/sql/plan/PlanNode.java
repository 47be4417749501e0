package io.kiloshard.sql.plan;

/**
 * An operator of a plan. Nodes are immutable and hold no session state. To add one, write its
 * record here, its {@code Operator} in the proxy's engine, and a statement in the golden files.
 */
public sealed interface PlanNode
    permits LockReferenceRowsNode,
        LockReferenceTablesNode,
        CheckReferenceCopiesNode,
        UniqueKeyNode,
        AlternativesNode,
        AtomicNode,
        BindLiteralsNode,
        BindValueNode,
        CheckRefreshNode,
        CheckTimeTextNode,
        CheckViewsNode,
        ChooseExchangeNode,
        ExchangeNode,
        ChooseKeysetNode,
        ChooseRouteNode,
        DeferWritesNode,
        ExplainNode,
        LocateRowsNode,
        MergeNode,
        PrunePageNode,
        TranslateErrorNode,
        InsertSelectNode,
        InsertValuesNode,
        LimitNode,
        LockRowsNode,
        LookupJoinNode,
        ModifyNode,
        ModifyReferenceNode,
        RecursiveLookupNode,
        ResolveTimesNode,
        RetryInPlaceNode,
        RouteNode,
        RowSourceNode,
        SelectParametersNode,
        SeparateStepsNode,
        SumShardsNode,
        WithNode {}

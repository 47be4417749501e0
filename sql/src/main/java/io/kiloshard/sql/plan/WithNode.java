package io.kiloshard.sql.plan;

import java.util.List;

/** Runs {@code bindings}, whose results become parameters of the later ones and of {@code body}. */
public record WithNode(List<Binding> bindings, PlanNode body) implements PlanNode {}

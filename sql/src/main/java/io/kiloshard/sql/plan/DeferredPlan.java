package io.kiloshard.sql.plan;

/** A part of a plan that is made when an execution first needs it. It refers to no session. */
public interface DeferredPlan {
  PlanNode createPlan(PlanningContext context);
}

package io.kiloshard.sql.plan;

/** Supplies the last parameter of {@code input}, which the client does not see. */
public record BindValueNode(Value value, PlanNode input) implements PlanNode {
  /** The values that only the proxy knows. */
  public enum Value {
    TRANSACTION_TIME,
    STATEMENT_TIME,
    /** A JSON document with the session's settings, cursors and advisory locks. */
    SESSION
  }
}

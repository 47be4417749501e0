package io.kiloshard.core.catalog;

/**
 * Existing rows may violate a NOT VALID constraint, but PostgreSQL checks every row that it
 * inserts. A transaction that copies such rows to another shard drops these constraints and adds
 * them again.
 */
public final class UnvalidatedConstraints {
  /** Returns the statements that precede the copy. */
  public static final String DROP_QUERY =
      formatQuery("format('ALTER %s DROP CONSTRAINT %I', owner, conname)");

  /**
   * Returns the statements that follow the copy. It must run before the constraints are dropped.
   */
  public static final String RESTORE_QUERY =
      formatQuery(
"""
unnest(ARRAY[format('ALTER %s ADD CONSTRAINT %I %s', owner, conname, pg_get_constraintdef(oid)),
             format('COMMENT ON CONSTRAINT %I ON %s IS %L', conname,
                    regexp_replace(owner, '^TABLE ', ''), obj_description(oid, 'pg_constraint'))])
""");

  private UnvalidatedConstraints() {}

  private static String formatQuery(String statementExpression) {
    return
"""
SELECT %s FROM pg_catalog.pg_constraint,
       concat('TABLE ' || nullif(conrelid, 0)::regclass, 'DOMAIN ' || nullif(contypid, 0)::regtype) owner
 WHERE contype IN ('c', 'n') AND NOT convalidated ORDER BY conrelid
"""
        .formatted(statementExpression);
  }
}

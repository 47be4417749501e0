package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;

/** Refuses the options of tables, views and sequences that cannot behave as in one PostgreSQL. */
final class OptionRules {
  private OptionRules() {}

  /** A view's query is merged into the statement, whose conditions may then be evaluated first. */
  static RowCheck createBarrierCheck() {
    return new RowCheck(
        "SELECT EXISTS (SELECT FROM pg_catalog.pg_class, pg_options_to_table(reloptions)"
            + " WHERE oid >= 16384 AND relkind = 'v' AND CASE option_name"
            + " WHEN 'security_barrier' THEN option_value::boolean END)",
        "f",
        SqlException.unsupported(
            "a view with security_barrier is not supported",
            "Remove the option. A view's reader also needs the privileges on its tables."));
  }

  /** A write to a view goes to its table, so its trigger would never fire. */
  static RowCheck createViewTriggerCheck() {
    return new RowCheck(
        "SELECT EXISTS (SELECT FROM pg_catalog.pg_trigger JOIN pg_catalog.pg_class c ON c.oid = tgrelid WHERE relkind = 'v')",
        "f",
        SqlException.unsupported(
            "a trigger on a view is not supported", "Write to the view's tables."));
  }

  /** Each shared backend would cache its own values, so a session would get them out of order. */
  static RowCheck createSequenceCacheCheck() {
    return new RowCheck(
        "SELECT EXISTS (SELECT FROM pg_catalog.pg_sequence JOIN pg_catalog.pg_class ON oid = seqrelid"
            + " WHERE seqcache > 1 AND relnamespace <> 'kiloshard'::regnamespace)",
        "f",
        SqlException.unsupported(
            "a sequence with CACHE above 1 is not supported", "Remove the CACHE option."));
  }

  /** A crash resets such a sequence, and a standby lacks it. */
  static RowCheck createUnloggedSequenceCheck() {
    return new RowCheck(
        "SELECT EXISTS (SELECT FROM pg_catalog.pg_class WHERE relkind = 'S' AND relpersistence = 'u' AND relnamespace <> 'kiloshard'::regnamespace)",
        "f",
        SqlException.unsupported(
            "an unlogged sequence is not supported", "Use ALTER SEQUENCE ... SET LOGGED."));
  }

  /** Bucket moves need the default or the full identity, so another choice would not last. */
  static void checkReplicaIdentity(Relation previous, Relation relation, Table table) {
    if (!relation.replicaIdentity().equals(previous.replicaIdentity())
        && !relation.hasRequiredIdentity(table, /* mayBeFull= */ true)) {
      throw SqlException.unsupported(
          "this REPLICA IDENTITY of table "
              + relation.name()
              + " is not supported, because bucket moves need "
              + (relation.needsFullIdentity(table) ? "FULL" : "DEFAULT"),
          "Remove the clause.");
    }
  }
}

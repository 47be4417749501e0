package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.ownership.BucketGate;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Failed;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A foreign key check cannot be given a bucket filter. After a write to a reference table, it can
 * therefore find a referencing row that the owner of a moving bucket has already deleted. So can
 * the local index of a global unique key.
 */
final class ForeignKeyErrors {
  /** The violations of NO ACTION and, since PostgreSQL 18, of RESTRICT. */
  private static final Set<String> VIOLATION_SQL_STATES = Set.of("23503", "23001");

  /** PostgreSQL writes the condition of an action in this form. */
  private static final Pattern ACTION_CONTEXT =
      Pattern.compile("\"(UPDATE|DELETE FROM) .* WHERE \\$1\\S* OPERATOR\\(");

  private ForeignKeyErrors() {}

  /** Replaces a violation that such a row may have caused in {@code transaction} by 40001. */
  static ShardReply translateReply(
      ShardReply reply, ShardResources shard, BucketGate.@Nullable Ticket transaction) {
    return reply instanceof Failed failed ? translateFailure(failed, shard, transaction) : reply;
  }

  static Failed translateFailure(
      Failed reply, ShardResources shard, BucketGate.@Nullable Ticket transaction) {
    SqlException error = reply.error();
    if (error.hasSqlState(SqlState.UNIQUE_VIOLATION)
        && transaction != null
        && transaction.maySeeForeignRows()
        && findTable(error, shard).stream()
            .flatMap(table -> table.globalUniqueKeys().stream())
            .anyMatch(key -> key.name().equals(error.getFields().get('n')))) {
      return createRetryableFailure(error, "unique", "conflicting");
    }
    boolean isForeignKeyViolation =
        VIOLATION_SQL_STATES.contains(error.getSqlState())
            && !error.getMessage().startsWith("insert or update");
    if ((isForeignKeyViolation || hasFailedInAction(error))
        && transaction != null
        // A write to a reference table counts as a write of every bucket.
        && transaction.getWrittenBuckets().containsAll(BucketSet.ALL)
        && transaction.maySeeForeignRows()
        && findTable(error, shard)
            .filter(table -> table.kind() == Table.Kind.REFERENCE)
            .isEmpty()) {
      return isForeignKeyViolation
          ? createRetryableFailure(error, "foreign key", "referencing")
          : createRetryableFailure(
              error.withField(
                  'M',
                  "could not run a foreign key action during a bucket move: " + error.getMessage()),
              "referencing");
    }
    return reply;
  }

  /** Tests for the error of a constraint or a trigger in the statement of a foreign key action. */
  private static boolean hasFailedInAction(SqlException error) {
    return SqlState.mayBeViolation(error.getSqlState())
        && ACTION_CONTEXT.matcher(error.getFields().getOrDefault('W', "")).find();
  }

  private static Failed createRetryableFailure(
      SqlException error, String constraintKind, String rowRole) {
    return createRetryableFailure(
        error.withField(
            'M',
            "could not check %s constraint \"%s\" during a bucket move"
                .formatted(constraintKind, error.getFields().get('n'))),
        rowRole);
  }

  private static Failed createRetryableFailure(SqlException error, String rowRole) {
    return new Failed(
        error
            .withField('C', SqlState.SERIALIZATION_FAILURE)
            .withHint("The " + rowRole + " row may be an outdated copy. Retry the transaction."));
  }

  private static Optional<Table> findTable(SqlException error, ShardResources shard) {
    var name =
        new TableName(
            error.getFields().getOrDefault('s', ""), error.getFields().getOrDefault('t', ""));
    return shard.runtime().getCatalog().findTable(name);
  }
}

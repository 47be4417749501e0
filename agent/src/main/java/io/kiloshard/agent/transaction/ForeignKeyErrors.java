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
import org.jspecify.annotations.Nullable;

/**
 * A foreign key check cannot be given a bucket filter. After a write to a reference table, it can
 * therefore find a referencing row that the owner of a moving bucket has already deleted. So can
 * the local index of a global unique key.
 */
final class ForeignKeyErrors {
  /** The violations of NO ACTION and, since PostgreSQL 18, of RESTRICT. */
  private static final Set<String> VIOLATION_SQL_STATES = Set.of("23503", "23001");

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
    if (VIOLATION_SQL_STATES.contains(error.getSqlState())
        && transaction != null
        // A write to a reference table counts as a write of every bucket.
        && transaction.getWrittenBuckets().containsAll(BucketSet.ALL)
        && transaction.maySeeForeignRows()
        && !error.getMessage().startsWith("insert or update")
        && findTable(error, shard)
            .filter(table -> table.kind() == Table.Kind.REFERENCE)
            .isEmpty()) {
      return createRetryableFailure(error, "foreign key", "referencing");
    }
    return reply;
  }

  private static Failed createRetryableFailure(
      SqlException error, String constraintKind, String rowRole) {
    return new Failed(
        error
            .withField('C', SqlState.SERIALIZATION_FAILURE)
            .withField(
                'M',
                "could not check %s constraint \"%s\" during a bucket move"
                    .formatted(constraintKind, error.getFields().get('n')))
            .withHint("The " + rowRole + " row may be an outdated copy. Retry the transaction."));
  }

  private static Optional<Table> findTable(SqlException error, ShardResources shard) {
    var name =
        new TableName(
            error.getFields().getOrDefault('s', ""), error.getFields().getOrDefault('t', ""));
    return shard.runtime().getCatalog().findTable(name);
  }
}

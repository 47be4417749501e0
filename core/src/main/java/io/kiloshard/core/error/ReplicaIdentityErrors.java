package io.kiloshard.core.error;

import org.jspecify.annotations.Nullable;

/**
 * Recognizes PostgreSQL's rejection of UPDATE and DELETE on a published table that has a virtual
 * generated column and no primary key. Only the restore of a dump can create such a table.
 */
public final class ReplicaIdentityErrors {
  public static final String HINT =
      "Add a primary key to the table, with its shard key if it has one, or replace its virtual generated columns with STORED columns.";

  private ReplicaIdentityErrors() {}

  /** {@code routine} is the error's field R, which does not depend on {@code lc_messages}. */
  public static boolean isVirtualColumnError(@Nullable String sqlState, @Nullable String routine) {
    return SqlState.INVALID_COLUMN_REFERENCE.equals(sqlState)
        && "CheckCmdReplicaIdentity".equals(routine);
  }

  /** Returns that rejection as 0A000 with {@link #HINT}, and any other {@code error} unchanged. */
  public static SqlException translateError(SqlException error) {
    return isVirtualColumnError(error.getSqlState(), error.getFields().get('R'))
        ? error.withField('C', SqlState.FEATURE_NOT_SUPPORTED).withHint(HINT)
        : error;
  }
}

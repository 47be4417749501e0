package io.kiloshard.agent.move;

import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.schema.ShardSchema;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Tells whether a read of a moving table has overlapped its DROP TABLE or TRUNCATE. */
record ObsoleteTables(ShardRuntime source, ImportWriter writer) {
  interface TableRead {
    /** {@code start} precedes the read's locks, and is null in autocommit mode. */
    void readTable(@Nullable Savepoint start)
        throws SQLException, InterruptedException, ExecutionException;
  }

  /** Releases the table locks that were taken since {@code start}, and keeps the snapshot. */
  static void releaseLocks(Connection connection, @Nullable Savepoint start) throws SQLException {
    if (start != null) {
      connection.rollback(start);
    }
  }

  /**
   * Runs {@code read} and releases its locks. Returns false if it has failed because {@code moving}
   * is obsolete.
   */
  boolean tryRead(Connection connection, MovingTable moving, TableRead read)
      throws SQLException, InterruptedException, ExecutionException {
    Savepoint start = connection.getAutoCommit() ? null : connection.setSavepoint();
    boolean hasSucceeded = true;
    try {
      read.readTable(start);
    } catch (SQLException e) {
      if (!contains(moving)) {
        throw e;
      }
      hasSucceeded = false;
    }
    if (start != null) {
      connection.rollback(start);
      connection.releaseSavepoint(start);
    }
    return hasSucceeded;
  }

  /** Either shard can be the first to commit the change. */
  boolean contains(MovingTable moving) throws SQLException {
    return moving.isObsolete(writer.readTargetCatalog())
        || moving.isObsolete(source.withConnection(ShardSchema::readCatalog));
  }
}

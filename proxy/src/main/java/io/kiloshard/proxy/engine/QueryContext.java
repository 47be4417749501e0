package io.kiloshard.proxy.engine;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.StartTimes;
import io.kiloshard.proxy.routing.ShardGateway;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a statement needs from its session. All calls happen on the session's event loop. */
public interface QueryContext {
  long ALL_ROWS = Long.MAX_VALUE;

  ShardGateway getGateway();

  /**
   * Returns a gateway for a statement that reads no row. It must not take the snapshot of a
   * REPEATABLE READ transaction, but it must see the transaction's own DDL and share its locks.
   */
  default ShardGateway getDetachedGateway() {
    ShardGateway gateway = getGateway();
    return gateway.hasWritten() ? gateway : gateway.withoutTransaction();
  }

  SessionSettings getSettings();

  /** Returns the schema names in {@code search_path}, with {@code $user} replaced. */
  List<String> getSearchPath();

  StartTimes getStartTimes();

  /** Whether the statement is part of an explicit or implicit multi-statement transaction. */
  boolean isInTransactionBlock();

  boolean isReadOnly();

  /** Whether the statement is part of a command on a materialized view, or restores a dump. */
  boolean mayChangeMaterializedViews();

  /** Whether the executed query is one of several that make up the client's statement. */
  default boolean isSubstatement() {
    return false;
  }

  /** Returns the error with which the statement has been cancelled, or null. */
  default @Nullable SqlException findCancellation() {
    return null;
  }

  /** Whether the client's connection has ended. */
  default boolean isDisconnected() {
    return false;
  }

  /** Sends a notice to the client at once. */
  default void sendNotice(SqlException notice) {}

  /** Returns the JSON document with the session's settings, cursors and advisory locks. */
  byte[] describeSession();

  ActivityAccess getActivity();

  /** Returns the shard that runs the statement's routed calls instead of the home shard, or -1. */
  default int getSubstituteShardId() {
    return -1;
  }

  /** Returns the JSON document with the replication slots and the stream's current position. */
  CompletableFuture<byte[]> describeChangeStream();

  /**
   * Returns how many rows the client reads at first: 0 for DECLARE, or the row limit of Execute.
   */
  default long getFetchSize() {
    return ALL_ROWS;
  }

  /** Returns the major version of the shards' PostgreSQL. */
  int getServerMajorVersion();

  /**
   * Returns increasing IDs above {@code previousId}, and above all earlier IDs of the statement.
   * Their bucket bits are zero, and the caller adds each row's bucket.
   */
  CompletableFuture<long[]> allocateIds(int count, long previousId);

  /** Sends CopyInResponse. From then on, a stale catalog fails the statement without a retry. */
  void startCopyIn(boolean isBinary, int columnCount);

  /**
   * Reads the next CopyData payload, or null after CopyDone. CopyFail or a disconnect fails the
   * future. It is often complete on return, so loop over complete futures instead of recursing.
   */
  CompletableFuture<byte @Nullable []> readCopyData();

  /** Sends CopyOutResponse. The result's batches then hold CopyData instead of DataRow messages. */
  void startCopyOut(boolean isBinary, int columnCount);
}

package io.kiloshard.proxy.transaction;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.CommitHint;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.TableSet;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One shard's part of a {@link Transaction}. */
final class Participant {
  final int shardId;

  /** Requests are sent one at a time, so that only the first can begin the transaction. */
  CompletableFuture<?> lastRequest = CompletableFuture.completedFuture(null);

  boolean begun;
  boolean written;
  boolean hasWrittenInReadWriteMode;
  boolean changesCatalog;

  /** False if all its writes and locks were in read-only mode, or have matched no row. */
  boolean hasWritesToCommit;

  /** A part in read-only mode cannot store a decision. */
  boolean mayBeReadOnly;

  /** Those of the last statement, or null if they are unknown. */
  @Nullable SessionSettings settings;

  TableSet writtenTables = TableSet.EMPTY;
  BucketSet writtenBuckets = BucketSet.EMPTY;

  /** The buckets of its completed writes and locks, which cannot move while the part is open. */
  BucketSet pinnedBuckets = BucketSet.EMPTY;

  final Set<CommitHint> hints = EnumSet.noneOf(CommitHint.class);

  /** Statements that were executed or are in flight. */
  int statementCount;

  /** How many of the transaction's savepoints exist on the shard. They are created on demand. */
  int savepointCount;

  /** How many of the transaction's initial calls have run on the shard. */
  int initialCallCount;

  Participant(int shardId) {
    this.shardId = shardId;
  }

  /** Records a write or lock that the shard has executed, successfully or not. */
  void recordWrite(ShardStatement statement, ShardReply reply, boolean isReadOnly) {
    written = true;
    hasWrittenInReadWriteMode |= !isReadOnly;
    hasWritesToCommit |= !isReadOnly && !WriteEffects.hasMatchedNoRow(statement, reply);
    if (reply instanceof ShardReply.Completed completed) {
      hints.addAll(completed.hints());
    }
    writtenTables =
        writtenTables.union(
            statement.access() == ShardStatement.Access.DDL
                ? TableSet.ALL
                : TableSet.of(statement.effects().writtenTables()));
  }

  /** Returns {@code write}. One without buckets, as of a reference table, can reach any. */
  ShardRequest recordBuckets(ShardRequest write) {
    changesCatalog |=
        write instanceof ShardRequest.Execute execute
            && execute.call().statement().access().changesCatalog();
    writtenBuckets =
        write instanceof ShardRequest.Execute execute
                && !execute.buckets().isEmpty()
                && !execute.call().statement().access().changesCatalog()
            ? execute.buckets().union(writtenBuckets)
            : BucketSet.ALL;
    return write;
  }
}

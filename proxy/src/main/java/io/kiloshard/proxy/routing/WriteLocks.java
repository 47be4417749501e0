package io.kiloshard.proxy.routing;

import io.kiloshard.core.error.ReadConflictException;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.proxy.transaction.Transaction;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.plan.LockCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The validated writes of one attempt at a statement. A cut that holds commits across writes cannot
 * last while one of them waits for a row, so the next attempt locks their rows before its cut.
 */
final class WriteLocks {
  private static final int MAX_CALL_COUNT = 256;

  /** The classes of errors that the writes would have had too. */
  private static final Set<String> WAIT_ERROR_CLASSES = Set.of("08", "40", "53", "55", "57");

  private record Write(BucketSet buckets, ShardCall call, SessionSettings settings) {}

  private final List<Write> writes = new ArrayList<>(0);

  /** Set if a query has failed, as for a role that may delete rows but not lock them. */
  private boolean isDisabled;

  void addWrite(BucketSet buckets, ShardCall call, SessionSettings settings) {
    if (!buckets.isEmpty() && writes.size() < MAX_CALL_COUNT) {
      writes.add(new Write(buckets, call, settings));
    }
  }

  /** Tests whether later attempts should use these writes instead of those of {@code later}. */
  boolean supersedes(WriteLocks later) {
    return isDisabled || writes.size() > later.writes.size();
  }

  CompletableFuture<Void> lockRows(SessionGateway session, Transaction transaction) {
    return isDisabled
        ? CompletableFuture.allOf()
        : runQueries(session, transaction)
            .exceptionally(
                failure -> {
                  SqlException error = SqlException.from(failure);
                  isDisabled = !WAIT_ERROR_CLASSES.contains(error.getSqlState().substring(0, 2));
                  throw isDisabled ? new ReadConflictException() : error;
                });
  }

  private CompletableFuture<Void> runQueries(SessionGateway session, Transaction transaction) {
    return Futures.runSequentially(
        writes,
        write -> {
          ShardCall call = LockCalls.createCall(write.call(), session.getCatalog());
          return call == null
              ? CompletableFuture.allOf()
              : new ScopedGateway(session, transaction, write.settings())
                  .withoutValidation()
                  .scatterCall(write.buckets(), _ -> call)
                  .thenCompose(
                      parts -> Futures.runSequentially(parts, part -> discardRows(part.result())));
        });
  }

  private static CompletableFuture<Void> discardRows(Result batch) {
    Result.Continuation continuation = batch.continuation();
    return continuation == null
        ? CompletableFuture.allOf()
        : continuation.fetchNext().thenCompose(WriteLocks::discardRows);
  }
}

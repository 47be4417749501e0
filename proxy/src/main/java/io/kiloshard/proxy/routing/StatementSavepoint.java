package io.kiloshard.proxy.routing;

import io.kiloshard.proxy.transaction.Transaction;
import io.kiloshard.proxy.transport.Futures;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The savepoint that undoes one attempt. It costs round trips, so only an attempt that needs one
 * creates it. An implicit transaction needs none, since a failure rolls it back.
 */
final class StatementSavepoint {
  private @Nullable Transaction transaction;
  private int index;

  boolean exists() {
    return transaction != null;
  }

  /** Covers the attempt's writes from now on, unless the savepoint already exists. */
  void create(Transaction owner) {
    if (transaction == null) {
      transaction = owner;
      index = owner.createSavepoint();
    }
  }

  /** Creates a savepoint that lets a LOCK TABLE precede the transaction's snapshot. */
  void createForLocks(Transaction owner) {
    transaction = owner;
    index = owner.createStatementSavepoint();
  }

  /** Keeps the attempt's writes. */
  CompletableFuture<Void> release() {
    Transaction owner = transaction;
    return owner == null
        ? CompletableFuture.allOf()
        : Futures.callSafely(() -> owner.releaseSavepoint(index));
  }

  /** Undoes the attempt's writes, and releases the savepoint. */
  CompletableFuture<Void> rollBack() {
    Transaction owner = transaction;
    return owner == null
        ? CompletableFuture.allOf()
        : Futures.callSafely(() -> owner.rollbackToSavepoint(index)).thenCompose(_ -> release());
  }
}

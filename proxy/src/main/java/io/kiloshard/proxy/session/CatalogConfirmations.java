package io.kiloshard.proxy.session;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.proxy.transport.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tracks whether a session's statements were parsed under the current catalog. The plan cache
 * answers a Parse without a shard, so only a later execution shows which catalog was current.
 */
final class CatalogConfirmations {
  /** Shared by the statements that wait for the same execution. */
  final class Confirmation {
    private @Nullable Catalog executedCatalog;
    private @Nullable Confirmation successor;

    /** Not positive if no statement with an inferred parameter type waits. */
    private long waiterCount;

    /** Tests whether {@code other} and this confirmation wait for the same execution. */
    boolean isSameAs(Confirmation other) {
      return other.equals(this) || other.equals(successor);
    }

    /** Returns the catalog of that execution, or null before it. */
    @Nullable Catalog findExecutedCatalog() {
      return successor == null ? executedCatalog : successor.findExecutedCatalog();
    }

    /**
     * Returns the confirmation for a statement that has been bound. In PostgreSQL, the earlier
     * statements of a pipeline would have run before its Parse, so they must not confirm it.
     */
    Confirmation suspendForBind(boolean hasInferredType) {
      if (findExecutedCatalog() != null) {
        return this;
      }
      if (hasInferredType) {
        waiterCount--;
        suspended.waiterCount++;
      }
      return suspended;
    }
  }

  private Confirmation pending = new Confirmation();
  private Confirmation suspended = new Confirmation();
  private @Nullable ClientStatement describedStatement;
  private CompletableFuture<?> shardChecks = CompletableFuture.allOf();

  Confirmation requestConfirmation(boolean hasInferredType) {
    pending.waiterCount += hasInferredType ? 1 : 0;
    return pending;
  }

  /** Returns a confirmation that no execution completes. */
  Confirmation createUnreachableConfirmation() {
    return new Confirmation();
  }

  /**
   * Must be called when the shards have run {@code text}, planned for {@code catalog}. It has
   * waited only for the uncommitted changes of its own tables, so a shard describes the waiting
   * statements of other tables, one at a time and without delaying the client.
   */
  void confirmCatalog(Session session, StatementText text, Catalog catalog) {
    describedStatement = null;
    Confirmation completed = pending;
    completed.executedCatalog = catalog;
    pending = new Confirmation();
    if (completed.waiterCount <= 0) {
      return;
    }
    List<ClientStatement> unconfirmed =
        session.getStatements().listStatements().stream()
            .filter(statement -> statement.needsShardCheck(completed, text, catalog))
            .toList();
    unconfirmed.forEach(statement -> statement.postponeConfirmation(session));
    if (shardChecks.isDone()) {
      shardChecks =
          Futures.runSequentially(unconfirmed, statement -> statement.checkTypesOnShard(session));
    }
  }

  /** Lets the next execution confirm the statements of a pipeline that has failed. */
  void recordFailure() {
    suspended.successor = pending;
    pending.waiterCount += suspended.waiterCount;
    suspended = new Confirmation();
  }

  void setDescribedStatement(@Nullable ClientStatement statement) {
    describedStatement = statement;
  }

  /** Returns the query of the last Describe, unless a statement has run since. */
  @Nullable ClientStatement getDescribedStatement() {
    return describedStatement;
  }
}

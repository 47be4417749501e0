package io.kiloshard.proxy.session;

import io.kiloshard.core.catalog.Catalog;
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

    /** Returns the catalog of that execution, or null before it. */
    @Nullable Catalog findExecutedCatalog() {
      return successor == null ? executedCatalog : successor.findExecutedCatalog();
    }

    /**
     * Returns the confirmation for a statement that has been bound. In PostgreSQL, the earlier
     * statements of a pipeline would have run before its Parse, so they must not confirm it.
     */
    Confirmation suspendForBind() {
      return findExecutedCatalog() == null ? suspended : this;
    }
  }

  private Confirmation pending = new Confirmation();
  private Confirmation suspended = new Confirmation();
  private @Nullable ClientStatement describedStatement;

  Confirmation requestConfirmation() {
    return pending;
  }

  /** Must be called when the shards have run a statement that was planned for {@code catalog}. */
  void confirmCatalog(Catalog catalog) {
    describedStatement = null;
    pending.executedCatalog = catalog;
    pending = new Confirmation();
  }

  /** Lets the next execution confirm the statements of a pipeline that has failed. */
  void recordFailure() {
    suspended.successor = pending;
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

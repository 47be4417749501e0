package io.kiloshard.proxy.session;

import io.kiloshard.core.catalog.Catalog;
import org.jspecify.annotations.Nullable;

/**
 * Tracks whether a session's statements were parsed under the current catalog. The plan cache
 * answers a Parse without a shard, so only a later execution under the same catalog proves that.
 */
final class CatalogConfirmations {
  /** Shared by the statements that were parsed under {@link #catalog} since the last execution. */
  static final class Confirmation {
    final Catalog catalog;
    boolean isConfirmed;

    Confirmation(Catalog catalog) {
      this.catalog = catalog;
    }
  }

  private @Nullable Confirmation pending;
  private @Nullable ClientStatement describedStatement;

  @SuppressWarnings("ReferenceEquality") // A plan is valid for one instance of the catalog.
  Confirmation requestConfirmation(Catalog catalog) {
    if (pending == null || pending.catalog != catalog) {
      pending = new Confirmation(catalog);
    }
    return pending;
  }

  /** Must be called when the shards have run a statement that was planned for {@code catalog}. */
  @SuppressWarnings("ReferenceEquality")
  void confirmCatalog(Catalog catalog) {
    describedStatement = null;
    if (pending != null) {
      pending.isConfirmed = pending.catalog == catalog;
      pending = null;
    }
  }

  void setDescribedStatement(@Nullable ClientStatement statement) {
    describedStatement = statement;
  }

  /** Returns the query of the last Describe, unless a statement has run since. */
  @Nullable ClientStatement getDescribedStatement() {
    return describedStatement;
  }
}

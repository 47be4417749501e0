package io.kiloshard.id;

import java.util.concurrent.CompletableFuture;

/** Allocates ranges on the ID servers. Futures complete on the caller's event loop. */
@FunctionalInterface
interface RangeSource {
  CompletableFuture<IdRange> fetchRange(Ids.Kind kind, int count);
}

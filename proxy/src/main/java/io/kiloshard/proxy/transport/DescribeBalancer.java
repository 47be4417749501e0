package io.kiloshard.proxy.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.shard.Description;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Limits an event loop to one pending Describe on the home shard, and sends the others to an
 * alternate shard. Clients look up OIDs in the home shard's catalog, so the alternate's are
 * translated. After a schema change or a restart of all proxies, the home shard thus gets about one
 * request per event loop and table instead of one per statement.
 */
final class DescribeBalancer {
  /** The shards to use. A translation of their OIDs is valid for one schema version. */
  record Route(long schemaVersion, int homeShardId, int alternateShardId) {}

  /** Makes one attempt on a shard. The result is empty if the shard did not execute the request. */
  public interface Sender extends IntFunction<CompletableFuture<Optional<Description>>> {}

  private final LongFunction<CompletableFuture<Void>> delayScheduler;
  private CompletableFuture<?> homeRequest = completedFuture(null);
  private @Nullable Route currentRoute;
  private OidTranslator currentTranslator = new OidTranslator();

  DescribeBalancer(LongFunction<CompletableFuture<Void>> delayScheduler) {
    this.delayScheduler = delayScheduler;
  }

  /** Returns the home shard's description, or its error. */
  CompletableFuture<Optional<Description>> tryDescribe(Route route, Sender sender) {
    if (homeRequest.isDone()) {
      return trackHomeRequest(sender.apply(route.homeShardId()));
    }
    if (!route.equals(currentRoute)) {
      currentRoute = route;
      currentTranslator = new OidTranslator();
    }
    return new DivertedRequest(route, sender).describeOnAlternate();
  }

  private <T> CompletableFuture<T> trackHomeRequest(CompletableFuture<T> request) {
    homeRequest = request;
    return request;
  }

  private final class DivertedRequest {
    private final Route route;
    private final Sender sender;
    private final OidTranslator translator = currentTranslator;
    private final CompletableFuture<Void> timeout =
        delayScheduler.apply(DescribeCoalescer.MAX_WAIT_MILLIS);

    DivertedRequest(Route route, Sender sender) {
      this.route = route;
      this.sender = sender;
    }

    CompletableFuture<Optional<Description>> describeOnAlternate() {
      CompletableFuture<Optional<Description>> request =
          sender.apply(route.alternateShardId()).exceptionally(_ -> Optional.empty());
      return waitForRequest(request)
          .thenCompose(_ -> translateOrDescribeOnHome(request.getNow(Optional.empty())));
    }

    private CompletableFuture<Optional<Description>> translateOrDescribeOnHome(
        Optional<Description> alternate) {
      Optional<Description> translated = alternate.flatMap(translator::translateDescription);
      if (translated.isPresent()) {
        return completedFuture(translated);
      }
      if (!homeRequest.isDone() && !timeout.isDone()) {
        return waitForRequest(homeRequest).thenCompose(_ -> translateOrDescribeOnHome(alternate));
      }
      return trackHomeRequest(
          sender
              .apply(route.homeShardId())
              .thenApply(
                  home -> {
                    if (alternate.isPresent() && home.isPresent()) {
                      translator.recordOids(alternate.get(), home.get());
                    }
                    return home;
                  }));
    }

    private CompletableFuture<?> waitForRequest(CompletableFuture<?> request) {
      return CompletableFuture.anyOf(request, timeout).exceptionally(failure -> failure);
    }
  }
}

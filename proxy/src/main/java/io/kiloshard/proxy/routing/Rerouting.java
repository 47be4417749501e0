package io.kiloshard.proxy.routing;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.error.StaleCatalogException;
import io.kiloshard.core.routing.BucketOwner;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ShardGroup.Assignment;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.proxy.transaction.Transaction;
import io.kiloshard.proxy.transport.ClusterView;
import io.kiloshard.proxy.transport.RetryState;
import io.kiloshard.proxy.transport.RoutingIndex;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the next attempt at one gateway call that a shard has not executed: it follows a
 * redirect, loads a newer catalog, or waits for the shard.
 */
final class Rerouting {
  private static final long SLOW_BACKOFF_MILLIS = 400;

  private static final int LONG_SQL_LENGTH = 4096;

  /** The statement that was last sent for execution or description. */
  @Nullable ShardStatement lastStatement;

  private final SessionGateway session;
  private final ShardClient client;
  private final StatementState statement;
  private final @Nullable Transaction transaction;
  private final RetryState retryState = new RetryState();
  private @Nullable Catalog compatibleCatalog;

  Rerouting(SessionGateway session, StatementState statement, @Nullable Transaction transaction) {
    this.session = session;
    this.statement = statement;
    this.transaction = transaction;
    client = session.getClient();
  }

  int getHoldBudgetMillis() {
    return retryState.getHoldBudgetMillis();
  }

  CompletableFuture<Void> followRedirect(int shardId, BucketSet buckets, List<BucketOwner> owners) {
    ClusterView view = client.getView();
    view.updateOwners(owners);
    RoutingIndex routing = view.getRouting();
    List<Assignment> assignments = routing.assignBuckets(buckets);
    boolean hasNewRoute =
        assignments.stream().anyMatch(assignment -> assignment.shardId() != shardId)
            && assignments.stream()
                .allMatch(assignment -> routing.findShard(assignment.shardId()) != null);
    if (hasNewRoute) {
      retryState.recordRedirect(shardId);
    }
    CompletableFuture<Void> routed =
        hasNewRoute && retryState.allowRetry()
            ? CompletableFuture.completedFuture(null)
            : client.refreshTopology(shardId).thenCompose(_ -> waitForShard(shardId, buckets));
    if (transaction != null && transaction.hasSnapshot()) {
      // The new owner's snapshot need not agree with what the old owner has already returned.
      return routed.thenCompose(
          _ ->
              CompletableFuture.failedFuture(
                  new SqlException(
                      SqlState.SERIALIZATION_FAILURE, "a bucket moved during the transaction")));
    }
    return routed;
  }

  CompletableFuture<Void> reloadCatalog(int shardId, BucketSet buckets) {
    CompletableFuture<Void> loaded =
        isCatalogStale(buckets)
            ? CompletableFuture.completedFuture(null)
            : client.refreshTopology(shardId);
    return loaded.thenCompose(_ -> waitForShard(shardId, buckets));
  }

  Catalog getRequestCatalog() {
    return Objects.requireNonNullElse(compatibleCatalog, statement.catalogs.newest());
  }

  long getRequestVersion(BucketSet buckets) {
    return getRequestCatalog().getRequestVersion(buckets);
  }

  /** A statement that has had an effect cannot run again, but unrelated DDL need not fail it. */
  private boolean tryAdoptCatalog() {
    Catalog planned = statement.catalogs.newest();
    Catalog newest = client.getView().getCatalog();
    ShardStatement sent = lastStatement;
    if (sent == null
        || (statement.transactionWriteCount == 0
            && !statement.hasEffect(session)
            && !statement.spansCatalogs
            && !(statement.allowsNewerCatalogs && isSlowToPlan(sent)))
        || sent.access() != Access.READ && !planned.shardIds().equals(newest.shardIds())
        || sent.usesChangedTable(planned, newest)
        || transaction == null && reliesOnClaims(sent, planned)) {
      return false;
    }
    statement.spansCatalogs = true;
    compatibleCatalog = newest;
    return true;
  }

  /** A claim that was committed before its row may be gone under any newer catalog. */
  private static boolean reliesOnClaims(ShardStatement sent, Catalog planned) {
    return sent.access() != Access.READ
        && planned.tables().stream()
            .anyMatch(
                table ->
                    !table.globalUniqueKeys().isEmpty()
                        && sent.effects().dependsOnTable(table.name()));
  }

  /** A schema statement is excluded, because it must start from the newest catalog. */
  private static boolean isSlowToPlan(ShardStatement sent) {
    return sent.effects().hasFlag(Effects.Flag.PLANNED)
        || sent.access() == Access.READ && sent.sql().length() > LONG_SQL_LENGTH;
  }

  private boolean isCatalogStale(BucketSet buckets) {
    return client.getView().getCatalog().getRequestVersion(buckets) > getRequestVersion(buckets);
  }

  /** Returns the delay before the next attempt if an owner of the buckets has lost an agent. */
  Optional<CompletableFuture<Void>> waitForFailover(BucketSet buckets) {
    return client.getView().getRouting().assignBuckets(buckets).stream()
        .filter(part -> client.hasLostAgent(part.shardId()))
        .findFirst()
        .map(part -> waitForShard(part.shardId(), part.buckets()));
  }

  CompletableFuture<Void> waitForShard(int shardId, BucketSet buckets) {
    if (isCatalogStale(buckets) && !tryAdoptCatalog()) {
      throw new StaleCatalogException();
    }
    client.refreshTopologyInBackground();
    if (client.getView().isRestarting(shardId)) {
      retryState.resetTimeout();
    }
    ShardInfo shard = client.getView().getRouting().findShard(shardId);
    if (!retryState.allowRetry() || !client.permitsWaiting(statement.waitPermit, shardId)) {
      throw new SqlException(
              SqlState.UNAVAILABLE,
              (shard == null ? "shard " + shardId : shard.name()) + " is unavailable")
          .withHint("The statement was not applied. Retry it later.");
    }
    // Refusing frequent retries would take all the time that a slow machine has for its drain.
    return client.scheduleDelay(
        shard != null && shard.replicated() && client.getView().hasSlowPrimary(shard.id())
            ? Environment.getRandom().nextLong(SLOW_BACKOFF_MILLIS, 2 * SLOW_BACKOFF_MILLIS)
            : retryState.increaseBackoffMillis());
  }
}

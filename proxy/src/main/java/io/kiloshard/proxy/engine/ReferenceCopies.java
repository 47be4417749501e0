package io.kiloshard.proxy.engine;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.StaleCatalogException;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Runs statements on the copies of a reference table, inside a transaction. */
public final class ReferenceCopies {
  private ReferenceCopies() {}

  /** All lockers queue on the first shard, so the other copies can be locked in parallel. */
  static CompletableFuture<?> lockCopies(ShardGateway gateway, Table table, String mode) {
    return lockCopies(gateway, gateway, table, mode);
  }

  private static CompletableFuture<?> lockCopies(
      ShardGateway home, ShardGateway copies, Table table, String mode) {
    ShardCall call = createLockCall(table, mode);
    List<Integer> shardIds = home.getCatalog().shardIds();
    int homeShardId = home.findOwner(Buckets.HOME_BUCKET);
    Function<Integer, CompletableFuture<Result>> locker =
        shardId -> (shardId == homeShardId ? home : copies).executeOnShard(shardId, call);
    return locker
        .apply(shardIds.getFirst())
        .thenCompose(_ -> Futures.mapConcurrently(shardIds.subList(1, shardIds.size()), locker));
  }

  /**
   * Keeps the set of copies and their buckets fixed. A joining shard copies the table under a SHARE
   * lock on the first. Each shard registers all buckets as written, so no cutover falls between the
   * steps of the write, and the commit's fences cover every bucket.
   *
   * @param copies has the settings of the later calls to the other shards than the home shard,
   *     because a change within a transaction discards its backend's plans
   */
  public static CompletableFuture<?> lockMembership(
      ShardGateway home, ShardGateway copies, Table table) {
    return lockCopies(home, copies, table, "ROW EXCLUSIVE");
  }

  /**
   * Runs {@code call} on those of {@code shardIds} that remain members. {@link #lockMembership}
   * excludes joins, but not removals.
   */
  static CompletableFuture<List<Result>> executeOnCopies(
      ShardGateway gateway, List<Integer> shardIds, ShardCall call) {
    Catalog planned = gateway.getCatalog();
    var staleShardIds = new ArrayList<Integer>();
    var results = new ArrayList<Result>();
    return Futures.mapConcurrently(
            shardIds,
            shardId ->
                gateway
                    .executeOnShard(shardId, call)
                    .thenApply(results::add)
                    .exceptionallyCompose(
                        failure ->
                            SqlException.from(failure) instanceof StaleCatalogException
                                ? CompletableFuture.completedFuture(staleShardIds.add(shardId))
                                : CompletableFuture.failedFuture(failure)))
        .thenCompose(
            _ -> {
              if (staleShardIds.isEmpty()) {
                return CompletableFuture.completedFuture(results);
              }
              gateway.adoptNewestCatalog();
              Catalog newest = gateway.getCatalog();
              if (newest.version() == planned.version()
                  || newest.schemaVersion() != planned.schemaVersion()
                  || !planned.shardIds().containsAll(newest.shardIds())) {
                throw new StaleCatalogException();
              }
              staleShardIds.retainAll(newest.shardIds());
              return executeOnCopies(gateway, staleShardIds, call)
                  .thenApply(others -> Stream.concat(results.stream(), others.stream()).toList());
            });
  }

  /** Returns a query whose one value is the same on equal copies of {@code table}. */
  public static String formatChecksumQuery(Table table) {
    return "SELECT coalesce(sum(hashtextextended((t.*)::text, 0)), 0) FROM "
        + table.name().toSql()
        + " t";
  }

  private static ShardCall createLockCall(Table table, String mode) {
    ShardStatement lock =
        ShardStatement.ofTableWrite(
            table, "LOCK TABLE " + table.name().toSql() + " IN " + mode + " MODE");
    return new ShardCall(lock, Parameters.EMPTY)
        .withEffects(lock.effects().withFlags(Effects.Flag.LOCKS_TABLES));
  }
}

package io.kiloshard.proxy.routing;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.ExchangeLimits;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.transaction.EarlyClaims;
import io.kiloshard.proxy.transport.Futures;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Runs statements on shards for one session, within its transaction if it has one. Redirects and
 * brief outages are retried invisibly. All calls and completions happen on the session's event
 * loop, and several calls may be in flight.
 *
 * <p>Futures fail with a {@code SqlException}. A {@code StaleCatalogException} reaches the caller
 * only if the client's statement has had no effect, so it can be planned and run again.
 */
public interface ShardGateway extends ScatterGateway {
  /**
   * Returns the catalog as of the statement's start, with the changes of this session's
   * transaction. Compare catalogs by identity: uncommitted ones can share a version.
   */
  Catalog getCatalog();

  /**
   * Returns a catalog with the same tables, whose members may be out of date. It is the same
   * instance for as long as plans stay valid.
   */
  Catalog getPlanningCatalog();

  /**
   * Returns the committed planning catalogs before the present one, newest first, unless that is
   * staged.
   */
  List<Catalog> listEarlierCatalogs();

  /** Returns the shard whose OIDs the client sees: the home shard, or a former one. */
  int getHomeShardId();

  /** Lets a statement that commits several schema changes continue under the newest one. */
  void adoptNewestCatalog();

  /** Returns the session's event loop, to which work on another thread must return. */
  Executor getEventLoop();

  /** Records the catalog that this transaction has stored. The proxy adopts it on commit. */
  void stageCatalog(Catalog catalog);

  /** Whether the transaction, if any, has stored a catalog. */
  boolean hasStagedCatalog();

  /** If not, a description can have the table OIDs of another shard. */
  boolean isHomeShardResponsive();

  /** Describes a statement, on the home bucket's shard if it is available. */
  CompletableFuture<Description> describeStatement(ShardStatement statement);

  /** Returns the shard that owns {@code bucket} by the routing table, which can be out of date. */
  int findOwner(int bucket);

  /** Returns the number of agents with a primary shard, by the routing table. */
  int countAgents();

  ExchangeLimits getExchangeLimits();

  /** Runs a statement on the owner of one bucket. */
  CompletableFuture<Result> execute(int bucket, ShardCall call);

  /** Runs a read that needs no bucket, such as one of reference tables, on some member shard. */
  CompletableFuture<Result> executeOnAnyShard(ShardCall call);

  /** Runs a statement that needs no bucket on one of {@code Catalog.shardIds}. */
  CompletableFuture<Result> executeOnShard(int shardId, ShardCall call);

  /** Runs a statement that returns no rows on each of {@code shardIds}, in parallel. */
  default CompletableFuture<List<Result>> executeOnShards(List<Integer> shardIds, ShardCall call) {
    return Futures.mapConcurrently(shardIds, shardId -> executeOnShard(shardId, call));
  }

  /**
   * Makes the calls of {@code body} all-or-nothing. Outside a transaction it starts one, which
   * commits before the last batch of the result is returned.
   *
   * @param body must make its calls through the gateway that it is given
   */
  CompletableFuture<Result> runAtomically(Function<ShardGateway, CompletableFuture<Result>> body);

  /** Returns the session if this is its own gateway and no transaction is open. */
  default Optional<SessionGateway> findAutocommitSession() {
    return Optional.empty();
  }

  /**
   * Returns the session if this is its own gateway, and its transaction is READ COMMITTED and has
   * neither a savepoint nor a part on any shard.
   */
  default Optional<SessionGateway> findRestartableSession() {
    return Optional.empty();
  }

  /** Declares that another call will follow the next one, so that agents delay both less. */
  void expectMoreRounds();

  /** Declares that the statement selects rows again after its next queries, which may be slow. */
  void expectLaterQueries();

  /** Whether the attempt's queries can show an earlier state than its other calls. */
  boolean readsAtTimestamp();

  /** Declares that a write or lock will follow the statement's next reads. */
  void expectWrite();

  /** Returns the transaction's early claims, which are empty outside a transaction. */
  EarlyClaims getEarlyClaims();

  /**
   * Whether the statement may begin with a read that only narrows its real work. It must not have
   * called a shard yet, and must not be repeating its reads under a cut.
   */
  boolean canSpeculate();

  /**
   * Throws a {@link ReadConflictException}, unless the statement cannot run again, or has done so
   * twice after this call. It is for results that may well be right.
   */
  void requestRepetition();

  /** Validates the next lock or write against the reads that have selected its rows. */
  void validateNextLock();

  /**
   * Declares that the statement's next call reads again all that it uses of the earlier calls'
   * rows, so that the two need not agree on one shard.
   */
  void supersedeReads();

  /** Returns a gateway whose calls can each see any part of a concurrent transaction. */
  ShardGateway withoutValidation();

  /** Returns a gateway whose calls report to {@code watch} instead of being validated. */
  ShardGateway withWatch(CommitWatch watch);

  /** Returns a value that changes with each effect of the session that has not been undone. */
  SessionGateway.EffectMark markEffects();

  /**
   * Declares that the statement uses no row of its earlier calls except those that it has locked.
   */
  void forgetReads();

  /**
   * Declares that a step can write or lock other rows of a table than an earlier step has locked.
   * It must then agree with that step, although it cannot share its snapshot.
   */
  void separateSteps();

  /** Must be called after each step whose result later steps read. */
  void finishStep();

  /**
   * Whether the statement can still be repeated, and no attempt has called {@link
   * #requireKeyLocks}.
   */
  boolean maySkipKeyLocks();

  /**
   * Makes the next attempts lock the existing global unique keys that they find, and the tables
   * that the triggers of reference copies read.
   */
  void requireKeyLocks();

  /** Returns how often a deadlock has made the statement repeat a lock on all shards. */
  int getDeadlockCount();

  /** Lets a {@link ReadConflictException} undo the writes that the statement makes from now on. */
  void makeWritesUndoable();

  /** Returns a gateway for autocommit statements outside this session's transaction. */
  ShardGateway withoutTransaction();

  /** Returns an autocommit gateway that the client's cancellation and lock waits do not include. */
  ShardGateway createBackgroundGateway();

  /** Whether the transaction, if any, has written, locked or run DDL on some shard. */
  boolean hasWritten();

  /** Returns a gateway in the same transaction whose statements run with some settings replaced. */
  ShardGateway withSettings(Map<String, String> overrides);

  /** Returns the counters of the client's current statement. */
  StatementStatistics getStatistics();
}

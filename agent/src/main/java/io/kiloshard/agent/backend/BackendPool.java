package io.kiloshard.agent.backend;

import io.kiloshard.agent.backend.Quota.Waiter;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.cpu.LoopPinner;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardStatement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The backends of one shard runtime. Any backend can serve any {@link Purpose}, but each purpose
 * has its own lease limit, so lock waiters cannot exhaust the backends that batches and commits
 * need. Confined to the event loop.
 */
public final class BackendPool {
  public static final SessionSettings SUPERUSER_SETTINGS =
      new SessionSettings(ClusterConfig.SUPERUSER_NAME, Map.of());

  /** Stands for the sessions of a lease whose search path cannot change. */
  public static final long NO_SESSION = -1;

  /** Left for moves, recovery and operators. */
  private static final int CONTROL_CONNECTION_PERCENT = 20;

  private static final int MAX_CONCURRENT_CONNECTS = 4;
  private static final int MAX_EXCLUSIVE_SESSION_COUNT = 10_000;

  /** An open backend is how the runtime notices a server restart. */
  private static final int MIN_OPEN_COUNT = 2;

  private static final long RECENT_USE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long TURNOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long BUSY_GROWTH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** What a backend is leased for, in descending order of priority. */
  public enum Purpose {
    /** Ends prepared transactions and reads bookkeeping. Never waits for a lock. */
    RESERVED,
    /** Runs one batch of short statements. */
    SHARED,
    /**
     * As {@link #EXCLUSIVE}, with whose leases they are counted, for the fifth or a later shard of
     * a transaction, its fourth, its third and its second. Each has backends that the next cannot
     * take, so the transactions that hold the most can always finish. See
     * journal/transaction-pools.md.
     */
    LATER_SHARD,
    FOURTH_SHARD,
    THIRD_SHARD,
    SECOND_SHARD,

    /**
     * As {@link #EXCLUSIVE}, with whose leases it is counted, for a transaction that begins with a
     * read. Its own limit is lower, because a client that stops reading keeps the lease.
     */
    READING,
    /**
     * As {@link #EXCLUSIVE}, with whose leases it is counted, for an autocommit statement that runs
     * alone. Up to half of the leases precede the waiting transactions, whose queue has no timeout.
     */
    STATEMENT,
    /** Belongs to one transaction. */
    EXCLUSIVE,
    /**
     * As {@link #EXCLUSIVE}, with whose leases it is counted, for a session-level advisory lock.
     * Its own limit leaves backends to the transactions that the holders run.
     */
    SESSION_LOCK,
    /** As {@link #EXCLUSIVE}, with whose leases it is counted, for an autocommit report. */
    REPORT,
    /** As {@link #SHARED}, beyond its limit, for reads from disk. See {@link #hasSpareBackend}. */
    SPARE;

    /**
     * Returns the purpose for a write of a transaction that uses {@code otherShardCount} other
     * shards.
     */
    public static Purpose ofWrite(int otherShardCount) {
      return switch (otherShardCount) {
        case 0 -> EXCLUSIVE;
        case 1 -> SECOND_SHARD;
        case 2 -> THIRD_SHARD;
        case 3 -> FOURTH_SHARD;
        default -> LATER_SHARD;
      };
    }
  }

  private final Function<String, CompletableFuture<Backend>> connector;
  private final LoopPinner pinner;
  private final BooleanSupplier isHostBusy;
  private final Quota[] quotas;
  private final int maxOpenCount;
  private final Set<Backend> openBackends = new HashSet<>();

  /** The most recently used backend is last. */
  private final List<Backend> idleBackends = new ArrayList<>();

  /** The sessions whose transaction has failed on a function that another session had compiled. */
  private final LinkedHashSet<Long> exclusiveSessionIds = new LinkedHashSet<>();

  private RoutineTypes routineTypes = RoutineTypes.NONE;
  private int connectingCount;
  private long nextGrowthNanos = Environment.getNanos();
  private long lastTransactionEndNanos = Environment.getNanos() - TURNOVER_NANOS;
  private boolean closed;

  /** Creates an empty pool. {@code connector} logs in as the given user. */
  public BackendPool(
      Function<String, CompletableFuture<Backend>> connector,
      int maxConnections,
      LoopPinner pinner,
      BooleanSupplier isHostBusy) {
    this.isHostBusy = isHostBusy;
    this.connector = connector;
    this.pinner = pinner;
    maxOpenCount = maxConnections * (100 - CONTROL_CONNECTION_PERCENT) / 100;
    quotas = Quota.createQuotas(maxOpenCount);
  }

  /** Leases a backend that has {@code settings}. Failing the future withdraws the request. */
  public CompletableFuture<Backend> acquireBackend(Purpose purpose, SessionSettings settings) {
    return acquireForSession(purpose, settings, NO_SESSION, /* group= */ null);
  }

  /**
   * Leases a backend for a transaction of session {@code sessionId}, which can change its search
   * path later. While the pool has room, or after {@link #requireOwnFunctions}, no other session
   * has compiled a function there whose types depend on that path.
   *
   * @param group see {@link LeaseShares}
   */
  public CompletableFuture<Backend> acquireForSession(
      Purpose purpose, SessionSettings settings, long sessionId, @Nullable Object group) {
    return addWaiter(purpose, settings, sessionId, group, /* needsUnused= */ false);
  }

  /**
   * Keeps session {@code sessionId} off other sessions' compiled functions, even in a full pool.
   */
  public void requireOwnFunctions(long sessionId) {
    exclusiveSessionIds.addLast(sessionId);
    if (exclusiveSessionIds.size() > MAX_EXCLUSIVE_SESSION_COUNT) {
      exclusiveSessionIds.removeFirst();
    }
  }

  /**
   * Leases a backend for a transaction that begins with DDL. The backend has compiled no function
   * with a declared type that the DDL could change.
   */
  public CompletableFuture<Backend> acquireForDdl(
      Purpose purpose, SessionSettings settings, long sessionId) {
    return addWaiter(purpose, settings, sessionId, /* group= */ null, routineTypes.hasDeclarations);
  }

  /**
   * Tests whether {@code statement} may compile a function whose types depend on the search path.
   */
  public boolean mayCompileForSearchPath(ShardStatement statement) {
    return routineTypes.pathDependentRoutines.mayRunIn(statement);
  }

  /** Replaces the clients' backends if their compiled functions may have obsolete types. */
  public void setRoutineTypes(RoutineTypes types) {
    boolean isCompatible = types.isCompatibleWith(routineTypes);
    routineTypes = types;
    if (isCompatible) {
      return;
    }
    for (Backend backend : List.copyOf(openBackends)) {
      if (!backend.getSettings().getUser().equals(ClusterConfig.SUPERUSER_NAME)) {
        backend.retire();
        if (idleBackends.remove(backend)) {
          closeRetired(backend);
        }
      }
    }
    serveWaiters();
  }

  private CompletableFuture<Backend> addWaiter(
      Purpose purpose,
      SessionSettings settings,
      long sessionId,
      @Nullable Object group,
      boolean needsUnused) {
    var lease = new CompletableFuture<Backend>();
    quotas[purpose.ordinal()].waiters.add(
        new Waiter(settings, sessionId, group, needsUnused, lease, Environment.getNanos()));
    serveWaiters();
    return lease;
  }

  /** Returns a backend that is outside a transaction block. */
  public void releaseBackend(Purpose purpose, Backend backend) {
    endLease(quotas[purpose.ordinal()], backend);
  }

  /** Runs one of the agent's own commands on a reserved backend. The future has its error. */
  public CompletableFuture<Void> runReserved(SessionSettings settings, Command command) {
    return runReserved(settings, List.of(command));
  }

  /** Runs {@code commands} in one exchange. A transaction block that fails is rolled back. */
  public CompletableFuture<Void> runReserved(SessionSettings settings, List<Command> commands) {
    return acquireBackend(Purpose.RESERVED, settings)
        .thenCompose(
            backend ->
                backend.runCommands(commands).whenComplete((_, _) -> releaseReserved(backend)));
  }

  /** Whether a new request for {@code purpose} would only lengthen a standing queue. */
  public boolean isOverloaded(Purpose purpose, long nowNanos) {
    Quota quota = quotas[purpose.ordinal()];
    Waiter oldest = quota.waiters.peek();
    return oldest != null
        && quota.overloadDetector.isOverloaded(
            quota.waiters.size(), nowNanos - oldest.startNanos());
  }

  /** Whether a {@link Purpose#SPARE} lease would neither wait for others nor delay them. */
  public boolean hasSpareBackend() {
    Quota quota = quotas[Purpose.SPARE.ordinal()];
    return openBackends.size() - idleBackends.size() + quota.waiters.size() < quota.limit;
  }

  public boolean isExhausted(Purpose purpose) {
    return quotas[purpose.ordinal()].isExhausted();
  }

  /**
   * Whether a transaction has released a backend since {@code nanos} that {@code purpose} can take.
   */
  public boolean hasEndedLeaseSince(Purpose purpose, long nanos) {
    Quota quota = quotas[purpose.ordinal()];
    boolean needsOwnLease = purpose == Purpose.SESSION_LOCK && quota.ownCount >= quota.ownLimit;
    return (needsOwnLease ? quota.lastEndNanos : lastTransactionEndNanos) - nanos > 0;
  }

  public int getOpenCount() {
    return openBackends.size();
  }

  /** Describes the clients' backends that were last released. */
  public List<BackendProfile> describeRecentBackends() {
    return openBackends.stream()
        .sorted(Comparator.comparingLong(backend -> -backend.idleSinceNanos))
        .map(Backend::createProfile)
        .filter(
            profile ->
                !profile.statements().isEmpty()
                    && !profile.user().equals(ClusterConfig.SUPERUSER_NAME))
        .limit(Quota.MAX_SHARED_COUNT)
        .toList();
  }

  /**
   * Opens a backend with the last of {@code profiles}, unless the pool already has as many with
   * that role, those settings and its newest statement as they have. The result tells whether it
   * did.
   */
  public CompletableFuture<Boolean> warmBackend(List<BackendProfile> profiles) {
    BackendProfile profile = profiles.getLast();
    Predicate<BackendProfile> isAlike =
        other ->
            other.user().equals(profile.user())
                && other.settings().equals(profile.settings())
                && other.statements().contains(profile.statements().getFirst());
    if (closed
        || openBackends.size() + connectingCount >= maxOpenCount / 2
        || openBackends.stream().map(Backend::createProfile).filter(isAlike).count()
            >= profiles.stream().filter(isAlike).count()) {
      return CompletableFuture.completedFuture(false);
    }
    return connector
        .apply(profile.user())
        .thenCompose(
            backend -> {
              if (closed || openBackends.size() + connectingCount >= maxOpenCount) {
                backend.close();
                return CompletableFuture.completedFuture(false);
              }
              openBackends.add(backend);
              return profile
                  .warmBackend(backend)
                  .thenRun(() -> addIdle(backend))
                  .thenApply(_ -> true);
            })
        .exceptionally(_ -> false);
  }

  /**
   * Makes every backend prepare the affected texts again, as their result types may have changed.
   */
  public void invalidateStatements(Predicate<ShardStatement> isAffected) {
    openBackends.forEach(backend -> backend.invalidateStatements(isAffected));
  }

  /** Closes the backends that have been idle for too long, and forgets withdrawn requests. */
  public void removeExpired(long nowNanos) {
    for (int index = idleBackends.size() - 1;
        index >= 0 && openBackends.size() > MIN_OPEN_COUNT;
        index--) {
      if (idleBackends.get(index).hasIdleTimedOut(nowNanos)) {
        closeIdle(index);
      }
    }
    for (Quota quota : quotas) {
      quota.waiters.removeIf(waiter -> waiter.lease().isDone());
    }
    serveWaiters();
  }

  /** Closes every backend. Pending leases and exchanges never complete. */
  public void close() {
    closed = true;
    openBackends.forEach(Backend::close);
  }

  private void releaseReserved(Backend backend) {
    if (backend.isInTransaction()) {
      backend
          .runCommands(List.of(Command.ofUnprepared("ROLLBACK")))
          .thenRun(() -> releaseReserved(backend));
    } else {
      releaseBackend(Purpose.RESERVED, backend);
    }
  }

  private void endLease(Quota quota, Backend backend) {
    quota.removeLease(backend);
    if (servesTransactions(quota)) {
      lastTransactionEndNanos = Environment.getNanos();
      quota.lastEndNanos = lastTransactionEndNanos;
    }
    quota.overloadDetector.recordCompletion(quota.waiters.size(), Environment.getNanos());
    backend.hasBeenLeased = true;
    addIdle(backend);
  }

  private void addIdle(Backend backend) {
    if (backend.isRetired()) {
      closeRetired(backend);
    } else {
      backend.idleSinceNanos = Environment.getNanos();
      idleBackends.add(backend);
    }
    serveWaiters();
  }

  private void closeRetired(Backend backend) {
    openBackends.remove(backend);
    backend.close();
    if (openBackends.isEmpty() && !closed) {
      openBackend(ClusterConfig.SUPERUSER_NAME);
    }
  }

  private void serveWaiters() {
    for (Quota quota : quotas) {
      while (!closed
          && !quota.isExhausted()
          && !quota.waiters.isEmpty()
          && !yieldsToTransactions(quota)) {
        Waiter waiter = quota.selectWaiter();
        if (waiter.lease().isDone()) {
          quota.waiters.remove(waiter);
          continue;
        }
        int index = findIdleIndex(waiter, quota.equals(quotas[Purpose.REPORT.ordinal()]));
        if (index < 0) {
          if (connectingCount < quota.waiters.size()
              && (waiter.needsUnused()
                  || hasPathDependentRoutines() && !idleBackends.isEmpty()
                  || !defersGrowth(quota))) {
            openBackend(waiter.settings().getUser());
          }
          break;
        }
        Backend backend = idleBackends.remove(index);
        quota.addLease(waiter, backend);
        grantLease(quota, waiter, backend);
      }
    }
  }

  private boolean yieldsToTransactions(Quota quota) {
    return quota.equals(quotas[Purpose.STATEMENT.ordinal()])
        && quota.ownCount > quota.limit / 2
        && !quotas[Purpose.EXCLUSIVE.ordinal()].waiters.isEmpty();
  }

  /**
   * A new backend costs as much CPU as dozens of transactions, so on a busy host they wait for the
   * backends that are being released. See journal/hot-rows.md.
   */
  private boolean defersGrowth(Quota quota) {
    long nowNanos = Environment.getNanos();
    return servesTransactions(quota)
        && isHostBusy.getAsBoolean()
        && nowNanos - lastTransactionEndNanos < TURNOVER_NANOS
        && nowNanos - nextGrowthNanos < 0;
  }

  private boolean servesTransactions(Quota quota) {
    return quota.sharedCount.equals(quotas[Purpose.EXCLUSIVE.ordinal()].sharedCount);
  }

  private boolean hasPathDependentRoutines() {
    return !routineTypes.pathDependentRoutines.names().isEmpty();
  }

  /**
   * Skips backends whose compiled functions may have other types than the session's. Prefers those
   * that fewer other leases could take.
   */
  private int findIdleIndex(Waiter waiter, boolean isReport) {
    if (!hasPathDependentRoutines()) {
      return findMatchingIndex(waiter, isReport, _ -> true);
    }
    // A backend for each of many sessions would mean a new backend for most transactions.
    boolean needsOwnFunctions =
        waiter.sessionId() != NO_SESSION
            && (openBackends.size() + connectingCount < maxOpenCount / 2
                || exclusiveSessionIds.contains(waiter.sessionId()));
    Predicate<Backend> isUsable =
        backend ->
            !backend.hasUsedOtherSearchPath(waiter.settings())
                && !(needsOwnFunctions && backend.hasRecordedOtherSession(waiter.sessionId()));
    Predicate<Backend> isPreferred =
        backend ->
            needsOwnFunctions
                ? backend.planSettings.hasRecordedSearchPath()
                : backend.planSettings.hasSeveralSessions();
    int index = findMatchingIndex(waiter, isReport, isUsable.and(isPreferred));
    return index >= 0 ? index : findMatchingIndex(waiter, isReport, isUsable);
  }

  /**
   * Skips backends that define a custom parameter which the session must see as undefined. Only a
   * report gets a backend with idle priority, and takes no other if it can. Prefers the most recent
   * backend with equal settings, then the user's least recent one with the most custom parameters.
   */
  private int findMatchingIndex(Waiter waiter, boolean isReport, Predicate<Backend> filter) {
    SessionSettings settings = waiter.settings();
    int sameUserIndex = -1;
    int maxNameCount = 0;
    for (int index = idleBackends.size() - 1; index >= 0; index--) {
      Backend backend = idleBackends.get(index);
      SessionSettings candidate = backend.getSettings();
      Set<String> names = backend.getCustomParameterNames();
      if (backend.getProcess().hasIdlePriority() != isReport
          || (!names.isEmpty() && !settings.getValues().keySet().containsAll(names))
          || (waiter.needsUnused() && backend.hasBeenLeased)
          || !filter.test(backend)) {
        continue;
      }
      if (candidate.equals(settings)) {
        return index;
      }
      if (candidate.getUser().equals(settings.getUser()) && names.size() >= maxNameCount) {
        sameUserIndex = index;
        maxNameCount = names.size();
      }
    }
    return sameUserIndex < 0 && isReport ? findMatchingIndex(waiter, false, filter) : sameUserIndex;
  }

  private void grantLease(Quota quota, Waiter waiter, Backend backend) {
    if (pinner.isEnabled()) {
      backend.affinity.excludeCpu(pinner.getCpu());
    }
    if (!servesTransactions(quota) && routineTypes.pathDependentRoutines.hasOtherCallers()) {
      // The statements of a batch can call them too.
      backend.recordSearchPath(waiter.settings(), NO_SESSION);
    }
    boolean hasEqualSettings = backend.getSettings().equals(waiter.settings());
    if (hasEqualSettings && backend.planSettings.isValidFor(waiter.settings())) {
      waiter.lease().complete(backend);
      return;
    }
    // Two kinds of settings that alternate on one backend would add a round trip to every lease.
    if (!hasEqualSettings
        && idleBackends.isEmpty()
        && connectingCount == 0
        && backend.hasBeenLeased
        && Environment.getNanos() - backend.idleSinceNanos < RECENT_USE_NANOS) {
      openBackend(waiter.settings().getUser());
    }
    backend
        .applySettings(waiter.settings())
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                waiter.lease().completeExceptionally(failure);
              }
              if (!waiter.lease().complete(backend)) {
                endLease(quota, backend);
              }
            });
  }

  private void openBackend(String user) {
    if (connectingCount >= MAX_CONCURRENT_CONNECTS) {
      return;
    }
    if (openBackends.size() + connectingCount >= maxOpenCount) {
      if (idleBackends.isEmpty()) {
        return;
      }
      closeIdle(0);
    }
    connectingCount++;
    nextGrowthNanos = Environment.getNanos() + BUSY_GROWTH_INTERVAL_NANOS;
    connector
        .apply(user)
        .whenComplete(
            (backend, failure) -> {
              connectingCount--;
              if (failure != null) {
                failWaiters(user, SqlException.from(failure));
              } else if (closed) {
                backend.close();
              } else {
                openBackends.add(backend);
                addIdle(backend);
              }
            });
  }

  private void failWaiters(String user, SqlException cause) {
    var error =
        new SqlException(
            SqlState.UNAVAILABLE, "cannot connect to the shard: " + cause.getMessage());
    for (Quota quota : quotas) {
      for (Waiter waiter : List.copyOf(quota.waiters)) {
        if (waiter.settings().getUser().equals(user)) {
          waiter.lease().completeExceptionally(error);
        }
      }
    }
    serveWaiters();
  }

  private void closeIdle(int index) {
    Backend backend = idleBackends.remove(index);
    openBackends.remove(backend);
    backend.close();
  }
}

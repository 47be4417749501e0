package io.kiloshard.proxy.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.error.StaleCatalogException;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.shard.AdvisoryLockCalls;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.proxy.routing.SessionGateway;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.RoutingIndex;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A session's session-level advisory locks. Each is a transaction-level lock on the home bucket's
 * shard, in a transaction of its own, so that no lock stays behind on a pooled backend.
 */
final class AdvisoryLocks {
  private static final int MAX_LOCK_COUNT = 8;

  private static final String CHECK_TRANSACTION_LOCKS =
      """
      SELECT kiloshard.check_advisory_key($1, jsonb_agg(%s))
        FROM pg_catalog.pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()
      """
          .formatted(AdvisoryLockCalls.LOCK_KEY_SQL);

  /** A lock's identity: one bigint or two integers, in text format. */
  record LockKey(List<String> values, boolean isShared) {
    String formatValues() {
      return String.join(",", values);
    }
  }

  private static final class HeldLock {
    final SessionGateway gateway;
    long holdCount = 1;

    /** When the last successful check was sent. */
    long confirmedNanos;

    HeldLock(SessionGateway gateway) {
      this.gateway = gateway;
    }
  }

  private final ShardClient shardClient;
  private final SessionClient client;
  private final Map<LockKey, HeldLock> heldLocks = new HashMap<>();
  private @Nullable SessionGateway acquiringGateway;

  AdvisoryLocks(ShardClient shardClient, SessionClient client) {
    this.shardClient = shardClient;
    this.client = client;
  }

  boolean hasHeldLock() {
    return !heldLocks.isEmpty();
  }

  List<String> listHeldKeys() {
    return heldLocks.keySet().stream().map(LockKey::formatValues).toList();
  }

  /** Returns whether the lock was acquired, which is always so if the call {@code waits}. */
  CompletableFuture<Boolean> acquireLock(LockKey key, boolean waits, Session session) {
    HeldLock held = heldLocks.get(key);
    if (held != null) {
      held.holdCount++;
      return completedFuture(true);
    }
    checkNewLock(key);
    return checkTransactionLocks(key, session.getGateway())
        .thenCompose(_ -> acquireWithRetry(key, waits, session));
  }

  /** The lock's own transaction would wait forever for a lock of the client's transaction. */
  private static CompletableFuture<?> checkTransactionLocks(LockKey key, ShardGateway gateway) {
    return gateway.hasWritten()
        ? gateway.execute(
            Buckets.HOME_BUCKET,
            ShardCall.ofCatalogRead(CHECK_TRANSACTION_LOCKS, key.formatValues()))
        : CompletableFuture.allOf();
  }

  private CompletableFuture<Boolean> acquireWithRetry(LockKey key, boolean waits, Session session) {
    // The lock's transaction is not the client's, so the client cannot retry it.
    return acquireNewLock(key, waits, session)
        .exceptionallyCompose(
            failure ->
                SqlException.from(failure).hasSqlState(SqlState.SERIALIZATION_FAILURE)
                    ? acquireNewLock(key, waits, session)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Boolean> acquireNewLock(LockKey key, boolean waits, Session session) {
    // Nothing would release a lock that is acquired after the session has closed.
    session.checkNotCancelled();
    var lock = new HeldLock(session.getGateway().createSibling(session.getSettings()));
    heldLocks.put(key, lock);
    acquiringGateway = lock.gateway;
    lock.gateway.begin(Isolation.READ_COMMITTED);
    return lock.gateway
        .execute(
            Buckets.HOME_BUCKET,
            AdvisoryLockCalls.createAcquisition(key.values(), key.isShared(), waits))
        .thenCompose(
            result ->
                waits || result.rows().decodeRows().getFirst()[0][0] == 't'
                    ? sendCheck(lock).thenApply(_ -> true)
                    : completedFuture(false))
        .handle(
            (isGranted, failure) -> {
              acquiringGateway = null;
              if (failure == null && isGranted) {
                scheduleCheck(lock);
                checkLease(lock);
                return true;
              }
              heldLocks.remove(key);
              lock.gateway.rollback();
              if (failure != null) {
                throw SqlException.from(failure);
              }
              return false;
            });
  }

  /** Returns whether the session held the lock. */
  CompletableFuture<Boolean> releaseLock(LockKey key) {
    HeldLock lock = heldLocks.get(key);
    if (lock == null) {
      client.sendWarning(
          SqlState.WARNING,
          "you don't own a lock of type " + (key.isShared() ? "ShareLock" : "ExclusiveLock"));
      return completedFuture(false);
    }
    if (--lock.holdCount > 0) {
      return completedFuture(true);
    }
    heldLocks.remove(key);
    return lock.gateway.rollback().thenApply(_ -> true);
  }

  CompletableFuture<?> releaseAll() {
    heldLocks.values().forEach(lock -> lock.holdCount = 1);
    return Futures.mapConcurrently(List.copyOf(heldLocks.keySet()), this::releaseLock);
  }

  void cancelAcquisition(SqlException reason) {
    if (acquiringGateway != null) {
      acquiringGateway.cancelStatement(reason);
    }
  }

  private void checkNewLock(LockKey key) {
    if (heldLocks.containsKey(new LockKey(key.values(), !key.isShared()))) {
      throw SqlException.unsupported(
          "a session cannot hold one advisory lock in both shared and exclusive mode",
          "Release the lock first.");
    }
    if (heldLocks.size() == MAX_LOCK_COUNT) {
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "a session can hold at most " + MAX_LOCK_COUNT + " session-level advisory locks")
          .withHint("Use pg_advisory_xact_lock.");
    }
  }

  /** Runs {@code statement} only once every lock is known to be still held. */
  <T> CompletableFuture<T> runIfLocksHeld(Supplier<CompletableFuture<T>> statement) {
    return heldLocks.isEmpty()
        ? statement.get()
        : Futures.mapConcurrently(List.copyOf(heldLocks.values()), this::checkLock)
            .thenCompose(_ -> statement.get());
  }

  private void scheduleCheck(HeldLock lock) {
    if (lock.holdCount > 0) {
      shardClient
          .scheduleDelay(AdvisoryLockCalls.CHECK_INTERVAL_MILLIS)
          .thenCompose(_ -> checkLock(lock))
          .thenRun(() -> scheduleCheck(lock));
    }
  }

  /** Clients assume that a lock lasts as long as their connection, so a lost lock closes it. */
  private CompletableFuture<Void> checkLock(HeldLock lock) {
    if (lock.holdCount == 0) {
      return CompletableFuture.allOf();
    }
    lock.gateway.startStatement();
    return sendCheck(lock)
        .exceptionallyCompose(
            failure -> {
              if (lock.holdCount == 0
                  || SqlException.from(failure) instanceof StaleCatalogException) {
                return checkLock(lock);
              }
              throw terminateSession();
            });
  }

  private CompletableFuture<Void> sendCheck(HeldLock lock) {
    long sentNanos = shardClient.getNanos();
    return lock.gateway
        .execute(Buckets.HOME_BUCKET, AdvisoryLockCalls.CHECK)
        .thenRun(() -> lock.confirmedNanos = sentNanos);
  }

  /** A check can stay unanswered for longer than a standby needs to take over. */
  private void checkLease(HeldLock lock) {
    if (lock.holdCount == 0) {
      return;
    }
    long remainingMillis =
        shardClient.getView().getAdvisoryLeaseMillis()
            - TimeUnit.NANOSECONDS.toMillis(shardClient.getNanos() - lock.confirmedNanos);
    if (remainingMillis <= 0 && hasHomeStandby()) {
      var _ = terminateSession();
    } else {
      shardClient
          .scheduleDelay(
              remainingMillis > 0 ? remainingMillis : AdvisoryLockCalls.CHECK_INTERVAL_MILLIS)
          .thenRun(() -> checkLease(lock));
    }
  }

  private boolean hasHomeStandby() {
    RoutingIndex routing = shardClient.getView().getRouting();
    ShardInfo home = routing.findShard(routing.getOwner(Buckets.HOME_BUCKET));
    return home != null && home.replicated();
  }

  private SqlException terminateSession() {
    var error =
        new SqlException(
            SqlState.ADMIN_SHUTDOWN, "terminating connection because it lost an advisory lock");
    client.terminate(error);
    return error;
  }
}

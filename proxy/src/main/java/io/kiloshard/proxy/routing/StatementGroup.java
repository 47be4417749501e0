package io.kiloshard.proxy.routing;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.ReadConflictException;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Runs consecutive statements of a READ COMMITTED transaction concurrently. Whatever would differ
 * from running them in order is undone, and left to the caller: an error, a lock wait, a redirect,
 * or a result that misses what an earlier one showed. See journal/pipelines.md.
 */
public final class StatementGroup {
  /** After this, the statements run one by one, so that none hides the error of an earlier one. */
  public static final long TIMEOUT_MILLIS = 500;

  /**
   * A group takes its locks out of order. It gives them up before any deadlock detector can choose
   * a victim.
   */
  static final Map<String, String> LOCK_TIMEOUT = Map.of("lock_timeout", "50");

  /** For SAVEPOINT, and the cost of RELEASE, whose reply is not awaited. */
  private static final int SAVEPOINT_ROUND_TRIP_COUNT = 2;

  /** Transactions on a smaller part of the shards rarely have a shard in common. */
  private static final int MIN_SHARED_SHARD_DIVISOR = 4;

  /**
   * The results of the first statements of a group.
   *
   * @param isCommitted whether the writes have committed, apart from the session's transaction
   */
  public record Outcome(List<Result> results, boolean isCommitted) {
    public static final Outcome NONE = new Outcome(List.of(), false);
  }

  private final SessionGateway session;
  private final List<RoutedStatement> statements;
  private final GroupAttempt attempt;

  public StatementGroup(SessionGateway session, List<RoutedStatement> statements) {
    this.session = session;
    this.statements = statements;
    attempt = new GroupAttempt(session, statements);
  }

  /**
   * Runs the group as the current statement of the session's transaction.
   *
   * @param isBeforeCommit whether nothing but the commit follows the statements
   */
  public CompletableFuture<Outcome> execute(boolean isBeforeCommit, long timeoutMillis) {
    Transaction transaction = Objects.requireNonNull(session.getTransaction());
    if (isBeforeCommit && transaction.isUnused() && isShareable()) {
      return executeShared();
    }
    boolean needsSavepoint = attempt.needsTransaction() && !transaction.isUnused();
    int roundTripCount =
        (attempt.needsTransaction() ? attempt.countRoundTrips() : 1)
            + (needsSavepoint ? SAVEPOINT_ROUND_TRIP_COUNT : 0);
    GroupHints.Hint hint =
        GroupHints.getHint(session.getClient(), statements.getFirst().getFirstStatement());
    if (roundTripCount >= statements.size()
        || needsSavepoint && mayCheckAtCommit()
        || !hint.admitAttempt()) {
      return CompletableFuture.completedFuture(Outcome.NONE);
    }
    int savepointIndex = needsSavepoint ? transaction.createSavepoint() : -1;
    boolean needsLockTimeout =
        needsSavepoint || attempt.needsTransaction() && attempt.getShardIds().size() > 1;
    var timer =
        session
            .getClient()
            .getEventLoop()
            .schedule(
                () -> session.cancelStatement(createTimeoutError()),
                timeoutMillis,
                TimeUnit.MILLISECONDS);
    return attempt
        .sendCalls(
            needsLockTimeout
                ? session.getSettings().withValues(LOCK_TIMEOUT)
                : session.getSettings())
        .thenCompose(
            _ -> {
              boolean hasTimedOut = !timer.cancel(false);
              List<Result> results = attempt.listOrderedResults();
              boolean isUndone = attempt.needsTransaction() && results.size() < statements.size();
              if (isUndone || results.isEmpty() || hasTimedOut) {
                hint.recordFailure(hasTimedOut);
              } else {
                hint.recordSuccess();
              }
              return finishAttempt(savepointIndex, isUndone)
                  .thenApply(_ -> isUndone ? Outcome.NONE : new Outcome(results, false));
            });
  }

  /** Commits the statements in a transaction of {@link SharedTransactions}, or does nothing. */
  public CompletableFuture<Outcome> tryCommit() {
    return isShareable() ? executeShared() : CompletableFuture.completedFuture(Outcome.NONE);
  }

  static SqlException createTimeoutError() {
    return new SqlException(SqlState.QUERY_CANCELED, "a group of statements has timed out");
  }

  /** A deferred check would run under the lock timeout of its shard's last statement. */
  private boolean mayCheckAtCommit() {
    return session.getCatalog().tables().stream().anyMatch(Table::hasDeferrableConstraints);
  }

  private CompletableFuture<Void> finishAttempt(int savepointIndex, boolean isUndone) {
    if (savepointIndex >= 0) {
      // Later requests follow RELEASE on each shard, and its failure prevents the commit.
      return (isUndone ? session.rollbackToSavepoint(savepointIndex) : CompletableFuture.allOf())
          .thenRun(() -> session.releaseSavepoint(savepointIndex));
    }
    return isUndone
        ? session.rollback().thenRun(() -> session.begin(Isolation.READ_COMMITTED))
        : CompletableFuture.allOf();
  }

  /** Different statements would alternate on a shard, each with a round trip of its own. */
  private boolean isShareable() {
    ShardStatement first = statements.getFirst().getFirstStatement();
    int shardCount = attempt.getShardIds().size();
    return first.access() == ShardStatement.Access.BATCHED_WRITE
        && (shardCount == 1
            || shardCount * MIN_SHARED_SHARD_DIVISOR >= session.getCatalog().shardIds().size())
        && statements.stream()
            .flatMap(statement -> statement.calls().stream())
            .allMatch(routed -> routed.call().statement().equals(first));
  }

  private CompletableFuture<Outcome> executeShared() {
    Set<Integer> shardIds = attempt.getShardIds();
    var kind =
        new SharedTransactions.Kind<>(
            statements.getFirst().getFirstStatement(),
            shardIds.size() == 1 ? shardIds.iterator().next() : RoutedCall.ANY_SHARD,
            MemberRunner.INSTANCE);
    int callCount = statements.stream().mapToInt(statement -> statement.calls().size()).sum();
    return SharedTransactions.tryCommit(session, kind, statements, callCount)
        .thenApply(results -> results.map(list -> new Outcome(list, true)).orElse(Outcome.NONE));
  }

  private enum MemberRunner
      implements SharedTransactions.Runner<List<RoutedStatement>, List<Result>> {
    INSTANCE;

    @Override
    public CompletableFuture<List<List<Result>>> runMembers(
        SessionGateway gateway, List<List<RoutedStatement>> members) {
      List<RoutedStatement> statements = members.stream().flatMap(List::stream).toList();
      var attempt = new GroupAttempt(gateway, statements);
      return attempt
          .sendCalls(gateway.getSettings())
          .thenApply(
              _ -> {
                // Concurrent autocommit statements have no order.
                List<Result> results =
                    statements.size() == members.size()
                        ? attempt.listResults()
                        : attempt.listOrderedResults();
                if (results.size() < statements.size()) {
                  throw new ReadConflictException();
                }
                var memberResults = new ArrayList<List<Result>>(members.size());
                int startIndex = 0;
                for (List<RoutedStatement> member : members) {
                  memberResults.add(results.subList(startIndex, startIndex + member.size()));
                  startIndex += member.size();
                }
                return memberResults;
              });
    }
  }
}

package io.kiloshard.proxy.routing;

import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.error.ReadConflictException;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.proxy.transaction.Transaction;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Makes all calls of one attempt read the state at one timestamp, which needs no validation and
 * holds no commit. The first call that selects rows decides whether the attempt does so, or is left
 * to the {@link ReadValidator}. See journal/timestamp-reads-in-the-proxy.md.
 */
final class TimestampRead {
  private static final long NO_AGENT_TIME = Long.MAX_VALUE;

  private final SessionGateway session;
  private final TimestampMargin margin;
  private final boolean replacesCut;

  /** Null until the first call at the timestamp. */
  private @Nullable ReadScope scope;

  private long proxyTime;

  /** The lowest upper bound of the time that an agent has read since the statement's start. */
  private long agentTime;

  private boolean isUnsupported;

  /**
   * @param replacesCut whether the attempt would otherwise take a cut
   * @param previous the statement's last attempt at a timestamp, if any
   */
  TimestampRead(SessionGateway session, boolean replacesCut, @Nullable TimestampRead previous) {
    this.session = session;
    this.replacesCut = replacesCut;
    margin = session.getClient().getService(TimestampMargin.class, _ -> new TimestampMargin());
    agentTime = previous == null ? NO_AGENT_TIME : previous.agentTime;
  }

  /** Whether the attempt may use no page of the agents, and no speculative read. */
  boolean isActive() {
    return replacesCut || scope != null;
  }

  /** Whether no attempt at the statement can read at a timestamp. */
  boolean isUnsupported() {
    return isUnsupported;
  }

  void markUnsupported() {
    isUnsupported = true;
  }

  /** Returns null if {@code call} is left to {@code validator}. */
  @Nullable CompletableFuture<ReadScope> admitCall(
      ReadValidator validator, ReadValidator.Round round, ShardCall call) {
    Effects effects = call.statement().effects();
    boolean isRead = call.statement().access() == Access.READ;
    if (round.key.equals(ReadValidator.UNVALIDATED_KEY)
        || isRead && (call.isWholeStatement() || !effects.hasFlag(Effects.Flag.SCANS_ROWS))) {
      return null;
    }
    isUnsupported |= !isRead || !runsOutsideTransaction(round, call);
    if (scope != null && isUnsupported) {
      return CompletableFuture.failedFuture(new ReadConflictException());
    }
    // One shard's current state needs no validation, unless a further call follows.
    if (scope == null
        && !isUnsupported
        && (replacesCut || round.shardIds.size() > 1)
        && validator.isUnused()) {
      // The entries of a global index have no timestamps, and no planned statement selects them.
      isUnsupported =
          !effects.hasFlag(Effects.Flag.PLANNED)
              || !validator.canRepeatAttempt()
              || !chooseTimestamp();
    }
    return scope == null ? null : CompletableFuture.completedFuture(scope);
  }

  /** Records the upper bound of the time at which an agent received a call. */
  void recordReply(long arrivalTime) {
    agentTime = Math.min(agentTime, arrivalTime);
  }

  /**
   * Must follow each round. If the proxy's counter has frozen, its timestamp can lie before commits
   * that were acknowledged. One agent's bound at or below the timestamp rules that out.
   */
  void confirmTimestamp() {
    if (scope != null && agentTime != NO_AGENT_TIME) {
      margin.recordDelay(agentTime - proxyTime);
      if (agentTime > scope.timestamp()) {
        throw new ReadConflictException();
      }
    }
  }

  private boolean runsOutsideTransaction(ReadValidator.Round round, ShardCall call) {
    Transaction transaction = round.transaction;
    return call.rowLimit() == 0
        && !(round.key instanceof CommitWatch)
        && (transaction == null
            || transaction.equals(session.getTransaction()) && !transaction.affectsAnyRead());
  }

  /** Returns false if the proxy has no clock. */
  private boolean chooseTimestamp() {
    proxyTime = session.getClient().getView().readClusterTime().latest();
    if (proxyTime == ClusterClock.UNKNOWN) {
      return false;
    }
    long timestamp = proxyTime + margin.getNanos();
    scope =
        ReadScope.ofTimestamp(
            agentTime == NO_AGENT_TIME ? timestamp : Math.max(timestamp, agentTime));
    return true;
  }
}

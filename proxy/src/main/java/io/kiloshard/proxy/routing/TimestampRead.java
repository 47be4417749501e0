package io.kiloshard.proxy.routing;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.error.ReadConflictException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.StepKind;
import io.kiloshard.proxy.transaction.SnapshotRetention;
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
  private final boolean replacesCut;

  /** Null until the first call at the timestamp. */
  private @Nullable ReadScope scope;

  /** Null from the end of the first round at the timestamp. */
  private @Nullable TimestampMargin margin;

  private long proxyTime;
  private boolean hasFinishedRound;

  /** The lowest upper bound of the time that an agent has read since the statement's start. */
  private long agentTime;

  /** Whether some reply may lack a commit that its shard had. */
  private boolean hasHiddenCommit;

  private boolean isUnsupported;

  /** Whether a later round may need the timestamp after the shards' history has ended. */
  private boolean needsRetention;

  private @Nullable SnapshotRetention retention;

  /**
   * @param replacesCut whether the attempt would otherwise take a cut
   * @param previous the statement's last attempt at a timestamp, if any
   */
  TimestampRead(SessionGateway session, boolean replacesCut, @Nullable TimestampRead previous) {
    this.session = session;
    this.replacesCut = replacesCut;
    agentTime = previous == null ? NO_AGENT_TIME : previous.agentTime;
    needsRetention = previous != null && (previous.needsRetention || previous.hasFinishedRound);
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

  /** See {@link ShardGateway#expectLaterQueries}. */
  void expectLaterQueries() {
    needsRetention = true;
  }

  /** Must be called at the end of the attempt. Its portals keep their snapshots. */
  void releaseTimestamp() {
    if (retention != null) {
      retention.release();
    }
  }

  /** Returns null if {@code call} is left to {@code validator}. */
  @Nullable CompletableFuture<ReadScope> admitCall(
      ReadValidator validator, Round round, int shardId, BucketSet buckets, ShardCall call) {
    Effects effects = call.statement().effects();
    StepKind kind = StepKind.of(call);
    boolean prefersStandby = session.readsFromStandby && suitsStandby(shardId, buckets, call);
    if (round.key.equals(Round.UNVALIDATED_KEY)
        || kind == StepKind.INDEPENDENT_READ && !prefersStandby) {
      return null;
    }
    isUnsupported |= kind.writes() || !runsOutsideTransaction(round, call);
    if (scope != null && isUnsupported) {
      return CompletableFuture.failedFuture(new ReadConflictException());
    }

    // One shard's current state needs no validation, unless a further call follows. A transaction
    // that has written keeps its reads on its own backends for as long as validation accepts them.
    if (scope == null
        && !isUnsupported
        && (replacesCut || prefersStandby || round.isScatter() && !session.hasWritten())
        && validator.canStartAtTimestamp(round)) {
      // The entries of a global index have no timestamps, and no planned statement selects them.
      isUnsupported =
          !effects.hasFlag(Effects.Flag.PLANNED)
              || !validator.canRepeatAttempt()
              || getAdvisor().hasSuspendedShard(round.shardIds)
              || !chooseTimestamp(call.statement());
    }
    if (scope == null) {
      return null;
    }
    round.importsSnapshot = true;
    if (needsRetention && retention == null) {
      retention = SnapshotRetention.start(session.getClient(), scope.timestamp());
    }
    ReadScope callScope = scope.withPartition(validator.readSet.findPartitionHash(round));
    return CompletableFuture.completedFuture(
        prefersStandby ? callScope.withStandbyPreference() : callScope);
  }

  /**
   * Tests whether the shard has a standby, and the result depends only on rows that it replays.
   * Sequences and system relations, which differ there, are in the home bucket.
   */
  private boolean suitsStandby(int shardId, BucketSet buckets, ShardCall call) {
    Effects effects = call.statement().effects();
    return effects.hasFlag(Effects.Flag.SCANS_ROWS)
        && !effects.hasFlag(Effects.Flag.UNBATCHABLE)
        && !effects.hasFlag(Effects.Flag.CHANGES_SESSION)
        && !(effects.hasFlag(Effects.Flag.DEPENDS_ON_ANY_TABLE)
            && BucketSet.of(Buckets.HOME_BUCKET).containsAll(buckets))
        && call.executionCount() == 1
        && !session.hasWritten()
        && session
            .getClient()
            .getView()
            .getRoutingTable()
            .findShard(shardId)
            .filter(shard -> shard.nodes().size() > 1)
            .isPresent();
  }

  /** See {@link ReadScope#ofTimestamp}. */
  void recordReply(int shardId, ShardReply.Completed reply) {
    agentTime = Math.min(agentTime, reply.timestamp());
    if (reply.quietNanos() != Long.MAX_VALUE) {
      hasHiddenCommit = true;
      getAdvisor().resumeShard(shardId);
    }
  }

  /** Records that a shard would refuse any timestamp. */
  void recordUnsupportedShard(int shardId) {
    isUnsupported = true;
    getAdvisor().suspendShard(shardId);
  }

  /**
   * Must follow each round. If the proxy's counter has frozen, a hidden commit can have been
   * acknowledged before the statement. One agent's bound at or below the timestamp rules that out.
   */
  boolean confirmTimestamp() {
    if (margin != null && hasHiddenCommit) {
      margin.recordBusyRead(agentTime - proxyTime);
    } else if (margin != null) {
      margin.recordQuietRead();
    }
    margin = null;
    boolean isConfirmed = !hasHiddenCommit || agentTime <= requireNonNull(scope).timestamp();
    hasFinishedRound |= isConfirmed;
    return isConfirmed;
  }

  private boolean runsOutsideTransaction(Round round, ShardCall call) {
    Transaction transaction = round.transaction;
    // The rows of a cursor with a fetch size can depend on the later state of its transaction.
    return (call.rowLimit() == 0 || call.exchange() != null)
        && !(round.key instanceof CommitWatch)
        && (transaction == null
            || transaction.equals(session.getTransaction())
                && !transaction.hasSingleSnapshot()
                && !dependsOnWrites(transaction, call.statement().effects()));
  }

  private static boolean dependsOnWrites(Transaction transaction, Effects effects) {
    return transaction.hasWritten()
        && (transaction.getStagedCatalog() != null
            || effects.hasFlag(Effects.Flag.UNBATCHABLE)
            || transaction.getWrittenTables().intersects(effects.getAccessedTables()));
  }

  /** Returns false if the proxy has no clock. */
  private boolean chooseTimestamp(ShardStatement first) {
    proxyTime = session.getClient().getView().readClusterTime().latest();
    if (proxyTime == ClusterClock.UNKNOWN) {
      return false;
    }
    if (agentTime != NO_AGENT_TIME) {
      scope = ReadScope.ofTimestamp(Math.max(proxyTime, agentTime));
      return true;
    }
    margin = getAdvisor().getMargin(first);
    scope = ReadScope.ofTimestamp(proxyTime + margin.getNanos());
    return true;
  }

  private TimestampAdvisor getAdvisor() {
    return TimestampAdvisor.of(session.getClient());
  }
}

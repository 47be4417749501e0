package io.kiloshard.agent.recovery;

import io.kiloshard.agent.isolation.Decision;
import io.kiloshard.agent.isolation.Decision.Outcome;
import io.kiloshard.agent.runtime.TransactionControl;
import io.kiloshard.agent.runtime.TransactionControl.PreparedTransaction;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.PreparedName;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finishes the prepared transactions of one shard that their proxy has not finished in time. */
public final class OrphanResolver {
  static final Duration INTERVAL = Duration.ofMillis(250);

  /** Resolving early is safe, but rolls back a transaction whose proxy is merely slow. */
  static final Duration ORPHAN_AGE = Duration.ofSeconds(3);

  /** A COPY prepares every shard, which can take this long if hundreds of them share a host. */
  private static final Duration SLOW_ORPHAN_AGE = Duration.ofSeconds(60);

  private static final Logger LOG = LoggerFactory.getLogger(OrphanResolver.class);

  private final int ownShardId;
  private final TransactionControl transactions;
  private final RecoveryCluster cluster;
  private final Executor executor;
  private final Set<PreparedName> resolving = ConcurrentHashMap.newKeySet();

  /** Those of an earlier agent epoch, whose proxies have lost their connection or their shard. */
  private final Set<PreparedName> inheritedNames;

  public OrphanResolver(
      int ownShardId, TransactionControl transactions, RecoveryCluster cluster, Executor executor) {
    this.ownShardId = ownShardId;
    this.transactions = transactions;
    this.cluster = cluster;
    this.executor = executor;
    inheritedNames =
        transactions.listPrepared().stream()
            .map(PreparedTransaction::name)
            .collect(Collectors.toSet());
  }

  /** Starts one task per orphan, so that an unreachable decision shard delays only its own. */
  public void resolveOrphans() {
    if (!transactions.hasLongTransaction()) {
      return;
    }
    for (PreparedTransaction prepared : transactions.listPrepared()) {
      Duration orphanAge = prepared.mayPrepareSlowly() ? SLOW_ORPHAN_AGE : ORPHAN_AGE;
      if ((prepared.age().compareTo(orphanAge) >= 0 || inheritedNames.contains(prepared.name()))
          && resolving.add(prepared.name())) {
        executor.execute(() -> resolveOrphan(prepared.name()));
      }
    }
  }

  /** Returns the final outcome. One conclusive part is enough. */
  private Decision resolveOutcome(PreparedName name) {
    SqlException failure = null;
    long highestProposal = name.proposal();
    List<Integer> shardIds =
        name.decisionShardIds().stream().filter(shardId -> !cluster.isRemoved(shardId)).toList();
    for (int shardId : shardIds) {
      try {
        // A part that has been asked can no longer be withdrawn.
        Decision part =
            shardId == ownShardId && name.isOneRound()
                ? new Decision(Outcome.PREPARED, name.proposal())
                : cluster.resolvePart(shardId, name.transactionId());
        if (part.outcome() != Outcome.PREPARED) {
          return part;
        }
        highestProposal = Math.max(highestProposal, part.timestamp());
      } catch (SqlException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
    // A shard is removed only once it has no open part, and no prepared part names it. Its part of
    // this transaction therefore never prepared or committed.
    return shardIds.size() == name.decisionShardIds().size()
        ? new Decision(Outcome.COMMITTED, highestProposal)
        : Decision.ROLLBACK;
  }

  private void resolveOrphan(PreparedName name) {
    try {
      Decision decision = resolveOutcome(name);
      transactions.finishPrepared(name, decision);
      LOG.info(
          "Resolved the orphaned transaction {}: {}",
          name,
          decision.outcome() == Outcome.COMMITTED ? "commit" : "rollback");
    } catch (SqlException e) {
      LOG.debug("Cannot resolve {} yet: {}", name, e.getMessage());
    } finally {
      resolving.remove(name);
    }
  }
}

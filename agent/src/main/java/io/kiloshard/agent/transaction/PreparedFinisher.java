package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.durability.CommitCounter;
import io.kiloshard.agent.runtime.PartnerCounters;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardStatement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Ends a shard's prepared parts. The commits that nobody waits for queue behind the running ones,
 * and then share one exchange and one decision row. Confined to the event loop.
 */
final class PreparedFinisher {
  /** The commits of one exchange flush in turn, so a longer queue starts another exchange. */
  private static final int MAX_GROUP_SIZE = 8;

  private static final ShardStatement BEGIN = Command.createStatement("BEGIN");
  private static final ShardStatement COMMIT = Command.createStatement("COMMIT");

  private record QueuedCommit(PreparedName name, CompletableFuture<ShardReply> reply) {}

  private final ShardResources shard;
  private final List<QueuedCommit> queue = new ArrayList<>();
  private int runningCount;

  PreparedFinisher(ShardResources shard) {
    this.shard = shard;
  }

  /** {@code isAwaited} tells whether a client or another transaction is known to wait for it. */
  CompletableFuture<ShardReply> commitPart(PreparedName name, boolean isAwaited) {
    var commit = new QueuedCommit(name, new CompletableFuture<>());
    if (isAwaited) {
      sendGroup(List.of(commit));
    } else {
      queue.add(commit);
      if (runningCount == 0 || queue.size() == MAX_GROUP_SIZE) {
        sendQueue();
      }
    }
    return commit.reply();
  }

  CompletableFuture<ShardReply> rollbackPart(PreparedName name) {
    Command rollback = Command.ofUnprepared("ROLLBACK PREPARED '" + name + "'");
    return shard
        .pool()
        .runReserved(BackendPool.SUPERUSER_SETTINGS, rollback)
        .thenApply(
            _ -> Completed.ofCommand(rollback.getCommandTag(), shard.commitCounter().getValue()));
  }

  /** The other parts may all be prepared, so a disk that lacks this rollback would commit. */
  CompletableFuture<ShardReply> withdrawPart(PreparedName name) {
    Command mark = CommitCounter.createDecisionCommand(List.of(), Map.of());
    return rollbackPart(name)
        .thenCompose(
            _ ->
                shard
                    .pool()
                    .runReserved(
                        BackendPool.SUPERUSER_SETTINGS,
                        List.of(new Command(BEGIN), mark, new Command(COMMIT))))
        .thenApply(
            _ ->
                Completed.ofCommand("ROLLBACK PREPARED", shard.commitCounter().recordCommit(mark)));
  }

  private void sendQueue() {
    List<QueuedCommit> group = List.copyOf(queue);
    queue.clear();
    sendGroup(group);
  }

  private void sendGroup(List<QueuedCommit> group) {
    List<PreparedName> names = group.stream().map(QueuedCommit::name).toList();
    Command decision = createDecision(names);
    var commands = new ArrayList<>(List.of(new Command(BEGIN), decision, new Command(COMMIT)));
    names.forEach(name -> commands.add(Command.ofUnprepared("COMMIT PREPARED '" + name + "'")));
    runningCount++;
    shard.restartOnFailure(
        shard
            .pool()
            .runReserved(BackendPool.SUPERUSER_SETTINGS, commands)
            .thenRun(
                () -> {
                  runningCount--;
                  if (!queue.isEmpty()) {
                    sendQueue();
                  }
                  long counter = shard.commitCounter().recordPreparedCommits(decision, names);
                  var reply = Completed.ofCommand("COMMIT PREPARED", counter);
                  group.forEach(commit -> commit.reply().complete(reply));
                }));
  }

  private Command createDecision(List<PreparedName> names) {
    PartnerCounters known = shard.runtime().getAgent().getPartnerCounters();
    var partnerCounters = new HashMap<Integer, Long>();
    for (PreparedName name : names) {
      name.decisionShardIds()
          .forEach(shardId -> partnerCounters.put(shardId, known.getCounter(shardId)));
    }
    return CommitCounter.createPreparedDecisionCommand(
        names.stream().filter(PreparedName::isOneRound).map(PreparedName::transactionId).toList(),
        partnerCounters);
  }
}

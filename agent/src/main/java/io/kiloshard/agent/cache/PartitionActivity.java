package io.kiloshard.agent.cache;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.shard.ShardRequest.Execute;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Tells whether a shard's recent commits have changed one partition, such as a merchant's orders. A
 * read of a quiet partition of a busy table then needs no snapshot. Confined to the event loop.
 */
public final class PartitionActivity {
  private final ShardPublisher publisher;
  private final Collection<ObservedTransaction> transactions;
  private final Predicate<ObservedTransaction> hasOutdatedPlan;

  PartitionActivity(
      ShardPublisher publisher,
      Collection<ObservedTransaction> transactions,
      Predicate<ObservedTransaction> hasOutdatedPlan) {
    this.publisher = publisher;
    this.transactions = transactions;
    this.hasOutdatedPlan = hasOutdatedPlan;
  }

  /** Misses the commits in progress, and so is only an estimate. */
  public boolean hasEndedCommit(Execute read, long partitionHash, long sinceNanos) {
    List<TableName> tables = read.call().statement().effects().readTables();
    return tables == null
        || publisher.commitEnds.findStartNanos(tables, partitionHash) - sinceNanos >= 0;
  }

  /**
   * Tells {@code verdictSink} whether the partition may have a commit that is visible now, and had
   * not ended at {@code sinceNanos}. It waits for the commits whose partitions are still unknown.
   */
  public void checkVisibleCommits(
      Execute read, long partitionHash, long sinceNanos, Consumer<Boolean> verdictSink) {
    publisher.runAfterDelivery(
        read.buckets(),
        read.call().keyHash(),
        () ->
            verdictSink.accept(
                read.buckets().isEmpty()
                    || publisher.overdueCommitCount > 0
                    || hasEndedCommit(read, partitionHash, sinceNanos)
                    || transactions.stream()
                        .anyMatch(
                            transaction -> mayBeCommitting(transaction, read, partitionHash))));
  }

  /** No reply waits for the end of a prepared part. */
  private boolean mayBeCommitting(ObservedTransaction transaction, Execute read, long hash) {
    return transaction.commitOrder != null
        && (transaction.changesAnyTable
            || !transaction.inheritedTables.isEmpty()
            || hasOutdatedPlan.test(transaction)
            || transaction.changes.stream().anyMatch(change -> mayAffect(change, read, hash)));
  }

  private static boolean mayAffect(ObservedWrite.Change change, Execute read, long hash) {
    return change.table() == null
        || read.call().statement().effects().mayRead(change.table())
            && (change.partitionHash() == null || change.partitionHash() == hash);
  }
}

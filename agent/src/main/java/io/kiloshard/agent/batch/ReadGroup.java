package io.kiloshard.agent.batch;

import io.kiloshard.agent.admission.CombinationPolicy;
import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.core.shard.CombinedReads;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardStatement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The executions of one query in a batch, and the command that runs them as {@link CombinedReads}.
 * Until the query is known to have a generic plan, the group is empty and its command checks that.
 */
record ReadGroup(CombinationPolicy policy, List<PendingStatement> reads, Command command) {
  /** Fewer executions are faster one by one. */
  private static final int MIN_READ_COUNT = 3;

  private static final ShardStatement FIND_GENERIC_PLAN =
      Command.createStatement(
          "SELECT FROM pg_catalog.pg_prepared_statements"
              + " WHERE statement = $1 AND generic_plans > custom_plans");

  /** Removes the members of the returned groups from {@code reads}. */
  static List<ReadGroup> extractGroups(List<PendingStatement> reads) {
    if (reads.size() < MIN_READ_COUNT) {
      return List.of();
    }
    var candidates = new ArrayList<List<PendingStatement>>();
    for (PendingStatement read : reads) {
      if (read.isCombinable()) {
        addCandidate(candidates, read);
      }
    }
    var groups = new ArrayList<ReadGroup>();
    for (List<PendingStatement> members : candidates) {
      PendingStatement first = members.getFirst();
      CombinationPolicy policy = first.profile.combinationPolicy;
      if (members.size() < MIN_READ_COUNT || !policy.admitBatch()) {
        continue;
      }
      if (policy.hasGenericPlan()) {
        reads.removeIf(read -> read.isCombinable() && isSameQuery(read, first));
        groups.add(new ReadGroup(policy, members, createCommand(members)));
      } else {
        Parameters sql = Parameters.ofText(first.profile.statement.sql());
        groups.add(new ReadGroup(policy, List.of(), new Command(FIND_GENERIC_PLAN, sql)));
      }
    }
    return groups;
  }

  /**
   * Replies to the reads once the command has completed. Returns false instead if only single
   * executions can tell whose notice, large result or rows it has.
   */
  boolean completeReads() {
    boolean isValid = !command.hasOverflowed() && command.getNotices().isEmpty();
    if (isValid && (reads.isEmpty() ? command.getRows().rowCount() > 0 : sendReplies())) {
      policy.recordSuccess();
      return true;
    }
    policy.recordFailure();
    return false;
  }

  private boolean sendReplies() {
    RowBatch[] results = CombinedReads.splitRows(command.getRows(), reads.size());
    if (results == null) {
      return false;
    }
    for (int index = 0; index < results.length; index++) {
      RowBatch rows = results[index];
      reads.get(index).profile.recordBatchedRun();
      reads
          .get(index)
          .completeWithReply(
              new ShardReply.Completed(rows, "SELECT " + rows.rowCount(), 0, List.of(), 0));
    }
    return true;
  }

  private static void addCandidate(List<List<PendingStatement>> candidates, PendingStatement read) {
    for (List<PendingStatement> members : candidates) {
      if (isSameQuery(read, members.getFirst())) {
        members.add(read);
        return;
      }
    }
    candidates.add(new ArrayList<>(List.of(read)));
  }

  private static boolean isSameQuery(PendingStatement left, PendingStatement right) {
    return left.profile == right.profile
        && Arrays.equals(getParameters(left).resultFormats(), getParameters(right).resultFormats());
  }

  private static Command createCommand(List<PendingStatement> reads) {
    // With powers of two, a backend prepares few variants.
    int capacity = 2 * Integer.highestOneBit(reads.size() - 1);
    var executions = new ArrayList<Parameters>(reads.size());
    reads.forEach(read -> executions.add(getParameters(read)));
    PendingStatement first = reads.getFirst();
    return new Command(
            first.profile.combinationPolicy.getStatement(capacity),
            CombinedReads.combineParameters(executions, capacity))
        .withByteLimit(PendingStatement.MAX_REPLY_BYTES);
  }

  private static Parameters getParameters(PendingStatement read) {
    return read.request.call().parameters();
  }
}

package io.kiloshard.agent.server;

import io.kiloshard.agent.isolation.ShardClock;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;

/** Finds the commits of which a client can learn from a reply, an error included. */
final class RevealedCommits {
  private RevealedCommits() {}

  /** Returns 0 for a reply that shows no commit. */
  static long findNewestTimestamp(ShardClock clock, ShardRequest request, ShardReply reply) {
    if (reply instanceof ShardReply.NotExecuted || reply instanceof ShardReply.Topology) {
      return 0;
    }
    return switch (request) {
      case ShardRequest.Execute execute -> clock.getNewestTimestamp(execute.buckets());
      case ShardRequest.End end when reply instanceof ShardReply.Completed completed ->
          findEndTimestamp(clock, end, completed);
      // No commit that begins after the client's first query may get a timestamp up to this one.
      case ShardRequest.RetainSnapshot retain
          when retain.timestamp() == ShardRequest.RetainSnapshot.NOW
              && reply instanceof ShardReply.Completed completed ->
          completed.timestamp();
      case ShardRequest.Cancel _,
          ShardRequest.RetainSnapshot _,
          ShardRequest.LeaseHistory _,
          ShardRequest.ClosePortal _,
          ShardRequest.ReserveCut _,
          ShardRequest.TakeCut _,
          ShardRequest.ReleaseCut _ ->
          0;
      default -> clock.getNewestTimestamp(BucketSet.ALL);
    };
  }

  private static long findEndTimestamp(
      ShardClock clock, ShardRequest.End end, ShardReply.Completed reply) {
    return switch (end.step()) {
      // The proxy sends another step before it answers, and a wait would prolong the row locks.
      case LOCK_RESERVATIONS, PREPARE, ROLLBACK, ROLLBACK_PREPARED -> 0;
      case COMMIT, COMMIT_WITH_DECISION, COMMIT_PREPARED, RESOLVE, WITHDRAW -> {
        long timestamp = Math.max(reply.timestamp(), end.timestamp());
        yield timestamp > 0 ? timestamp : clock.getNewestTimestamp(BucketSet.ALL);
      }
    };
  }
}

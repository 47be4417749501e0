package io.kiloshard.proxy.routing;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds the slowest call of a statement, for EXPLAIN ANALYZE. */
public final class CallProfile {
  /** A call, and the time from its request to its first reply. */
  public record TimedCall(int shardId, ShardCall call, long durationNanos) {}

  private final List<TimedCall> pageCalls = new ArrayList<>();
  private List<TimedCall> slowestCall = List.of();

  /**
   * Returns the slowest call, or none. An agent answers a page for all of its shards at once, so
   * after a slower page each of the page's shards is a candidate.
   */
  public List<TimedCall> listCandidates() {
    return findMaxNanos(pageCalls) > findMaxNanos(slowestCall) ? pageCalls : slowestCall;
  }

  CompletableFuture<ShardReply> measureCall(
      int shardId, ShardCall call, CompletableFuture<ShardReply> reply) {
    long startNanos = Environment.getNanos();
    return reply.whenComplete(
        (received, _) -> {
          long nanos = Environment.getNanos() - startNanos;
          if (received instanceof ShardReply.Completed && nanos > findMaxNanos(slowestCall)) {
            slowestCall = List.of(new TimedCall(shardId, call, nanos));
          }
        });
  }

  /** Ignores a page from a cache or from a global index, for which no shard runs its query. */
  CompletableFuture<ShardReply> measurePage(
      ShardRequest.ReadPage request, CompletableFuture<ShardReply> reply) {
    long startNanos = Environment.getNanos();
    PageCall page = request.call();
    return reply.whenComplete(
        (received, _) -> {
          if (received instanceof ShardReply.Page rows
              && page.indexLookup() == null
              && (page.lookup() == null || rows.fetchedRowCount() > 0)) {
            var call =
                new ShardCall(
                    page.query().statement().appendSql(" LIMIT " + request.rowCount()),
                    page.parameters());
            long nanos = Environment.getNanos() - startNanos;
            for (var assignment : request.group().getAssignments()) {
              pageCalls.removeIf(earlier -> earlier.shardId() == assignment.shardId());
              pageCalls.add(new TimedCall(assignment.shardId(), call, nanos));
            }
          }
        });
  }

  private static long findMaxNanos(List<TimedCall> calls) {
    return calls.stream().mapToLong(TimedCall::durationNanos).max().orElse(-1);
  }
}

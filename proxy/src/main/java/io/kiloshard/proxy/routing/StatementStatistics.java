package io.kiloshard.proxy.routing;

import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardGroup;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts the shard work of one client statement, for EXPLAIN ANALYZE and the slow-query log. */
public final class StatementStatistics {
  private final BitSet shardIds = new BitSet();
  private long rowCount;
  private int requestCount;
  private int standbyReadCount;
  private long exchangedBytes;
  private List<String> stageSummaries = List.of();

  /** Null unless EXPLAIN ANALYZE runs the statement. */
  private @Nullable CallProfile profile;

  public void setProfile(@Nullable CallProfile profile) {
    this.profile = profile;
  }

  CompletableFuture<ShardReply> measureCall(
      int shardId, ShardCall call, CompletableFuture<ShardReply> reply) {
    return profile == null ? reply : profile.measureCall(shardId, call, reply);
  }

  CompletableFuture<ShardReply> measurePage(
      ShardRequest request, CompletableFuture<ShardReply> reply) {
    return profile == null
        ? reply
        : profile.measurePage(
            request instanceof ShardRequest.ReadSharedPage shared
                ? shared.page()
                : (ShardRequest.ReadPage) request,
            reply);
  }

  void recordReply(int shardId, ShardReply.Completed reply) {
    shardIds.set(shardId);
    if (reply.isFromStandby()) {
      standbyReadCount++;
    }
    rowCount += reply.rows().rowCount();
    requestCount++;
  }

  void recordPage(ShardGroup group, ShardReply.Page page) {
    if (page.queriedShardIds().isEmpty()) {
      group.getAssignments().forEach(assignment -> shardIds.set(assignment.shardId()));
    }
    page.queriedShardIds().forEach(shardIds::set);
    rowCount += page.fetchedRowCount();
    requestCount++;
  }

  /** Adds the work of a transaction that the statement has shared with others. */
  void addCounters(StatementStatistics shared) {
    shardIds.or(shared.shardIds);
    rowCount += shared.rowCount;
    requestCount += shared.requestCount;
  }

  /** Excludes the work so far, such as that of planning. */
  public void resetCounters() {
    shardIds.clear();
    rowCount = 0;
    requestCount = 0;
    standbyReadCount = 0;
    exchangedBytes = 0;
    stageSummaries = List.of();
  }

  /** Records one line about a stage of an exchange that has ended. */
  public void addStage(String summary, long byteCount) {
    exchangedBytes += byteCount;
    stageSummaries = Stream.concat(stageSummaries.stream(), Stream.of(summary)).toList();
  }

  public long getExchangedBytes() {
    return exchangedBytes;
  }

  public List<String> getStageSummaries() {
    return stageSummaries;
  }

  public int getShardCount() {
    return shardIds.cardinality();
  }

  public IntStream streamShardIds() {
    return shardIds.stream();
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns how many shard statements have run on standbys. */
  public int getStandbyReadCount() {
    return standbyReadCount;
  }

  public int getRequestCount() {
    return requestCount;
  }
}

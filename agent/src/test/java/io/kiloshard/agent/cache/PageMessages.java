package io.kiloshard.agent.cache;

import static io.kiloshard.agent.cache.PageSimulation.TABLE;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.pgwire.value.DataRows;
import io.kiloshard.pgwire.value.PartitionHashes;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The requests and values of a {@link PageSimulation}. */
final class PageMessages {
  private static final WriteScope.PartitionColumn COLUMN =
      new WriteScope.PartitionColumn(1, TypeOids.INT8);
  static final SessionSettings SETTINGS = new SessionSettings("user", Map.of());

  private PageMessages() {}

  static long hashPartition(long partition) {
    return PartitionHashes.hashValue(COLUMN, TypeOids.INT8, true, encodeLong(partition))
        .orElseThrow();
  }

  static WriteScope createRowScope(boolean isDelete) {
    return new WriteScope(
        List.of(TABLE),
        List.of(COLUMN),
        false,
        isDelete ? null : new WriteScope.Target("t", List.of("value")));
  }

  static ShardRequest.Execute createWrite(
      int shardId, BucketSet buckets, WriteScope scope, ShardRequest.Participation transaction) {
    var statement =
        new ShardStatement("write", null, new int[0], Access.WRITE, scope)
            .withEffects(new Effects(null, null, Set.of()));
    return createRequest(shardId, buckets, statement, transaction);
  }

  static ShardRequest.Execute createRequest(
      int shardId,
      BucketSet buckets,
      ShardStatement statement,
      ShardRequest.Participation transaction) {
    return new ShardRequest.Execute(
        shardId,
        new ShardCall(statement, Parameters.EMPTY),
        SETTINGS,
        null,
        buckets,
        1,
        transaction,
        0,
        0,
        0);
  }

  static List<List<Long>> decodePage(ShardReply.Page page) {
    return page.rows().decodeRows().stream()
        .map(row -> Stream.of(row).map(value -> DataRows.getLong(value, 0)).toList())
        .toList();
  }

  static Parameters createParameters(long partition, long cursor) {
    return Parameters.EMPTY
        .appendValue(Parameters.BINARY_FORMAT, encodeLong(partition))
        .appendValue(Parameters.BINARY_FORMAT, encodeLong(cursor));
  }

  static byte[] encodeLong(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }
}

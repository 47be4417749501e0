package io.kiloshard.agent;

import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.rpc.RpcConnection;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardReply.Failed;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.protocol.ShardConnection;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** Sends shard requests over one RPC connection, as a proxy does, but never retries. */
public final class TestProxy implements AutoCloseable {
  private static final AtomicLong LAST_ID = new AtomicLong();

  private final EventLoopGroup group = Transport.createEventLoopGroup("test-proxy", 1);
  private final ShardConnection connection;

  // These fields apply to the requests that follow.
  public SessionSettings settings = new SessionSettings("kiloshard", Map.of());
  public long catalogVersion = 1;
  public long commitCounter;
  public long queryId = 1;

  TestProxy(InetSocketAddress address, RpcSecurity security) {
    connection =
        new ShardConnection(
            RpcConnection.connect(group.next(), address, security).join(),
            ClusterClock.createAbsent());
  }

  public static Participation createTransaction() {
    return new Participation(
        new TransactionId(1, LAST_ID.incrementAndGet()), Isolation.READ_COMMITTED, true, 0);
  }

  /** Summarizes a reply as its rows, its command tag, its SQLSTATE or its reason. */
  public static String awaitText(CompletableFuture<ShardReply> reply) {
    return switch (reply.join()) {
      case Completed completed when completed.rows().rowCount() > 0 ->
          completed.rows().decodeRows().stream()
              .flatMap(Arrays::stream)
              .map(value -> value == null ? "NULL" : new String(value, StandardCharsets.UTF_8))
              .collect(Collectors.joining(","));
      case Completed completed -> completed.commandTag();
      case Failed(SqlException error) -> error.getSqlState();
      case NotExecuted notExecuted -> notExecuted.reason().name();
      case ShardReply other -> other.toString();
    };
  }

  public static long awaitTimestamp(CompletableFuture<ShardReply> reply) {
    return ((Completed) reply.join()).timestamp();
  }

  public CompletableFuture<ShardReply> sendRequest(ShardRequest request) {
    return CompletableFuture.supplyAsync(() -> connection.sendRequest(request), group)
        .thenCompose(reply -> reply)
        .orTimeout(60, TimeUnit.SECONDS);
  }

  public CompletableFuture<ShardReply> sendCall(Participation transaction, ShardCall call) {
    return sendRequest(
        new Execute(
            0,
            call,
            settings,
            null,
            BucketSet.of(1),
            catalogVersion,
            transaction,
            queryId,
            1500,
            commitCounter));
  }

  public CompletableFuture<ShardReply> sendStatement(
      Participation transaction, Access access, String sql, String... arguments) {
    return sendCall(
        transaction, new ShardCall(ShardStatement.of(access, sql), Parameters.ofText(arguments)));
  }

  public String runRead(String sql) {
    return awaitText(sendStatement(null, Access.READ, sql));
  }

  public String runWrite(String sql) {
    return runWrite(null, sql);
  }

  public String runWrite(Participation transaction, String sql) {
    return awaitText(sendStatement(transaction, Access.BATCHED_WRITE, sql));
  }

  public String runStep(Participation transaction, Step step) {
    return awaitText(sendRequest(new End(0, step, transaction.id(), 0)));
  }

  @Override
  public void close() {
    Transport.stopEventLoopGroup(group);
  }
}

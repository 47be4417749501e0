package io.kiloshard.proxy.transport;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.core.testing.TestPostgres.CLUSTER_SECRET;
import static io.kiloshard.core.testing.TestPostgres.HOST;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.clock.ReplyWait;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.rpc.ControlMethods;
import io.kiloshard.core.rpc.RpcHandler;
import io.kiloshard.core.rpc.RpcPeer;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.rpc.RpcServer;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.protocol.ShardReplyCodec;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class ShardClientTest {
  private static final RpcSecurity SECURITY = new RpcSecurity("secret", null, null);
  private static final long QUERY_ID = 1;
  private static final TransactionId TRANSACTION_ID = new TransactionId(1, 1);
  private static final ShardRequest REQUEST = createRequest(null);
  private static final ShardRequest LOCK_HOLDER_REQUEST =
      createRequest(
          new ShardRequest.Participation(TRANSACTION_ID, Isolation.READ_COMMITTED, true, 1));

  private final EventLoopGroup group = Transport.createEventLoopGroup("test", 1);
  private final EventLoop loop = group.next();

  @AfterEach
  void stopEventLoop() {
    Transport.stopEventLoopGroup(group);
  }

  @Test
  void waitsForASilentStandbyAgentUntilTheRoutingTableExcludesIt() throws Exception {
    var received = new CompletableFuture<Boolean>();
    try (RpcServer primary = startServer(ShardClientTest::createRefusingHandler);
        RpcServer standby = startServer(_ -> (_, _, _) -> received.complete(true))) {
      var view =
          new ClusterView(ClusterClock.createAbsent(), createReplicatedConfig(primary, standby));
      var client = new ShardClient(loop, view, SECURITY);

      CompletableFuture<ShardReply> reply = loop.submit(() -> sendUntilAccepted(client)).get();
      received.get();
      waitUntil("the agent is silent", () -> loop.submit(() -> client.hasLostAgent(0)).get());
      client.scheduleDelay(2 * SilenceDetector.TICK_MILLIS).get();
      assertThat(reply).isNotDone();

      RoutingTable table = view.getRoutingTable();
      view.updateRouting(
          table
              .withShard(table.shards().getFirst().withPrimary("shard-0", 2))
              .withVersion(table.version() + 1));
      waitUntil("the connection is closed", reply::isDone);
      assertThat(reply.get()).isInstanceOf(ShardReply.Failed.class);
    }
  }

  @Test
  void waitsForTheReplyOfAFormerPrimaryThatPausesForLessThanTheFailoverTimeout() throws Exception {
    var replySender = new CompletableFuture<Runnable>();
    try (RpcServer primary =
            startServer(
                peer ->
                    (_, requestId, _) -> replySender.complete(() -> sendRefusal(peer, requestId)));
        RpcServer standby = startServer(ShardClientTest::createRefusingHandler)) {
      var view =
          new ClusterView(
              ClusterClock.createAbsent(),
              createReplicatedConfig(primary, standby)
                  .withSettings(Map.of(Setting.FAILOVER_TIMEOUT_MILLIS, "5000")));
      var client = new ShardClient(loop, view, SECURITY);
      CompletableFuture<ShardReply> reply = loop.submit(() -> client.sendRequest(REQUEST)).get();
      replySender.get();

      RoutingTable table = view.getRoutingTable();
      view.updateRouting(
          table
              .withShard(table.shards().getFirst().withPrimary("standby", 2))
              .withVersion(table.version() + 1));
      waitUntil("the agent is silent", () -> loop.submit(() -> client.hasLostAgent(0)).get());
      client.scheduleDelay(2 * SilenceDetector.TICK_MILLIS).get();
      assertThat(reply).isNotDone();

      loop.execute(replySender.get());
      assertThat(reply.get()).isInstanceOf(ShardReply.NotExecuted.class);
    }
  }

  @Test
  void eachRetryOfACommitReachesTheDrainingPrimary() throws Exception {
    var requestCount = new AtomicInteger();
    try (RpcServer primary =
            startServer(
                peer ->
                    (_, requestId, _) -> {
                      requestCount.incrementAndGet();
                      sendRefusal(peer, requestId);
                    });
        RpcServer standby = startServer(ShardClientTest::createRefusingHandler)) {
      var view =
          new ClusterView(ClusterClock.createAbsent(), createReplicatedConfig(primary, standby));
      var client = new ShardClient(loop, view, SECURITY);
      var commit =
          new ShardRequest.End(0, ShardRequest.Step.COMMIT_PREPARED, new TransactionId(1, 1), 1);

      // This refusal directs the next request to the standby's agent.
      loop.submit(() -> client.sendRequest(REQUEST)).get().get();
      loop.submit(() -> client.sendRequest(commit)).get().get();

      assertThat(requestCount).hasValue(2);
    }
  }

  static Stream<Arguments> listAborts() {
    return Stream.of(
        Arguments.of(new ShardRequest.Cancel(0, QUERY_ID), 0),
        Arguments.of(new ShardRequest.Cancel(0, QUERY_ID + 1), 1),
        Arguments.of(new ShardRequest.End(0, ShardRequest.Step.ROLLBACK, TRANSACTION_ID, 0), 0),
        Arguments.of(
            new ShardRequest.End(0, ShardRequest.Step.ROLLBACK, new TransactionId(2, 2), 0), 1));
  }

  @ParameterizedTest
  @MethodSource("listAborts")
  void doesNotResendAStatementAfterItsAbort(ShardRequest abort, int expectedResendCount)
      throws Exception {
    var requestCount = new AtomicInteger();
    try (RpcServer primary =
            startServer(
                peer ->
                    (_, requestId, _) -> {
                      requestCount.incrementAndGet();
                      sendRefusal(peer, requestId);
                    });
        RpcServer standby = startServer(ShardClientTest::createRefusingHandler)) {
      var view =
          new ClusterView(ClusterClock.createAbsent(), createReplicatedConfig(primary, standby));
      var client = new ShardClient(loop, view, SECURITY);
      // This refusal directs the next request to the standby's agent.
      loop.submit(() -> client.sendRequest(REQUEST)).get().get();

      loop.submit(
              () ->
                  CompletableFuture.allOf(
                      client.sendRequest(LOCK_HOLDER_REQUEST), client.sendRequest(abort)))
          .get()
          .get();

      // The primary's agent has also received REQUEST and abort.
      waitUntil("the abort has arrived", () -> requestCount.get() >= 2);
      assertThat(requestCount).hasValue(2 + expectedResendCount);
    }
  }

  @Test
  void asksThePrimaryForTheCatalogAfterAStandbyHasRefused() throws Exception {
    var requestCount = new AtomicInteger();
    try (RpcServer primary =
            startServer(
                peer ->
                    (_, requestId, _) -> {
                      requestCount.incrementAndGet();
                      sendRefusal(peer, requestId);
                    });
        RpcServer standby = startServer(ShardClientTest::createRefusingHandler)) {
      var view =
          new ClusterView(ClusterClock.createAbsent(), createReplicatedConfig(primary, standby));
      var client = new ShardClient(loop, view, SECURITY);
      // The standby's agent gets the next request.
      loop.submit(() -> client.sendRequest(REQUEST)).get().get();

      var _ = client.loadCatalog();

      waitUntil("the primary's agent is asked repeatedly", () -> requestCount.get() > 5);
    }
  }

  @Test
  void eventLoopsShareThatAShardHasOutlastedARestart() throws Exception {
    try (RpcServer agent = startServer(ShardClientTest::createRefusingHandler)) {
      var view =
          new ClusterView(
              ClusterClock.createAbsent(),
              ClusterConfig.createLocal(
                  CLUSTER_SECRET,
                  Path.of("."),
                  List.of(),
                  List.of(
                      createAgent("agent-0", agent),
                      NodeConfig.createShard("shard-0", HOST, 1, "agent-0", null))));
      var first = new ShardClient(loop, view, SECURITY);
      assertThat(mayBeRestarting(first)).isTrue();

      waitUntil("the first client stops waiting", () -> !mayBeRestarting(first));

      assertThat(mayBeRestarting(new ShardClient(loop, view, SECURITY))).isFalse();
    }
  }

  private boolean mayBeRestarting(ShardClient client) throws Exception {
    return loop.submit(() -> client.sendRequest(REQUEST).thenApply(_ -> client.mayBeRestarting(0)))
        .get()
        .get();
  }

  @Test
  void pagesOfABusyListingQueueInTheProxy() throws Exception {
    var view =
        new ClusterView(
            ClusterClock.createAbsent(),
            ClusterConfig.createLocal(
                CLUSTER_SECRET,
                Path.of("."),
                List.of(),
                List.of(
                    NodeConfig.createService("agent-0", Role.AGENT, HOST, 0, 2),
                    NodeConfig.createShard("shard-0", HOST, 1, "agent-0", null))));
    var client = new ShardClient(loop, view, SECURITY);
    var replies = new CompletableFuture<Void>();
    var pages = new ArrayList<CompletableFuture<Void>>();
    var sentCounts = new int[2];

    int[] countsBeforeReplies =
        loop.submit(
                () -> {
                  for (int index = 0; index <= 10_000; index++) {
                    int bucket = index / 10_000;
                    pages.add(
                        client
                            .getPageLimits()
                            .runSharedPage(
                                bucket,
                                () -> {
                                  sentCounts[bucket]++;
                                  return replies;
                                }));
                  }
                  int[] counts = sentCounts.clone();
                  replies.complete(null);
                  return counts;
                })
            .get();

    assertThat(countsBeforeReplies).containsExactly(2_048, 1);
    CompletableFuture.allOf(pages.toArray(CompletableFuture<?>[]::new)).get();
    assertThat(sentCounts).containsExactly(10_000, 1);
  }

  private static ShardRequest createRequest(ShardRequest.@Nullable Participation transaction) {
    return new ShardRequest.Execute(
        0,
        new ShardCall(ShardStatement.of(ShardStatement.Access.READ, "SELECT"), Parameters.EMPTY),
        new SessionSettings("shop", Map.of()),
        null,
        BucketSet.of(0),
        1,
        transaction,
        QUERY_ID,
        0,
        0);
  }

  private static CompletableFuture<ShardReply> sendUntilAccepted(ShardClient client) {
    return client
        .sendRequest(REQUEST)
        .thenCompose(
            reply ->
                reply instanceof ShardReply.NotExecuted
                    ? client.scheduleDelay(1).thenCompose(_ -> sendUntilAccepted(client))
                    : CompletableFuture.completedFuture(reply));
  }

  private RpcServer startServer(Function<RpcPeer, RpcHandler> handlerFactory) {
    return RpcServer.start(
        group,
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        SECURITY,
        new ControlMethods(),
        handlerFactory);
  }

  private static RpcHandler createRefusingHandler(RpcPeer peer) {
    return (_, requestId, _) -> sendRefusal(peer, requestId);
  }

  private static void sendRefusal(RpcPeer peer, int requestId) {
    peer.sendReply(
        requestId,
        output -> {
          ReplyWait.NONE.writeTo(output.writeBoolean(false));
          ShardReplyCodec.encodeReply(output, AgentConnection.UNREACHABLE);
        });
  }

  private static ClusterConfig createReplicatedConfig(RpcServer primary, RpcServer standby) {
    return ClusterConfig.createLocal(
        CLUSTER_SECRET,
        Path.of("."),
        List.of(),
        List.of(
            createAgent("agent-0", primary),
            createAgent("agent-1", standby),
            NodeConfig.createShard("shard-0", HOST, 1, "agent-0", null),
            NodeConfig.createShard("standby", HOST, 2, "agent-1", "shard-0")));
  }

  private static NodeConfig createAgent(String name, RpcServer server) {
    return NodeConfig.createService(name, Role.AGENT, HOST, 0, server.getAddress().getPort());
  }
}

package io.kiloshard.core.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.routing.Address;
import io.kiloshard.core.routing.LoopAddress;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.unix.DomainSocketAddress;
import java.io.DataOutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RpcTest {
  private static final RpcSecurity SECURITY = new RpcSecurity("secret", null, null);
  private static final byte ECHO_LENGTH = 1;
  private static final byte NEVER_REPLY = 2;
  private static final byte BLOCK_EVENT_LOOP = 3;
  private static final byte FILL_REPLY_QUEUE = 4;
  private static final byte ECHO_PAYLOAD = 5;
  private static final byte DELAY_REPLY = 6;

  private final EventLoopGroup serverGroup = Transport.createEventLoopGroup("server", 1);
  private final EventLoopGroup clientGroup = Transport.createEventLoopGroup("client", 1);
  private final EventLoop loop = clientGroup.next();
  private final ControlMethods methods = new ControlMethods();
  private final CompletableFuture<Void> unblocked = new CompletableFuture<>();
  private final CompletableFuture<Byte> firstRequestType = new CompletableFuture<>();
  private final AtomicInteger requestCount = new AtomicInteger();
  private final RpcServer server =
      RpcServer.start(
          serverGroup,
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
          SECURITY,
          methods,
          this::createHandler);
  private final InetSocketAddress address = server.getAddress();

  @AfterEach
  void stopEventLoops() {
    unblocked.complete(null);
    Transport.stopEventLoopGroup(clientGroup);
    Transport.stopEventLoopGroup(serverGroup);
  }

  @Test
  void matchesRepliesThatOvertakeEarlierRequests() {
    RpcConnection connection = RpcConnection.connect(loop, address, SECURITY).join();
    var unanswered = sendRequest(connection, NEVER_REPLY, 0);
    assertThat(sendRequest(connection, ECHO_LENGTH, 20_000_000).join()).isEqualTo(20_000_000);
    assertThat(unanswered).isNotDone();
  }

  @Test
  void delayedReplyLeavesWithTheNextOne() {
    RpcConnection connection = RpcConnection.connect(loop, address, SECURITY).join();
    var delayed = sendRequest(connection, DELAY_REPLY, 0);
    firstRequestType.join();

    sendRequest(connection, ECHO_LENGTH, 0).join();

    assertThat(delayed.join()).isEqualTo(7);
  }

  @Test
  void distinguishesSentFromUnsentRequestsWhenPeerStopsResponding() {
    RpcConnection connection = RpcConnection.connect(loop, address, SECURITY).join();
    assertThat(getFailure(sendRequest(connection, BLOCK_EVENT_LOOP, 0)).wasSent()).isTrue();
    assertThat(getFailure(sendRequest(connection, ECHO_LENGTH, 0)).wasSent()).isFalse();
  }

  @Test
  void drainingServerLeavesNoCallWithUnknownOutcome() {
    RpcConnection connection = RpcConnection.connect(loop, address, SECURITY).join();
    var drained =
        CompletableFuture.runAsync(
            () -> {
              server.drainConnections();
              server.close();
            });
    var calls = new ArrayList<CompletableFuture<?>>();
    while (!drained.isDone() && calls.size() < 20_000) {
      calls.add(sendRequest(connection, ECHO_LENGTH, 100));
    }
    drained.join();
    calls.add(sendRequest(connection, ECHO_LENGTH, 100));
    assertThat(getFailure(calls.getLast()).wasSent()).isFalse();
    for (CompletableFuture<?> call : calls) {
      if (call.handle((_, failure) -> failure != null).join()) {
        assertThat(getFailure(call).wasSent()).isFalse();
      }
    }
  }

  @Test
  void deliversLargeMessagesIntactAfterTheSmallerOnesThatFollow() throws Exception {
    RpcConnection connection = RpcConnection.connect(loop, address, SECURITY).join();
    List<Integer> lengths = List.of(24 << 20, 3 << 20, 65_537, 65_536, 0);
    var completedLengths = new CopyOnWriteArrayList<Integer>();
    var replies = new ArrayList<CompletableFuture<Void>>();
    var random = new Random(1);
    loop.submit(
            () -> {
              for (int length : lengths) {
                byte[] payload = new byte[length];
                random.nextBytes(payload);
                replies.add(
                    connection
                        .callUnordered(
                            ECHO_PAYLOAD,
                            out -> out.writeBytes(payload),
                            ByteBufUtil::getBytes,
                            () -> {})
                        .thenAccept(
                            actual -> {
                              assertThat(Arrays.mismatch(actual, payload)).isEqualTo(-1);
                              completedLengths.add(length);
                            }));
              }
              assertThat(connection.isCongested()).isFalse();
            })
        .get();
    replies.forEach(CompletableFuture::join);
    assertThat(completedLengths).containsExactly(65_536, 0, 65_537, 3 << 20, 24 << 20);
  }

  @ParameterizedTest
  @CsvSource({"3, 3, 3, 4, 3", "3, 4, 3, 3, 3", "3, 5, 4, 6, 5"})
  void negotiatesHighestCommonVersion(
      int clientMin, int clientMax, int serverMin, int serverMax, int expected) {
    try (var server = startServer(new VersionRange(serverMin, serverMax))) {
      var security = new RpcSecurity("secret", null, null, new VersionRange(clientMin, clientMax));
      RpcConnection connection = RpcConnection.connect(loop, server.getAddress(), security).join();
      assertThat(connection.getVersion()).isEqualTo(expected);
      assertThat(sendRequest(connection, ECHO_LENGTH, 7).join()).isEqualTo(7);
    }
  }

  @Test
  void refusesThePreviousVersionAndNamesTheUpgradeStep() {
    try (var server = startServer(new VersionRange(3, 3))) {
      assertThat(getFailure(RpcConnection.connect(loop, server.getAddress(), SECURITY)))
          .hasMessageContaining("the peer speaks RPC versions 3 to 3, and this node 4 to")
          .hasMessageContaining("stop every node");
    }
  }

  @Test
  void keepsIdleConnectionOpenBeyondReadTimeout() throws Exception {
    RpcConnection connection = RpcConnection.connect(loop, address, SECURITY).join();
    Thread.sleep(3500);
    assertThat(sendRequest(connection, ECHO_LENGTH, 1).join()).isEqualTo(1);
  }

  @Test
  void rejectsWrongSecret() {
    RpcException failure =
        getFailure(RpcConnection.connect(loop, address, new RpcSecurity("other", null, null)));
    assertThat(failure.wasSent()).isFalse();
    assertThat(failure).hasMessageContaining("handshake failed");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, -1, 1_000_000})
  void closesConnectionThatSendsRequestBeforeAuthenticating(int payloadLength) throws Exception {
    try (var socket = new Socket(address.getAddress(), address.getPort())) {
      var out = new DataOutputStream(socket.getOutputStream());
      out.writeInt(payloadLength);
      out.writeByte(ECHO_LENGTH);
      out.writeInt(1);
      assertThat(socket.getInputStream().readAllBytes()).as("only the hello frame").hasSize(33);
    }
    assertThat(firstRequestType).isNotDone();
  }

  @Test
  void readsNoRequestWhileItsRepliesQueue() throws Exception {
    RpcConnection connection = RpcConnection.connect(loop, address, SECURITY).join();

    // The task blocks the client's event loop, which therefore reads no reply.
    var countWhileBlocked =
        loop.submit(
            () -> {
              connection.call(FILL_REPLY_QUEUE, out -> out.writeZero(64 << 10), ByteBuf::readInt);
              for (int index = 0; index < 10; index++) {
                // Each message flushes its large predecessor.
                connection.sendFrame(NEVER_REPLY, out -> out.writeZero(64 << 10));
                firstRequestType.join();
                Thread.sleep(30);
              }
              return requestCount.get();
            });

    assertThat(countWhileBlocked.get()).isEqualTo(1);
    assertThat(sendRequest(connection, ECHO_LENGTH, 1).join()).isEqualTo(1);
  }

  @Test
  void deliversControlRepliesErrorsAndTimeouts() {
    SqlException error = SqlException.unsupported("message é", "hint");
    methods.registerMethod("double", Integer.class, value -> value * 2);
    methods.registerMethod(
        "fail",
        Empty.class,
        _ -> {
          throw error;
        });
    methods.registerMethod(
        "block", Empty.class, request -> unblocked.thenApply(_ -> request).join());
    try (var client = new ControlClient(SECURITY)) {
      assertThat(client.call(address, "double", 21, Integer.class)).isEqualTo(42);
      assertThatThrownBy(() -> client.call(address, "fail", new Empty(), Empty.class))
          .isInstanceOfSatisfying(
              SqlException.class,
              actual -> assertThat(actual.getFields()).isEqualTo(error.getFields()));
      assertThat(
              getFailure(
                      client.callAsync(
                          address, "block", new Empty(), Empty.class, Duration.ofMillis(50)))
                  .wasSent())
          .isTrue();
    }
  }

  private RpcServer startServer(VersionRange versions) {
    return RpcServer.start(
        serverGroup,
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        new RpcSecurity("secret", null, null, versions),
        methods,
        this::createHandler);
  }

  private RpcHandler createHandler(RpcPeer peer) {
    return (type, requestId, payload) -> {
      firstRequestType.complete(type);
      requestCount.incrementAndGet();
      if (type == ECHO_LENGTH) {
        peer.sendReply(requestId, out -> out.writeInt(payload.readableBytes()));
      } else if (type == FILL_REPLY_QUEUE) {
        peer.sendReply(requestId, out -> out.writeZero(64 << 20));
        peer.flush();
      } else if (type == ECHO_PAYLOAD) {
        peer.sendUnorderedReply(requestId, out -> out.writeBytes(payload));
      } else if (type == DELAY_REPLY) {
        peer.sendUnorderedReply(requestId, Duration.ofHours(1).toNanos(), out -> out.writeInt(7));
      } else if (type == BLOCK_EVENT_LOOP) {
        unblocked.join();
      }
    };
  }

  private CompletableFuture<Integer> sendRequest(
      RpcConnection connection, byte type, int payloadLength) {
    return CompletableFuture.completedFuture(connection)
        .thenComposeAsync(
            opened -> opened.call(type, out -> out.writeZero(payloadLength), ByteBuf::readInt),
            loop);
  }

  private static RpcException getFailure(CompletableFuture<?> future) {
    return future.handle((_, failure) -> (RpcException) SqlException.from(failure)).join();
  }

  @Test
  void ignoresALocalSocketOfAnotherUser() throws Exception {
    assumeTrue(System.getProperty("user.name").equals("root"), "changing the user ID needs root");
    String host = address.getHostString();
    var localAddress = (DomainSocketAddress) Transport.createLocalAddress(host, address.getPort());
    String script =
        """
        import os, socket, sys
        os.setuid(65534)
        listener = socket.socket(socket.AF_UNIX)
        listener.bind(chr(0) + sys.argv[1])
        listener.listen()
        print(flush=True)
        print(len(listener.accept()[0].recv(100)), flush=True)
        """;
    Process otherUser =
        new ProcessBuilder("python3", "-c", script, localAddress.path().substring(1)).start();
    try (var output = otherUser.inputReader()) {
      assertThat(output.readLine()).isEmpty();
      server.listenLocally(host);
      var connection =
          RpcConnection.connect(
              loop, new LoopAddress(new Address(host, address.getPort()), 0), SECURITY);
      assertThat(output.readLine()).as("bytes sent to the other user").isEqualTo("0");
      assertThat(sendRequest(connection.join(), ECHO_LENGTH, 1).join()).isOne();
    } finally {
      otherUser.destroy();
    }
  }
}

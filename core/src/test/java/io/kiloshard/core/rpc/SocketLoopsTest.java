package io.kiloshard.core.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.net.Transport;
import io.kiloshard.core.routing.Address;
import io.kiloshard.core.routing.LoopAddress;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server whose sockets and handlers are on different threads. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SocketLoopsTest {
  private static final RpcSecurity SECURITY = new RpcSecurity("secret", null, null);
  private static final byte ECHO = 1;

  private final EventLoopGroup handlerGroup = Transport.createEventLoopGroup("handler", 2);
  private final EventLoopGroup socketGroup = Transport.createEventLoopGroup("socket", 1);
  private final EventLoopGroup clientGroup = Transport.createEventLoopGroup("client", 1);
  private final List<EventLoop> handlerLoops = Transport.listEventLoops(handlerGroup);
  private final CompletableFuture<RpcPeer> serverPeer = new CompletableFuture<>();
  private final CompletableFuture<Thread> requestThread = new CompletableFuture<>();
  private final CompletableFuture<Thread> closeThread = new CompletableFuture<>();
  private final RpcServer server =
      RpcServer.start(
          handlerLoops,
          socketGroup,
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
          SECURITY,
          new ControlMethods(),
          this::createHandler);

  @AfterEach
  void stopEventLoops() {
    List.of(clientGroup, socketGroup, handlerGroup).forEach(Transport::stopEventLoopGroup);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void onlyTheHandlerRunsOnTheSelectedLoop(int loopIndex) {
    RpcConnection connection = openConnection(loopIndex);
    sendEcho(connection, new byte[1]).join();
    RpcPeer peer = serverPeer.join();
    EventLoop selected = handlerLoops.get(loopIndex);

    assertThat((Object) peer.getEventLoop()).isSameAs(selected);
    assertThat(selected.inEventLoop(requestThread.join())).isTrue();

    // This closes the sockets of the group.
    Transport.stopEventLoopGroup(socketGroup);
    assertThat(selected.inEventLoop(closeThread.join())).isTrue();
  }

  @Test
  void drainDeliversEveryReplyIntactAndClosesTheConnection() {
    RpcConnection connection = openConnection(1);
    var random = new Random(1);
    var payloads = new ArrayList<byte[]>();
    var replies = new ArrayList<CompletableFuture<byte[]>>();
    for (int index = 0; index < 500; index++) {
      byte[] payload = new byte[random.nextInt(index % 50 == 0 ? 1 << 20 : 1 << 10)];
      random.nextBytes(payload);
      payloads.add(payload);
      replies.add(sendEcho(connection, payload));
    }
    replies.getLast().join();

    server.drainConnections();

    closeThread.join();
    assertThat(replies.stream().map(CompletableFuture::join)).containsExactlyElementsOf(payloads);
  }

  private RpcConnection openConnection(int loopIndex) {
    var address = new Address("127.0.0.1", server.getAddress().getPort());
    return RpcConnection.connect(clientGroup.next(), new LoopAddress(address, loopIndex), SECURITY)
        .join();
  }

  private CompletableFuture<byte[]> sendEcho(RpcConnection connection, byte[] payload) {
    return CompletableFuture.supplyAsync(
            () -> connection.call(ECHO, out -> out.writeBytes(payload), ByteBufUtil::getBytes),
            connection.getEventLoop())
        .thenCompose(reply -> reply);
  }

  private RpcHandler createHandler(RpcPeer peer) {
    serverPeer.complete(peer);
    return new RpcHandler() {
      @Override
      public void handleRequest(byte type, int requestId, ByteBuf payload) {
        requestThread.complete(Thread.currentThread());
        peer.sendUnorderedReply(requestId, out -> out.writeBytes(payload));
      }

      @Override
      public void handleClose() {
        closeThread.complete(Thread.currentThread());
      }
    };
  }
}

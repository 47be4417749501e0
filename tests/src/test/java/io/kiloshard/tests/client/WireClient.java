package io.kiloshard.tests.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.net.Transport;
import io.kiloshard.pgwire.client.ClientConnector;
import io.kiloshard.pgwire.client.ResponseBodies;
import io.kiloshard.pgwire.client.ServerSession;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** A logged-in connection that sends arbitrary bytes and records the replies. */
final class WireClient implements AutoCloseable {
  private static final EventLoopGroup GROUP = Transport.createEventLoopGroup("wire-client", 1);
  private static final int TIMEOUT_SECONDS = 60;

  private final ByteBuf received = Unpooled.buffer();
  private final ServerSession session;
  private SqlException lastError;

  WireClient(String url) {
    var recorder =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object bytes) {
            received.writeBytes((ByteBuf) bytes);
            ((ByteBuf) bytes).release();
          }
        };
    session = createConnector(url).connect(GROUP.next()).join();
    session.channel().pipeline().addLast(recorder);
  }

  static ClientConnector createConnector(String url) {
    URI uri = URI.create(url);
    String[] credentials = uri.getUserInfo().split(":", 2);
    return new ClientConnector(
        new InetSocketAddress(uri.getHost(), uri.getPort()),
        null,
        Map.of("user", credentials[0], "database", uri.getPath().substring(1), "TimeZone", "UTC"),
        credentials[1]);
  }

  ServerSession getSession() {
    return session;
  }

  /** Returns the last error or notice of the transcript. */
  SqlException getLastError() {
    return lastError;
  }

  void sendBytes(ByteBuf bytes) {
    session.channel().writeAndFlush(bytes.copy()).awaitUninterruptibly();
  }

  boolean hasReceivedText(String text) {
    return CompletableFuture.supplyAsync(
            () -> received.toString(ISO_8859_1).contains(text), session.channel().eventLoop())
        .join();
  }

  /** Waits until the server closes the connection, and returns one line for each reply. */
  List<String> readTranscript() {
    assertThat(
            session.channel().closeFuture().awaitUninterruptibly(TIMEOUT_SECONDS, TimeUnit.SECONDS))
        .as("the server closes the connection")
        .isTrue();
    var lines = new ArrayList<String>();
    int firstStatusIndex = 0;
    while (received.isReadable()) {
      char type = (char) received.readByte();
      lines.add(
          type + " " + formatBody(type, received.readSlice(received.readInt() - Integer.BYTES)));
      if (type == 'S') {
        // The order of consecutive ParameterStatus messages differs between PostgreSQL versions.
        lines.subList(firstStatusIndex, lines.size()).sort(null);
      } else {
        firstStatusIndex = lines.size();
      }
    }
    return lines;
  }

  @Override
  public void close() {
    session.channel().close().awaitUninterruptibly();
  }

  /** Leaves out what may differ between servers: message texts, process IDs and table OIDs. */
  private String formatBody(char type, ByteBuf body) {
    if (type == 'E' || type == 'N') {
      SqlException error = ResponseBodies.readError(body);
      lastError = error;
      return error.getFields().get('V') + " " + error.getSqlState();
    }
    if (type == 'A') {
      body.skipBytes(Integer.BYTES);
    }
    if (type == 'T') {
      var fields = new StringJoiner(", ");
      for (int remaining = body.readShort(); remaining > 0; remaining--) {
        fields.add(
            ResponseBodies.readString(body)
                + ":"
                + ByteBufUtil.hexDump(body.skipBytes(6).readSlice(12)));
      }
      return fields.toString();
    }
    return Pattern.compile("[^ -~]")
        .matcher(body.toString(ISO_8859_1))
        .replaceAll(match -> "<" + (int) match.group().charAt(0) + ">");
  }
}

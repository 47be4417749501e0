package io.kiloshard.proxy.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.pgwire.client.FrontendMessages;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MessageInputTest {
  private static final int MAX_MESSAGE_BYTES = 1 << 20;

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final MessageBudget budget = new MessageBudget(MAX_MESSAGE_BYTES, 64 << 20);
  private final Random random = new Random(1);

  @Test
  void fragmentationDoesNotChangeTheMessages() {
    List<ClientMessage> expected = decodeStream(encodeValidStream(), Integer.MAX_VALUE);
    assertThat(expected).hasSize(9).doesNotHaveAnyElementsOfTypes(ClientMessage.Invalid.class);
    for (int maxFragmentBytes = 1; maxFragmentBytes < 50; maxFragmentBytes++) {
      assertThat(decodeStream(encodeValidStream(), maxFragmentBytes))
          .usingRecursiveComparison()
          .isEqualTo(expected);
    }
  }

  @Test
  void mutatedStreamsRaiseOnlyProtocolErrors() {
    var sqlStates = new HashSet<String>();
    for (int iteration = 0; iteration < 200_000; iteration++) {
      byte[] stream = encodeValidStream();
      for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
        stream[random.nextInt(stream.length)] =
            (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(-1, 3));
      }
      try {
        for (ClientMessage message : decodeStream(stream, 64)) {
          if (message instanceof ClientMessage.Invalid invalid) {
            sqlStates.add(invalid.error().getSqlState());
          }
        }
      } catch (SqlException e) {
        sqlStates.add(e.getSqlState());
      }
    }
    assertThat(sqlStates).containsExactlyInAnyOrder("08P01", "0A000", "22021", "22023", "54000");
  }

  @Test
  void readingPausesWhileTheClientIsFarAhead() {
    var input = new MessageInput(channel, budget);
    ByteBuf stream = Unpooled.buffer();
    while (stream.readableBytes() < MAX_MESSAGE_BYTES) {
      FrontendMessages.writeSync(stream);
    }
    input.appendBytes(stream);
    while (input.readMessage() != null) {
      assertThat(channel.config().isAutoRead()).isFalse();
    }
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void largeMessageIsRefusedOnlyWhileAnotherHoldsTheBudget() {
    ByteBuf query = Unpooled.buffer();
    FrontendMessages.writeQuery(query, " ".repeat(400_000));
    var first = new MessageInput(channel, budget);
    var second = new MessageInput(channel, budget);
    first.appendBytes(query.copy());
    second.appendBytes(Unpooled.copiedBuffer(query, query));

    assertThat(first.readMessage()).isInstanceOf(ClientMessage.Query.class);
    assertThat(second.readMessage())
        .isInstanceOfSatisfying(
            ClientMessage.Invalid.class,
            invalid -> assertThat(invalid.error().getSqlState()).isEqualTo("53300"));
    first.releaseBudget();
    assertThat(second.readMessage()).isInstanceOf(ClientMessage.Query.class);
  }

  @Test
  void largestMessageLeavesRoomForSmallerOnes() {
    assertThat(readQuery(MAX_MESSAGE_BYTES - 10)).isInstanceOf(ClientMessage.Query.class);

    assertThat(readQuery(30_000)).isInstanceOf(ClientMessage.Query.class);
  }

  @Test
  void stalledMessageReservesOnlyItsReceivedBytes() {
    var stalled = new MessageInput(channel, budget);
    stalled.appendBytes(Unpooled.buffer().writeByte('Q').writeInt(MAX_MESSAGE_BYTES));
    assertThat(stalled.readMessage()).isNull();

    assertThat(readQuery(MAX_MESSAGE_BYTES - 10)).isInstanceOf(ClientMessage.Query.class);
  }

  /** Reads a query of {@code length} characters on a connection that keeps its reservation. */
  private ClientMessage readQuery(int length) {
    ByteBuf query = Unpooled.buffer();
    FrontendMessages.writeQuery(query, " ".repeat(length));
    var input = new MessageInput(channel, budget);
    input.appendBytes(query);
    return input.readMessage();
  }

  private List<ClientMessage> decodeStream(byte[] stream, int maxFragmentBytes) {
    var input = new MessageInput(channel, budget);
    var messages = new ArrayList<ClientMessage>();
    int offset = 0;
    try {
      while (offset < stream.length) {
        int length = Math.min(stream.length - offset, 1 + random.nextInt(maxFragmentBytes));
        input.appendBytes(Unpooled.copiedBuffer(stream, offset, length));
        offset += length;
        while (input.peekMessage() != null) {
          messages.add(input.readMessage());
        }
      }
    } finally {
      input.releaseBuffer();
      input.releaseBudget();
    }
    return messages;
  }

  private static byte[] encodeValidStream() {
    ByteBuf output = Unpooled.buffer();
    FrontendMessages.writeQuery(output, "SELECT '订单'");
    FrontendMessages.writeParse(output, "s", "SELECT $1, $2", new int[] {20, 0});
    FrontendMessages.writeDescribeStatement(output, "s");
    FrontendMessages.writeBind(
        output, "p", "s", Parameters.ofText("7", null).withResultFormats(Parameters.BINARY_FORMAT));
    FrontendMessages.writeExecute(output, "p", 3);
    FrontendMessages.writeClosePortal(output, "p");
    FrontendMessages.writeCopyData(output, new byte[] {1, 2, 3});
    FrontendMessages.writeCopyDone(output);
    FrontendMessages.writeSync(output);
    return ByteBufUtil.getBytes(output);
  }
}

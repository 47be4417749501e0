package io.kiloshard.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import com.sun.management.ThreadMXBean;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.StartTimes;
import io.kiloshard.core.shard.TransactionId;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ShardRequestCodecTest {
  /** The statements vary in count and size enough to restart the dictionary and to bypass it. */
  @Test
  void decodesEveryRequestWhileTheDictionaryRestarts() {
    var random = new Random(1);
    var encoder = new ShardRequestCodec();
    var decoder = new ShardRequestCodec();
    for (int index = 0; index < 20_000; index++) {
      int variant = random.nextBoolean() ? random.nextInt(10) : random.nextInt(5000);
      Execute expected =
          createRequest(
              "SELECT $1 + " + variant + " ".repeat(variant % 97 == 0 ? variant * 10 : 0));
      ByteBuf buffer = Unpooled.buffer();
      encoder.encodeRequest(buffer, expected);
      var actual = (Execute) decoder.decodeRequest(buffer);
      assertThat(actual.call().statement()).isEqualTo(expected.call().statement());
      assertThat(buffer.isReadable()).isFalse();
    }
  }

  @Test
  void sendsStatementTextOnce() {
    var encoder = new ShardRequestCodec();
    Execute request = createRequest("SELECT $1" + " ".repeat(1000));
    ByteBuf first = Unpooled.buffer();
    ByteBuf second = Unpooled.buffer();
    encoder.encodeRequest(first, request);
    encoder.encodeRequest(second, request);
    assertThat(second.readableBytes()).isLessThan(first.readableBytes() - 1000);
    var decoder = new ShardRequestCodec();
    assertThat(decoder.decodeRequest(first)).usingRecursiveComparison().isEqualTo(request);
    assertThat(decoder.decodeRequest(second)).usingRecursiveComparison().isEqualTo(request);
  }

  @Test
  void decodesOrRejectsMutatedMessagesWithoutLargeAllocations() {
    // Loading the JSON decoder, which topology replies use, would count as an allocation.
    assertThatRuntimeException()
        .isThrownBy(() -> Json.decode(new byte[0], ShardReply.Topology.class));
    ByteBuf request = Unpooled.buffer();
    new ShardRequestCodec().encodeRequest(request, createRequest("SELECT $1, $2"));
    decodeMutations(request, input -> new ShardRequestCodec().decodeRequest(input));
    for (ShardReply reply :
        List.of(
            ShardReply.Completed.ofCommand("COMMIT", 1),
            new ShardReply.Described(Description.NO_DATA),
            new ShardReply.Failed(new SqlException(SqlState.OVERLOADED, "overloaded")),
            new ShardReply.NotExecuted(ShardReply.Reason.UNAVAILABLE))) {
      ByteBuf encoded = Unpooled.buffer();
      ShardReplyCodec.encodeReply(encoded, reply);
      decodeMutations(encoded, ShardReplyCodec::decodeReply);
    }
  }

  /** A RuntimeException closes one connection, whereas an OutOfMemoryError ends the process. */
  private static void decodeMutations(ByteBuf message, Consumer<ByteBuf> decoder) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var random = new Random(1);
    int rejectedCount = 0;
    for (int index = 0; index < 10_000; index++) {
      byte[] bytes = ByteBufUtil.getBytes(message);
      random
          .ints(1 + random.nextInt(3), 0, bytes.length)
          .forEach(offset -> bytes[offset] = (byte) random.nextInt());
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      try {
        decoder.accept(Unpooled.wrappedBuffer(bytes));
      } catch (RuntimeException e) {
        rejectedCount++;
      }
      assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(8 << 20);
    }
    assertThat(rejectedCount).isPositive();
  }

  private static Execute createRequest(String sql) {
    var participation =
        new ShardRequest.Participation(new TransactionId(5, -6), Isolation.SERIALIZABLE, true, 1);
    return new Execute(
        3,
        ShardCall.ofText(ShardStatement.Access.READ, sql, "naïve", null),
        new SessionSettings("app", Map.of("timezone", "UTC")),
        new StartTimes(11, 12),
        BucketSet.of(0, 64, 1023),
        7,
        participation,
        8,
        9,
        10);
  }
}

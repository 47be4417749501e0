package io.kiloshard.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ShardRequestCodecTest {
  /** The statements vary in count and size enough to restart the dictionary and to bypass it. */
  @Test
  void shouldDecodeEveryRequestWhileTheDictionaryRestarts() {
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
  void shouldSendStatementTextOnce() {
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

  private static Execute createRequest(String sql) {
    var participation =
        new ShardRequest.Participation(
            new TransactionId(5, -6), Isolation.SERIALIZABLE, true, true);
    return new Execute(
        3,
        ShardCall.ofText(ShardStatement.Access.READ, sql, "naïve", null),
        new SessionSettings("app", Map.of("timezone", "UTC")),
        BucketSet.of(0, 64, 1023),
        7,
        participation,
        8,
        9,
        10);
  }
}

package io.kiloshard.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnknownFieldSet;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.core.shard.ChangePoll;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.WitnessTerm;
import io.kiloshard.protocol.wire.Requests;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class MessageSchemaTest {
  private final RandomMessages messages = new RandomMessages();
  private final ShardRequestCodec requestEncoder = new ShardRequestCodec();
  private final ShardRequestCodec requestDecoder = new ShardRequestCodec();

  @Test
  void carriesEveryComponentOfEveryMessage() {
    var subscriber = new ChangeCodec();
    var publisher = new ChangeCodec();
    checkRoundTrips(
        ShardRequest.class, requestEncoder::encodeRequest, requestDecoder::decodeRequest);
    checkRoundTrips(ShardReply.class, ShardReplyCodec::encodeReply, ShardReplyCodec::decodeReply);
    checkRoundTrips(ChangePoll.class, subscriber::encodePoll, publisher::decodePoll);
    checkRoundTrips(ChangeBatch.class, publisher::encodeBatch, subscriber::decodeBatch);
    checkRoundTrips(ChangeCodec.Watch.class, ChangeCodec::encodeWatch, ChangeCodec::decodeWatch);
    checkRoundTrips(WitnessTerm.class, WitnessCodec::encodeTerm, WitnessCodec::decodeTerm);
    checkRoundTrips(
        WitnessTerm.Confirmation.class,
        WitnessCodec::encodeConfirmation,
        WitnessCodec::decodeConfirmation);
    checkRoundTrips(
        WitnessTerm.Revocation.class,
        WitnessCodec::encodeRevocation,
        WitnessCodec::decodeRevocation);
    checkRoundTrips(
        IdleTransaction.class, (output, idle) -> idle.writeTo(output), IdleTransaction::readFrom);
  }

  @Test
  void ignoresTheFieldsOfANewerPeer() {
    UnknownFieldSet newFields =
        UnknownFieldSet.newBuilder()
            .addField(1000, UnknownFieldSet.Field.newBuilder().addVarint(7).build())
            .build();
    checkRoundTrips(
        ShardRequest.Execute.class,
        (output, request) -> {
          ByteBuf current = Unpooled.buffer();
          requestEncoder.encodeRequest(current, request);
          var newer = Payloads.readMessage(current, Requests.Request.parser()).toBuilder();
          newer.setUnknownFields(newFields).getExecuteBuilder().setUnknownFields(newFields);
          Payloads.writeMessage(output, newer.build());
          output.writeBytes(current);
        },
        requestDecoder::decodeRequest);
  }

  private <T> void checkRoundTrips(
      Class<T> type, BiConsumer<ByteBuf, T> encoder, Function<ByteBuf, Object> decoder) {
    for (int index = 0; index < 500; index++) {
      T expected = messages.createMessage(type);
      // The second message refers to the dictionary entries of the first.
      for (int repetition = 0; repetition < 2; repetition++) {
        ByteBuf buffer = Unpooled.buffer();
        encoder.accept(buffer, expected);
        assertThat(decoder.apply(buffer))
            .usingRecursiveComparison()
            .withEqualsForType(
                (left, right) -> left.getFields().equals(right.getFields()), SqlException.class)
            .withEqualsForType(
                (left, right) ->
                    Arrays.deepEquals(left.decodeRows().toArray(), right.decodeRows().toArray())
                        && left.rowCount() == right.rowCount(),
                RowBatch.class)
            .isEqualTo(expected);
        assertThat(buffer.isReadable()).isFalse();
      }
    }
  }
}

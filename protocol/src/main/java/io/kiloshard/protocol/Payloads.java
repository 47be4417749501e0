package io.kiloshard.protocol;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A frame's payload is an int32 length, a Protocol Buffers message, and an attachment. That holds
 * the bytes that are in PostgreSQL's own format, which a message field would copy twice more. See
 * journal/message-schema.md.
 */
final class Payloads {
  private Payloads() {}

  static void writeMessage(ByteBuf output, MessageLite message) {
    byte[] bytes = message.toByteArray();
    output.writeInt(bytes.length).writeBytes(bytes);
  }

  /** Leaves {@code input} at the attachment. */
  static <M> M readMessage(ByteBuf input, Parser<M> parser) {
    try {
      return parser.parseFrom(readBytes(input, input.readInt()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static byte[] readBytes(ByteBuf input, int length) {
    int startIndex = input.readerIndex();
    return ByteBufUtil.getBytes(input.skipBytes(length), startIndex, length);
  }
}

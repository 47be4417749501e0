package io.kiloshard.proxy.protocol;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.ByteToMessageDecoder;
import org.jspecify.annotations.Nullable;

/**
 * Buffers a client's bytes and decodes messages on demand, with one message of look-ahead. It stops
 * reading the socket while the client is far ahead. Each read returns null until its whole message
 * has arrived, and throws for an invalid frame.
 */
final class MessageInput {
  private static final int MAX_LOGIN_MESSAGE_BYTES = 10_000;
  private static final int MAX_READ_AHEAD_BYTES = 256 * 1024;

  private final Channel channel;
  private final int maxMessageBytes;
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private @Nullable ClientMessage peekedMessage;
  private boolean isPaused;

  MessageInput(Channel channel, int maxMessageBytes) {
    this.channel = channel;
    this.maxMessageBytes = maxMessageBytes;
  }

  void appendBytes(ByteBuf bytes) {
    if (buffer.isReadable() && buffer.refCnt() == 1) {
      buffer.discardSomeReadBytes();
    }
    buffer = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(channel.alloc(), buffer, bytes);
    setPaused(buffer.readableBytes() > MAX_READ_AHEAD_BYTES);
  }

  boolean hasBufferedBytes() {
    return peekedMessage != null || buffer.isReadable();
  }

  /** Returns the body of a message without a type byte. It is valid until the next call. */
  @Nullable ByteBuf readStartupMessage() {
    return readFrame(0, MAX_LOGIN_MESSAGE_BYTES);
  }

  /** Returns the body of a SASL response. It is valid until the next call. */
  @Nullable ByteBuf readSaslMessage() {
    if (buffer.isReadable() && buffer.getByte(buffer.readerIndex()) != 'p') {
      throw MessageDecoder.createViolation("expected SASL response");
    }
    return readFrame(1, MAX_LOGIN_MESSAGE_BYTES);
  }

  @Nullable ClientMessage readMessage() {
    ClientMessage message = peekMessage();
    peekedMessage = null;
    return message;
  }

  @Nullable ClientMessage peekMessage() {
    if (peekedMessage == null) {
      int typeIndex = buffer.readerIndex();
      ByteBuf body = readFrame(1, maxMessageBytes);
      peekedMessage =
          body == null ? null : MessageDecoder.decodeMessage(buffer.getByte(typeIndex), body);
      if (!buffer.isReadable()) {
        releaseBuffer();
      }
    }
    return peekedMessage;
  }

  void releaseBuffer() {
    buffer.release();
    buffer = Unpooled.EMPTY_BUFFER;
  }

  private @Nullable ByteBuf readFrame(int typeBytes, int maxLength) {
    if (buffer.readableBytes() >= typeBytes + Integer.BYTES) {
      int length = buffer.getInt(buffer.readerIndex() + typeBytes);
      if (length < Integer.BYTES) {
        throw MessageDecoder.createViolation("invalid message length " + length);
      }
      if (length > maxLength) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "message length " + length + " exceeds the limit of " + maxLength + " bytes");
      }
      if (buffer.readableBytes() - typeBytes >= length) {
        return buffer.skipBytes(typeBytes + Integer.BYTES).readSlice(length - Integer.BYTES);
      }
    }
    setPaused(false);
    return null;
  }

  private void setPaused(boolean paused) {
    if (paused != isPaused) {
      isPaused = paused;
      channel.config().setAutoRead(!paused);
    }
  }
}

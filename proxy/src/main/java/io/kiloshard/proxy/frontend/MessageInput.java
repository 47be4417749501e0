package io.kiloshard.proxy.frontend;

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
  private final MessageBudget budget;
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private @Nullable ClientMessage peekedMessage;
  private boolean isPaused;

  /** The budget held for the largest message since ReadyForQuery. */
  private long reservedBytes;

  /** The unread remainder of a refused message. */
  private int bytesToDiscard;

  MessageInput(Channel channel, MessageBudget budget) {
    this.channel = channel;
    this.budget = budget;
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
      peekedMessage = decodeNextMessage();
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

  void releaseBudget() {
    if (reservedBytes > 0) {
      budget.tryResize(reservedBytes, 0);
      reservedBytes = 0;
    }
  }

  private @Nullable ClientMessage decodeNextMessage() {
    int discardedBytes = Math.min(bytesToDiscard, buffer.readableBytes());
    bytesToDiscard -= discardedBytes;
    if (buffer.skipBytes(discardedBytes).readableBytes() <= Integer.BYTES) {
      setPaused(false);
      return null;
    }
    int type = buffer.getByte(buffer.readerIndex());
    int length = peekLength(1, budget.getMaxMessageBytes());
    long neededBytes = budget.estimateBytes(type, length, buffer.readableBytes() - 1);
    if (neededBytes > reservedBytes) {
      if (!budget.tryResize(reservedBytes, neededBytes)) {
        bytesToDiscard = 1 + length;
        SqlException error =
            new SqlException(
                    SqlState.OVERLOADED,
                    "the proxy has no free memory for a message of " + length + " bytes")
                .withHint("Retry the statement.");
        return type == 'd'
            ? new ClientMessage.RefusedCopyData(error)
            : new ClientMessage.Invalid(error, type == 'Q');
      }
      reservedBytes = neededBytes;
    }
    ByteBuf body = readFrame(1, length);
    return body == null ? null : MessageDecoder.decodeMessage(type, body);
  }

  private int peekLength(int typeBytes, int maxLength) {
    int length = buffer.getInt(buffer.readerIndex() + typeBytes);
    if (length < Integer.BYTES) {
      throw MessageDecoder.createViolation("invalid message length " + length);
    }
    if (length > maxLength) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "message length " + length + " exceeds the limit of " + maxLength + " bytes");
    }
    return length;
  }

  private @Nullable ByteBuf readFrame(int typeBytes, int maxLength) {
    if (buffer.readableBytes() >= typeBytes + Integer.BYTES) {
      int length = peekLength(typeBytes, maxLength);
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

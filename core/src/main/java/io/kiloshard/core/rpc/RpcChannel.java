package io.kiloshard.core.rpc;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.net.CoalescingWriter;
import io.kiloshard.core.net.DelayedAckHandler;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Framing, authentication and failure detection, common to both ends of a connection. A frame is an
 * int32 payload length, a type byte, an int32 request ID (0 if no reply is expected) and the
 * payload. Negative types belong to the transport. A large unordered message travels in fragments.
 */
final class RpcChannel extends ByteToMessageDecoder {
  static final byte HANDSHAKE = -1;
  static final byte HEARTBEAT = -2;
  static final byte REPLY = -3;
  static final byte ERROR = -4;
  static final byte CONTROL = -5;
  static final byte FRAGMENT = -6;
  static final byte FRAGMENT_ACK = -7;

  /** Asks the client to send no further call, and to close once it has all replies. */
  static final byte GO_AWAY = -8;

  static final int MAX_PAYLOAD_BYTES = 256 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(RpcChannel.class);
  private static final int HEADER_BYTES = 9;

  private static final int MAX_HANDSHAKE_BYTES = 256;
  private static final int MIN_READ_BYTES = 2048;
  private static final int MAX_READ_BYTES = 4 * FragmentSender.FRAGMENT_BYTES;
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(8 << 20, 16 << 20);

  // Silence is counted in ticks, not by the clock, so a local pause causes no timeout.
  private static final int TICK_MILLIS = 250;
  private static final int HEARTBEAT_INTERVAL_TICKS = 3;
  private static final int READ_TIMEOUT_TICKS = 12;

  /** Receives the events of one channel on the event loop of its handler. */
  interface Listener {
    void handleAuthenticated();

    void handleFrame(byte type, int requestId, ByteBuf payload);

    void handleClosed(String reason);
  }

  private final Channel channel;
  private final CoalescingWriter writer;
  private final Listener listener;
  private final boolean isClient;
  private final FragmentSender fragmentSender = new FragmentSender(this);
  private final FragmentAssembler fragmentAssembler;
  private @Nullable Handshake handshake;
  private int version;
  private boolean hasVersionMismatch;
  private @Nullable String closeReason;
  private int ticksSinceRead;
  private int ticksSinceWrite;
  private long previousPendingBytes;

  RpcChannel(
      Channel channel, EventLoop loop, RpcSecurity security, boolean isClient, Listener listener) {
    this.channel = channel;
    this.writer = new CoalescingWriter(channel, loop);
    this.handshake = new Handshake(security, isClient);
    this.isClient = isClient;
    this.listener = listener;
    this.fragmentAssembler = new FragmentAssembler(listener);
    DelayedAckHandler.install(channel);
    channel.config().setWriteBufferWaterMark(WATER_MARK);
    channel
        .config()
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES));
  }

  /** Appends one frame. If {@code encoder} throws or exceeds the size limit, nothing is sent. */
  void writeFrame(byte type, int requestId, Consumer<ByteBuf> encoder) {
    appendFrame(writer.getBuffer(), type, requestId, encoder);
  }

  /** As {@link #writeFrame}, for a payload that ends with {@code tail}. Takes ownership of it. */
  void writeFrameWithTail(byte type, int requestId, Consumer<ByteBuf> encoder, ByteBuf tail) {
    ByteBuf out = writer.getBuffer();
    int startIndex = out.writerIndex();
    appendFrame(out, type, requestId, encoder);
    out.setInt(startIndex, out.getInt(startIndex) + tail.readableBytes());
    writer.appendBuffer(tail);
  }

  /**
   * As {@link #writeFrame}, but later frames may overtake a large payload until {@code onSent}
   * runs. {@code requestId} must not be 0. A small frame waits for later ones for up to {@code
   * maxDelayNanos}.
   */
  void writeUnordered(
      byte type, int requestId, Consumer<ByteBuf> encoder, long maxDelayNanos, Runnable onSent) {
    ByteBuf out = writer.getBuffer(maxDelayNanos);
    int startIndex = out.writerIndex();
    appendFrame(out, type, requestId, encoder);
    if (out.writerIndex() - startIndex <= HEADER_BYTES + FragmentSender.FRAGMENT_BYTES) {
      onSent.run();
      return;
    }
    ByteBuf payload = writer.detachTail(startIndex).skipBytes(HEADER_BYTES);
    if (isOpen()) {
      fragmentSender.addMessage(type, requestId, payload, onSent);
    } else {
      payload.release();
    }
  }

  boolean hasVersionMismatch() {
    return hasVersionMismatch;
  }

  int getVersion() {
    return version;
  }

  private void appendFrame(ByteBuf out, byte type, int requestId, Consumer<ByteBuf> encoder) {
    int startIndex = out.writerIndex();
    try {
      encoder.accept(out.writeInt(0).writeByte(type).writeInt(requestId));
      int length = out.writerIndex() - startIndex - HEADER_BYTES;
      if (length > MAX_PAYLOAD_BYTES) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "message of " + length + " bytes exceeds the limit of " + MAX_PAYLOAD_BYTES);
      }
      out.setInt(startIndex, length);
      ticksSinceWrite = 0;
    } catch (RuntimeException | Error e) {
      out.writerIndex(startIndex);
      throw e;
    }
  }

  boolean isOpen() {
    return closeReason == null && channel.isActive();
  }

  Duration getSilence() {
    return Duration.ofMillis(
        ticksSinceRead < READ_TIMEOUT_TICKS ? 0 : (long) ticksSinceRead * TICK_MILLIS);
  }

  boolean isWritable() {
    return channel.isWritable();
  }

  void flush() {
    writer.flush();
  }

  void sendGoAway() {
    if (handshake == null) {
      writeFrame(GO_AWAY, 0, _ -> {});
    } else {
      close("the server is stopping");
    }
  }

  void close(String reason) {
    if (closeReason == null) {
      closeReason = reason;
      writer.flush();
      channel.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    var timer =
        context
            .executor()
            .scheduleWithFixedDelay(
                this::checkLiveness, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(_ -> timer.cancel(false));
    if (handshake != null) {
      handshake.sendHello(this);
    }
  }

  /** The superclass would copy all of the input to complete a frame that needs only its start. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    ByteBuf partial = internalBuffer();
    if (message instanceof ByteBuf input && partial.readableBytes() >= HEADER_BYTES) {
      int missingBytes =
          HEADER_BYTES + partial.getInt(partial.readerIndex()) - partial.readableBytes();
      if (missingBytes > 0 && missingBytes < input.readableBytes()) {
        discardSomeReadBytes();
        try {
          super.channelRead(context, input.readRetainedSlice(missingBytes));
        } catch (RuntimeException e) {
          input.release();
          throw e;
        }
      }
    }
    super.channelRead(context, message);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused)
      throws ProtocolException {
    ticksSinceRead = 0;
    while (closeReason == null && in.readableBytes() >= HEADER_BYTES) {
      int length = in.getInt(in.readerIndex());
      if (length < 0 || length > (handshake == null ? MAX_PAYLOAD_BYTES : MAX_HANDSHAKE_BYTES)) {
        throw new ProtocolException("invalid frame length " + length);
      }
      if (in.readableBytes() < HEADER_BYTES + length) {
        return;
      }
      byte type = in.skipBytes(Integer.BYTES).readByte();
      int requestId = in.readInt();
      dispatchFrame(type, requestId, in.readSlice(length));
    }
    if (closeReason != null) {
      in.skipBytes(in.readableBytes());
    }
  }

  private void dispatchFrame(byte type, int requestId, ByteBuf payload) throws ProtocolException {
    if (handshake == null) {
      switch (type) {
        case HEARTBEAT -> {}
        case FRAGMENT_ACK -> fragmentSender.handleAcknowledgement();
        case FRAGMENT -> {
          writeFrame(FRAGMENT_ACK, 0, _ -> {});
          fragmentAssembler.addFragment(requestId, payload);
        }
        default -> listener.handleFrame(type, requestId, payload);
      }
    } else if (type != HANDSHAKE) {
      throw new ProtocolException("frame of type " + type + " before authentication");
    } else if (handshake.handleFrame(this, payload)) {
      version = handshake.getVersion();
      handshake = null;
      listener.handleAuthenticated();
    }
  }

  private void checkLiveness() {
    long pendingBytes = writer.getPendingBytes();
    if (!channel.config().isAutoRead() && pendingBytes < previousPendingBytes) {
      ticksSinceRead = 0;
    }
    previousPendingBytes = pendingBytes;
    if (++ticksSinceRead >= READ_TIMEOUT_TICKS) {
      close("no heartbeat for " + READ_TIMEOUT_TICKS * TICK_MILLIS + " ms");
    } else if (handshake == null && ++ticksSinceWrite >= HEARTBEAT_INTERVAL_TICKS) {
      writeFrame(HEARTBEAT, 0, _ -> {});
    }
  }

  /** A server reads no requests while its replies queue. A client always reads: no deadlock. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (!isClient) {
      channel.config().setAutoRead(channel.isWritable());
    }
  }

  /** The superclass requests another read whenever it has emitted no message, which is always. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    try {
      super.channelInactive(context);
    } finally {
      fragmentSender.close();
      fragmentAssembler.close();
      listener.handleClosed(closeReason == null ? "closed by the peer" : closeReason);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (failure.getCause() instanceof IOException cause) {
      LOG.warn("Closing the RPC connection with {}: {}", channel.remoteAddress(), cause.toString());
      if (cause instanceof VersionRange.MismatchException) {
        hasVersionMismatch = true;
        close(String.valueOf(cause.getMessage()));
        return;
      }
    } else if (!(failure instanceof IOException)) {
      LOG.error("Closing the RPC connection with {}", channel.remoteAddress(), failure);
    }
    close(String.valueOf(failure.getMessage()));
  }
}

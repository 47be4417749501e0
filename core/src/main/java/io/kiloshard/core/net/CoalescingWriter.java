package io.kiloshard.core.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Collects the messages of one event loop iteration in one buffer and writes it with one system
 * call, after the loop has processed all ready sockets. Confined to that loop, which need not be
 * the channel's.
 */
public final class CoalescingWriter {
  private static final int INITIAL_CAPACITY_BYTES = 4096;

  /** Above this size, growing the buffer costs more than an additional system call. */
  private static final int FLUSH_THRESHOLD_BYTES = 64 * 1024;

  private final Channel channel;
  private final EventExecutor loop;
  private final Runnable flushTask = this::runScheduledFlush;
  private @Nullable ByteBuf buffer;
  private boolean flushScheduled;
  private @Nullable Future<?> delayedFlush;

  public CoalescingWriter(Channel channel, EventExecutor loop) {
    this.loop = loop;
    this.channel = channel;
  }

  /**
   * Returns the buffer to append whole messages to, and schedules its flush. The buffer is valid
   * until the next call of this method or of {@link #flush}.
   */
  public ByteBuf getBuffer() {
    return getBuffer(0);
  }

  /** The same for messages that may wait for {@code maxDelayNanos} to share a later flush. */
  public ByteBuf getBuffer(long maxDelayNanos) {
    if (buffer != null && buffer.writerIndex() >= FLUSH_THRESHOLD_BYTES) {
      flush();
    }
    if (maxDelayNanos > 0) {
      if (delayedFlush == null) {
        delayedFlush = loop.schedule(this::flush, maxDelayNanos, TimeUnit.NANOSECONDS);
      }
    } else if (!flushScheduled) {
      flushScheduled = true;
      loop.execute(flushTask);
    }
    if (buffer == null) {
      buffer = channel.alloc().ioBuffer(INITIAL_CAPACITY_BYTES);
    }
    return buffer;
  }

  /** Removes the bytes from {@code startIndex} on, without a copy. The caller releases them. */
  public ByteBuf detachTail(int startIndex) {
    ByteBuf collected = Objects.requireNonNull(buffer);
    ByteBuf tail = collected.retainedSlice(startIndex, collected.writerIndex() - startIndex);
    // A slice has no spare capacity, so nothing can append to it and overwrite the tail.
    buffer = collected.slice(0, startIndex);
    flush();
    return tail;
  }

  /** Appends {@code bytes} without a copy, and releases them. Must follow {@link #getBuffer}. */
  public void appendBuffer(ByteBuf bytes) {
    queueBuffer();
    buffer = bytes;
    queueBuffer();
  }

  /** Writes the collected bytes now. They are discarded if the channel is closed. */
  public void flush() {
    if (delayedFlush != null) {
      delayedFlush.cancel(false);
      delayedFlush = null;
    }
    ByteBuf collected = takeBuffer();
    if (collected == null) {
      channel.flush();
    } else {
      // From another thread, this is one task instead of two.
      channel.writeAndFlush(collected, channel.voidPromise());
    }
  }

  private void queueBuffer() {
    ByteBuf collected = takeBuffer();
    if (collected != null) {
      channel.write(collected, channel.voidPromise());
    }
  }

  /** Returns null if there is nothing to write. */
  private @Nullable ByteBuf takeBuffer() {
    ByteBuf collected = buffer;
    buffer = null;
    if (collected != null && !(channel.isActive() && collected.isReadable())) {
      collected.release();
      return null;
    }
    return collected;
  }

  /** Returns the number of appended bytes that the socket has not yet accepted. */
  public long getPendingBytes() {
    ChannelOutboundBuffer outbound = channel.unsafe().outboundBuffer();
    // Netty's total includes all of a buffer until its last byte is written.
    return (outbound == null ? 0 : outbound.totalPendingWriteBytes() - outbound.currentProgress())
        + (buffer == null ? 0 : buffer.readableBytes());
  }

  private void runScheduledFlush() {
    flushScheduled = false;
    flush();
  }
}

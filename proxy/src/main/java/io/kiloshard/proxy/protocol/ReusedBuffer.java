package io.kiloshard.proxy.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * One buffer per event loop that each connection uses in turn. It stays in the CPU cache, whereas
 * the pool rotates through many buffers. A connection that must keep it causes a replacement.
 */
final class ReusedBuffer {
  private static final int CAPACITY_BYTES = 16 * 1024;
  private static final ReusedBuffer INPUT = new ReusedBuffer();
  static final ReusedBuffer OUTPUT = new ReusedBuffer();

  private final FastThreadLocal<ByteBuf> buffers = new FastThreadLocal<>();

  /** Makes a channel read into the event loop's input buffer. */
  static final class ReceiveAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
    @Override
    public ExtendedHandle newHandle() {
      return new MaxMessageHandle() {
        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
          return INPUT.acquireBuffer(allocator);
        }

        @Override
        public int guess() {
          return CAPACITY_BYTES;
        }
      };
    }
  }

  /** Returns an empty buffer, which the caller releases. */
  ByteBuf acquireBuffer(ByteBufAllocator allocator) {
    ByteBuf buffer = buffers.get();
    if (buffer == null || buffer.refCnt() > 1 || buffer.capacity() != CAPACITY_BYTES) {
      if (buffer != null) {
        buffer.release();
      }
      buffer = allocator.ioBuffer(CAPACITY_BYTES);
      buffers.set(buffer);
    }
    return buffer.clear().retain();
  }
}

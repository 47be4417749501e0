package io.kiloshard.core.rpc;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Sends the large messages of one connection in fragments, round-robin. The receiver acknowledges
 * each fragment, so a small message waits behind at most {@link #WINDOW_FRAGMENT_COUNT} of them,
 * whatever the size of the socket buffers. A fragment's payload is the message's type and length,
 * and then its next bytes.
 */
final class FragmentSender {
  static final int FRAGMENT_BYTES = 64 * 1024;
  private static final int WINDOW_FRAGMENT_COUNT = 16;

  private record Stream(byte type, int requestId, int length, ByteBuf payload, Runnable onSent) {}

  private final RpcChannel channel;
  private final Queue<Stream> streams = new ArrayDeque<>();
  private int credit = WINDOW_FRAGMENT_COUNT;

  FragmentSender(RpcChannel channel) {
    this.channel = channel;
  }

  /** Takes ownership of {@code payload}. Runs {@code onSent} after writing its last fragment. */
  void addMessage(byte type, int requestId, ByteBuf payload, Runnable onSent) {
    streams.add(new Stream(type, requestId, payload.readableBytes(), payload, onSent));
    sendFragments();
  }

  void handleAcknowledgement() {
    credit++;
    sendFragments();
  }

  void close() {
    streams.forEach(stream -> stream.payload().release());
    streams.clear();
  }

  private void sendFragments() {
    while (credit > 0 && !streams.isEmpty()) {
      credit--;
      Stream stream = streams.remove();
      ByteBuf payload = stream.payload();
      channel.writeFrameWithTail(
          RpcChannel.FRAGMENT,
          stream.requestId(),
          out -> out.writeByte(stream.type()).writeInt(stream.length()),
          payload.readRetainedSlice(Math.min(FRAGMENT_BYTES, payload.readableBytes())));
      if (payload.isReadable()) {
        streams.add(stream);
      } else {
        payload.release();
        stream.onSent().run();
      }
    }
  }
}

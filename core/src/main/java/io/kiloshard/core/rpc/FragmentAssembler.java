package io.kiloshard.core.rpc;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.util.HashMap;
import java.util.Map;

/** Joins the fragments of a {@link FragmentSender}, and delivers each complete message. */
final class FragmentAssembler {
  private final RpcChannel.Listener listener;
  private final Map<Integer, ByteBuf> messagesByRequestId = new HashMap<>();

  FragmentAssembler(RpcChannel.Listener listener) {
    this.listener = listener;
  }

  void addFragment(int requestId, ByteBuf fragment) throws ProtocolException {
    byte type = fragment.readByte();
    int length = fragment.readInt();
    if (length < 0 || length > RpcChannel.MAX_PAYLOAD_BYTES) {
      throw new ProtocolException("invalid message length " + length);
    }
    ByteBuf message =
        messagesByRequestId.computeIfAbsent(
            requestId, _ -> fragment.alloc().ioBuffer(length, length));
    if (!message.writeBytes(fragment).isWritable()) {
      messagesByRequestId.remove(requestId);
      try {
        listener.handleFrame(type, requestId, message);
      } finally {
        message.release();
      }
    }
  }

  void close() {
    messagesByRequestId.values().forEach(ByteBuf::release);
    messagesByRequestId.clear();
  }
}

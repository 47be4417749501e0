package io.kiloshard.pgwire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;

/** The framing that the messages of both directions share. */
public final class MessageFraming {
  public static final int PROTOCOL_VERSION = 3 << 16;
  public static final int CANCEL_REQUEST_CODE = 80877102;
  public static final int TLS_REQUEST_CODE = 80877103;
  public static final int GSS_REQUEST_CODE = 80877104;

  private MessageFraming() {}

  /** Returns the index of the message's length, for {@link #endMessage}. */
  public static int beginMessage(ByteBuf output, char type) {
    return output.writeByte(type).writeInt(0).writerIndex() - Integer.BYTES;
  }

  public static void endMessage(ByteBuf output, int lengthIndex) {
    output.setInt(lengthIndex, output.writerIndex() - lengthIndex);
  }

  public static ByteBuf writeString(ByteBuf output, String value) {
    if (!value.isEmpty()) {
      ByteBufUtil.writeUtf8(output, value);
    }
    return output.writeByte(0);
  }
}

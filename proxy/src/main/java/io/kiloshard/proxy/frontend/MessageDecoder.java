package io.kiloshard.proxy.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Parameters;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import org.jspecify.annotations.Nullable;

/** Decodes message bodies. No length or count is trusted before its bytes are seen to exist. */
final class MessageDecoder {
  private static final int MAX_NAME_BYTES = 1024;
  private static final short[] NO_FORMATS = {};

  private MessageDecoder() {}

  /** Throws only for an unknown {@code type}, after which message boundaries are in doubt. */
  static ClientMessage decodeMessage(int type, ByteBuf body) {
    ClientMessage message;
    try {
      message = decodeBody(type, body);
      if (message != null && body.isReadable()) {
        throw createViolation("invalid message format");
      }
    } catch (SqlException e) {
      return new ClientMessage.Invalid(e, type == 'Q' || type == 'F');
    }
    if (message == null) {
      throw createViolation("invalid frontend message type " + type);
    }
    return message;
  }

  static SqlException createViolation(String message) {
    return new SqlException(SqlState.PROTOCOL_VIOLATION, message);
  }

  /** Reads a NUL-terminated UTF-8 string. */
  static String readString(ByteBuf body) {
    int length = body.bytesBefore((byte) 0);
    if (length < 0) {
      throw createViolation("invalid string in message");
    }
    String value = body.toString(body.readerIndex(), length, UTF_8);
    // Decoding puts U+FFFD in place of malformed input, which must not be stored silently.
    if (value.indexOf(0xFFFD) >= 0
        && !ByteBufUtil.isText(body, body.readerIndex(), length, UTF_8)) {
      throw new SqlException(
          SqlState.INVALID_BYTE_SEQUENCE, "invalid byte sequence for encoding \"UTF8\"");
    }
    body.skipBytes(length + 1);
    return value;
  }

  static ByteBuf requireBytes(ByteBuf body, int byteCount) {
    if (byteCount < 0 || byteCount > body.readableBytes()) {
      throw createViolation("insufficient data left in message");
    }
    return body;
  }

  private static @Nullable ClientMessage decodeBody(int type, ByteBuf body) {
    return switch (type) {
      case 'Q' -> new ClientMessage.Query(readString(body));
      case 'P' -> new ClientMessage.Parse(readName(body), readString(body), readTypes(body));
      case 'B' -> new ClientMessage.Bind(readName(body), readName(body), readParameters(body));
      case 'D' -> new ClientMessage.Describe(readIsPortal(body), readName(body));
      case 'E' -> new ClientMessage.Execute(readName(body), readRowLimit(body));
      case 'C' -> new ClientMessage.Close(readIsPortal(body), readName(body));
      case 'S' -> ClientMessage.Signal.SYNC;
      case 'H' -> ClientMessage.Signal.FLUSH;
      case 'X' -> ClientMessage.Signal.TERMINATE;
      case 'd' -> new ClientMessage.CopyData(readBytes(body, body.readableBytes()));
      case 'c' -> ClientMessage.Signal.COPY_DONE;
      case 'f' -> new ClientMessage.CopyFail(readString(body));
      case 'F' ->
          throw SqlException.unsupported(
              "fast-path function calls are not supported", "Store large objects as bytea.");
      default -> null;
    };
  }

  private static String readName(ByteBuf body) {
    if (body.bytesBefore((byte) 0) > MAX_NAME_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a statement or portal name exceeds " + MAX_NAME_BYTES + " bytes");
    }
    return readString(body);
  }

  private static boolean readIsPortal(ByteBuf body) {
    byte subtype = requireBytes(body, 1).readByte();
    if (subtype != 'P' && subtype != 'S') {
      throw createViolation("invalid message subtype " + subtype);
    }
    return subtype == 'P';
  }

  private static long readRowLimit(ByteBuf body) {
    int rowLimit = requireBytes(body, Integer.BYTES).readInt();
    return rowLimit <= 0 ? Long.MAX_VALUE : rowLimit;
  }

  private static int[] readTypes(ByteBuf body) {
    int[] types = new int[readCount(body, Integer.BYTES)];
    for (int index = 0; index < types.length; index++) {
      types[index] = body.readInt();
    }
    return types;
  }

  private static Parameters readParameters(ByteBuf body) {
    short[] formats = readFormats(body);
    byte[][] values = new byte[readCount(body, Integer.BYTES)][];
    if (formats.length > 1 && formats.length != values.length) {
      throw createViolation(
          "bind message has %d parameter formats but %d parameters"
              .formatted(formats.length, values.length));
    }
    for (int index = 0; index < values.length; index++) {
      int length = requireBytes(body, Integer.BYTES).readInt();
      if (length != -1) {
        values[index] = readBytes(body, length);
      }
    }
    return new Parameters(formats, values, readFormats(body));
  }

  private static short[] readFormats(ByteBuf body) {
    int count = readCount(body, Short.BYTES);
    short[] formats = count == 0 ? NO_FORMATS : new short[count];
    for (int index = 0; index < count; index++) {
      formats[index] = body.readShort();
      if (formats[index] != Parameters.TEXT_FORMAT && formats[index] != Parameters.BINARY_FORMAT) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: " + formats[index]);
      }
    }
    return formats;
  }

  private static int readCount(ByteBuf body, int minElementBytes) {
    int count = requireBytes(body, Short.BYTES).readUnsignedShort();
    requireBytes(body, count * minElementBytes);
    return count;
  }

  private static byte[] readBytes(ByteBuf body, int length) {
    requireBytes(body, length);
    byte[] bytes = new byte[length];
    body.readBytes(bytes);
    return bytes;
  }
}

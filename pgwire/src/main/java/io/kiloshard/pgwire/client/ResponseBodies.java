package io.kiloshard.pgwire.client;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Description;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;

/** Reads the bodies of the messages that a PostgreSQL server sends. */
public final class ResponseBodies {
  /** The type byte and the length, which precede every body. */
  public static final int HEADER_BYTES = 5;

  private ResponseBodies() {}

  /** Returns the size of the message at {@code index} with its header, or 0 if it is incomplete. */
  public static int findMessageSize(ByteBuf input, int index) {
    int availableBytes = input.writerIndex() - index;
    if (availableBytes < HEADER_BYTES) {
      return 0;
    }
    int length = input.getInt(index + 1);
    if (length < Integer.BYTES) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "invalid message length " + length);
    }
    return length < availableBytes ? length + 1 : 0;
  }

  /** Reads a null-terminated string, such as the body of CommandComplete. */
  public static String readString(ByteBuf body) {
    String value = body.readString(body.bytesBefore((byte) 0), StandardCharsets.UTF_8);
    body.skipBytes(1);
    return value;
  }

  /** Reads an ErrorResponse or a NoticeResponse. */
  public static SqlException readError(ByteBuf body) {
    var fields = new LinkedHashMap<Character, String>();
    for (byte fieldType = body.readByte(); fieldType != 0; fieldType = body.readByte()) {
      fields.put((char) fieldType, readString(body));
    }
    return new SqlException(fields);
  }

  public static int[] readParameterDescription(ByteBuf body) {
    int[] types = new int[body.readUnsignedShort()];
    Arrays.setAll(types, _ -> body.readInt());
    return types;
  }

  public static List<Description.Field> readRowDescription(ByteBuf body) {
    var fields = new ArrayList<Description.Field>();
    for (int remaining = body.readUnsignedShort(); remaining > 0; remaining--) {
      fields.add(
          new Description.Field(
              readString(body),
              body.readInt(),
              body.readShort(),
              body.readInt(),
              body.readShort(),
              body.readInt()));
      body.skipBytes(Short.BYTES);
    }
    return fields;
  }
}

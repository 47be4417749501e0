package io.kiloshard.core.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.error.SqlException;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;

/** Encodes a {@link SqlException} with all of its fields. */
final class ErrorCodec {
  private ErrorCodec() {}

  static void writeError(ByteBuf out, SqlException error) {
    out.writeByte(error.getFields().size());
    error
        .getFields()
        .forEach(
            (fieldType, value) -> {
              byte[] bytes = value.getBytes(UTF_8);
              out.writeByte(fieldType).writeInt(bytes.length).writeBytes(bytes);
            });
  }

  static SqlException readError(ByteBuf in) {
    var fields = new LinkedHashMap<Character, String>();
    for (int remaining = in.readUnsignedByte(); remaining > 0; remaining--) {
      fields.put((char) in.readUnsignedByte(), in.readString(in.readInt(), UTF_8));
    }
    return new SqlException(fields);
  }
}

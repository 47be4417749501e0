package io.kiloshard.core.shard;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import org.jspecify.annotations.Nullable;

/** Encodes the arrays of PostgreSQL's Bind and DataRow messages. */
public final class WireValues {
  private static final int NULL_LENGTH = -1;
  private static final short[] NO_SHORTS = {};

  private WireValues() {}

  private static void writeBytes(ByteBuf output, byte @Nullable [] value) {
    if (value == null) {
      output.writeInt(NULL_LENGTH);
    } else {
      output.writeInt(value.length).writeBytes(value);
    }
  }

  private static byte @Nullable [] readNullableBytes(ByteBuf input) {
    int length = input.readInt();
    if (length == NULL_LENGTH) {
      return null;
    }
    byte[] value = ByteBufUtil.getBytes(input, input.readerIndex(), length);
    input.skipBytes(length);
    return value;
  }

  /** Writes values in the layout that DataRow and Bind share. */
  public static void writeValues(ByteBuf output, byte[][] values) {
    output.writeShort(values.length);
    for (byte[] value : values) {
      writeBytes(output, value);
    }
  }

  public static byte[][] readValues(ByteBuf input) {
    byte[][] values = new byte[input.readUnsignedShort()][];
    for (int index = 0; index < values.length; index++) {
      values[index] = readNullableBytes(input);
    }
    return values;
  }

  static void writeShorts(ByteBuf output, short[] values) {
    output.writeShort(values.length);
    for (short value : values) {
      output.writeShort(value);
    }
  }

  static short[] readShorts(ByteBuf input) {
    int count = input.readUnsignedShort();
    short[] values = count == 0 ? NO_SHORTS : new short[count];
    for (int index = 0; index < count; index++) {
      values[index] = input.readShort();
    }
    return values;
  }
}

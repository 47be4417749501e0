package io.kiloshard.core.shard;

import io.kiloshard.core.catalog.TableName;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes the strings, arrays and lists that shard messages consist of. */
final class WireValues {
  private static final int NULL_LENGTH = -1;
  private static final short[] NO_SHORTS = {};

  private WireValues() {}

  static void writeString(ByteBuf output, String value) {
    int lengthIndex = output.writerIndex();
    output.writeInt(0);
    output.setInt(lengthIndex, ByteBufUtil.writeUtf8(output, value));
  }

  static String readString(ByteBuf input) {
    return input.readString(input.readInt(), StandardCharsets.UTF_8);
  }

  static void writeBytes(ByteBuf output, byte @Nullable [] value) {
    if (value == null) {
      output.writeInt(NULL_LENGTH);
    } else {
      output.writeInt(value.length).writeBytes(value);
    }
  }

  static byte @Nullable [] readNullableBytes(ByteBuf input) {
    int length = input.readInt();
    if (length == NULL_LENGTH) {
      return null;
    }
    byte[] value = ByteBufUtil.getBytes(input, input.readerIndex(), length);
    input.skipBytes(length);
    return value;
  }

  static byte[] readBytes(ByteBuf input) {
    return Objects.requireNonNull(readNullableBytes(input));
  }

  /** Writes values in the layout that DataRow and Bind share. */
  static void writeValues(ByteBuf output, byte[][] values) {
    output.writeShort(values.length);
    for (byte[] value : values) {
      writeBytes(output, value);
    }
  }

  static byte[][] readValues(ByteBuf input) {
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

  static void writeInts(ByteBuf output, int[] values) {
    output.writeInt(values.length);
    for (int value : values) {
      output.writeInt(value);
    }
  }

  static int[] readInts(ByteBuf input) {
    ByteBuf elements = input.readSlice(Math.multiplyExact(input.readInt(), Integer.BYTES));
    int[] values = new int[elements.readableBytes() / Integer.BYTES];
    Arrays.setAll(values, index -> elements.readInt());
    return values;
  }

  static Parameters readParameters(ByteBuf input) {
    return new Parameters(readShorts(input), readValues(input), readShorts(input));
  }

  static void writeTableName(ByteBuf output, TableName table) {
    writeString(output, table.schema());
    writeString(output, table.name());
  }

  static TableName readTableName(ByteBuf input) {
    return new TableName(readString(input), readString(input));
  }

  static <T> void writeOptional(ByteBuf output, @Nullable T value, BiConsumer<ByteBuf, T> writer) {
    output.writeBoolean(value != null);
    if (value != null) {
      writer.accept(output, value);
    }
  }

  static <T> @Nullable T readOptional(ByteBuf input, Function<ByteBuf, T> reader) {
    return input.readBoolean() ? reader.apply(input) : null;
  }

  static <T> void writeList(ByteBuf output, Collection<T> values, BiConsumer<ByteBuf, T> writer) {
    output.writeInt(values.size());
    for (T value : values) {
      writer.accept(output, value);
    }
  }

  static <T> List<T> readList(ByteBuf input, Function<ByteBuf, T> reader) {
    int count = input.readInt();
    if (count == 0) {
      return List.of();
    }
    var values = new ArrayList<T>();
    for (int index = 0; index < count; index++) {
      values.add(reader.apply(input));
    }
    return values;
  }
}

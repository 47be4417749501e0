package io.kiloshard.core.shard;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a Bind message. As in the protocol, a format array has no entry (all text), one
 * entry (for all) or one entry each. The arrays are never modified.
 *
 * @param values null for SQL NULL
 */
public record Parameters(short[] formats, byte[] @Nullable [] values, short[] resultFormats) {
  public static final short TEXT_FORMAT = 0;
  public static final short BINARY_FORMAT = 1;

  private static final short[] ALL_TEXT = {};

  public static final Parameters EMPTY = ofText();

  /** Creates text parameters that ask for text results. */
  public static Parameters ofText(@Nullable String... texts) {
    byte[][] values = new byte[texts.length][];
    for (int index = 0; index < texts.length; index++) {
      String text = texts[index];
      if (text != null) {
        values[index] = text.getBytes(StandardCharsets.UTF_8);
      }
    }
    return new Parameters(ALL_TEXT, values, ALL_TEXT);
  }

  public short getFormat(int parameterIndex) {
    return selectFormat(formats, parameterIndex);
  }

  public short getResultFormat(int columnIndex) {
    return selectFormat(resultFormats, columnIndex);
  }

  private static short selectFormat(short[] formats, int index) {
    return formats.length == 0 ? TEXT_FORMAT : formats[formats.length == 1 ? 0 : index];
  }

  /** Returns a copy with one more parameter at the end. */
  public Parameters appendValue(short format, byte @Nullable [] value) {
    return appendValues(new short[] {format}, new byte[][] {value});
  }

  /**
   * As {@link #appendValue}, for one value for each of {@code addedFormats}. Further values are
   * ignored.
   */
  public Parameters appendValues(short[] addedFormats, byte[][] addedValues) {
    int count = values.length;
    short[] newFormats = new short[count + addedFormats.length];
    for (int index = 0; index < count; index++) {
      newFormats[index] = getFormat(index);
    }
    System.arraycopy(addedFormats, 0, newFormats, count, addedFormats.length);
    byte[][] newValues = Arrays.copyOf(values, newFormats.length);
    System.arraycopy(addedValues, 0, newValues, count, addedFormats.length);
    return new Parameters(newFormats, newValues, resultFormats);
  }

  /** Returns a copy with {@code texts} as further parameters. */
  public Parameters appendTexts(List<String> texts) {
    return appendValues(new short[texts.size()], ofText(texts.toArray(String[]::new)).values);
  }

  /** Returns a copy with one more last parameter, a binary 64-bit integer. */
  public Parameters appendBigint(long value) {
    return appendValue(BINARY_FORMAT, ByteBuffer.allocate(Long.BYTES).putLong(value).array());
  }

  /** Keeps the formats of the first {@code visibleCount} columns, and makes the others binary. */
  public Parameters withBinaryColumns(int visibleCount, int columnCount) {
    short[] newFormats = new short[columnCount];
    for (int index = 0; index < columnCount; index++) {
      newFormats[index] = index < visibleCount ? getResultFormat(index) : BINARY_FORMAT;
    }
    return withResultFormats(newFormats);
  }

  /** Appends the part of a Bind message that follows the portal and statement names. */
  public void writeTo(ByteBuf output) {
    WireValues.writeShorts(output, formats);
    WireValues.writeValues(output, values);
    WireValues.writeShorts(output, resultFormats);
  }

  /** The inverse of {@link #writeTo}. */
  public static Parameters readFrom(ByteBuf input) {
    return new Parameters(
        WireValues.readShorts(input), WireValues.readValues(input), WireValues.readShorts(input));
  }

  public Parameters withResultFormats(short... newResultFormats) {
    return new Parameters(formats, values, newResultFormats);
  }
}

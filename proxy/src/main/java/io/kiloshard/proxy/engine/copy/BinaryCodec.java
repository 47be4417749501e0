package io.kiloshard.proxy.engine.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.kiloshard.pgwire.value.DataRows;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** COPY's binary format. A row is a field count, then a length and the bytes of each field. */
final class BinaryCodec implements CopyCodec {
  /** The file signature, then the 16 critical flag bits, which must be zero. */
  private static final byte[] SIGNATURE = "PGCOPY\n\377\r\n\0\0\0".getBytes(ISO_8859_1);

  private static final int EXTENSION_LENGTH_OFFSET = SIGNATURE.length + Short.BYTES;
  private static final int FIXED_HEADER_BYTES = EXTENSION_LENGTH_OFFSET + Integer.BYTES;
  private static final int TRAILER = -1;
  private static final int NULL_LENGTH = -1;
  private static final int INCOMPLETE = -1;

  private boolean isAfterHeader;
  private boolean isAfterTrailer;

  @Override
  public int splitRows(byte[] data, int end, boolean isLast, RowConsumer consumer) {
    int start = isAfterHeader ? 0 : findHeaderEnd(data, end);
    if (start == INCOMPLETE) {
      if (isLast) {
        throw CopyCodec.createFormatError("incomplete COPY file header");
      }
      return 0;
    }
    isAfterHeader = true;
    while (start < end) {
      if (isAfterTrailer) {
        throw CopyCodec.createFormatError("received copy data after EOF marker");
      }
      int rowEnd = findRowEnd(data, start, end);
      if (rowEnd == INCOMPLETE) {
        if (isLast) {
          throw CopyCodec.createFormatError("unexpected EOF in COPY data");
        }
        break;
      }
      isAfterTrailer = DataRows.getShort(data, start) == TRAILER;
      if (!isAfterTrailer) {
        consumer.acceptRow(start, rowEnd);
      }
      start = rowEnd;
    }
    return start;
  }

  @Override
  public byte @Nullable [] readField(byte[] data, int start, int end, int fieldIndex) {
    if (fieldIndex >= DataRows.getShort(data, start)) {
      throw CopyCodec.createMissingFieldError(fieldIndex);
    }
    // From its field count on, the row has the layout of a DataRow message.
    return DataRows.copyValue(data, start + Short.BYTES - DataRows.HEADER_BYTES, fieldIndex);
  }

  @Override
  public boolean hasExtraFields(byte[] data, int start, int end, int fieldCount) {
    return DataRows.getShort(data, start) > fieldCount;
  }

  @Override
  public void writeSignature(ByteBuf output) {
    output.writeBytes(SIGNATURE).writeZero(FIXED_HEADER_BYTES - SIGNATURE.length);
  }

  @Override
  public void writeTrailer(ByteBuf output) {
    output.writeShort(TRAILER);
  }

  @Override
  public void writeExtendedRow(
      ByteBuf output, byte[][] leadingValues, byte[] data, int start, int end) {
    output.writeShort(leadingValues.length + DataRows.getShort(data, start));
    writeFields(output, leadingValues);
    output.writeBytes(data, start + Short.BYTES, end - start - Short.BYTES);
  }

  @Override
  public void writeRow(ByteBuf output, byte[] data, int rowOffset, boolean[] forceQuote) {
    int start = rowOffset + DataRows.HEADER_BYTES - Short.BYTES;
    output.writeBytes(data, start, DataRows.getRowEnd(data, rowOffset) - start);
  }

  private static void writeFields(ByteBuf output, byte[][] values) {
    for (byte[] value : values) {
      if (value == null) {
        output.writeInt(NULL_LENGTH);
      } else {
        output.writeInt(value.length).writeBytes(value);
      }
    }
  }

  private static int findHeaderEnd(byte[] data, int end) {
    if (end < FIXED_HEADER_BYTES) {
      return INCOMPLETE;
    }
    int extensionBytes = DataRows.getInt(data, EXTENSION_LENGTH_OFFSET);
    if (extensionBytes < 0
        || !Arrays.equals(data, 0, SIGNATURE.length, SIGNATURE, 0, SIGNATURE.length)) {
      throw CopyCodec.createFormatError("COPY file signature not recognized");
    }
    return extensionBytes > end - FIXED_HEADER_BYTES
        ? INCOMPLETE
        : FIXED_HEADER_BYTES + extensionBytes;
  }

  private static int findRowEnd(byte[] data, int start, int end) {
    if (end - start < Short.BYTES) {
      return INCOMPLETE;
    }
    int fieldCount = DataRows.getShort(data, start);
    if (fieldCount < TRAILER) {
      throw CopyCodec.createFormatError("invalid row field count " + fieldCount);
    }
    long offset = (long) start + Short.BYTES;
    for (int index = 0; index < fieldCount; index++) {
      if (end - offset < Integer.BYTES) {
        return INCOMPLETE;
      }
      int length = DataRows.getInt(data, (int) offset);
      if (length < NULL_LENGTH) {
        throw CopyCodec.createFormatError("invalid field size " + length);
      }
      offset += Integer.BYTES + Math.max(length, 0L);
    }
    return offset > end ? INCOMPLETE : (int) offset;
  }
}

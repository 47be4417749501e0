package io.kiloshard.core.shard;

import com.github.benmanes.caffeine.cache.Interner;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Replaces a value that one direction of a connection has carried before by its index. The sender
 * bounds the memory of both ends by restarting from index 0.
 */
final class WireDictionary<T> {
  private static final int MAX_ENTRY_COUNT = 2048;
  private static final int MAX_ENCODED_BYTES = 512 * 1024;
  private static final int MAX_ENTRY_BYTES = MAX_ENCODED_BYTES / 16;

  // Each marker is followed by the encoded value.
  private static final int APPEND = -1;
  private static final int CLEAR_AND_APPEND = -2;
  private static final int TRANSIENT = -3;

  /** Equal values of all connections are one object, so that comparing them reads no SQL text. */
  private static final Interner<Object> INTERNER = Interner.newWeakInterner();

  private final BiConsumer<ByteBuf, T> writer;
  private final Function<ByteBuf, T> reader;
  private final Map<T, Integer> sentIndexes = new HashMap<>();
  private final List<T> receivedValues = new ArrayList<>();
  private int encodedBytes;

  WireDictionary(BiConsumer<ByteBuf, T> writer, Function<ByteBuf, T> reader) {
    this.writer = writer;
    this.reader = reader;
  }

  void writeValue(ByteBuf output, T value) {
    Integer index = sentIndexes.get(value);
    if (index != null) {
      output.writeShort(index);
      return;
    }
    int markerIndex = output.writerIndex();
    writer.accept(output.writeShort(APPEND), value);
    int length = output.writerIndex() - markerIndex;
    if (length > MAX_ENTRY_BYTES) {
      output.setShort(markerIndex, TRANSIENT);
      return;
    }
    if (sentIndexes.size() == MAX_ENTRY_COUNT || encodedBytes + length > MAX_ENCODED_BYTES) {
      output.setShort(markerIndex, CLEAR_AND_APPEND);
      sentIndexes.clear();
      encodedBytes = 0;
    }
    sentIndexes.put(value, sentIndexes.size());
    encodedBytes += length;
  }

  T readValue(ByteBuf input) {
    int index = input.readShort();
    if (index >= 0) {
      return receivedValues.get(index);
    }
    T value = reader.apply(input);
    if (index == TRANSIENT) {
      return value;
    }
    if (index == CLEAR_AND_APPEND) {
      receivedValues.clear();
    }
    @SuppressWarnings("unchecked") // Only values of one class are equal.
    T internedValue = (T) INTERNER.intern(value);
    receivedValues.add(internedValue);
    return internedValue;
  }
}

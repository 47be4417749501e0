package io.kiloshard.protocol;

import com.github.benmanes.caffeine.cache.Interner;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a value that one direction of a connection has carried before by its slot. Slots are
 * defined in order. The sender bounds the memory of both ends by restarting from the first, and a
 * value in {@link #NO_SLOT} is not stored.
 */
final class WireDictionary<T, M extends MessageLite> {
  private static final int NO_SLOT = 0;
  private static final int FIRST_SLOT = 1;
  private static final int MAX_ENTRY_COUNT = 2048;
  private static final int MAX_ENCODED_BYTES = 512 * 1024;
  private static final int MAX_ENTRY_BYTES = MAX_ENCODED_BYTES / 16;

  /** Equal values of all connections are one object, so that comparing them reads no SQL text. */
  private static final Interner<Object> INTERNER = Interner.newWeakInterner();

  private final Function<T, M> encoder;
  private final Function<M, T> decoder;
  private final Map<T, Integer> sentSlots = new HashMap<>();
  private final List<T> receivedValues = new ArrayList<>();
  private int encodedBytes;

  WireDictionary(Function<T, M> encoder, Function<M, T> decoder) {
    this.encoder = encoder;
    this.decoder = decoder;
  }

  @SuppressWarnings("unchecked") // Only values of one class are equal.
  static <T> T internValue(T value) {
    return (T) INTERNER.intern(value);
  }

  /** Returns the slot of {@code value}, and passes its definition on if the peer lacks that. */
  int encodeValue(T value, Consumer<M> definitionSink) {
    Integer slot = sentSlots.get(value);
    if (slot != null) {
      return slot;
    }
    M definition = encoder.apply(value);
    definitionSink.accept(definition);
    int length = definition.getSerializedSize();
    if (length > MAX_ENTRY_BYTES) {
      return NO_SLOT;
    }
    if (sentSlots.size() == MAX_ENTRY_COUNT || encodedBytes + length > MAX_ENCODED_BYTES) {
      sentSlots.clear();
      encodedBytes = 0;
    }
    encodedBytes += length;
    sentSlots.put(value, FIRST_SLOT + sentSlots.size());
    return sentSlots.size();
  }

  T decodeValue(int slot, @Nullable M definition) {
    if (definition == null) {
      return receivedValues.get(slot - FIRST_SLOT);
    }
    T value = decoder.apply(definition);
    if (slot == NO_SLOT) {
      return value;
    }
    if (slot == FIRST_SLOT) {
      receivedValues.clear();
    }
    receivedValues.add(internValue(value));
    return receivedValues.get(slot - FIRST_SLOT);
  }
}

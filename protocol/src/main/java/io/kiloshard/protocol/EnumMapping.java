package io.kiloshard.protocol;

import java.util.EnumMap;
import java.util.Map;

/** Pairs an enum's constants with those of its schema by name. Fails if the schema lacks one. */
final class EnumMapping<E extends Enum<E>, W extends Enum<W>> {
  private final Map<E, W> wireValues;
  private final Map<W, E> values;

  EnumMapping(Class<E> type, Class<W> wireType) {
    wireValues = new EnumMap<>(type);
    values = new EnumMap<>(wireType);
    for (E value : type.getEnumConstants()) {
      W wireValue = Enum.valueOf(wireType, value.name());
      wireValues.put(value, wireValue);
      values.put(wireValue, value);
    }
  }

  W encodeValue(E value) {
    return getValue(wireValues, value);
  }

  E decodeValue(W wireValue) {
    return getValue(values, wireValue);
  }

  private static <K extends Enum<K>, V> V getValue(Map<K, V> map, K key) {
    V value = map.get(key);
    if (value == null) {
      throw new IllegalArgumentException("unknown " + key.getDeclaringClass().getSimpleName());
    }
    return value;
  }
}

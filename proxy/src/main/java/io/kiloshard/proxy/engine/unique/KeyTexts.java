package io.kiloshard.proxy.engine.unique;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.pgwire.value.ArrayValues;
import io.kiloshard.proxy.engine.bucket.BucketResolver;
import io.kiloshard.proxy.engine.bulk.KeyValueTexts;
import io.kiloshard.sql.analysis.KeyValue;
import io.kiloshard.sql.plan.KeyListLookupNode;
import io.kiloshard.sql.plan.KeySql;
import io.kiloshard.sql.plan.KeyValues;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Converts the values of a key to the texts from which its digest is computed. */
final class KeyTexts {
  private KeyTexts() {}

  /** Returns null if a value is NULL, or if only a shard can interpret it. */
  static @Nullable List<String> decodeValues(
      KeyValues key, int[] parameterTypes, Parameters parameters) {
    var resolver = new BucketResolver(parameterTypes, parameters);
    return collectTexts(key, index -> decodePart(key, index, resolver));
  }

  /**
   * Returns the digests of the listed keys that can equal a row's, or null if only a shard can
   * interpret one of them or there are more than {@code maxKeyCount}.
   */
  static @Nullable Set<UUID> computeDigests(
      KeyListLookupNode node, Parameters parameters, int maxKeyCount) {
    var resolver = new BucketResolver(node.parameterTypes(), parameters);
    var digests = new HashSet<UUID>();
    for (KeyValues key : node.keys()) {
      if (key.values().stream().anyMatch(value -> resolver.getBytes(value) == null)) {
        continue;
      }
      List<IntFunction<@Nullable String>> decoders =
          listDecoders(key, node.arrayPartIndex(), resolver);
      if (decoders == null) {
        return null;
      }
      for (IntFunction<@Nullable String> decoder : decoders) {
        List<String> texts = collectTexts(key, decoder);
        if (texts == null
            || digests.add(KeySql.computeDigest(texts)) && digests.size() > maxKeyCount) {
          return null;
        }
      }
    }
    return digests;
  }

  /**
   * Returns a decoder of the parts of {@code key} for each element of its array, or null for an
   * unreadable array.
   */
  private static @Nullable List<IntFunction<@Nullable String>> listDecoders(
      KeyValues key, int arrayPartIndex, BucketResolver resolver) {
    var decoders = new ArrayList<IntFunction<@Nullable String>>();
    if (arrayPartIndex == KeyListLookupNode.NO_ARRAY) {
      decoders.add(index -> decodePart(key, index, resolver));
      return decoders;
    }
    KeyValue array = key.values().get(arrayPartIndex);
    boolean isBinary = resolver.isBinary(array);
    int elementType = ArrayValues.getElementType(getType(array, resolver));
    List<byte[]> elements =
        ArrayValues.decodeElements(isBinary, requireNonNull(resolver.getBytes(array)));
    if (elements == null || elementType == TypeOids.UNSPECIFIED) {
      return null;
    }
    for (byte[] element : elements) {
      decoders.add(
          index ->
              index == arrayPartIndex
                  ? KeyValueTexts.decodeValue(
                      key.kinds().get(index), elementType, isBinary, element)
                  : decodePart(key, index, resolver));
    }
    return decoders;
  }

  private static @Nullable List<String> collectTexts(
      KeyValues key, IntFunction<@Nullable String> decoder) {
    var texts = new ArrayList<String>();
    for (int index = 0; index < key.values().size(); index++) {
      String text = decoder.apply(index);
      if (text == null) {
        return null;
      }
      texts.add(text);
    }
    return texts;
  }

  private static @Nullable String decodePart(KeyValues key, int index, BucketResolver resolver) {
    KeyValue value = key.values().get(index);
    return KeyValueTexts.decodeValue(
        key.kinds().get(index),
        getType(value, resolver),
        resolver.isBinary(value),
        resolver.getBytes(value));
  }

  private static int getType(KeyValue value, BucketResolver resolver) {
    return value instanceof KeyValue.Constant ? TypeOids.UNKNOWN : resolver.getType(value);
  }
}

package io.kiloshard.proxy.engine.unique;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.pgwire.value.ShardKeys;
import io.kiloshard.pgwire.value.ValueDecoder;
import io.kiloshard.proxy.engine.bucket.BucketResolver;
import io.kiloshard.sql.analysis.KeyKind;
import io.kiloshard.sql.analysis.KeyValue;
import io.kiloshard.sql.plan.KeyValues;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Converts the values of a key to the texts from which its digest is computed. */
final class KeyTexts {
  private KeyTexts() {}

  /** Returns null if a value is NULL, or if only a shard can interpret it. */
  static @Nullable List<String> decodeValues(
      KeyValues key, int[] parameterTypes, Parameters parameters) {
    var resolver = new BucketResolver(parameterTypes, parameters);
    var texts = new ArrayList<String>();
    for (KeyValue value : key.values()) {
      String text =
          decodeValue(
              key.kinds().get(texts.size()),
              value instanceof KeyValue.Constant ? TypeOids.UNKNOWN : resolver.getType(value),
              resolver.isBinary(value),
              resolver.getBytes(value));
      if (text == null) {
        return null;
      }
      texts.add(text);
    }
    return texts;
  }

  /** Returns the text that PostgreSQL prints for the value, or null if that is not certain. */
  private static @Nullable String decodeValue(
      KeyKind kind, int typeOid, boolean isBinary, byte @Nullable [] value) {
    if (value == null
        || ShardKeys.getBucket(kind.getTypeOid(), typeOid, isBinary, value) == ShardKeys.UNKNOWN) {
      return null;
    }
    return switch (kind) {
      case TEXT -> new String(value, UTF_8);
      case INTEGER, ID ->
          Long.toString(ValueDecoder.decodeLong(typeOid, isBinary, value).orElseThrow());
      case UUID -> {
        ByteBuffer bytes =
            ByteBuffer.wrap(requireNonNull(ValueDecoder.decodeUuid(typeOid, isBinary, value)));
        yield new UUID(bytes.getLong(), bytes.getLong()).toString();
      }
    };
  }
}

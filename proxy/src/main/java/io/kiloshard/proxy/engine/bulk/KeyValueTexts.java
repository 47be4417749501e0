package io.kiloshard.proxy.engine.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.kiloshard.pgwire.value.ShardKeys;
import io.kiloshard.pgwire.value.ValueDecoder;
import io.kiloshard.sql.analysis.KeyKind;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Converts one value of a key to the text that its digest and its claim contain. */
public final class KeyValueTexts {
  private KeyValueTexts() {}

  /** Returns the text that PostgreSQL prints for the value, or null if that is not certain. */
  public static @Nullable String decodeValue(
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

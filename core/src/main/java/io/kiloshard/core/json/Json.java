package io.kiloshard.core.json;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.MapperBuilder;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;

/** JSON for stored records and control messages. */
public final class Json {
  public static final ObjectMapper MAPPER =
      configureRecordMapping(JsonMapper.builder())
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private Json() {}

  /** Makes {@code builder} map record components only, with snake_case keys. */
  public static <M extends ObjectMapper, B extends MapperBuilder<M, B>> B configureRecordMapping(
      B builder) {
    return builder
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .visibility(PropertyAccessor.GETTER, Visibility.NONE)
        .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
        .visibility(PropertyAccessor.FIELD, Visibility.ANY);
  }

  public static byte[] encode(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static <T> T decode(byte[] json, Class<T> type) {
    try {
      return MAPPER.readValue(json, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void checkFormatVersion(String recordName, int actual, int supported) {
    checkFormatVersion(recordName, actual, supported, supported);
  }

  /** Accepts the versions from {@code oldest} to {@code newest}. The caller converts older ones. */
  public static void checkFormatVersion(String recordName, int actual, int oldest, int newest) {
    if (actual < oldest || actual > newest) {
      throw new FormatVersionException(recordName, actual, oldest, newest);
    }
  }
}

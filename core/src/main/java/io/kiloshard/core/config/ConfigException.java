package io.kiloshard.core.config;

import org.jspecify.annotations.Nullable;

/** An invalid configuration value. */
public final class ConfigException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  private final String pointer;

  /** {@code pointer} is the slash-separated path of the value, relative to the object checked. */
  ConfigException(String pointer, String message) {
    super(message);
    this.pointer = pointer;
  }

  String getPointer() {
    return pointer;
  }

  static void checkValue(boolean valid, String pointer, String message) {
    if (!valid) {
      throw new ConfigException(pointer, message);
    }
  }

  static void checkPresent(@Nullable Object value, String key) {
    checkValue(value != null, key, "required key '" + key + "' is missing");
  }
}

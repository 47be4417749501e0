package io.kiloshard.core.config;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a client user may do. */
public enum AccessLevel {
  /** Reads, writes and DDL. */
  MIGRATION,
  /** Reads and writes. */
  APPLICATION,
  READ_ONLY;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

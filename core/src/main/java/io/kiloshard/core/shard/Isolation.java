package io.kiloshard.core.shard;

import java.util.Locale;

/** A transaction isolation level. */
public enum Isolation {
  READ_COMMITTED,
  REPEATABLE_READ,
  SERIALIZABLE;

  public String toSql() {
    return name().replace('_', ' ').toLowerCase(Locale.ROOT);
  }
}

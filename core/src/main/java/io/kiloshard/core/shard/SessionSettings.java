package io.kiloshard.core.shard;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The login role and the PostgreSQL settings under which a statement runs. Statements share a batch
 * only when these are equal, so settings that cannot affect a result stay in the proxy.
 */
public final class SessionSettings {
  /** Marks a qualified name that the session has defined but reset. No real value contains NUL. */
  public static final String DEFAULT_VALUE = "\0";

  private final String user;
  private final SortedMap<String, String> values;
  private final int hashCode;

  /**
   * Creates settings.
   *
   * @param values arguments for {@code set_config} by lower-case name, where they differ from the
   *     shard's defaults
   */
  public SessionSettings(String user, Map<String, String> values) {
    this.user = user;
    this.values = Collections.unmodifiableSortedMap(new TreeMap<>(values));
    hashCode = Objects.hash(user, values);
  }

  public String getUser() {
    return user;
  }

  public SortedMap<String, String> getValues() {
    return values;
  }

  /** Returns a copy in which {@code overrides} replace the values of the same name. */
  public SessionSettings withValues(Map<String, String> overrides) {
    var merged = new HashMap<>(values);
    merged.putAll(overrides);
    return new SessionSettings(user, merged);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || other instanceof SessionSettings settings
            && hashCode == settings.hashCode
            && user.equals(settings.user)
            && values.equals(settings.values);
  }

  @Override
  public int hashCode() {
    return hashCode;
  }

  @Override
  public String toString() {
    return user + values;
  }
}

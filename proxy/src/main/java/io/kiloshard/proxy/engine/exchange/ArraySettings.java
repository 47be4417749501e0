package io.kiloshard.proxy.engine.exchange;

import io.kiloshard.core.shard.SessionSettings;
import java.util.Map;

/** The settings for a step that reads many rows from array parameters. */
public final class ArraySettings {
  /** A generic plan assumes short arrays, and would join two long ones by nested loops. */
  private static final Map<String, String> CUSTOM_PLAN =
      Map.of("plan_cache_mode", "force_custom_plan");

  /**
   * An array has no statistics, so PostgreSQL plans a hash aggregate for a few groups. Once that
   * table's buckets alone exceed its memory, it takes quadratic time. See journal/exchange.md.
   */
  private static final Map<String, String> CUSTOM_PLAN_WITH_MEMORY =
      Map.of("plan_cache_mode", "force_custom_plan", "work_mem", "64MB");

  private ArraySettings() {}

  /** Keeps a {@code work_mem} that the session has set. */
  public static Map<String, String> selectOverrides(SessionSettings session) {
    return session.getValues().containsKey("work_mem") ? CUSTOM_PLAN : CUSTOM_PLAN_WITH_MEMORY;
  }
}

package io.kiloshard.core.clock;

import org.jspecify.annotations.Nullable;

/** A node's reply to {@link #METHOD}. {@code widthMicros} is null while it has no clock. */
public record ClockStatus(String node, @Nullable Long widthMicros) {
  public static final String METHOD = "clock.get_status";

  public static ClockStatus of(String node, ClusterClock clock) {
    long widthNanos = clock.getWidthNanos();
    return new ClockStatus(node, widthNanos < 0 ? null : widthNanos / 1000);
  }
}

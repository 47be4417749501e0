package io.kiloshard.core.notify;

/** The arguments of one NOTIFY. */
public record Notification(String channel, String payload) {
  /** The shard setting that numbers the statements whose triggers can notify. */
  public static final String STATEMENT_SETTING = "kiloshard.notify_statement";

  private static final int OVERHEAD_BYTES = 96;

  /** Estimates the memory of this notification, for the limits of the queues. */
  public int estimateBytes() {
    return OVERHEAD_BYTES + channel.length() + payload.length();
  }
}

package io.kiloshard.core.notify;

/** The arguments of one NOTIFY. */
public record Notification(String channel, String payload) {
  private static final int OVERHEAD_BYTES = 96;

  /** Estimates the memory of this notification, for the limits of the queues. */
  public int estimateBytes() {
    return OVERHEAD_BYTES + channel.length() + payload.length();
  }
}

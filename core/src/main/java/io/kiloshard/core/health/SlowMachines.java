package io.kiloshard.core.health;

import io.kiloshard.core.json.Json;
import java.util.Map;

/** The metadata record of the machines that have stayed slow. The leading controller writes it. */
public record SlowMachines(int formatVersion, Map<String, Reason> reasonsByAgent) {
  public static final String PATH = "slow-machines";

  private static final int FORMAT_VERSION = 1;

  public static final SlowMachines NONE = new SlowMachines(Map.of());

  /**
   * The delays of a machine and of its median peer, when the machine was found to be slow, or much
   * slower.
   *
   * @param hasBacklog whether its shards have not kept up with their load at some time since then
   */
  public record Reason(Slowness slowness, double delay, double peerDelay, boolean hasBacklog) {
    public Reason(Slowness slowness, double delay, double peerDelay) {
      this(slowness, delay, peerDelay, false);
    }

    public Reason withBacklog(boolean value) {
      return new Reason(slowness, delay, peerDelay, value);
    }

    public String formatMessage() {
      return switch (slowness) {
        case PAUSED ->
            "does not run for %.0f%% of the time, and its peers for %.0f%%"
                .formatted(100 * delay, 100 * peerDelay);
        case CPU ->
            "waits for a CPU for %.0f%% of the time, and its peers for %.0f%%"
                .formatted(100 * delay, 100 * peerDelay);
        case DISK ->
            "needs %.0f ms for a disk flush, and its peers %.1f ms".formatted(delay, peerDelay);
        case NETWORK ->
            "has %.0f ms of additional network delay, and its peers %.1f ms"
                .formatted(delay, peerDelay);
      };
    }
  }

  public SlowMachines {
    Json.checkFormatVersion("the slow machines", formatVersion, FORMAT_VERSION);
    reasonsByAgent = Map.copyOf(reasonsByAgent);
  }

  public SlowMachines(Map<String, Reason> reasonsByAgent) {
    this(FORMAT_VERSION, reasonsByAgent);
  }
}

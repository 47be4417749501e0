package io.kiloshard.agent.durability;

import java.util.List;

/**
 * A restarted shard that does not serve yet, because its disk may lack a commit that only one of
 * {@code witnessNames} knows.
 */
public record WitnessWait(String shardName, List<String> witnessNames) {
  /** Agent method that returns a {@link Listing}. */
  public static final String LIST_METHOD = "witness.list_waits";

  /** Agent method that ends the current waits, and returns them as a {@link Listing}. */
  public static final String SKIP_METHOD = "witness.skip_waits";

  /** The waits of one agent. */
  public record Listing(List<WitnessWait> waits) {}

  public String formatMessage() {
    return "%s waits for %s to confirm that its disk is current; start them, or run 'kiloshard node skip-witnesses'"
        .formatted(shardName, String.join(", ", witnessNames));
  }
}

package io.kiloshard.core.replication;

import java.util.List;

/**
 * A restarted shard or a replaced ID server that does not serve yet, because only one of {@code
 * witnessNames} may know of a commit that the shard lacks, or still confirm the old ID server.
 */
public record WitnessWait(String name, List<String> witnessNames) {
  /** Method of agents and ID servers that returns a {@link Listing}. */
  public static final String LIST_METHOD = "witness.list_waits";

  /** The same, and ends those waits. */
  public static final String SKIP_METHOD = "witness.skip_waits";

  /** The waits of one process. */
  public record Listing(List<WitnessWait> waits) {}

  public String formatMessage() {
    return "%s waits for %s; start these witnesses, or run 'kiloshard node skip-witnesses'"
        .formatted(name, String.join(", ", witnessNames));
  }
}

package io.kiloshard.core.shard;

import io.kiloshard.core.routing.LoopAddress;
import java.util.List;

/**
 * The agents through which a publisher can revoke one subscription's page leases. The subscriber
 * uses no lease from an earlier term, and confirms each page with a majority of {@code witnesses}.
 *
 * @param id unique in the cluster, or {@link #INITIAL_ID}
 * @param subscriptionId unique within the subscriber
 */
public record WitnessTerm(long id, int subscriptionId, List<LoopAddress> witnesses) {
  /** The term of a subscriber that has named no witnesses yet. */
  public static final long INITIAL_ID = 0;

  /** Ends the leases in a subscription's batches up to {@code batchNumber}, which counts from 1. */
  public record Revocation(long termId, int subscriptionId, long batchNumber) {}

  /**
   * A witness's reply to the subscriber. It accepts no other revocation until {@code durationNanos}
   * after the request was sent.
   *
   * @param revocations those since the previous reply
   */
  public record Confirmation(long durationNanos, List<Revocation> revocations) {}

  public static int computeMajority(int witnessCount) {
    return witnessCount / 2 + 1;
  }
}

package io.kiloshard.core.shard;

import java.util.List;

/**
 * One agent's request for another's next {@link ChangeBatch}. It acknowledges the previous batch.
 *
 * @param uncachedPartitionHashes the partitions whose watches end
 * @param formats those of recently read listings, in which writes should return their rows
 * @param minRevocationTimeoutNanos how long the publisher must wait for the next poll before it
 *     revokes leases
 * @param minBatchIntervalNanos how long after the previous batch the publisher collects changes
 */
public record ChangePoll(
    List<Long> uncachedPartitionHashes,
    List<RowFormat> formats,
    long minRevocationTimeoutNanos,
    long minBatchIntervalNanos) {}

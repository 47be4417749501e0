package io.kiloshard.agent.recovery;

import io.kiloshard.core.shard.TransactionId;
import java.util.Set;

/**
 * A transaction that waits on one shard.
 *
 * @param forBackend true if the end of any blocker frees a backend for it; false if it waits for a
 *     lock, and so for all blockers
 */
record Wait(int shardId, TransactionId waiter, boolean forBackend, Set<TransactionId> blockers) {}

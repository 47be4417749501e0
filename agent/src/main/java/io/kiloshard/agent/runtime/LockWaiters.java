package io.kiloshard.agent.runtime;

import io.kiloshard.core.shard.TransactionId;
import java.util.List;

/** The deadlock detector's view of the cluster, as a service of each shard. */
public interface LockWaiters {
  /** Returns the transactions that recently waited for a lock on any shard. Calls all agents. */
  List<TransactionId> fetchWaiterIds();
}

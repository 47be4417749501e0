package io.kiloshard.agent.cache;

import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.core.shard.ChangePoll;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.WitnessTerm;
import java.util.concurrent.CompletableFuture;

/**
 * A connection to another agent's publisher and witness. Messages arrive in order, and it does not
 * reconnect.
 */
interface PublisherConnection {
  /** Asks for the changes of a partition that are observed from now on. */
  void watchPartition(long partitionHash, int tableSlot);

  /** One poll may be pending at a time. */
  CompletableFuture<ChangeBatch> pollChanges(ChangePoll poll);

  /** Sends a read or its cancellation. The future never fails. */
  CompletableFuture<ShardReply> sendRequest(ShardRequest request);

  /** Asks for leases in {@code term}. The caller must no longer use earlier ones. */
  void beginTerm(WitnessTerm term);

  /** See {@link LeaseWitness#confirmTerm}. */
  CompletableFuture<WitnessTerm.Confirmation> confirmTerm(long termId);

  /** See {@link LeaseWitness#revokeLeases}. */
  CompletableFuture<Boolean> revokeLeases(WitnessTerm.Revocation revocation);

  /** Returns the leases, which the caller must no longer use, and closes the connection. */
  void unsubscribe();
}

package io.kiloshard.agent.cache;

import io.kiloshard.core.routing.LoopAddress;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reaches the agents of a shard. */
interface SubscriberNetwork extends AgentConnector {
  /** Returns the agents of the shard's primary and standbys, or none if the shard is unknown. */
  List<LoopAddress> listAgents(int shardId);

  @Nullable LoopAddress findPrimaryAgent(int shardId);

  Set<LoopAddress> listAllAgents();

  /** Attributes one page or change of a listing to the bucket that places the listing here. */
  default void recordLoad(long partitionHash) {}

  /** Tests whether the routing sends the partition's pages to this agent. */
  default boolean receivesPages(long partitionHash) {
    return true;
  }

  /** Tests whether this agent is slow, so that proxies send its pages to others. */
  boolean isHandingOver();

  /** Returns the event loops of the other agents, the preferred witness first. */
  List<LoopAddress> listWitnessCandidates();
}

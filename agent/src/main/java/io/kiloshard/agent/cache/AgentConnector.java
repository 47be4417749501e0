package io.kiloshard.agent.cache;

import io.kiloshard.core.routing.LoopAddress;
import java.util.concurrent.CompletableFuture;

/** Reaches the event loops of other agents. */
interface AgentConnector {
  /** Returns the open connection to {@code agent}, or opens one. */
  CompletableFuture<PublisherConnection> connect(LoopAddress agent);
}

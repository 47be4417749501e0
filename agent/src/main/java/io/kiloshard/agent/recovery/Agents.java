package io.kiloshard.agent.recovery;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.core.rpc.Empty;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Calls every agent that serves a shard, this one included. */
final class Agents {
  private Agents() {}

  /** Returns the replies that arrive within {@code timeout}. */
  static <R> List<R> collectReplies(
      AgentContext agent, String method, Class<R> replyType, Duration timeout) {
    List<CompletableFuture<Optional<R>>> replies =
        agent.getRoutingTable().shards().stream()
            .map(shard -> shard.getPrimaryNode().agentAddress().toSocketAddress())
            .distinct()
            .map(
                address ->
                    agent
                        .getControlClient()
                        .callAsync(address, method, new Empty(), replyType, timeout))
            .map(call -> call.handle((reply, _) -> Optional.ofNullable(reply)))
            .toList();
    return replies.stream().flatMap(reply -> reply.join().stream()).toList();
  }
}

package io.kiloshard.agent.notify;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.notify.RelayCalls;
import io.kiloshard.core.rpc.Empty;
import java.util.concurrent.TimeUnit;

/** Serves {@link RelayCalls}. A relay lasts as long as its shard's runtime. */
public final class RelayService {
  private RelayService() {}

  public static void install(AgentContext agent) {
    agent.addActivationHook(
        runtime ->
            runtime.putService(
                NotificationRelay.class, new NotificationRelay(Environment::getNanos)));
    agent
        .getControlMethods()
        .registerMethod(
            RelayCalls.SUBMIT_METHOD,
            RelayCalls.Submit.class,
            request -> submitOperations(agent.getShard(request.shardId()), request))
        .registerMethod(
            RelayCalls.POLL_METHOD,
            RelayCalls.Poll.class,
            request -> pollEvents(agent.getShard(request.shardId()), request));
  }

  private static Empty submitOperations(ShardRuntime runtime, RelayCalls.Submit request) {
    runtime
        .getService(NotificationRelay.class)
        .applyOperations(request.senderId(), request.operations());
    checkAuthority(runtime);
    return new Empty();
  }

  private static RelayCalls.Page pollEvents(ShardRuntime runtime, RelayCalls.Poll request) {
    NotificationRelay relay = runtime.getService(NotificationRelay.class);
    relay
        .awaitEvents(request.subscriptionId(), request.receivedCount())
        .completeOnTimeout(null, RelayCalls.POLL_WAIT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    RelayCalls.Page page = relay.readPage(request.subscriptionId(), request.receivedCount());
    if (page.events().isEmpty()) {
      checkAuthority(runtime);
    }
    return page;
  }

  /** Throws unless it is proved that no other relay has started, after a failover or a removal. */
  private static void checkAuthority(ShardRuntime runtime) {
    if (!runtime.callOnLoop(
        () ->
            runtime.getLease().isValid()
                && runtime.getCatalog().shardIds().indexOf(runtime.getShardId()) == 0)) {
      throw new SqlException(
          SqlState.UNAVAILABLE, runtime.getInfo().name() + " is not the notification relay");
    }
  }
}

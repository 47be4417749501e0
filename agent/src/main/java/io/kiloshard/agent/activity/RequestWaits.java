package io.kiloshard.agent.activity;

import io.kiloshard.agent.admission.PendingRequest;
import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.RequestRegistry;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.runtime.TransactionControl;
import io.kiloshard.agent.runtime.TransactionControl.BackendUse;
import io.kiloshard.agent.server.ShardExecutor;
import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.core.activity.ShardActivity;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.QueryIds;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Describes what the pending requests of one shard wait for. */
final class RequestWaits {
  private final Map<TransactionId, Long> sessionIdsByTransaction = new HashMap<>();
  private final Map<Long, List<TransactionId>> escrowBlockersBySession = new HashMap<>();
  private final Map<Long, String> advisoryKeysBySession = new HashMap<>();

  private RequestWaits() {}

  /** Blocks the caller. {@code uses} are the shard's open transactions. */
  static List<ShardActivity.Wait> listWaits(ShardRuntime shard, List<BackendUse> uses) {
    var waits = new RequestWaits();
    for (BackendUse use : uses) {
      waits.sessionIdsByTransaction.put(use.transactionId(), use.sessionId());
      if (!use.blockerIds().isEmpty()) {
        waits.escrowBlockersBySession.put(use.sessionId(), List.copyOf(use.blockerIds()));
      }
    }
    shard
        .getService(TransactionControl.class)
        .listAdvisoryWaits()
        .forEach(wait -> waits.advisoryKeysBySession.put(wait.sessionId(), wait.key()));
    RequestRegistry requests = shard.getService(ShardExecutor.class).getResources().requests();
    return shard.callOnLoop(
        () ->
            requests
                .findRequests(request -> request.queryId != 0 && request.getWaitReason() != null)
                .stream()
                .map(waits::describeRequest)
                .toList());
  }

  private ShardActivity.Wait describeRequest(PendingRequest request) {
    WaitReason reason = Objects.requireNonNull(request.getWaitReason());
    long sessionId = QueryIds.getSessionId(request.queryId);
    List<Long> blockerSessionIds = new ArrayList<>();
    if (reason == WaitReason.FENCE) {
      blockerSessionIds.add(0L);
    }
    escrowBlockersBySession.getOrDefault(sessionId, List.of()).stream()
        .map(sessionIdsByTransaction::get)
        .filter(Objects::nonNull)
        .forEach(blockerSessionIds::add);
    TableName table = null;
    if (request instanceof PendingStatement statement) {
      table = findTable(statement.request.call().statement().effects());
      PendingStatement head = statement.rowWaiter == null ? null : statement.rowWaiter.findHead();
      if (head != null) {
        blockerSessionIds.add(QueryIds.getSessionId(head.queryId));
      }
    }
    return new ShardActivity.Wait(
        sessionId,
        reason.getLabel(),
        blockerSessionIds,
        advisoryKeysBySession.get(sessionId),
        table == null ? null : table.schema(),
        table == null ? null : table.name(),
        TimeUnit.MILLISECONDS.toMicros(Environment.getEpochMillis())
            - TimeUnit.NANOSECONDS.toMicros(Environment.getNanos() - request.receivedNanos));
  }

  private static @Nullable TableName findTable(Effects effects) {
    List<TableName> written = effects.writtenTables();
    List<TableName> tables = written == null || written.isEmpty() ? effects.readTables() : written;
    return tables != null && tables.size() == 1 ? tables.getFirst() : null;
  }
}

package io.kiloshard.agent.stream;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.stream.ChangeLogStore.ChunkRange;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.stream.ChangeLogCalls;
import io.kiloshard.core.stream.ChangeLogCalls.Chunk;
import io.kiloshard.core.stream.ChangeLogCalls.Cursor;
import io.kiloshard.core.stream.ChangeLogCalls.Handover;
import io.kiloshard.core.stream.ChangeLogCalls.LogStart;
import io.kiloshard.core.stream.ChangeLogCalls.Page;
import io.kiloshard.core.stream.ChangeLogCalls.Read;
import io.kiloshard.core.stream.ChangeLogCalls.Start;
import io.kiloshard.core.stream.ChangeLogCalls.Transfer;
import io.micrometer.core.instrument.Gauge;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;

/** Serves {@link ChangeLogCalls}. */
public final class ChangeLogService {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(400);
  private static final Duration START_TIMEOUT = Duration.ofSeconds(10);
  private static final int TRANSFER_BYTES = 4 << 20;

  /** The state of one shard. Reads take turns, because each needs a backend. */
  private record ShardState(ShardCapture capture, Semaphore readPermit) {}

  private final AgentContext agent;
  private final SlotWatch slots;

  private ChangeLogService(AgentContext agent) {
    this.agent = agent;
    slots = new SlotWatch(agent.getMetadataStore());
  }

  public static void install(AgentContext agent) {
    var service = new ChangeLogService(agent);
    agent
        .getControlMethods()
        .registerMethod(ChangeLogCalls.START_METHOD, Start.class, service::startLog)
        .registerMethod(
            ChangeLogCalls.CLOCK_METHOD,
            Integer.class,
            shardId -> service.getCapture(shardId).observeTimestamp(0))
        .registerMethod(ChangeLogCalls.LIST_METHOD, Integer.class, service::listLogs)
        .registerMethod(ChangeLogCalls.READ_METHOD, Read.class, service::readLog)
        .registerMethod(ChangeLogCalls.HAND_OVER_METHOD, Handover.class, service::handOverLogs)
        .registerMethod(ChangeLogCalls.RECORD_LOSS_METHOD, Handover.class, service::recordLoss)
        .registerMethod(ChangeLogCalls.RECEIVE_METHOD, Transfer.class, service::receiveLog);
    agent.addActivationHook(service::prepareShard);
    service.slots.startWatch(() -> service.listCaptures().forEach(ShardCapture::startCapture));
    Gauge.builder(
            "kiloshard.agent.change.log.bytes",
            () ->
                service.listCaptures().stream()
                    .mapToLong(capture -> capture.retention.getStoredBytes())
                    .sum())
        .register(agent.getMeterRegistry());
  }

  private List<ShardCapture> listCaptures() {
    return agent.listShards().stream()
        .map(runtime -> runtime.getService(ShardState.class).capture)
        .toList();
  }

  private ShardCapture getCapture(int shardId) {
    return agent.getShard(shardId).getService(ShardState.class).capture;
  }

  private void prepareShard(ShardRuntime runtime) throws SQLException {
    var capture = new ShardCapture(runtime, slots);
    runtime.putService(ShardState.class, new ShardState(capture, new Semaphore(1, true)));
    // The log of a new shard must precede its first change.
    boolean needsLog =
        !runtime.getCatalog().shardIds().contains(runtime.getShardId())
            && runtime.getCatalog().version() == 1
            && slots.hasUsableSlot();
    if (needsLog || hasLogOrSlot(runtime) || !slots.listUsableSlots().isEmpty()) {
      capture.startCapture();
    }
    try {
      if (needsLog && !capture.awaitLog(START_TIMEOUT)) {
        throw createUnavailableError(runtime);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw runtime.createClosedError();
    }
  }

  private static boolean hasLogOrSlot(ShardRuntime runtime) throws SQLException {
    return runtime.withConnection(
        connection ->
            Queries.queryValue(
                connection,
                Boolean.class,
                "SELECT EXISTS (SELECT FROM kiloshard.change_logs) OR EXISTS (SELECT FROM pg_replication_slots WHERE starts_with(slot_name, ?))",
                DecodingSlot.NAME_PREFIX));
  }

  private static SqlException createUnavailableError(ShardRuntime runtime) {
    return new SqlException(
        SqlState.UNAVAILABLE, "the change log of " + runtime.getInfo().name() + " is not ready");
  }

  private Long startLog(Start request) throws InterruptedException {
    ShardCapture capture = getCapture(request.shardId());
    capture.startCapture();
    return capture.awaitReplicatedLog(POLL_TIMEOUT)
        ? capture.observeTimestamp(request.timestamp())
        : 0;
  }

  private Set<Integer> listLogs(int shardId) throws SQLException {
    var logIds = new HashSet<>(readStarts(agent.getShard(shardId)).keySet());
    logIds.add(shardId);
    return logIds;
  }

  private static Map<Integer, LogStart> readStarts(ShardRuntime runtime) throws SQLException {
    return runtime.withConnection(connection -> new ChangeLogStore(connection).readStarts());
  }

  private Page readLog(Read request) throws SQLException, InterruptedException {
    ShardState shard = agent.getShard(request.shardId()).getService(ShardState.class);
    ShardCapture capture = shard.capture;
    capture.startCapture();
    if (!capture.awaitLog(POLL_TIMEOUT)) {
      throw createUnavailableError(capture.runtime);
    }
    capture.observeTimestamp(request.observedTimestamp());
    // The watermark precedes the query, which therefore sees all chunks up to it.
    long watermark =
        request.logId() == request.shardId()
            ? capture.awaitWatermark(request.knownWatermark(), POLL_TIMEOUT)
            : Long.MAX_VALUE;
    shard.readPermit.acquire();
    ChunkRange range;
    try {
      range = readChunks(capture.runtime, request.logId(), request.cursor(), request.maxBytes());
    } finally {
      shard.readPermit.release();
    }
    LogStart start = range.start();
    if (start == null) {
      throw createUnavailableError(capture.runtime);
    }
    if (request.cursor().compareTo(start.cursor()) < 0) {
      return new Page(List.of(), 0, Set.of(), start.reason());
    }
    long lastTimestamp =
        range.chunks().isEmpty() ? 0 : range.chunks().getLast().cursor().timestamp();
    return new Page(
        range.chunks(),
        range.isLast() ? Math.max(watermark, lastTimestamp) : lastTimestamp - 1,
        capture.getMemberIds(),
        null);
  }

  private static ChunkRange readChunks(ShardRuntime runtime, int logId, Cursor cursor, int maxBytes)
      throws SQLException {
    return runtime.withConnection(
        connection -> new ChangeLogStore(connection).readChunks(logId, cursor, maxBytes));
  }

  /** The shard must have left the catalog, and have no open write transaction. */
  private Empty handOverLogs(Handover request) throws SQLException, InterruptedException {
    ShardCapture capture = getCapture(request.shardId());
    capture.startCapture();
    long lastTimestamp = capture.observeTimestamp(0);
    if (capture.awaitWatermark(lastTimestamp, START_TIMEOUT) <= lastTimestamp) {
      throw createUnavailableError(capture.runtime);
    }
    for (var log : readStarts(capture.runtime).entrySet()) {
      transferLog(capture.runtime, log.getKey(), log.getValue(), request.heirShardId());
    }
    return new Empty();
  }

  /** The last part has the newest start, which covers the chunks that were deleted meanwhile. */
  private void transferLog(ShardRuntime runtime, int logId, LogStart start, int heirShardId)
      throws SQLException {
    for (Cursor cursor = start.cursor(); ; ) {
      ChunkRange range = readChunks(runtime, logId, cursor, TRANSFER_BYTES);
      agent
          .getControlClient()
          .call(
              agent.getAgentAddress(heirShardId),
              ChangeLogCalls.RECEIVE_METHOD,
              new Transfer(
                  heirShardId, logId, range.chunks(), range.isLast() ? range.start() : null),
              Empty.class);
      if (range.isLast()) {
        return;
      }
      cursor = range.chunks().getLast().cursor();
    }
  }

  private Empty recordLoss(Handover request) throws SQLException {
    // The heir took part in the change of members, which followed the shard's last change.
    var start =
        new LogStart(
            Cursor.after(getCapture(request.heirShardId()).observeTimestamp(0)),
            "shard " + request.shardId() + " was removed while its change log was unreachable");
    return receiveLog(new Transfer(request.heirShardId(), request.shardId(), List.of(), start));
  }

  private Empty receiveLog(Transfer request) throws SQLException {
    ShardCapture capture = getCapture(request.shardId());
    try (var connection = capture.runtime.openConnection()) {
      var store = new ChangeLogStore(connection);
      for (Chunk chunk : request.chunks()) {
        store.addChunk(request.logId(), chunk);
        capture.retention.addBytes(chunk.data().length);
      }
      if (request.start() != null) {
        store.addInheritedLog(request.logId(), request.start());
      }
    }
    capture.startCapture();
    return new Empty();
  }
}

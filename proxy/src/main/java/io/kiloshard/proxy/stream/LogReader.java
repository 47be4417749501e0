package io.kiloshard.proxy.stream;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.stream.ChangeLogCalls.Chunk;
import io.kiloshard.core.stream.ChangeLogCalls.Cursor;
import io.kiloshard.core.stream.ChangeLogCalls.Page;
import io.kiloshard.core.stream.ChangeLogCalls.Read;
import io.kiloshard.core.stream.Slot;
import io.kiloshard.replication.stream.ChangeMerger;
import io.kiloshard.replication.stream.ChunkCodec;
import io.kiloshard.replication.stream.LoggedChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds a {@link ChangeMerger} from all change logs, across failures and changes of the members. It
 * reads only as fast as its caller merges. Confined to one thread, which it blocks.
 */
final class LogReader {
  private static final Logger LOG = LoggerFactory.getLogger(LogReader.class);

  /** The order within a transaction depends on it, so it is the same in every proxy. */
  private static final int LOOKAHEAD_BYTES = 512 << 10;

  private static final int TOTAL_READ_BYTES = 4 << 20;
  private static final long POLL_MILLIS = 100;

  private static final class Log {
    final int id;
    final ChangeMerger.Input input;
    final ChunkCodec.Reader decoder = new ChunkCodec.Reader();
    Cursor cursor;
    ShardInfo holder;
    int failureCount;
    boolean isReading;

    Log(int id, ChangeMerger merger, ShardInfo holder) {
      this.id = id;
      this.holder = holder;
      input = merger.addInput(id);
      cursor = Cursor.after(merger.getPosition());
    }
  }

  private record Reply(Log log, @Nullable Page page, @Nullable Throwable failure) {}

  private final ChangeLogClient client;
  private final String slotName;
  private final ChangeMerger merger;
  private final Map<Integer, Log> logsById = new HashMap<>();
  private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();

  /** The shards that any log has named as members. */
  private final Set<Integer> memberIds = new HashSet<>();

  /** Why the logs must be located before the merge continues. */
  private @Nullable String obstacle = "";

  private String loggedObstacle = "";
  private long highestTimestamp;

  LogReader(ChangeLogClient client, String slotName, long position) {
    this.client = client;
    this.slotName = slotName;
    merger = new ChangeMerger(position, LOOKAHEAD_BYTES);
  }

  long getPosition() {
    return merger.getPosition();
  }

  /** Waits briefly for more changes, and passes those that are complete to {@code sink}. */
  void mergeChanges(ChangeMerger.Sink sink) throws InterruptedException {
    if (obstacle != null && !tryLocateLogs()) {
      return;
    }
    logsById.values().forEach(this::requestPage);
    Reply reply = replies.poll(POLL_MILLIS, TimeUnit.MILLISECONDS);
    for (; reply != null; reply = replies.poll()) {
      handleReply(reply);
    }
    if (obstacle == null) {
      logsById.values().forEach(this::requestPage);
      merger.mergeChanges(sink);
    }
  }

  private boolean tryLocateLogs() throws InterruptedException {
    if (obstacle != null && !obstacle.isEmpty()) {
      if (!obstacle.equals(loggedObstacle)) {
        LOG.warn("The stream of slot {} waits: {}", slotName, obstacle);
        loggedObstacle = obstacle;
      }
      Thread.sleep(ChangeLogClient.RETRY_DELAY);
    }
    try {
      RoutingTable table = client.readRoutingTable();
      client
          .locateLogs(table, memberIds)
          .forEach(
              (id, holder) ->
                  logsById.computeIfAbsent(id, _ -> new Log(id, merger, holder)).holder = holder);
      // A removed shard's log, if it had one, is with its heir before the routing table shows that.
      obstacle =
          memberIds.stream().allMatch(id -> logsById.containsKey(id) || table.isRemoved(id))
              ? null
              : "a new member is not in the routing table";
    } catch (SqlException e) {
      obstacle = e.getMessage();
    }
    return obstacle == null;
  }

  private void requestPage(Log log) {
    int maxBytes = TOTAL_READ_BYTES / logsById.size();
    if (!log.isReading
        && log.input.getQueuedBytes() < maxBytes
        && log.input.getWatermark() < Long.MAX_VALUE) {
      log.isReading = true;
      var request =
          new Read(
              log.holder.id(),
              log.id,
              log.cursor,
              log.input.getWatermark(),
              highestTimestamp,
              maxBytes);
      client
          .readLog(log.holder, request, log.failureCount)
          .whenComplete((page, failure) -> replies.add(new Reply(log, page, failure)));
    }
  }

  private void handleReply(Reply reply) {
    Log log = reply.log;
    Page page = reply.page;
    log.isReading = false;
    log.failureCount = page == null ? log.failureCount + 1 : 0;
    if (page == null) {
      obstacle = reply.failure == null ? "" : SqlException.from(reply.failure).getMessage();
      return;
    }
    if (page.lossReason() != null) {
      throw Slot.createLossError(slotName, page.lossReason());
    }
    List<LoggedChange> changes = new ArrayList<>();
    for (Chunk chunk : page.chunks()) {
      changes.addAll(log.decoder.decodeChunk(chunk.data()));
      log.cursor = chunk.cursor();
      highestTimestamp = Math.max(highestTimestamp, chunk.cursor().timestamp());
    }
    log.input.addChanges(changes, page.watermark());
    if (memberIds.addAll(page.memberIds())
        && !logsById.keySet().containsAll(memberIds)
        && obstacle == null) {
      obstacle = "";
    }
  }
}

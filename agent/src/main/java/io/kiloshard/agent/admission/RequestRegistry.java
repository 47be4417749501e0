package io.kiloshard.agent.admission;

import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.agent.waits.WaitStatistics;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.protocol.ShardConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The pending requests of one shard, with constant-time removal. Confined to the event loop. */
public final class RequestRegistry {
  private static final int MAX_REQUEST_COUNT = 16_384;
  private static final long MAX_REQUEST_BYTES = 64 << 20;

  public final WaitStatistics waits = new WaitStatistics();

  private final List<PendingRequest> requests = new ArrayList<>();
  private long requestBytes;

  /** Bulk requests have their own limit, so that they cause no refusal of others. */
  private long bulkRequestBytes;

  /** Those that wait for a row have their own limits too, since their wait has no timeout. */
  private int rowWaiterCount;

  private long rowWaiterBytes;

  /** The statements that PostgreSQL has run successfully. */
  public long completedStatementCount;

  public <T extends PendingRequest> T addRequest(T request) {
    request.registryIndex = requests.size();
    requests.add(request);
    addBytes(request.inputBytes);
    return request;
  }

  /** Registers a request that no client can cancel. */
  public PendingRequest createRequest(Consumer<ShardReply> replySink) {
    return addRequest(new PendingRequest(this, this, 0, replySink));
  }

  /** The same, for a request that waits for {@code reason} from its arrival. */
  public PendingRequest createRequest(WaitReason reason, Consumer<ShardReply> replySink) {
    PendingRequest request = createRequest(replySink);
    request.beginWait(reason);
    return request;
  }

  /** Adds the waits in progress to the statistics, so that a long one shows before it ends. */
  public void accountWaits(long nowNanos) {
    requests.forEach(request -> request.accountWait(nowNanos));
  }

  void removeRequest(PendingRequest request) {
    endRowWait(request);
    addBytes(-request.inputBytes);
    PendingRequest last = requests.removeLast();
    if (last.registryIndex != request.registryIndex) {
      last.registryIndex = request.registryIndex;
      requests.set(last.registryIndex, last);
    }
  }

  public boolean isFull() {
    return requests.size() - rowWaiterCount >= MAX_REQUEST_COUNT
        || requestBytes - rowWaiterBytes >= MAX_REQUEST_BYTES;
  }

  /** Counts {@code request} as a waiter for a row, or returns false if there are too many. */
  boolean tryBeginRowWait(PendingRequest request) {
    if (rowWaiterCount >= MAX_REQUEST_COUNT || rowWaiterBytes >= MAX_REQUEST_BYTES) {
      return false;
    }
    setRowWait(request, true);
    return true;
  }

  void endRowWait(PendingRequest request) {
    setRowWait(request, false);
  }

  private void setRowWait(PendingRequest request, boolean waitsForRow) {
    if (request.waitsForRow != waitsForRow) {
      request.waitsForRow = waitsForRow;
      int delta = waitsForRow ? 1 : -1;
      rowWaiterCount += delta;
      if (request.inputBytes < ShardConnection.BULK_REQUEST_BYTES) {
        rowWaiterBytes += delta * request.inputBytes;
      }
    }
  }

  public boolean admitsBulkRequests() {
    return bulkRequestBytes < MAX_REQUEST_BYTES;
  }

  public int getRequestCount() {
    return requests.size();
  }

  /** Returns a copy, so the caller may finish the requests. */
  public List<PendingRequest> findRequests(Predicate<PendingRequest> predicate) {
    return requests.stream().filter(predicate).toList();
  }

  private void addBytes(long delta) {
    if (Math.abs(delta) >= ShardConnection.BULK_REQUEST_BYTES) {
      bulkRequestBytes += delta;
    } else {
      requestBytes += delta;
    }
  }
}

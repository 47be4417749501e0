package io.kiloshard.agent.admission;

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

  private final List<PendingRequest> requests = new ArrayList<>();
  private long requestBytes;

  /** Bulk requests have their own limit, so that they cause no refusal of others. */
  private long bulkRequestBytes;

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

  void removeRequest(PendingRequest request) {
    addBytes(-request.inputBytes);
    PendingRequest last = requests.removeLast();
    if (last.registryIndex != request.registryIndex) {
      last.registryIndex = request.registryIndex;
      requests.set(last.registryIndex, last);
    }
  }

  public boolean isFull() {
    return requests.size() >= MAX_REQUEST_COUNT || requestBytes >= MAX_REQUEST_BYTES;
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

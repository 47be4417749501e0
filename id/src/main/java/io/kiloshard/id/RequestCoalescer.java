package io.kiloshard.id;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Serves the calls of one event loop iteration, or of one round trip, with one request. A call
 * never joins a request that was already sent, so its IDs are above all that their server issued
 * before the call.
 */
final class RequestCoalescer {
  private record Call(int count, CompletableFuture<long[]> result) {}

  private final Executor loop;
  private final RangeSource source;
  private final Ids.Kind kind;
  private List<Call> calls = new ArrayList<>();
  private int totalCount;
  private int pendingRequestCount;

  RequestCoalescer(Executor loop, RangeSource source, Ids.Kind kind) {
    this.loop = loop;
    this.source = source;
    this.kind = kind;
  }

  CompletableFuture<long[]> fetchIds(int count) {
    if (totalCount + count > kind.maxCount) {
      sendRequest();
    }
    if (calls.isEmpty() && pendingRequestCount == 0) {
      loop.execute(this::sendRequest);
    }
    var call = new Call(count, new CompletableFuture<>());
    calls.add(call);
    totalCount += count;
    return call.result();
  }

  private void sendRequest() {
    if (calls.isEmpty()) {
      return;
    }
    int batchCount = totalCount;
    List<Call> batch = takeCalls();
    pendingRequestCount++;
    source
        .fetchRange(kind, batchCount)
        .whenComplete((range, failure) -> finishRequest(batch, range, failure));
  }

  private List<Call> takeCalls() {
    List<Call> taken = calls;
    calls = new ArrayList<>();
    totalCount = 0;
    return taken;
  }

  private void finishRequest(List<Call> batch, IdRange range, @Nullable Throwable failure) {
    pendingRequestCount--;
    if (failure != null) {
      // The source has tried every server until its timeout, which must not apply twice.
      batch.addAll(takeCalls());
      batch.forEach(call -> call.result().completeExceptionally(failure));
      return;
    }
    if (!calls.isEmpty()) {
      loop.execute(this::sendRequest);
    }
    for (Call call : batch) {
      long[] ids = new long[call.count()];
      range.drainTo(ids, 0);
      call.result().complete(ids);
    }
  }
}

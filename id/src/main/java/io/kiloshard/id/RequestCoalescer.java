package io.kiloshard.id;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Serves the calls of one event loop iteration with one request. A call never joins a request that
 * was already sent, so its IDs are above all that their server issued before the call.
 */
final class RequestCoalescer {
  private record Call(int count, CompletableFuture<long[]> result) {}

  private final Executor loop;
  private final RangeSource source;
  private final Ids.Kind kind;
  private List<Call> calls = new ArrayList<>();
  private int totalCount;

  RequestCoalescer(Executor loop, RangeSource source, Ids.Kind kind) {
    this.loop = loop;
    this.source = source;
    this.kind = kind;
  }

  CompletableFuture<long[]> fetchIds(int count) {
    if (totalCount + count > kind.maxCount) {
      sendRequest();
    }
    if (calls.isEmpty()) {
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
    List<Call> batch = calls;
    int batchCount = totalCount;
    calls = new ArrayList<>();
    totalCount = 0;
    source
        .fetchRange(kind, batchCount)
        .whenComplete(
            (range, failure) -> {
              for (Call call : batch) {
                if (failure == null) {
                  long[] ids = new long[call.count()];
                  range.drainTo(ids, 0);
                  call.result().complete(ids);
                } else {
                  call.result().completeExceptionally(failure);
                }
              }
            });
  }
}

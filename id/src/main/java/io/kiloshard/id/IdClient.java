package io.kiloshard.id;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.rpc.RpcSecurity;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The ID service as seen from one event loop, on which its methods must be called and its futures
 * complete. A future fails with 53000 if no server issues IDs for 3 seconds. Connections open on
 * first use and close with the event loop.
 */
public final class IdClient {
  /** The largest {@code count} of {@link #fetchIds}. */
  public static final int MAX_FETCH_COUNT = 1_000_000;

  private final RowIdBuffer rowIdBuffer;
  private final RequestCoalescer plainRequests;
  private final RequestCoalescer rowRequests;

  public IdClient(EventLoop loop, ClusterConfig config) {
    this(loop, IdServer.getAddresses(config), RpcSecurity.from(config));
  }

  IdClient(EventLoop loop, List<InetSocketAddress> addresses, RpcSecurity security) {
    var source = new FailoverRangeSource(loop, addresses, security);
    rowIdBuffer = new RowIdBuffer(source, System::nanoTime);
    plainRequests = new RequestCoalescer(loop, source, Ids.Kind.PLAIN);
    rowRequests = new RequestCoalescer(loop, source, Ids.Kind.ROW);
  }

  /** Returns prefetched row IDs, each to be completed once by {@link Ids#withBucket}. */
  public CompletableFuture<long[]> reserveRowIds(int count) {
    return rowIdBuffer.reserveIds(count);
  }

  /** Returns {@code count} increasing plain IDs that a server issues during this call. */
  public CompletableFuture<long[]> fetchIds(int count) {
    if (count < 0 || count > MAX_FETCH_COUNT) {
      return CompletableFuture.failedFuture(
          new SqlException(
              count < 0 ? SqlState.INVALID_PARAMETER_VALUE : SqlState.PROGRAM_LIMIT_EXCEEDED,
              "ID count " + count + " is not between 0 and " + MAX_FETCH_COUNT));
    }
    return count == 0
        ? CompletableFuture.completedFuture(new long[0])
        : plainRequests.fetchIds(count);
  }

  /** Returns a row ID for {@code bucket} that a server issues during this call. */
  public CompletableFuture<Long> fetchRowId(int bucket) {
    return rowRequests.fetchIds(1).thenApply(ids -> Ids.withBucket(ids[0], bucket));
  }
}

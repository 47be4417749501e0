package io.kiloshard.protocol;

import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.clock.ReplyWait;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.rpc.RpcConnection;
import io.kiloshard.core.rpc.RpcException;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.Cancel;
import io.kiloshard.core.shard.ShardRequest.ClosePortal;
import io.kiloshard.core.shard.ShardRequest.Describe;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardRequest.Fetch;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.TransactionId;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends shard requests over one RPC connection. The requests of one statement or transaction to one
 * shard form a stream and keep their order. Other streams overtake a large request. Confined to the
 * connection's event loop. See journal/flow-control.md.
 */
public final class ShardConnection {
  private static final int LARGE_REQUEST_BYTES = 64 * 1024;

  /** Requests of this size share the window. */
  public static final int BULK_REQUEST_BYTES = 1 << 20;

  private static final long BULK_WINDOW_BYTES = 16 << 20;

  /** A request may wait for a lock of a transaction whose next request needs the window. */
  private static final long MAX_WINDOW_USE_MILLIS = 2000;

  private record UnsentRequest(ShardRequest request, CompletableFuture<Void> sent) {}

  private final RpcConnection connection;
  private final ClusterClock clock;
  private final StatementCoalescer coalescer;
  private final ShardRequestCodec codec = new ShardRequestCodec();

  /** The large requests and their successors that are not completely written, oldest first. */
  private final List<UnsentRequest> unsentRequests = new ArrayList<>();

  private final Queue<Runnable> windowWaiters = new ArrayDeque<>();
  private long windowUsedBytes;

  public ShardConnection(RpcConnection connection, ClusterClock clock) {
    this.connection = connection;
    this.clock = clock;
    coalescer = new StatementCoalescer(connection.getEventLoop(), this::transmitRequest);
  }

  /**
   * Sends {@code request}. The future never fails: an unsent request gets {@code NotExecuted} or a
   * class 53 error, and a lost reply a class 08 error. Only new work is refused under overload.
   */
  public CompletableFuture<ShardReply> sendRequest(ShardRequest request) {
    return coalescer.sendRequest(request);
  }

  private CompletableFuture<ShardReply> transmitRequest(ShardRequest request) {
    if (connection.isCongested() && startsWork(request)) {
      return CompletableFuture.completedFuture(
          new ShardReply.Failed(
              new SqlException(
                  SqlState.OVERLOADED, "the request queue for " + connection + " is full")));
    }
    long inputBytes = getInputBytes(request);
    UnsentRequest predecessor = findPredecessor(request);
    if (predecessor == null && inputBytes < LARGE_REQUEST_BYTES) {
      return sendSmallRequest(request);
    }
    var unsent = new UnsentRequest(request, new CompletableFuture<>());
    unsentRequests.add(unsent);
    unsent.sent().thenRun(() -> unsentRequests.removeIf(other -> other.sent().isDone()));
    var reply = new CompletableFuture<ShardReply>();
    Runnable send = () -> sendDeferredRequest(unsent, inputBytes, reply);
    if (predecessor == null) {
      send.run();
    } else {
      predecessor.sent().thenRun(send);
    }
    return reply;
  }

  public boolean isOpen() {
    return connection.isOpen();
  }

  /** Returns the size of the SQL text, parameters and COPY data of {@code request}. */
  public static long getInputBytes(ShardRequest request) {
    if (request instanceof Describe describe) {
      return describe.statement().sql().length();
    }
    if (!(request instanceof Execute execute)) {
      return 0;
    }
    ShardCall call = execute.call();
    byte[] copyData = call.copyData();
    long byteCount = call.statement().sql().length() + (copyData == null ? 0L : copyData.length);
    for (byte[] value : call.parameters().values()) {
      byteCount += value == null ? 0 : value.length;
    }
    return byteCount;
  }

  private CompletableFuture<ShardReply> sendSmallRequest(ShardRequest request) {
    return connection
        .call(
            FrameTypes.PROXY_REQUEST,
            output -> codec.encodeRequest(output.writeLong(clock.getLatest()), request),
            payload -> receiveReply(request, payload))
        .thenCompose(reply -> reply)
        .exceptionally(this::convertFailure);
  }

  private void sendDeferredRequest(
      UnsentRequest unsent, long inputBytes, CompletableFuture<ShardReply> reply) {
    if (inputBytes < LARGE_REQUEST_BYTES) {
      sendSmallRequest(unsent.request()).thenAccept(reply::complete);
      unsent.sent().complete(null);
    } else if (inputBytes < BULK_REQUEST_BYTES) {
      sendLargeRequest(unsent, reply);
    } else {
      windowWaiters.add(
          () -> {
            reserveWindow(inputBytes, reply);
            sendLargeRequest(unsent, reply);
          });
      startWindowWaiters();
    }
  }

  private void sendLargeRequest(UnsentRequest unsent, CompletableFuture<ShardReply> reply) {
    connection
        .callUnordered(
            FrameTypes.LARGE_REQUEST,
            output ->
                new ShardRequestCodec()
                    .encodeRequest(output.writeLong(clock.getLatest()), unsent.request()),
            payload -> receiveReply(unsent.request(), payload),
            () -> unsent.sent().complete(null))
        .thenCompose(received -> received)
        .exceptionally(failure -> createFailureReply(SqlException.from(failure)))
        .thenAccept(
            received -> {
              unsent.sent().complete(null);
              reply.complete(received);
            });
  }

  /** Completes once the newest commit that the reply can reveal is in the past. */
  private CompletableFuture<ShardReply> receiveReply(ShardRequest request, ByteBuf payload) {
    coalescer.setAgentBusy(payload.readBoolean());
    long delayNanos = ReplyWait.readFrom(payload).computeDelayNanos(clock);
    // The agent has chosen the commits of such a page by a start time that was wrong.
    ShardReply reply =
        request instanceof ShardRequest.ReadPage page && clock.isContradicted(page.startTime())
            ? new ShardReply.PageDeclined(BucketSet.EMPTY)
            : ShardReplyCodec.decodeReply(payload);
    if (delayNanos == 0) {
      return CompletableFuture.completedFuture(reply);
    }
    clock.recordReplyWait(delayNanos);
    var elapsed = new CompletableFuture<ShardReply>();
    connection
        .getEventLoop()
        .schedule(() -> elapsed.complete(reply), delayNanos, TimeUnit.NANOSECONDS);
    return elapsed;
  }

  private void reserveWindow(long byteCount, CompletableFuture<ShardReply> reply) {
    windowUsedBytes += byteCount;
    var released = new CompletableFuture<Void>();
    var timer =
        connection
            .getEventLoop()
            .schedule(() -> released.complete(null), MAX_WINDOW_USE_MILLIS, TimeUnit.MILLISECONDS);
    reply.thenRun(() -> released.complete(null));
    released.thenRunAsync(
        () -> {
          timer.cancel(false);
          windowUsedBytes -= byteCount;
          startWindowWaiters();
        },
        connection.getEventLoop());
  }

  private void startWindowWaiters() {
    while (windowUsedBytes < BULK_WINDOW_BYTES && !windowWaiters.isEmpty()) {
      windowWaiters.remove().run();
    }
  }

  private @Nullable UnsentRequest findPredecessor(ShardRequest request) {
    for (int index = unsentRequests.size() - 1; index >= 0; index--) {
      if (isSameStream(unsentRequests.get(index).request(), request)) {
        return unsentRequests.get(index);
      }
    }
    return null;
  }

  private static boolean isSameStream(ShardRequest earlier, ShardRequest later) {
    TransactionId transactionId = findTransactionId(later);
    long queryId = findQueryId(later);
    return earlier.shardId() == later.shardId()
        && (transactionId != null && transactionId.equals(findTransactionId(earlier))
            || queryId != 0 && queryId == findQueryId(earlier));
  }

  private static long findQueryId(ShardRequest request) {
    return switch (request) {
      case Execute execute -> execute.queryId();
      case Describe describe -> describe.queryId();
      case Fetch fetch -> fetch.queryId();
      case Cancel cancel -> cancel.queryId();
      default -> 0;
    };
  }

  private static @Nullable TransactionId findTransactionId(ShardRequest request) {
    Participation participation = findParticipation(request);
    return switch (request) {
      case Fetch fetch -> fetch.transactionId();
      case ClosePortal close -> close.transactionId();
      case End end -> end.transactionId();
      default -> participation == null ? null : participation.id();
    };
  }

  private static @Nullable Participation findParticipation(ShardRequest request) {
    return switch (request) {
      case Execute execute -> execute.transaction();
      case Describe describe -> describe.transaction();
      default -> null;
    };
  }

  private static boolean startsWork(ShardRequest request) {
    Participation participation = findParticipation(request);
    return (request instanceof Execute || request instanceof Describe)
        && (participation == null || participation.mayBegin());
  }

  private ShardReply convertFailure(Throwable failure) {
    SqlException error = SqlException.from(failure);
    if (!(error instanceof RpcException)) {
      // A request that was encoded but not decoded leaves the two dictionaries different.
      connection.close();
    }
    return createFailureReply(error);
  }

  private static ShardReply createFailureReply(SqlException error) {
    return error instanceof RpcException failure && !failure.wasSent()
        ? new ShardReply.NotExecuted(ShardReply.Reason.UNAVAILABLE)
        : new ShardReply.Failed(error);
  }
}

package io.kiloshard.id;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.rpc.ReconnectingConnection;
import io.kiloshard.core.rpc.RpcSecurity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Uses one ID server until it fails or falls silent, then also asks the next; the first reply wins
 * and the other ranges are discarded. Confined to one event loop.
 */
final class FailoverRangeSource implements RangeSource {
  private static final long HEDGE_DELAY_MILLIS = 3;
  private static final long RETRY_DELAY_MILLIS = 10;
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final EventLoop loop;
  private final List<ReconnectingConnection> servers;
  private final long[] highestPositions = new long[Ids.MAX_SERVER_COUNT];
  private final long[] replyCounts;
  private int preferredIndex;

  FailoverRangeSource(EventLoop loop, List<InetSocketAddress> addresses, RpcSecurity security) {
    this.loop = loop;
    this.servers =
        addresses.stream()
            .map(address -> new ReconnectingConnection(loop, address, security))
            .toList();
    this.replyCounts = new long[servers.size()];
    this.preferredIndex = ThreadLocalRandom.current().nextInt(servers.size());
  }

  @Override
  public CompletableFuture<IdRange> fetchRange(Ids.Kind kind, int count) {
    var request = new Request(kind, count);
    request.startAttempt();
    return request.result;
  }

  private final class Request {
    private final CompletableFuture<IdRange> result = new CompletableFuture<>();
    private final long startNanos = System.nanoTime();
    private final int firstIndex = preferredIndex;
    private final Ids.Kind kind;
    private final int count;
    private int attemptCount;
    private int slowServerMask;
    private int pendingServerMask;
    private String lastFailure = "no reply";
    private @Nullable Future<?> nextAttempt;

    Request(Ids.Kind kind, int count) {
      this.kind = kind;
      this.count = count;
    }

    void startAttempt() {
      if (attemptCount > servers.size() && System.nanoTime() - startNanos > TIMEOUT_NANOS) {
        result.completeExceptionally(
            new SqlException(
                SqlState.UNAVAILABLE, "the ID service is unavailable: " + lastFailure));
        return;
      }
      int serverIndex = (firstIndex + attemptCount++) % servers.size();
      scheduleHedge(serverIndex);
      if ((pendingServerMask & 1 << serverIndex) == 0) {
        pendingServerMask |= 1 << serverIndex;
        servers
            .get(serverIndex)
            .call(
                IdServer.ALLOCATE_FRAME_TYPE,
                out -> out.writeByte(kind.ordinal()).writeInt(count),
                this::decodeRange)
            .whenComplete((range, failure) -> handleReply(serverIndex, range, failure));
      }
    }

    private IdRange decodeRange(ByteBuf in) {
      int serverNumber = in.readByte();
      long position = in.readLong();
      if (position <= highestPositions[serverNumber]) {
        throw new SqlException(
            SqlState.UNAVAILABLE, "ID server " + serverNumber + " has been superseded");
      }
      highestPositions[serverNumber] = position;
      return new IdRange(serverNumber, kind, position, count);
    }

    private void handleReply(int serverIndex, IdRange range, @Nullable Throwable failure) {
      pendingServerMask &= ~(1 << serverIndex);
      replyCounts[serverIndex]++;
      if (result.isDone()) {
        return;
      }
      if (nextAttempt != null) {
        nextAttempt.cancel(false);
      }
      if (failure == null) {
        if ((slowServerMask & 1 << serverIndex) == 0) {
          preferredIndex = serverIndex;
        }
        result.complete(range);
      } else {
        lastFailure = SqlException.from(failure).getMessage();
        scheduleAttempt(attemptCount < servers.size() ? 0 : RETRY_DELAY_MILLIS);
      }
    }

    /** Hedging against a server that is busy rather than silent would multiply an overload. */
    private void scheduleHedge(int serverIndex) {
      long replyCount = replyCounts[serverIndex];
      Runnable check =
          () -> {
            avoidServer(serverIndex);
            if (replyCounts[serverIndex] > replyCount) {
              scheduleHedge(serverIndex);
            } else {
              startAttempt();
            }
          };
      nextAttempt = loop.schedule(check, HEDGE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }

    /**
     * New requests leave a server that answers slowly, such as one whose code is not compiled yet.
     */
    private void avoidServer(int serverIndex) {
      slowServerMask |= 1 << serverIndex;
      if (preferredIndex == serverIndex) {
        preferredIndex = (serverIndex + 1) % servers.size();
      }
    }

    private void scheduleAttempt(long delayMillis) {
      nextAttempt = loop.schedule(this::startAttempt, delayMillis, TimeUnit.MILLISECONDS);
    }
  }
}

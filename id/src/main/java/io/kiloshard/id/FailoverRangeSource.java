package io.kiloshard.id;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.rpc.ReconnectingConnection;
import io.kiloshard.core.rpc.RpcSecurity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Uses one ID server until it fails or falls silent, then also asks the next; the first reply wins
 * and the other ranges are discarded. Confined to one event loop.
 */
final class FailoverRangeSource implements RangeSource {
  /** Silence is counted in ticks, so that a busy or paused client suspects no server. */
  private static final long TICK_MILLIS = 1;

  private static final long RETRY_DELAY_MILLIS = 10;
  private static final long FAILURE_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final EventLoop loop;
  private final List<Server> servers;
  private final long[] highestPositions = new long[Ids.MAX_SERVER_COUNT];
  private final HedgeDelay hedgeDelay = new HedgeDelay();
  private int preferredIndex;

  FailoverRangeSource(EventLoop loop, List<InetSocketAddress> addresses, RpcSecurity security) {
    this.loop = loop;
    servers =
        IntStream.range(0, addresses.size())
            .mapToObj(
                index ->
                    new Server(
                        index, new ReconnectingConnection(loop, addresses.get(index), security)))
            .toList();
    preferredIndex = ThreadLocalRandom.current().nextInt(servers.size());
  }

  @Override
  public CompletableFuture<IdRange> fetchRange(Ids.Kind kind, int count) {
    var request = new Request(kind, count);
    request.startAttempt();
    return request.result;
  }

  /** A request that has asked one server, and asks the next if that one fails or is silent. */
  private static final class Attempt {
    final Request request;
    final long startTick;
    final long startNanos = System.nanoTime();
    boolean hasEnded;

    Attempt(Request request, long startTick) {
      this.request = request;
      this.startTick = startTick;
    }
  }

  private final class Server {
    private final int index;
    private final ReconnectingConnection connection;

    /** Bounded by the requests in flight, since a server replies in order. */
    private final Queue<Attempt> attempts = new ArrayDeque<>();

    private long tickCount;
    private int silentTickCount;
    private long backoffEndNanos = System.nanoTime();

    Server(int index, ReconnectingConnection connection) {
      this.index = index;
      this.connection = connection;
    }

    Attempt addAttempt(Request request) {
      if (attempts.isEmpty()) {
        silentTickCount = 0;
        scheduleTick();
      }
      var attempt = new Attempt(request, tickCount);
      attempts.add(attempt);
      return attempt;
    }

    private void scheduleTick() {
      loop.schedule(this::checkAttempts, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** A server that is slow rather than silent only loses new requests; hedging would add load. */
    private void checkAttempts() {
      while (!attempts.isEmpty() && attempts.element().hasEnded) {
        attempts.remove();
      }
      if (attempts.isEmpty()) {
        return;
      }
      long hedgeTickCount = hedgeDelay.getMillis() / TICK_MILLIS;
      if (++tickCount - attempts.element().startTick >= hedgeTickCount && preferredIndex == index) {
        preferredIndex = (index + 1) % servers.size();
      }
      if (++silentTickCount < hedgeTickCount) {
        scheduleTick();
        return;
      }
      List<Attempt> unanswered = List.copyOf(attempts);
      attempts.clear();
      unanswered.forEach(attempt -> attempt.request.continueAfter(attempt));
    }
  }

  private final class Request {
    private final CompletableFuture<IdRange> result = new CompletableFuture<>();
    private final long startNanos = System.nanoTime();
    private final int firstIndex = preferredIndex;
    private final Ids.Kind kind;
    private final int count;
    private int attemptCount;
    private int pendingServerMask;
    private String lastFailure = "no reply";

    Request(Ids.Kind kind, int count) {
      this.kind = kind;
      this.count = count;
    }

    void startAttempt() {
      if (result.isDone()) {
        return;
      }
      if (attemptCount > 2 * servers.size() && System.nanoTime() - startNanos > TIMEOUT_NANOS) {
        result.completeExceptionally(
            new SqlException(
                SqlState.UNAVAILABLE, "the ID service is unavailable: " + lastFailure));
        return;
      }
      Server server = chooseServer();
      if ((pendingServerMask & 1 << server.index) != 0) {
        scheduleRetry();
      } else {
        Attempt attempt = server.addAttempt(this);
        pendingServerMask |= 1 << server.index;
        server
            .connection
            .call(
                IdServer.ALLOCATE_FRAME_TYPE,
                out -> out.writeByte(kind.ordinal()).writeInt(count),
                this::decodeRange)
            .whenComplete((range, failure) -> handleReply(server, attempt, range, failure));
      }
    }

    void continueAfter(Attempt attempt) {
      if (attempt.hasEnded) {
        return;
      }
      attempt.hasEnded = true;
      if (attemptCount < 2 * servers.size()) {
        startAttempt();
      } else {
        scheduleRetry();
      }
    }

    private void scheduleRetry() {
      loop.schedule(this::startAttempt, RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** The first pass over the servers skips those that have just failed. */
    private Server chooseServer() {
      Server server;
      do {
        server = servers.get((firstIndex + attemptCount++) % servers.size());
      } while (attemptCount <= servers.size() && startNanos - server.backoffEndNanos < 0);
      return server;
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

    private void handleReply(
        Server server, Attempt attempt, IdRange range, @Nullable Throwable failure) {
      pendingServerMask &= ~(1 << server.index);
      server.silentTickCount = 0;
      if (failure != null) {
        lastFailure = SqlException.from(failure).getMessage();
        server.backoffEndNanos = System.nanoTime() + FAILURE_BACKOFF_NANOS;
        continueAfter(attempt);
        return;
      }
      if (!result.isDone()) {
        hedgeDelay.recordRoundTrip(System.nanoTime() - attempt.startNanos);
      }
      if (attemptCount > 1 && !attempt.hasEnded && !result.isDone()) {
        preferredIndex = server.index;
      }
      attempt.hasEnded = true;
      result.complete(range);
    }
  }
}

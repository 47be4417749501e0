package io.kiloshard.id;

import io.kiloshard.core.net.Transport;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.testing.Polling;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.HdrHistogram.Recorder;

/** Open-loop load of one row ID per network request, checked for order in real time. */
final class IdLoad implements AutoCloseable {
  /** Leaves a loop the capacity to catch up after a delay. */
  private static final int MAX_IDS_PER_SECOND_PER_LOOP = 50_000;

  private static final int CLIENTS_PER_LOOP = 8;
  private static final int MAX_BURST = 500;

  /** Microseconds from the intended send time to the reply. */
  final Recorder latencies = new Recorder(3);

  /** The part of each latency that passes before this generator sends the request. */
  final Recorder sendDelays = new Recorder(3);

  final Queue<String> violations = new ArrayBlockingQueue<>(10);

  private final EventLoopGroup group;
  private final AtomicLongArray highestIds = new AtomicLongArray(Ids.MAX_SERVER_COUNT);
  private final AtomicInteger pendingCount = new AtomicInteger();
  private final List<Worker> workers = new ArrayList<>();
  private volatile boolean stopped;

  IdLoad(List<InetSocketAddress> addresses, RpcSecurity security, int idsPerSecond) {
    int loopCount = Math.max(2, Math.ceilDiv(idsPerSecond, MAX_IDS_PER_SECOND_PER_LOOP));
    group = Transport.createEventLoopGroup("load", loopCount);
    for (int index = 0; index < loopCount; index++) {
      EventLoop loop = group.next();
      var worker = new Worker(TimeUnit.SECONDS.toNanos(loopCount) / idsPerSecond);
      // Clients stay with a healthy server, so only new ones reach a server that has restarted.
      Runnable replaceClient =
          () -> {
            var client = new FailoverRangeSource(loop, addresses, security);
            client
                .fetchRange(Ids.Kind.ROW, 1)
                .thenRun(() -> worker.clients.set(worker.sentCount % CLIENTS_PER_LOOP, client));
          };
      worker.clients.addAll(
          Collections.nCopies(
              CLIENTS_PER_LOOP, new FailoverRangeSource(loop, addresses, security)));
      loop.scheduleAtFixedRate(replaceClient, 0, 100L * loopCount, TimeUnit.MILLISECONDS);
      loop.scheduleWithFixedDelay(worker::sendDueRequests, 250, 250, TimeUnit.MICROSECONDS);
      workers.add(worker);
    }
  }

  long getHighestId(int serverNumber) {
    return highestIds.get(serverNumber);
  }

  /** Stops the load and returns all received IDs in increasing order. */
  long[] collectIds() {
    stopped = true;
    Polling.waitUntil("every request is answered", () -> pendingCount.get() == 0);
    close();
    return workers.stream()
        .flatMap(worker -> worker.receivedIds.stream())
        .flatMapToLong(ids -> IntStream.range(0, ids.position()).mapToLong(ids::get))
        .sorted()
        .toArray();
  }

  @Override
  public void close() {
    Transport.stopEventLoopGroup(group);
  }

  private final class Worker {
    /** Outside the heap, where collections do not copy them. */
    private final List<LongBuffer> receivedIds = new ArrayList<>();

    private final long intervalNanos;
    private final List<FailoverRangeSource> clients = new ArrayList<>();
    private long nextSendNanos = System.nanoTime();
    private int sentCount;

    Worker(long intervalNanos) {
      this.intervalNanos = intervalNanos;
    }

    void sendDueRequests() {
      // A bounded burst lets the event loop read replies while it catches up.
      long limitNanos = Math.min(System.nanoTime(), nextSendNanos + MAX_BURST * intervalNanos);
      for (; !stopped && nextSendNanos <= limitNanos; nextSendNanos += intervalNanos) {
        sendRequest(nextSendNanos);
      }
    }

    private void sendRequest(long intendedNanos) {
      sendDelays.recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - intendedNanos));
      long[] earlierIds = new long[Ids.MAX_SERVER_COUNT];
      Arrays.setAll(earlierIds, highestIds::get);
      pendingCount.incrementAndGet();
      clients
          .get(sentCount++ % clients.size())
          .fetchRange(Ids.Kind.ROW, 1)
          .whenComplete(
              (range, failure) -> {
                latencies.recordValue(
                    TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - intendedNanos));
                if (failure == null) {
                  recordId(range, earlierIds);
                } else {
                  violations.offer(failure.toString());
                }
                pendingCount.decrementAndGet();
              });
    }

    private void recordId(IdRange range, long[] earlierIds) {
      long[] id = new long[1];
      range.drainTo(id, 0);
      int serverNumber = Ids.getServerNumber(id[0]);
      if (id[0] <= earlierIds[serverNumber]) {
        violations.offer("ID " + id[0] + " was issued after " + earlierIds[serverNumber]);
      }
      highestIds.accumulateAndGet(serverNumber, id[0], Math::max);
      if (receivedIds.isEmpty() || !receivedIds.getLast().hasRemaining()) {
        receivedIds.add(ByteBuffer.allocateDirect(1 << 16).asLongBuffer());
      }
      receivedIds.getLast().put(id[0]);
    }
  }
}

package io.kiloshard.id;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowIdBufferTest {
  private record Request(int count, CompletableFuture<IdRange> reply) {}

  private final Queue<Request> requests = new ArrayDeque<>();
  private long nowNanos;
  private long nextPosition;
  private final RowIdBuffer buffer =
      new RowIdBuffer((_, count) -> queueRequest(count), () -> nowNanos);

  @Test
  void prefetchesSoThatSteadyCallersNeverWait() {
    buffer.reserveIds(1);
    int requestCount = 0;
    for (int call = 0; call < 100_000; call++, nowNanos += 10_000) {
      requestCount += completeRequests();
      assertThat(buffer.reserveIds(1)).isDone();
    }
    assertThat(requestCount).isLessThan(30);
  }

  @Test
  void fillsReservationLargerThanOneRequest() {
    var reservation = buffer.reserveIds(100_000);
    completeRequests();
    long[] ids = reservation.resultNow();
    assertThat(ids).isSorted();
    assertThat(
            LongStream.of(ids)
                .filter(id -> id % 1024 == 0 && Ids.getServerNumber(id) == 5)
                .distinct()
                .count())
        .isEqualTo(100_000);
  }

  @Test
  void discardsExpiredRanges() {
    buffer.reserveIds(1);
    completeRequests();
    long firstUnissuedId = Ids.encodeId(5, nextPosition);
    nowNanos += RowIdBuffer.EXPIRY_NANOS + 1;
    var reservation = buffer.reserveIds(1);
    completeRequests();
    assertThat(reservation.resultNow()).containsExactly(firstUnissuedId);
  }

  @Test
  void failsWaitingCallersAndRecovers() {
    var failed = buffer.reserveIds(3);
    requests.remove().reply().completeExceptionally(new IllegalStateException("unavailable"));
    var next = buffer.reserveIds(2);
    completeRequests();
    assertThat(failed).isCompletedExceptionally();
    assertThat(next.resultNow()).hasSize(2);
  }

  private CompletableFuture<IdRange> queueRequest(int count) {
    var request = new Request(count, new CompletableFuture<>());
    requests.add(request);
    return request.reply();
  }

  private int completeRequests() {
    int requestCount = 0;
    for (; !requests.isEmpty(); requestCount++) {
      Request request = requests.remove();
      var range = new IdRange(5, Ids.Kind.ROW, nextPosition, request.count());
      nextPosition += request.count() * 1024L;
      request.reply().complete(range);
    }
    return requestCount;
  }
}

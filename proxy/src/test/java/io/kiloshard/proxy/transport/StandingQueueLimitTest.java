package io.kiloshard.proxy.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StandingQueueLimitTest {
  private record Request(StandingQueueLimit.Window window, long sendMillis) {}

  private final StandingQueueLimit limit = new StandingQueueLimit(0);
  private final Queue<Request> queue = new ArrayDeque<>();
  private long nowMillis;
  private long lastLatencyMillis;
  private int rejectedCount;
  private int completedCount;
  private boolean isRead = true;

  @Test
  void overloadKeepsTheQueueShortAndTheAgentBusy() {
    runLoad(10_000, 2, 1);
    completedCount = 0;
    runLoad(5_000, 2, 1);
    assertThat(lastLatencyMillis).isLessThan(300);
    assertThat(completedCount).isEqualTo(5_000);

    runLoad(5_000, 2, 4);
    rejectedCount = 0;
    runLoad(300, 2, 0);
    assertThat(rejectedCount).isZero();
  }

  @Test
  void pausesOnlyQueue() {
    for (int pauseMillis : new int[] {200, 200, 200, 600, 600, 600, 2_500}) {
      runLoad(pauseMillis, 1, 0);
      runLoad(pauseMillis, 1, 4);
    }
    assertThat(rejectedCount).isZero();
  }

  @Test
  void aFewLargeStatementsAreNoQueue() {
    for (int round = 0; round < 10; round++) {
      runLoad(16, 1, 0);
      runLoad(900, 0, 0);
      runLoad(16, 0, 1);
    }
    assertThat(rejectedCount).isZero();
  }

  @Test
  void writesThatWaitForARowAreNoQueue() {
    isRead = false;
    runLoad(800, 1, 0);
    runLoad(10_000, 1, 1);
    assertThat(lastLatencyMillis).isEqualTo(800);
    assertThat(rejectedCount).isZero();
  }

  /** The two rates are those of arrivals and completions in each millisecond. */
  private void runLoad(int durationMillis, int arrivalRate, int capacity) {
    for (int millis = 0; millis < durationMillis; millis++) {
      nowMillis++;
      for (int count = 0; count < arrivalRate; count++) {
        if (limit.permitsRequest(TimeUnit.MILLISECONDS.toNanos(nowMillis))) {
          queue.add(new Request(limit.recordRequest(), nowMillis));
        } else {
          rejectedCount++;
        }
      }
      for (int count = 0; count < capacity && !queue.isEmpty(); count++) {
        Request request = queue.remove();
        lastLatencyMillis = nowMillis - request.sendMillis();
        limit.recordReply(
            request.window(), true, isRead, TimeUnit.MILLISECONDS.toNanos(lastLatencyMillis));
        completedCount++;
      }
    }
  }
}

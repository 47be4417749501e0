package io.kiloshard.id;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RequestCoalescerTest {
  private record Request(int count, CompletableFuture<IdRange> reply) {}

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Request> requests = new ArrayDeque<>();
  private final RequestCoalescer coalescer =
      new RequestCoalescer(
          tasks::add,
          (_, count) -> {
            var request = new Request(count, new CompletableFuture<>());
            requests.add(request);
            return request.reply();
          },
          Ids.Kind.PLAIN);

  @Test
  void callsDuringARequestShareTheNextOne() {
    CompletableFuture<long[]> first = fetchId();
    CompletableFuture<long[]> second = fetchId();
    CompletableFuture<long[]> third = fetchId();
    assertThat(requests).extracting(Request::count).containsExactly(1);

    sendReply(1 << 20);
    assertThat(second).isNotDone();
    assertThat(requests).extracting(Request::count).containsExactly(2);

    sendReply(2 << 20);
    assertThat(second.join()[0]).isStrictlyBetween(first.join()[0], third.join()[0]);
  }

  @Test
  void waitingCallsShareTheTimeoutOfTheRequestInFlight() {
    CompletableFuture<long[]> first = fetchId();
    CompletableFuture<long[]> second = fetchId();
    requests.remove().reply().completeExceptionally(new IllegalStateException("timeout"));
    assertThat(first).isCompletedExceptionally();
    assertThat(second).isCompletedExceptionally();

    CompletableFuture<long[]> third = fetchId();
    sendReply(1 << 20);
    assertThat(third).isCompleted();
  }

  private CompletableFuture<long[]> fetchId() {
    CompletableFuture<long[]> result = coalescer.fetchIds(1);
    runTasks();
    return result;
  }

  private void sendReply(long position) {
    Request request = requests.remove();
    request.reply().complete(new IdRange(0, Ids.Kind.PLAIN, position, request.count()));
    runTasks();
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}

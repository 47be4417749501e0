package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConcurrentPlanningsTest {
  private final ConcurrentPlannings plannings = new ConcurrentPlannings();
  private final CompletableFuture<String> planning = new CompletableFuture<>();

  @Test
  void laterSessionsRetryInsteadOfPlanning() {
    List<CompletableFuture<String>> results = startSessions("key", 100);
    List<CompletableFuture<String>> otherResults = startSessions("other key", 1);
    planning.complete("planned");

    assertThat(results.stream().map(CompletableFuture::join))
        .filteredOn("planned"::equals)
        .hasSize(ConcurrentPlannings.MAX_PLANNER_COUNT);
    assertThat(otherResults.getFirst()).isCompletedWithValue("planned");
    assertThat(startSessions("key", 1).getFirst()).isCompletedWithValue("planned");
  }

  @Test
  void waitingSessionDoesNotGetAnotherSessionsError() {
    List<CompletableFuture<String>> results = startSessions("key", 10);
    planning.completeExceptionally(new IllegalStateException());

    assertThat(results.getFirst()).isCompletedExceptionally();
    assertThat(results.getLast().join()).isEqualTo("retried");
  }

  @Test
  void waitEndsWhileThePlannersAreBlocked() {
    assertThat(startSessions("key", 10).getLast())
        .succeedsWithin(Duration.ofSeconds(30))
        .isEqualTo("retried");
  }

  private List<CompletableFuture<String>> startSessions(String key, int sessionCount) {
    return Stream.generate(
            () ->
                plannings.planOrWait(
                    key, Runnable::run, () -> planning, () -> completedFuture("retried")))
        .limit(sessionCount)
        .toList();
  }
}

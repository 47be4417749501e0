package io.kiloshard.metadata;

import static io.kiloshard.core.testing.Polling.waitUntil;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The clients retry no operation, so Curator's recipes alone must recover from an outage. */
class SessionExpiryTest {
  @Test
  void restartedCandidateLeadsWithoutWaitingForItsOldSession(@TempDir Path directory)
      throws Exception {
    try (var ensemble = new TestEnsemble(directory, 1)) {
      ensemble.startMembers(0);
      try (MetadataStore oldStore = ensemble.connectStore();
          MetadataStore newStore = ensemble.connectStore();
          Election old = oldStore.joinElection("test", "node", new CountDownLatch(1)::await)) {
        waitUntil("the old process leads", old::isLeader);
        try (Election restarted =
            newStore.joinElection("test", "node", new CountDownLatch(1)::await)) {
          waitUntil("the new process leads", restarted::isLeader);
        }
      }
    }
  }

  @Test
  void electionAndWatchResumeAfterEachOutage(@TempDir Path directory) throws Exception {
    try (var ensemble = new TestEnsemble(directory, 1)) {
      ensemble.startMembers(0);
      try (MetadataStore first = ensemble.connectStore();
          MetadataStore second = ensemble.connectStore();
          Election firstElection =
              first.joinElection("test", "first", new CountDownLatch(1)::await);
          Election secondElection =
              second.joinElection("test", "second", new CountDownLatch(1)::await)) {
        var watchedValue = new AtomicInteger();
        first.createRecord("outage", 0);
        second.watchRecord("outage", Integer.class, watchedValue::set);
        // The second outage exceeds the session timeout.
        for (int outageMillis : List.of(100, 4500)) {
          ensemble.stopMembers(0);
          waitUntil(
              "no candidate leads", () -> !firstElection.isLeader() && !secondElection.isLeader());
          Thread.sleep(outageMillis);
          ensemble.startMembers(0);

          waitUntil(
              "one candidate leads", () -> firstElection.isLeader() != secondElection.isLeader());
          waitUntil(
              "a write succeeds",
              () -> first.updateRecord("outage", Integer.class, _ -> outageMillis) == outageMillis);
          waitUntil("the watch reports the write", () -> watchedValue.get() == outageMillis);
        }
      }
    }
  }
}

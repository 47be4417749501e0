package io.kiloshard.controller.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.health.ListingPlacement;
import io.kiloshard.core.health.MachineReport.Sample;
import io.kiloshard.core.health.SlowMachines;
import io.kiloshard.core.health.SlowMachines.Reason;
import io.kiloshard.core.health.Slowness;
import io.kiloshard.core.json.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowMachineDetectorTest {
  private static final long ROUND_MILLIS = 500;

  private SlowMachineDetector detector = new SlowMachineDetector(0, Map.of());
  private long nowMillis;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # case                       | kind    | delay | usage | peer delay | peer usage | shared | slow
          stolen CPU time              | PAUSED  | 0.8   | 0.05  | 0.02       | 0          | false  | true
          stopped half of the time     | PAUSED  | 0.45  | 0.05  | 0.02       | 0          | false  | true
          little steal                 | PAUSED  | 0.2   | 0.05  | 0.01       | 0          | false  | false
          steal everywhere             | PAUSED  | 0.6   | 0.05  | 0.3        | 0.1        | false  | false
          hot shard at its CPU quota   | PAUSED  | 0.6   | 0.95  | 0.02       | 0          | false  | false
          foreign process on the CPUs  | CPU     | 0.6   | 0.1   | 0.02       | 0          | false  | true
          hot shard                    | CPU     | 0.6   | 0.9   | 0.02       | 0          | false  | false
          overloaded cluster           | CPU     | 0.6   | 0.9   | 0.4        | 0.95       | false  | false
          one loaded host              | CPU     | 0.9   | 0.1   | 0.02       | 0          | true   | false
          failing disk                 | DISK    | 80    | 20    | 2          | 60         | false  | true
          failing disk without load    | DISK    | 80    | 1     | 2          | 0          | false  | true
          hot shard at its disk's limit| DISK    | 80    | 70    | 2          | 60         | false  | false
          one loaded disk              | DISK    | 80    | 1     | 2          | 1          | true   | false
          slower but adequate disk     | DISK    | 10    | 20    | 0.2        | 60         | false  | false
          bad link                     | NETWORK | 50    | 10    | 0.1        | 30         | false  | true
          hot shard at its link's limit| NETWORK | 50    | 120   | 0.1        | 30         | false  | false
          controller's own bad link    | NETWORK | 50    | 10    | 45         | 30         | false  | false
          """)
  void comparesAMachineWithItsPeers(
      String name,
      Slowness slowness,
      double delay,
      double usage,
      double peerDelay,
      double peerUsage,
      boolean isShared,
      boolean isSlow) {
    runRounds(1, slowness, new Sample(0, 0, "a"), new Sample(0, 0, "b"));

    runRounds(
        20,
        slowness,
        new Sample(delay, usage, "a"),
        new Sample(peerDelay, peerUsage, isShared ? "a" : "b"));

    assertThat(detector.getSlowAgents())
        .as(name)
        .isEqualTo(isSlow ? Map.of("subject", new Reason(slowness, delay, peerDelay)) : Map.of());
  }

  @Test
  void ignoresAMachineThatHasAlwaysBeenDistant() {
    runRounds(20, Slowness.NETWORK, new Sample(70, 0, "a"), new Sample(0.1, 0, "b"));

    assertThat(detector.getSlowAgents()).isEmpty();
  }

  @Test
  void ignoresRepeatedSinglePausesButDoesNotOfferTheMachineAsATarget() {
    for (int pauseCount = 0; pauseCount < 10; pauseCount++) {
      runPausedRounds(2, 0.9);
      assertThat(detector.findHealthyAgents(nowMillis)).containsOnly("peer-0", "peer-1");
      runPausedRounds(2, 0);
      assertThat(detector.getSlowAgents()).isEmpty();
    }
    runPausedRounds(8, 0);
    assertThat(detector.findHealthyAgents(nowMillis)).contains("subject");
  }

  @Test
  void ignoresOneLongPauseButNotReportsThatStayLate() {
    runPausedRounds(8, 0);
    nowMillis += 60_000;
    runPausedRounds(2, 0.99);
    runPausedRounds(8, 0);
    assertThat(detector.getSlowAgents()).isEmpty();

    for (int reportCount = 0; reportCount < 3; reportCount++) {
      nowMillis += 1000;
      runPausedRounds(1, 0.9);
    }
    assertThat(detector.getSlowAgents()).containsOnlyKeys("subject");
  }

  @Test
  void doublesTheProbationAfterARelapse() {
    runPausedRounds(1, 0);
    for (int probationSeconds : new int[] {30, 60, 120, 120}) {
      runPausedRounds(6, 0.9);
      runPausedRounds(2 * probationSeconds - 1, 0);
      assertThat(detector.getSlowAgents()).containsOnlyKeys("subject");
      runPausedRounds(1, 0);
      assertThat(detector.getSlowAgents()).isEmpty();
    }
  }

  @Test
  void updatesTheReasonOnlyOnceItIsMuchWorse() {
    runPausedRounds(10, 0.5);
    runPausedRounds(10, 0.55);
    assertThat(detector.getSlowAgents()).containsValue(new Reason(Slowness.PAUSED, 0.5, 0));
    runPausedRounds(1, 0.9);
    assertThat(detector.getSlowAgents()).containsValue(new Reason(Slowness.PAUSED, 0.9, 0));
  }

  @Test
  void continuesFromThePreviousLeadersVerdicts() {
    detector = new SlowMachineDetector(0, Map.of("subject", new Reason(Slowness.DISK, 80, 1)));

    runPausedRounds(10, 0);
    assertThat(detector.getSlowAgents()).containsOnlyKeys("subject");
    detector.retainAgents(Set.of("peer-0", "peer-1"));
    assertThat(detector.getSlowAgents()).isEmpty();
  }

  @Test
  void onlyALastingBacklogOnASlowMachineHandsOverItsListings() {
    runPausedRounds(2, 0);
    recordBacklogs(true, true, true, false);
    runPausedRounds(20, 0.5);
    recordBacklogs(true, true, false, true, true);
    assertThat(isHandingOver()).isFalse();

    recordBacklogs(true, false);
    runPausedRounds(20, 0.7);
    assertThat(isHandingOver()).isTrue();

    runPausedRounds(80, 0);
    runPausedRounds(20, 0.5);
    assertThat(detector.getSlowAgents()).containsOnlyKeys("subject");
    assertThat(isHandingOver()).isFalse();
  }

  @Test
  void silentMachineIsNeitherSlowNorHealthyNorAPeer() {
    runPausedRounds(1, 0);
    nowMillis += 5000;
    for (int round = 0; round < 20; round++, nowMillis += ROUND_MILLIS) {
      detector.addReports(
          nowMillis, Map.of("subject", Map.of(Slowness.PAUSED, new Sample(0.9, 0, "a"))));
    }

    assertThat(detector.getSlowAgents()).isEmpty();
    assertThat(detector.findHealthyAgents(nowMillis)).containsOnly("subject");
  }

  private void recordBacklogs(boolean... backlogs) {
    for (boolean isBacklogged : backlogs) {
      detector.recordBacklog("subject", isBacklogged);
    }
  }

  /** Decides as a proxy does, from the stored record. */
  private boolean isHandingOver() {
    byte[] stored = Json.encode(new SlowMachines(detector.getSlowAgents()));
    return ListingPlacement.isHandingOver(Json.decode(stored, SlowMachines.class), "subject");
  }

  private void runPausedRounds(int roundCount, double pausedShare) {
    runRounds(roundCount, Slowness.PAUSED, new Sample(pausedShare, 0, "a"), new Sample(0, 0, "b"));
  }

  private void runRounds(int roundCount, Slowness slowness, Sample subject, Sample peer) {
    Map<String, Map<Slowness, Sample>> reports = new HashMap<>();
    reports.put("subject", Map.of(slowness, subject));
    reports.put("peer-0", Map.of(slowness, peer));
    reports.put("peer-1", Map.of(slowness, peer));
    for (int round = 0; round < roundCount; round++) {
      nowMillis += ROUND_MILLIS;
      detector.addReports(nowMillis, reports);
    }
  }
}

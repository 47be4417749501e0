package io.kiloshard.controller.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BackupScheduleTest {
  private static final BackupSchedule SCHEDULE = BackupSchedule.DEFAULT.withValues(64_000L, 1000L);

  @Test
  void shardsTakeTheirBaseBackupsAtDifferentTimesOfEachInterval() {
    var dueMillis =
        IntStream.range(0, 64)
            .mapToObj(id -> SCHEDULE.computeBaseMillis(id, 5, 200_000))
            .sorted()
            .toList();

    assertThat(dueMillis).allMatch(millis -> millis > 200_000 - 64_000 && millis <= 200_000);
    assertThat(IntStream.range(1, 64))
        .allMatch(index -> dueMillis.get(index) - dueMillis.get(index - 1) > 400);
    assertThat(BackupSchedule.MANUAL.computeBaseMillis(3, 5, 200_000)).isEqualTo(5);
  }

  @Test
  void clockThatJumpsAheadDeletesNoHistory() {
    var points =
        new TreeSet<>(LongStream.rangeClosed(1, 30).map(index -> index * 100).boxed().toList());
    assertThat(SCHEDULE.findOldestRetainedPoint(points, 100)).contains(2000L);

    points.add(1_000_000L);

    assertThat(SCHEDULE.findOldestRetainedPoint(points, 100)).contains(2100L);
    assertThat(BackupSchedule.MANUAL.findOldestRetainedPoint(points, 100)).isEmpty();
  }
}

package io.kiloshard.core.clock;

import static io.kiloshard.core.clock.SimulatedHosts.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredTimeTest {
  private static final long WALL_MILLIS = 1_800_000_000_000L;

  @TempDir Path directory;
  private long counter;

  @Test
  void aLoneSourceContinuesAboveItsPredecessorAfterTheWallClockHasSteppedBack() throws IOException {
    long lastTime = runSource(WALL_MILLIS, 100);

    assertThat(runSource(WALL_MILLIS - 3_600_000, 4)).isGreaterThan(lastTime);
  }

  /** Returns the source's time after {@code seconds}. */
  private long runSource(long wallMillis, int seconds) throws IOException {
    var stored = new StoredTime(directory);
    var source = new TimeSource(() -> counter, () -> wallMillis, stored.getInitialCeiling());
    for (int second = 0; second < seconds; second++) {
      counter += SECOND;
      stored.coverTime(source.getFloor());
    }
    return source.readTime();
  }
}

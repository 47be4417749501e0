package io.kiloshard.tests.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kiloshard.core.concurrent.PeriodicTask;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Enforces the time bounds of docs/guarantees.md. They assume that CPU and disk respond promptly,
 * so a test that misses a bound on an overloaded host runs its other checks and is then reported as
 * skipped.
 */
public final class TimeBounds implements BeforeEachCallback, AfterEachCallback {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(20);
  private static final Duration MAX_PROBE_GAP = Duration.ofMillis(100);

  private final List<String> missedBounds = new CopyOnWriteArrayList<>();
  private Path file;
  private Thread prober;
  private volatile long lastProbeNanos;
  private volatile boolean hostOverloaded;

  @Override
  public void beforeEach(ExtensionContext context) throws IOException {
    file = Files.createTempFile("kiloshard-probe", null);
    lastProbeNanos = System.nanoTime();
    prober = new PeriodicTask(PROBE_INTERVAL, this::probeHost).startThread("host-probe");
  }

  @Override
  public void afterEach(ExtensionContext context) throws IOException, InterruptedException {
    prober.interrupt();
    prober.join();
    Files.delete(file);
    assumeTrue(missedBounds.isEmpty(), "the host was overloaded, and missed " + missedBounds);
  }

  public void checkBound(String description, long elapsedNanos, Duration bound) {
    recordOverload();
    Duration elapsed = Duration.ofNanos(elapsedNanos);
    String measurement =
        "%s: %d ms of at most %d".formatted(description, elapsed.toMillis(), bound.toMillis());
    System.out.println(measurement);
    if (hostOverloaded && elapsed.compareTo(bound) > 0) {
      missedBounds.add(measurement);
    } else {
      assertThat(elapsed).as(description).isLessThanOrEqualTo(bound);
    }
  }

  private void probeHost() throws IOException {
    Files.write(file, new byte[1], StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
    recordOverload();
    lastProbeNanos = System.nanoTime();
  }

  private void recordOverload() {
    var system = ManagementFactory.getOperatingSystemMXBean();
    if (System.nanoTime() - lastProbeNanos > MAX_PROBE_GAP.toNanos()
        || system.getSystemLoadAverage() > system.getAvailableProcessors()) {
      hostOverloaded = true;
    }
  }
}

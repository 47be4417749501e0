package io.kiloshard.core.clock;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kiloshard.core.config.ClusterConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Gives one node of a test cluster a counter of its own, since the processes of one host otherwise
 * share a perfect clock. The node and the test map the same file. A node that starts without that
 * file has no fault.
 */
public final class ClockFaults {
  private static final VarHandle FIELD = JAVA_LONG.varHandle();
  private static final long OFFSET_NANOS = 0;
  private static final long DRIFT_PPM = 8;
  private static final long SAMPLE_DELAY_NANOS = 16;
  private static final long FILE_BYTES = 24;

  private final MemorySegment fields;

  private ClockFaults(Path file) {
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      fields = channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES, Arena.ofAuto());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot map " + file, e);
    }
  }

  /** Opens the faults of {@code nodeName}. They apply from its first start after this call. */
  public static ClockFaults open(ClusterConfig config, String nodeName) {
    return new ClockFaults(getFile(config, nodeName));
  }

  public static @Nullable ClockFaults find(ClusterConfig config, String nodeName) {
    Path file = getFile(config, nodeName);
    return Files.exists(file) ? new ClockFaults(file) : null;
  }

  /** Must be called while the node is down, because the counter also jumps. */
  public void setDriftPpm(long partsPerMillion) {
    FIELD.setVolatile(fields, DRIFT_PPM, partsPerMillion);
  }

  /** Sets the counter back by {@code duration}, for which the node must have been stopped. */
  public void freezeCounter(Duration duration) {
    FIELD.getAndAdd(fields, OFFSET_NANOS, -duration.toNanos());
  }

  /** Delays the node's requests to the time sources, which raises its upper bound that much. */
  public void setSampleDelay(Duration delay) {
    FIELD.setVolatile(fields, SAMPLE_DELAY_NANOS, delay.toNanos());
  }

  long getSampleDelayNanos() {
    return (long) FIELD.getVolatile(fields, SAMPLE_DELAY_NANOS);
  }

  long readCounter() {
    long rawNanos = RawCounter.readNanos();
    return rawNanos
        + (long) (rawNanos * 1e-6 * (long) FIELD.getVolatile(fields, DRIFT_PPM))
        + (long) FIELD.getVolatile(fields, OFFSET_NANOS);
  }

  private static Path getFile(ClusterConfig config, String nodeName) {
    return config.getNodeDirectory(nodeName).resolveSibling(nodeName + ".clock-faults");
  }
}

package io.kiloshard.core.cpu;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * From Linux 6.12 on, a woken thread preempts one with a longer time slice. It gets no larger share
 * of the CPU time, so this needs no privilege. See journal/commit-record-latency.md.
 */
public final class TimeSlice {
  static final long SHORT_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  /** The numbers of sched_setattr, which the C library wraps only from version 2.41 on. */
  private static final Map<String, Long> SET_NUMBERS_BY_PLATFORM =
      Map.of("Linux amd64", 314L, "Linux aarch64", 274L);

  // The layout of struct sched_attr.
  private static final long ATTRIBUTE_BYTES = 48;
  private static final long POLICY_OFFSET = 4;
  private static final long RUNTIME_OFFSET = 24;

  private static final int SCHED_OTHER = 0;

  private TimeSlice() {}

  /** Does nothing on another platform or under another policy, or if Linux refuses. */
  public static void shortenForCurrentThread() {
    Long setNumber =
        SET_NUMBERS_BY_PLATFORM.get(
            System.getProperty("os.name") + " " + System.getProperty("os.arch"));
    if (setNumber == null) {
      return;
    }
    long getNumber = setNumber + 1;
    MethodHandle syscall =
        LibC.findFunction("syscall", JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
      if ((int) syscall.invokeExact(getNumber, 0L, attributes, ATTRIBUTE_BYTES, 0L) == 0
          && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, SHORT_NANOS);
        syscall.invoke((long) setNumber, 0L, attributes, 0L, 0L);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot set the time slice of the current thread", e);
    }
  }
}

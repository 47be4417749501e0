package io.kiloshard.core.clock;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Linux's CLOCK_MONOTONIC_RAW. Unlike {@link System#nanoTime}, no time daemon changes its rate:
 * chrony slews that clock by up to 8%.
 */
final class RawCounter {
  private static final int CLOCK_MONOTONIC_RAW = 4;
  private static final MethodHandle CLOCK_GETTIME = findClockFunction();

  private RawCounter() {}

  static long readNanos() {
    long[] timespec = new long[2];
    int result;
    try {
      result =
          (int) CLOCK_GETTIME.invokeExact(CLOCK_MONOTONIC_RAW, MemorySegment.ofArray(timespec));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call clock_gettime", e);
    }
    if (result != 0) {
      throw new IllegalStateException("the kernel has no CLOCK_MONOTONIC_RAW");
    }
    return timespec[0] * 1_000_000_000 + timespec[1];
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findClockFunction() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("clock_gettime"),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
        Linker.Option.critical(true));
  }
}

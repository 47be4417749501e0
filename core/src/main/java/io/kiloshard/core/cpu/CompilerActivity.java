package io.kiloshard.core.cpu;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;

/** Tells whether the JIT compilers are still busy with this process's code. Not thread-safe. */
public final class CompilerActivity {
  /** Longer than one compilation, whose time is counted only at its end. */
  private static final long SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int MIN_BUSY_PERCENT = 25;

  private long sampleStartNanos = System.nanoTime();
  private long sampleStartCompilationNanos = readCompilationNanos();
  private boolean isBusy;

  /** The result describes the time between two earlier calls that were at least 2 s apart. */
  public boolean isBusy(long nowNanos) {
    long elapsedNanos = nowNanos - sampleStartNanos;
    if (elapsedNanos >= SAMPLE_NANOS) {
      long compilationNanos = readCompilationNanos();
      isBusy =
          compilationNanos - sampleStartCompilationNanos >= elapsedNanos / 100 * MIN_BUSY_PERCENT;
      sampleStartNanos = nowNanos;
      sampleStartCompilationNanos = compilationNanos;
    }
    return isBusy;
  }

  private static long readCompilationNanos() {
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    return compiler == null ? 0 : TimeUnit.MILLISECONDS.toNanos(compiler.getTotalCompilationTime());
  }
}

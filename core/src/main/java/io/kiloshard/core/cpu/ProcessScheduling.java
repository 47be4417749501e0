package io.kiloshard.core.cpu;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.TimeUnit;

/** The CPU time and the Linux scheduling policy of another single-threaded process. */
public final class ProcessScheduling {
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_IDLE = 5;
  private static final MethodHandle SET_SCHEDULER =
      LibC.findFunction("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);
  private static final MethodHandle GET_CLOCK_ID =
      LibC.findFunction("clock_getcpuclockid", JAVA_INT, ADDRESS);
  private static final MethodHandle GET_TIME =
      LibC.findFunction("clock_gettime", JAVA_INT, ADDRESS);

  private ProcessScheduling() {}

  /** Returns 0 if the process has ended. */
  public static long readCpuNanos(int pid) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment clockId = arena.allocate(JAVA_INT);
      MemorySegment time = arena.allocate(JAVA_LONG, 2);
      return (int) GET_CLOCK_ID.invokeExact(pid, clockId) == 0
              && (int) GET_TIME.invokeExact(clockId.get(JAVA_INT, 0), time) == 0
          ? TimeUnit.SECONDS.toNanos(time.getAtIndex(JAVA_LONG, 0)) + time.getAtIndex(JAVA_LONG, 1)
          : 0;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot read the CPU time of process " + pid, e);
    }
  }

  /**
   * Selects the policy under which a process gets almost only idle CPU time, or the normal one.
   * Returns false if Linux refuses: leaving the idle policy needs CAP_SYS_NICE, or an RLIMIT_NICE
   * of the process that covers its nice value.
   */
  public static boolean setIdlePolicy(int pid, boolean isIdle) {
    try (Arena arena = Arena.ofConfined()) {
      int policy = isIdle ? SCHED_IDLE : SCHED_OTHER;
      return (int) SET_SCHEDULER.invokeExact(pid, policy, arena.allocate(JAVA_INT)) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot set the scheduling policy of process " + pid, e);
    }
  }

  /**
   * Gives the autogroup of a session leader the lowest weight, or the normal one. Autogroups share
   * the CPUs by weight, whatever the policies of their processes. Returns false if Linux refuses:
   * without CAP_SYS_ADMIN, it accepts one change in 100 ms on the whole host.
   */
  public static boolean setIdleAutogroup(int pid, boolean isIdle) {
    try (var file =
        FileChannel.open(Path.of("/proc/" + pid + "/autogroup"), StandardOpenOption.WRITE)) {
      // The rate limit's EAGAIN appears as a write of no bytes.
      return file.write(US_ASCII.encode(isIdle ? "19" : "0")) > 0;
    } catch (NoSuchFileException hasNoAutogroup) {
      return true;
    } catch (IOException refused) {
      return false;
    }
  }
}

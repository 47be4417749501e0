package io.kiloshard.core.cpu;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.TimeUnit;

/** The CPU time and the Linux scheduling policy of another single-threaded process. */
public final class ProcessScheduling {
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_IDLE = 5;
  private static final int CAP_SYS_ADMIN = 21;
  private static final int CAP_SYS_NICE = 23;

  /** The RLIMIT_NICE that covers a nice value of 0. */
  private static final int MIN_NICE_LIMIT = 20;

  private static final long CAPABILITIES =
      Long.parseUnsignedLong(readField("/proc/self/status", "CapEff:"), 16);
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
   * Returns false if Linux refuses, or if the process could not leave the idle policy, in which a
   * saturated host would starve it.
   */
  public static boolean setIdlePolicy(int pid, boolean isIdle) {
    if (isIdle && !canLeaveIdlePolicy(pid)) {
      return false;
    }
    try (Arena arena = Arena.ofConfined()) {
      int policy = isIdle ? SCHED_IDLE : SCHED_OTHER;
      return (int) SET_SCHEDULER.invokeExact(pid, policy, arena.allocate(JAVA_INT)) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot set the scheduling policy of process " + pid, e);
    }
  }

  /**
   * Gives the autogroup of a session leader the lowest weight, or the normal one. Autogroups share
   * the CPUs by weight, whatever the policies of their processes. Returns false if Linux refuses,
   * or might refuse to restore the weight.
   */
  public static boolean setIdleAutogroup(int pid, boolean isIdle) {
    if (isIdle && !canRestoreAutogroups()) {
      return false;
    }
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

  /** That needs CAP_SYS_NICE, or an RLIMIT_NICE of the process that covers its nice value. */
  public static boolean canLeaveIdlePolicy(int pid) {
    if (hasCapability(CAP_SYS_NICE)) {
      return true;
    }
    String limit = readField("/proc/" + pid + "/limits", "Max nice priority");
    return limit.equals("unlimited") || Long.parseLong(limit) >= MIN_NICE_LIMIT;
  }

  /** Without CAP_SYS_ADMIN, Linux accepts one change in 100 ms on the whole host. */
  public static boolean canRestoreAutogroups() {
    return hasCapability(CAP_SYS_ADMIN);
  }

  private static boolean hasCapability(int number) {
    return (CAPABILITIES >>> number & 1) != 0;
  }

  /** Returns the first value after {@code label}, or "0" if the file or that line is absent. */
  private static String readField(String path, String label) {
    try {
      return Files.readAllLines(Path.of(path), ISO_8859_1).stream()
          .filter(line -> line.startsWith(label))
          .map(line -> line.substring(label.length()).strip().split("\\s+", 2)[0])
          .findFirst()
          .orElse("0");
    } catch (IOException absent) {
      return "0";
    }
  }
}

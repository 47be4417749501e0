package io.kiloshard.core.cpu;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.BitSet;

/** The CPUs on which Linux lets a thread run. A thread ID of 0 means the calling thread. */
public final class CpuAffinity {
  private static final int MASK_WORD_COUNT = 16;
  private static final MethodHandle GET_AFFINITY = findFunction("sched_getaffinity");
  private static final MethodHandle SET_AFFINITY = findFunction("sched_setaffinity");

  private CpuAffinity() {}

  /** Returns the empty set if the thread has ended. */
  public static BitSet getCpus(int threadId) {
    return callFunction(GET_AFFINITY, threadId, new BitSet());
  }

  /** Does nothing if the thread has ended or belongs to another user, or {@code cpus} is empty. */
  public static void setCpus(int threadId, BitSet cpus) {
    callFunction(SET_AFFINITY, threadId, cpus);
  }

  /** Returns the CPUs of this process's main thread, which is never pinned. */
  public static BitSet getProcessCpus() {
    return getCpus((int) ProcessHandle.current().pid());
  }

  private static BitSet callFunction(MethodHandle function, int threadId, BitSet cpus) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask =
          arena.allocateFrom(JAVA_LONG, Arrays.copyOf(cpus.toLongArray(), MASK_WORD_COUNT));
      function.invoke(threadId, mask.byteSize(), mask);
      return BitSet.valueOf(mask.toArray(JAVA_LONG));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot access the affinity of thread " + threadId, e);
    }
  }

  private static MethodHandle findFunction(String name) {
    return LibC.findFunction(name, JAVA_INT, JAVA_LONG, ADDRESS);
  }
}

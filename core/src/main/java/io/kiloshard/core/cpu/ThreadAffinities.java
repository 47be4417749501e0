package io.kiloshard.core.cpu;

import io.kiloshard.core.concurrent.PeriodicTask;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sets the CPUs of this process's threads. While any thread is pinned, all others except the main
 * thread run on the {@link BackgroundCpus}. The assignment repeats, because a new thread inherits
 * its creator's CPUs and the claims of other processes change.
 */
final class ThreadAffinities {
  private static final Duration ASSIGNMENT_INTERVAL = Duration.ofMillis(500);

  private final Map<Integer, BitSet> cpusByPinnedThread = new HashMap<>();

  /** It works while the pinned threads are stopped, so it gets their CPUs. */
  private final int vmThreadId =
      listThreadIds().filter(ThreadAffinities::isVmThread).findAny().orElse(0);

  private boolean needsAssignment;

  private static final class ProcessInstance {
    static final ThreadAffinities INSTANCE = new ThreadAffinities();

    static {
      Thread.ofPlatform()
          .name("thread-affinity")
          .daemon()
          .start(new PeriodicTask(ASSIGNMENT_INTERVAL, INSTANCE::assignUnpinnedThreads));
    }
  }

  /** Returns the instance that all event loops share. The first call starts its thread. */
  static ThreadAffinities getInstance() {
    return ProcessInstance.INSTANCE;
  }

  synchronized void pinCurrentThread(BitSet cpus) {
    cpusByPinnedThread.put(findCurrentThreadId(), cpus);
    needsAssignment = true;
    CpuAffinity.setCpus(0, cpus);
  }

  synchronized void unpinCurrentThread() {
    cpusByPinnedThread.remove(findCurrentThreadId());
    CpuAffinity.setCpus(0, CpuAffinity.getProcessCpus());
  }

  void assignUnpinnedThreads() {
    var pinnedCpus = new BitSet();
    synchronized (this) {
      if (!needsAssignment) {
        return;
      }
      cpusByPinnedThread.values().forEach(pinnedCpus::or);
      needsAssignment = !pinnedCpus.isEmpty();
    }
    BitSet otherCpus =
        pinnedCpus.isEmpty() ? CpuAffinity.getProcessCpus() : BackgroundCpus.findCpus();
    for (int threadId : listThreadIds().toArray()) {
      BitSet cpus = threadId == vmThreadId && !pinnedCpus.isEmpty() ? pinnedCpus : otherCpus;
      if (threadId != ProcessHandle.current().pid()
          && !CpuAffinity.getCpus(threadId).equals(cpus)) {
        assignUnlessPinned(threadId, cpus);
      }
    }
  }

  private static IntStream listThreadIds() {
    String[] names = new File("/proc/self/task").list();
    return Stream.of(Objects.requireNonNullElse(names, new String[0])).mapToInt(Integer::parseInt);
  }

  private static boolean isVmThread(int threadId) {
    try {
      return Files.readString(Path.of("/proc/self/task/" + threadId + "/comm"))
          .equals("VM Thread\n");
    } catch (IOException ended) {
      return false;
    }
  }

  private synchronized void assignUnlessPinned(int threadId, BitSet cpus) {
    if (!cpusByPinnedThread.containsKey(threadId)) {
      CpuAffinity.setCpus(threadId, cpus);
    }
  }

  private static int findCurrentThreadId() {
    try {
      Path threadDirectory = Files.readSymbolicLink(Path.of("/proc/thread-self"));
      return Integer.parseInt(threadDirectory.getFileName().toString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

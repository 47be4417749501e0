package io.kiloshard.core.cpu;

import io.kiloshard.core.concurrent.PeriodicTask;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;

/**
 * Sets the CPUs of this process's threads. While any thread is pinned, all others except the main
 * thread run on the {@link BackgroundCpus}. The assignment repeats, because a new thread inherits
 * its creator's CPUs and the claims of other processes change.
 */
final class ThreadAffinities {
  private static final Duration ASSIGNMENT_INTERVAL = Duration.ofMillis(500);

  private final Set<Integer> pinnedThreadIds = new HashSet<>();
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
    pinnedThreadIds.add(findCurrentThreadId());
    needsAssignment = true;
    CpuAffinity.setCpus(0, cpus);
  }

  synchronized void unpinCurrentThread() {
    pinnedThreadIds.remove(findCurrentThreadId());
    CpuAffinity.setCpus(0, CpuAffinity.getProcessCpus());
  }

  void assignUnpinnedThreads() {
    boolean hasPinnedThreads;
    synchronized (this) {
      if (!needsAssignment) {
        return;
      }
      hasPinnedThreads = !pinnedThreadIds.isEmpty();
      needsAssignment = hasPinnedThreads;
    }
    BitSet cpus = hasPinnedThreads ? BackgroundCpus.findCpus() : CpuAffinity.getProcessCpus();
    String[] threadIds = new File("/proc/self/task").list();
    for (String name : Objects.requireNonNullElse(threadIds, new String[0])) {
      int threadId = Integer.parseInt(name);
      if (threadId != ProcessHandle.current().pid()
          && !CpuAffinity.getCpus(threadId).equals(cpus)) {
        assignUnlessPinned(threadId, cpus);
      }
    }
  }

  private synchronized void assignUnlessPinned(int threadId, BitSet cpus) {
    if (!pinnedThreadIds.contains(threadId)) {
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

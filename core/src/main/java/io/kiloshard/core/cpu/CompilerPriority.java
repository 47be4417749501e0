package io.kiloshard.core.cpu;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Lets requests run before the optimizing compiler. On a small host, the compilers of cold
 * processes otherwise take the CPU time that a backlog needs. See journal/jit-options.md.
 */
public final class CompilerPriority {
  private static final Path THREADS = Path.of("/proc/self/task");
  private static final int PRIO_PROCESS = 0;
  private static final int NICE_INCREMENT = 8;

  private CompilerPriority() {}

  /** Does nothing on a host that has CPUs to spare for compilers, or outside Linux. */
  public static void lowerOnSmallHost() throws IOException {
    if (!Files.isDirectory(THREADS) || LoopPinner.isHostLarge()) {
      return;
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS)) {
      for (Path thread : threads) {
        if (isOptimizingCompiler(thread)) {
          raiseNiceValue(Integer.parseInt(thread.getFileName().toString()));
        }
      }
    }
  }

  private static boolean isOptimizingCompiler(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith("C2 Compiler");
    } catch (IOException threadHasEnded) {
      return false;
    }
  }

  private static void raiseNiceValue(int threadId) {
    MethodHandle getPriority = LibC.findFunction("getpriority", JAVA_INT, JAVA_INT);
    MethodHandle setPriority = LibC.findFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);
    try {
      int niceValue = (int) getPriority.invokeExact(PRIO_PROCESS, threadId);
      setPriority.invoke(PRIO_PROCESS, threadId, niceValue + NICE_INCREMENT);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot change the nice value of thread " + threadId, e);
    }
  }
}

package io.kiloshard.agent.backend;

import io.kiloshard.core.cpu.CpuAffinity;
import io.kiloshard.core.cpu.LoopPinner;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a local backend off the CPU of the event loop that wakes it. See journal/cpu-affinity.md.
 */
final class BackendAffinity {
  private final BackendProcess process;
  private final int pid;

  /** Is looked up on first use, and empty unless the backend is a local process. */
  private @Nullable BitSet allowedCpus;

  private int excludedCpu;

  BackendAffinity(BackendProcess process, int pid) {
    this.process = process;
    this.pid = pid;
  }

  void excludeCpu(int cpu) {
    if (allowedCpus == null) {
      allowedCpus =
          process.findServerPid().map(BackendAffinity::findBackendCpus).orElseGet(BitSet::new);
    } else if (cpu == excludedCpu) {
      return;
    }
    excludedCpu = cpu;
    var cpus = (BitSet) allowedCpus.clone();
    if (cpu != LoopPinner.NO_CPU) {
      cpus.clear(cpu);
    }
    if (!cpus.isEmpty()) {
      CpuAffinity.setCpus(pid, cpus);
    }
  }

  /** The supervisor confines its child servers to the background CPUs, and keeps all itself. */
  private static BitSet findBackendCpus(int serverPid) {
    return CpuAffinity.getCpus(
        ProcessHandle.of(serverPid)
            .flatMap(ProcessHandle::parent)
            .filter(
                parent -> parent.info().command().equals(ProcessHandle.current().info().command()))
            .map(supervisor -> (int) supervisor.pid())
            .orElse(serverPid));
  }
}

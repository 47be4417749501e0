package io.kiloshard.core.cpu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import java.util.BitSet;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoopPinnerTest {
  @BeforeEach
  void requireLinux() {
    assumeTrue(Epoll.isAvailable());
  }

  @Test
  void pinsOnlyTheBusyThreadUntilItIsIdle() throws Exception {
    assumeTrue(CpuAffinity.getProcessCpus().cardinality() > 1);
    var affinities = new ThreadAffinities();
    var pinner = new LoopPinner(affinities);
    try (var childThread = Executors.newSingleThreadExecutor()) {
      pinner.recordSample(0.9, 0);
      assumeTrue(pinner.getCpu() != LoopPinner.NO_CPU, "other processes have claimed every CPU");
      assertThat(childThread.submit(() -> CpuAffinity.getCpus(0)).get().stream())
          .containsExactly(pinner.getCpu());

      affinities.assignUnpinnedThreads();

      assertThat(CpuAffinity.getCpus(0).stream()).containsExactly(pinner.getCpu());
      assertThat(childThread.submit(() -> CpuAffinity.getCpus(0)).get())
          .matches(cpus -> !cpus.get(pinner.getCpu()) || cpus.equals(CpuAffinity.getProcessCpus()));

      pinner.recordSample(0, 0);
      affinities.assignUnpinnedThreads();

      assertThat(childThread.submit(() -> CpuAffinity.getCpus(0)).get())
          .isEqualTo(CpuAffinity.getProcessCpus());
    } finally {
      pinner.recordSample(0, 0);
    }
    assertThat(CpuAffinity.getCpus(0)).isEqualTo(CpuAffinity.getProcessCpus());
  }

  @Test
  void cpuHasOneClaimAtATime() {
    var absentCpu = new BitSet();
    absentCpu.set(10_000 + (int) ProcessHandle.current().pid());
    for (int round = 0; round < 2; round++) {
      try (CpuClaim claim = CpuClaim.claimCpu(absentCpu)) {
        assertThat(claim.toCpus()).isEqualTo(absentCpu);
        assertThat(CpuClaim.claimCpu(absentCpu)).isNull();
        assertThat(CpuClaim.isClaimed(claim.cpu())).isTrue();
      }
      assertThat(CpuClaim.isClaimed(absentCpu.nextSetBit(0))).isFalse();
    }
  }
}

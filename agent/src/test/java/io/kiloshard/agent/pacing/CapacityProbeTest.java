package io.kiloshard.agent.pacing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kiloshard.agent.TestAgent;
import io.kiloshard.core.cpu.CpuAffinity;
import io.kiloshard.core.testing.Polling;
import io.netty.channel.epoll.Epoll;
import java.util.BitSet;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class CapacityProbeTest {
  @Test
  void cpuCountIgnoresTheAffinityOfTheActivatingThread() throws Exception {
    assumeTrue(Epoll.isAvailable());
    try (var agent = new TestAgent();
        var thread = Executors.newSingleThreadExecutor()) {
      int expectedCount =
          agent.getRuntime().getService(CapacityProbe.class).getCapacity().cpuCount();
      assumeTrue(expectedCount > 1);
      var singleCpu = new BitSet();
      singleCpu.set(CpuAffinity.getProcessCpus().nextSetBit(0));

      CapacityProbe probe =
          thread
              .submit(
                  () -> {
                    // In a container, the JVM caches its count for some milliseconds.
                    Polling.waitUntil(
                        "the JVM counts one CPU",
                        () -> {
                          CpuAffinity.setCpus(0, singleCpu);
                          return Runtime.getRuntime().availableProcessors() == 1;
                        });
                    return new CapacityProbe(agent.getRuntime());
                  })
              .get();

      assertThat(probe.getCapacity().cpuCount()).isEqualTo(expectedCount);
    }
  }
}

package io.kiloshard.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PostgresSizingTest {
  private static final HostResources HOST = new HostResources(12, 65_536);
  private static final long VOLUME_MEGABYTES = 1 << 20;

  @Test
  void dedicatedHostIsDividedAmongItsNodes() {
    assertThat(new PostgresSizing(HOST, VOLUME_MEGABYTES, 2, true).computeParameters())
        .containsEntry("shared_buffers", "8192MB")
        .containsEntry("maintenance_work_mem", "1024MB")
        .containsEntry("autovacuum_vacuum_cost_limit", "1200")
        .containsEntry("max_wal_size", "26214MB")
        .containsEntry("max_slot_wal_keep_size", "52428MB");
  }

  @Test
  void hostWithAProxyKeepsItsMemoryAndVolumeForOtherPrograms() {
    assertThat(new PostgresSizing(HOST, VOLUME_MEGABYTES, 2, false).computeParameters())
        .containsEntry("shared_buffers", "2048MB")
        .containsEntry("max_wal_size", "2048MB")
        .containsEntry("max_slot_wal_keep_size", "8192MB");
  }

  @Test
  void hundredsOfNodesShareAQuarterOfTheMemory() {
    assertThat(new PostgresSizing(HOST, VOLUME_MEGABYTES, 512, true).computeParameters())
        .containsEntry("shared_buffers", "32MB")
        .containsEntry("maintenance_work_mem", "64MB")
        .containsEntry("autovacuum_vacuum_cost_limit", "200")
        .containsEntry("max_wal_size", "102MB");
  }
}

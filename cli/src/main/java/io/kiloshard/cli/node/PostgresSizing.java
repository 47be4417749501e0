package io.kiloshard.cli.node;

import java.util.Map;

/**
 * Divides a host among its shard nodes.
 *
 * @param volumeMegabytes the size of the file system that holds the nodes
 * @param isDedicated false if the host also runs a proxy, as a local cluster's does. It then runs
 *     clients and other programs too, and its volume is not the shards' own
 */
record PostgresSizing(
    HostResources host, long volumeMegabytes, int nodeCount, boolean isDedicated) {
  /** The WAL that a replication slot may retain on the smallest host. */
  static final long MIN_SLOT_WAL_MEGABYTES = 8192;

  Map<String, String> computeParameters() {
    long memoryMegabytes = host.memoryMegabytes() / nodeCount;
    long diskMegabytes = isDedicated ? volumeMegabytes / nodeCount : 0;
    long minWalMegabytes = Math.clamp(16_384 / nodeCount, 64, 2048);
    return Map.of(
        "shared_buffers",
        Math.clamp(memoryMegabytes / 4, 16, isDedicated ? 32_768 : 2048) + "MB",
        // Each of three autovacuum workers can use this, and PostgreSQL 16 uses at most 1 GB.
        "maintenance_work_mem",
        Math.clamp(memoryMegabytes / 32, 64, 1024) + "MB",
        // The default of 200 dirties at most 40 MB a second.
        "autovacuum_vacuum_cost_limit",
        Integer.toString(
            isDedicated ? Math.clamp(200L * host.coreCount() / nodeCount, 200, 2000) : 200),
        "max_wal_size",
        Math.clamp(diskMegabytes / 20, minWalMegabytes, 32_768L) + "MB",
        // The slot of a stalled move, standby or archive must not fill the disk.
        "max_slot_wal_keep_size",
        Math.clamp(diskMegabytes / 10, MIN_SLOT_WAL_MEGABYTES, 262_144L) + "MB");
  }
}

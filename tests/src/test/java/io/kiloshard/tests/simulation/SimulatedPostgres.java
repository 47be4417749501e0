package io.kiloshard.tests.simulation;

import io.kiloshard.agent.durability.CommitCounter;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The server of one shard: what its backends share, and what outlasts a crash of its agent. */
final class SimulatedPostgres {
  final SimulatedEventLoop loop;
  final Defect defect;
  final MvccStore store = new MvccStore();
  final Map<String, MvccStore.Transaction> preparedByName = new TreeMap<>();
  final Map<Integer, SimulatedBackend> backendsByPid = new TreeMap<>();
  final NavigableMap<Long, Long> startMarkByEpoch = new TreeMap<>();
  long timestampCeiling = 1;

  private long lastMark;
  private int lastPid;

  SimulatedPostgres(SimulatedHosts hosts, int port, Defect defect) {
    this.defect = defect;
    loop = hosts.startProcess();
    hosts.listenersByPort.put(
        port,
        new SimulatedHosts.Listener(
            loop,
            channel -> {
              var backend = new SimulatedBackend(this, ++lastPid, channel);
              backendsByPid.put(lastPid, backend);
              channel.pipeline().addLast(backend);
            }));
  }

  /** Terminates all backends, as an agent's EpochFence does, and returns the new epoch. */
  long startEpoch() {
    List.copyOf(backendsByPid.values()).forEach(SimulatedBackend::terminate);
    startMarkByEpoch.put(startMarkByEpoch.size() + 1L, lastMark);
    return startMarkByEpoch.lastKey();
  }

  long allocateMark() {
    lastMark += CommitCounter.MARK_STRIDE;
    return lastMark;
  }
}

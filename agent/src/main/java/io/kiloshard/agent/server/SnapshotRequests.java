package io.kiloshard.agent.server;

import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.admission.TimestampReads;
import io.kiloshard.agent.isolation.ShardIsolation;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.snapshot.ConstructedSnapshots;
import io.kiloshard.agent.snapshot.HistoryLeases;
import io.kiloshard.agent.snapshot.RetainedSnapshots;
import io.kiloshard.agent.standby.Standbys;
import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.LeaseHistory;
import io.kiloshard.core.shard.ShardRequest.ReleaseCut;
import io.kiloshard.core.shard.ShardRequest.ReserveCut;
import io.kiloshard.core.shard.ShardRequest.RetainSnapshot;
import io.kiloshard.core.shard.ShardRequest.TakeCut;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Serves the requests for one shard's cuts and retained snapshots. Confined to the event loop. */
final class SnapshotRequests {
  final TimestampReads timestampReads;

  private final ShardResources shard;
  private final ShardIsolation isolation;
  private final HistoryLeases leases;
  private final Standbys standbys;
  private final RetainedSnapshots retained;

  SnapshotRequests(ShardResources shard) {
    this.shard = shard;
    isolation = shard.isolation();
    ShardRuntime runtime = shard.runtime();
    standbys = new Standbys(runtime, shard.pool(), shard.metrics());
    var constructed = new ConstructedSnapshots(runtime, shard.pool(), isolation, standbys);
    runtime.putService(ConstructedSnapshots.class, constructed);
    runtime.startThread("snapshot-self-test", constructed::runSelfTest);
    shard.metrics().addGauge("constructs.snapshots", () -> constructed.isAvailable() ? 1 : 0);
    leases = new HistoryLeases(runtime, constructed);
    retained = new RetainedSnapshots(runtime, isolation, constructed, shard.metrics());
    runtime.putService(RetainedSnapshots.class, retained);
    timestampReads = new TimestampReads(shard, constructed, retained, standbys);
  }

  void handleRequest(Object origin, ShardRequest request, Consumer<ShardReply> replySink) {
    switch (request) {
      case ReserveCut reserve ->
          sendReply(isolation.reserveCut(reserve, origin), WaitReason.CUT, replySink);
      case TakeCut take -> sendReply(isolation.takeCut(take), WaitReason.CUT, replySink);
      case RetainSnapshot retain when !leases.admitsRetention(retain) ->
          replySink.accept(new ShardReply.NotExecuted(ShardReply.Reason.UNAVAILABLE));
      case RetainSnapshot retain ->
          sendReply(retained.retainSnapshot(retain, origin), WaitReason.READ_TIMESTAMP, replySink);
      case LeaseHistory lease -> leases.addLease(lease, replySink);
      case ReleaseCut release -> {
        isolation.releaseCut(release.cutId());
        replySink.accept(Completed.ofCommand("", 0));
      }
      default -> throw new IllegalArgumentException("not a request for a snapshot: " + request);
    }
  }

  /** While set, no new transaction gets a snapshot that includes the shard. */
  void setDraining(boolean isDraining) {
    isolation.setRefusesTransactionCuts(isDraining);
    leases.setDraining(isDraining);
    standbys.setDraining(isDraining);
  }

  /** Whether a transaction may lose its snapshot if the server stops. */
  boolean mayHaveTransaction() {
    return isolation.getCuts().hasTransactionCut() || leases.expectsRetention();
  }

  private void sendReply(
      CompletableFuture<ShardReply> reply, WaitReason reason, Consumer<ShardReply> replySink) {
    reply.thenAccept(shard.requests().createRequest(reason, replySink)::completeWithReply);
  }
}

package io.kiloshard.id;

import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.metadata.MetadataStore;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adjusts an ID server's clock and renews its lease, off the issuing path, until interrupted. */
final class LeaseLoop implements Runnable {
  /** The control method that returns {@link IdClock#readMillis}. */
  static final String READ_CLOCK_METHOD = "id.read_clock";

  private static final Logger LOG = LoggerFactory.getLogger(LeaseLoop.class);
  private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);

  private final SegmentLeaser leaser;
  private final SuccessionFence fence;
  private final HolderWitness witness;
  private final IdClock clock;
  private final MetadataStore metadata;
  private final ControlClient controlClient;
  private final List<InetSocketAddress> peers;
  private final AtomicLong latestPeerMillis = new AtomicLong();
  private boolean takeoverLogged;

  LeaseLoop(
      SegmentLeaser leaser,
      SuccessionFence fence,
      HolderWitness witness,
      IdClock clock,
      MetadataStore metadata,
      ControlClient controlClient,
      List<InetSocketAddress> peers) {
    this.leaser = leaser;
    this.fence = fence;
    this.witness = witness;
    this.clock = clock;
    this.metadata = metadata;
    this.controlClient = controlClient;
    this.peers = peers;
  }

  @Override
  public void run() {
    String failure = null;
    while (!Thread.currentThread().isInterrupted()) {
      try {
        if (failure != null) {
          Thread.sleep(RETRY_DELAY);
        }
        adjustClock();
        fence.renewLease();
        if (leaser.isSuperseded()) {
          LOG.error("Another process took this server number over; this one issues no more IDs");
          return;
        }
        if (leaser.getGeneration() > 0) {
          witness.loadGenerations(number -> DurableCeilingStore.readGeneration(metadata, number));
        }
        logTakeover();
        failure = null;
        LockSupport.parkNanos(RENEWAL_INTERVAL_NANOS);
      } catch (InterruptedException e) {
        return;
      } catch (RuntimeException e) {
        if (!e.toString().equals(failure)) {
          failure = e.toString();
          LOG.warn("Cannot renew the ID lease: {}", failure);
        }
      }
    }
  }

  private void logTakeover() {
    if (!takeoverLogged && !leaser.getPredecessorWitnesses().isEmpty()) {
      takeoverLogged = true;
      LOG.info(
          "The previous holder of this server number may still run; issuing starts after each of {} has answered",
          leaser.getPredecessorWitnesses());
    }
  }

  private void adjustClock() {
    CompletableFuture<?>[] replies =
        peers.stream().map(this::readPeerClock).toArray(CompletableFuture<?>[]::new);
    if (!clock.isSet()) {
      CompletableFuture.allOf(replies).join();
    }
    // A reading from the previous round is still a lower bound of the peer's clock.
    long peerMillis = latestPeerMillis.getAndSet(0);
    if (peerMillis != 0) {
      clock.observeWitness(peerMillis);
    } else if (!clock.isSet()) {
      clock.observeWitness(metadata.readLeaderClockMillis());
    }
    clock.slewTowardWallClock();
  }

  private CompletableFuture<?> readPeerClock(InetSocketAddress peer) {
    return controlClient
        .callAsync(peer, READ_CLOCK_METHOD, new Empty(), Long.class, PEER_TIMEOUT)
        .exceptionally(_ -> 0L)
        .thenAccept(millis -> latestPeerMillis.accumulateAndGet(millis, Math::max));
  }
}

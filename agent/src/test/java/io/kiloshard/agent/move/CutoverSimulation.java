package io.kiloshard.agent.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.ownership.BucketGate;
import io.kiloshard.agent.ownership.Ownership;
import io.kiloshard.agent.ownership.Ownership.Release;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.MoveAttempt;
import io.kiloshard.core.shard.ShardReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Moves one bucket among three shards with the production {@link Cutover}, {@link Ownership} and
 * {@link BucketGate}. Around every step, a seed chooses client requests to arbitrary shards,
 * timers, lost and repeated messages, deletions and crashes.
 */
class CutoverSimulation implements Cutover.Steps {
  private static final BucketSet BUCKET = BucketSet.of(5);

  /** Ends the running attempt, as a crash of its source or an error would. */
  private static final class AttemptFailure extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  /** The ownership and the rows are durable; the rest is lost in a crash. */
  private static final class Shard {
    final List<Integer> rows = new ArrayList<>();
    final List<BucketGate.Ticket> openWrites = new ArrayList<>();
    final List<Runnable> timers = new ArrayList<>();
    Ownership ownership;
    BucketGate gate;

    Shard(int shardId) {
      ownership = Ownership.createInitial(shardId, shardId == 0 ? BUCKET : BucketSet.EMPTY);
      restart();
    }

    void restart() {
      openWrites.clear();
      timers.clear();
      gate = new BucketGate((task, _) -> timers.add(task));
      applyTransition(current -> Json.decode(Json.encode(current), Ownership.class));
    }

    void applyTransition(UnaryOperator<Ownership> transition) {
      ownership = transition.apply(ownership);
      gate.setState(ownership.getOwned(), ownership.present(), ownership.claims());
    }
  }

  private final class ClientRequest implements BucketGate.Request {
    private final Shard shard;
    private final boolean writes = random.nextBoolean();

    ClientRequest(Shard shard) {
      this.shard = shard;
    }

    @Override
    public BucketSet getBuckets() {
      return BUCKET;
    }

    @Override
    public BucketSet getWrittenBuckets() {
      return writes ? BUCKET : BucketSet.EMPTY;
    }

    @Override
    public long getHoldBudgetMillis() {
      return 0;
    }

    @Override
    public boolean isFinished() {
      return false;
    }

    @Override
    public void accept(BucketGate.Ticket ticket, boolean needsFilter) {
      assertThat(shard.rows).as("rows of a shard that serves").isEqualTo(acknowledgedRows);
      if (writes) {
        shard.openWrites.add(ticket);
        ticket.setAbortHandler(
            _ -> {
              shard.openWrites.remove(ticket);
              ticket.release();
            });
      } else {
        ticket.release();
      }
    }

    @Override
    public void reject(ShardReply reply) {}
  }

  private final Random random;
  private final List<Runnable> delayedEvents = new ArrayList<>();
  private final List<Integer> acknowledgedRows = new ArrayList<>();
  private final List<Shard> shards = IntStream.range(0, 3).mapToObj(Shard::new).toList();
  private MoveAttempt runningAttempt;
  private Shard source;
  private Shard target;
  private BucketGate.Hold hold;
  private int releaseCount;

  CutoverSimulation(long seed) {
    random = new Random(seed);
  }

  /** Returns the number of releases. */
  int run() throws Exception {
    for (int round = 0; round < 100; round++) {
      source = chooseElement(shards);
      target = chooseElement(shards);
      if (!source.equals(target) && source.ownership.getOwned().equals(BUCKET)) {
        runAttempt();
      }
      runRandomEvents();
    }
    for (int round = 0; round < 100; round++) {
      shards.forEach(this::resolveAttempts);
      shards.forEach(CutoverSimulation::deleteForeignRows);
    }
    List<Shard> holders =
        shards.stream().filter(shard -> !shard.ownership.present().isEmpty()).toList();
    assertThat(holders).hasSize(1);
    assertThat(holders.getFirst().ownership.getOwned()).isEqualTo(BUCKET);
    assertThat(holders.getFirst().rows).isEqualTo(acknowledgedRows);
    return releaseCount;
  }

  private void runAttempt() throws Exception {
    var attempt =
        new MoveAttempt(
            new UUID(random.nextLong(), 0),
            source.ownership.shardId(),
            target.ownership.shardId(),
            BUCKET);
    Shard importer = target;
    runningAttempt = attempt;
    Runnable beginImport =
        () -> importer.applyTransition(ownership -> ownership.beginImport(attempt));
    try {
      if (deliverMessage(beginImport) && target.ownership.imports().contains(attempt)) {
        Cutover.run(this);
      }
    } catch (AttemptFailure expected) {
      // The shards resolve the attempt later.
    }
    runningAttempt = null;
  }

  /** Returns whether the sender got the reply. A message may also arrive after its timeout. */
  private boolean deliverMessage(Runnable handler) {
    int outcome = random.nextInt(8);
    if (outcome == 0) {
      delayedEvents.add(handler);
    } else if (outcome > 1) {
      handler.run();
    }
    return outcome > 2;
  }

  private boolean tryActivate(Release release) {
    Shard receiver = shards.get(release.attempt().targetShardId());
    return deliverMessage(
            () -> receiver.applyTransition(ownership -> ownership.activateBuckets(release)))
        && receiver.ownership.hasActivated(release);
  }

  private void resolveAttempts(Shard shard) {
    Predicate<MoveAttempt> isAbandoned =
        attempt ->
            !attempt.equals(runningAttempt)
                && shards.get(attempt.sourceShardId()).ownership.findRelease(attempt).isEmpty();
    shard
        .ownership
        .resolveAttempts(this::tryActivate, isAbandoned)
        .forEach(transition -> deliverMessage(() -> shard.applyTransition(transition)));
  }

  private static void deleteForeignRows(Shard shard) {
    if (!shard.ownership.getDeletable().isEmpty()) {
      shard.rows.clear();
      shard.applyTransition(ownership -> ownership.recordDeletion(BUCKET));
    }
  }

  private void runRandomEvents() {
    for (int remaining = random.nextInt(12); remaining > 0; remaining--) {
      Shard shard = chooseElement(shards);
      int choice = random.nextInt(100);
      if (choice < 35) {
        shard.gate.admitRequest(new ClientRequest(shard), null);
      } else if (choice < 70) {
        commitWrite(shard);
      } else if (choice < 80) {
        resolveAttempts(shard);
      } else if (choice < 90) {
        deleteForeignRows(shard);
      } else if (choice < 94) {
        shard.restart();
        runningAttempt = shard.equals(source) ? null : runningAttempt;
      } else {
        runPendingEvent(choice < 97 ? shard.timers : delayedEvents);
      }
      assertThat(shards.stream().filter(other -> !other.ownership.getOwned().isEmpty()).count())
          .as("owner count")
          .isLessThan(2);
    }
  }

  private void runPendingEvent(List<Runnable> events) {
    if (!events.isEmpty()) {
      events.remove(random.nextInt(events.size())).run();
    }
  }

  private void commitWrite(Shard shard) {
    if (!shard.openWrites.isEmpty()) {
      shard.rows.add(acknowledgedRows.size());
      acknowledgedRows.add(acknowledgedRows.size());
      shard.openWrites.removeFirst().release();
    }
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private void interleaveEvents() {
    runRandomEvents();
    if (runningAttempt == null) {
      throw new AttemptFailure();
    }
  }

  @Override
  public long catchUp() {
    List<Integer> committed = List.copyOf(source.rows);
    interleaveEvents();
    target.rows.addAll(committed.subList(target.rows.size(), committed.size()));
    return random.nextInt(100);
  }

  @Override
  public void holdWrites() {
    interleaveEvents();
    hold = source.gate.holdWrites(BUCKET);
  }

  @Override
  public boolean waitForDrain(long timeoutMillis) {
    interleaveEvents();
    return hold.awaitDrain().state() == Future.State.SUCCESS;
  }

  @Override
  public void abortBlockers(int minBlockedCount) {
    hold.abortBlockers(minBlockedCount);
  }

  @Override
  public void prepareTarget() {
    interleaveEvents();
  }

  @Override
  public boolean sealHold() {
    return hold.trySeal();
  }

  @Override
  public void commitRelease() {
    interleaveEvents();
    MoveAttempt attempt = runningAttempt;
    source.ownership = source.ownership.releaseBuckets(attempt, 0);
    releaseCount++;
    interleaveEvents();
    source.ownership.findRelease(attempt).ifPresent(this::tryActivate);
    interleaveEvents();
    source.applyTransition(ownership -> ownership);
  }

  @Override
  public void cancelHold() {
    if (runningAttempt != null) {
      hold.cancel();
    }
  }

  @Override
  public void sleep(long millis) {
    interleaveEvents();
  }
}

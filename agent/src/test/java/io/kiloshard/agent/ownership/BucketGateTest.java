package io.kiloshard.agent.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.BucketOwner;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Failed;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BucketGateTest {
  private static final BucketSet OWNED = BucketSet.of(1, 2);

  private final List<Runnable> budgetTimers = new ArrayList<>();
  private final BucketGate gate = new BucketGate((task, _) -> budgetTimers.add(task));

  BucketGateTest() {
    gate.setState(OWNED, OWNED, List.of());
  }

  @Test
  void filtersWhileTheShardHoldsOtherBuckets() {
    assertThat(admitRequest(OWNED, false, null).needsFilter).isFalse();
    gate.setState(OWNED, BucketSet.of(1, 2, 3), List.of());
    assertThat(admitRequest(OWNED, false, null).needsFilter).isTrue();
  }

  @Test
  void cutoverDrainsTransactionsThenRedirectsHeldRequests() {
    BucketGate.Ticket transaction = gate.openTransaction(false, BucketSet.EMPTY);
    admitRequest(BucketSet.of(1), true, transaction).ticket.release();
    BucketGate.Hold hold = gate.holdWrites(BucketSet.of(1));
    FakeRequest write = admitRequest(BucketSet.of(1), true, null);
    admitRequest(BucketSet.of(1), true, transaction).ticket.release();
    assertThat(admitRequest(BucketSet.of(1), false, null).ticket).isNotNull();
    assertThat(admitRequest(BucketSet.of(2), true, null).ticket).isNotNull();
    assertThat(hold.trySeal()).isFalse();

    transaction.release();
    assertThat(hold.trySeal()).isTrue();
    FakeRequest read = admitRequest(OWNED, false, null);
    budgetTimers.forEach(Runnable::run);
    List<BucketOwner> owners = List.of(new BucketOwner(1, 7, 2));
    gate.setState(BucketSet.of(2), OWNED, owners);

    assertThat(List.of(write.reply, read.reply))
        .containsOnly(new NotExecuted(Reason.NOT_OWNER, owners));
  }

  @Test
  void abortsOnlyTheTransactionsThatBlockRepeatedly() {
    var abortedNames = new ArrayList<String>();
    gate.openTransaction(false, OWNED).setAbortHandler(_ -> abortedNames.add("long"));
    for (int tryIndex = 0; tryIndex < 3; tryIndex++) {
      assertThat(abortedNames).isEmpty();
      BucketGate.Ticket shortTransaction = gate.openTransaction(false, OWNED);
      shortTransaction.setAbortHandler(_ -> abortedNames.add("short"));
      BucketGate.Hold hold = gate.holdWrites(BucketSet.of(1));
      hold.abortBlockers(3);
      hold.cancel();
      shortTransaction.release();
    }
    assertThat(abortedNames).containsExactly("long");
  }

  @Test
  void exhaustedHoldBudgetCancelsACutoverThatIsNotSealed() {
    BucketGate.Hold hold = gate.holdWrites(BucketSet.of(1));
    FakeRequest write = admitRequest(BucketSet.of(1), true, null);
    assertThat(write.ticket).isNull();

    budgetTimers.forEach(Runnable::run);

    assertThat(write.ticket).isNotNull();
    assertThat(hold.trySeal()).isFalse();
  }

  @Test
  void drainingTransactionDoesNotPassAHoldThatIsAlreadyDrained() {
    BucketGate.Ticket transaction = gate.openTransaction(false, BucketSet.of(1));
    gate.holdWrites(BucketSet.of(1));
    gate.holdWrites(BucketSet.of(2));

    assertThat(admitRequest(BucketSet.of(2), true, transaction).ticket).isNull();
  }

  @Test
  void snapshotOlderThanAnImportCannotReadTheBucket() {
    BucketGate.Ticket transaction = gate.openTransaction(true, BucketSet.EMPTY);
    gate.setState(BucketSet.of(1, 2, 3), BucketSet.of(1, 2, 3), List.of());

    assertThat(admitRequest(BucketSet.of(1), false, transaction).ticket).isNotNull();
    assertThat(admitRequest(BucketSet.of(3), false, transaction).reply).isInstanceOf(Failed.class);
  }

  @Test
  void admissionWaitIgnoresLaterStatements() {
    FakeRequest earlier = admitRequest(OWNED, false, null);
    CompletableFuture<Void> wait = gate.awaitAdmitted();
    admitRequest(OWNED, false, null);
    assertThat(wait).isNotDone();

    earlier.ticket.release();

    assertThat(wait).isCompleted();
  }

  private FakeRequest admitRequest(
      BucketSet buckets, boolean writes, BucketGate.Ticket transaction) {
    var request = new FakeRequest(buckets, writes);
    gate.admitRequest(request, transaction);
    return request;
  }

  private static final class FakeRequest implements BucketGate.Request {
    final BucketSet buckets;
    final boolean writes;
    BucketGate.Ticket ticket;
    boolean needsFilter;
    ShardReply reply;

    FakeRequest(BucketSet buckets, boolean writes) {
      this.buckets = buckets;
      this.writes = writes;
    }

    @Override
    public BucketSet getBuckets() {
      return buckets;
    }

    @Override
    public BucketSet getWrittenBuckets() {
      return writes ? buckets : BucketSet.EMPTY;
    }

    @Override
    public long getHoldBudgetMillis() {
      return 1500;
    }

    @Override
    public boolean isFinished() {
      return reply != null;
    }

    @Override
    public void accept(BucketGate.Ticket newTicket, boolean filtered) {
      ticket = newTicket;
      needsFilter = filtered;
    }

    @Override
    public void reject(ShardReply rejection) {
      reply = rejection;
    }
  }
}

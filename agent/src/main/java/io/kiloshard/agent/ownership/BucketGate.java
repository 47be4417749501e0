package io.kiloshard.agent.ownership;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketOwner;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Failed;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Reason;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Admits statements to the buckets that a shard owns, and holds them during a cutover. It keeps no
 * durable state. Confined to the event loop.
 *
 * <p>What only a move runs has its own methods: linking a lambda or loading a class discards the
 * compiled code of the method that contains it.
 */
public final class BucketGate {
  /** Requests that ended while held are dropped whenever this many more have been added. */
  private static final int PURGE_INTERVAL = 1024;

  /** Runs a task on the event loop after a delay. */
  @FunctionalInterface
  public interface Scheduler {
    void scheduleTask(Runnable task, long delayMillis);
  }

  /**
   * A statement that asks for admission. Unless it is finished, it is accepted or rejected once.
   */
  public interface Request {
    /** Returns the buckets that the shard must own. */
    BucketSet getBuckets();

    /** Returns the buckets in which the statement may write or lock rows. */
    BucketSet getWrittenBuckets();

    /** Returns how much longer a cutover that is not sealed may hold the statement. */
    long getHoldBudgetMillis();

    boolean isFinished();

    /**
     * Returns false if the statement uses no user table, like one that waits for an advisory lock.
     */
    default boolean mayUseRows() {
      return true;
    }

    /** Tests for a table lock that its transaction takes on every member before it continues. */
    default boolean locksAllMembers() {
      return false;
    }

    /**
     * Called when a cutover holds the statement. It must not delay admitted statements meanwhile.
     */
    default void handleHold() {}

    /** The receiver releases {@code ticket} when the statement has ended. */
    void accept(Ticket ticket, boolean needsFilter);

    void reject(ShardReply reply);
  }

  private record HeldRequest(Request request, @Nullable Ticket transaction) {}

  private record AdmissionWait(long lastSequence, CompletableFuture<Void> future) {}

  private final Scheduler scheduler;

  /** In order of admission. */
  private final LinkedHashSet<Ticket> statements = new LinkedHashSet<>();

  private final Set<Ticket> transactions = new LinkedHashSet<>();
  private final List<Hold> holds = new ArrayList<>();
  private final Queue<AdmissionWait> admissionWaits = new ArrayDeque<>();
  private final long[] activationSequences = new long[Buckets.COUNT];
  private List<HeldRequest> heldRequests = new ArrayList<>();
  private BucketSet owned = BucketSet.EMPTY;
  private BucketSet present = BucketSet.EMPTY;
  private List<BucketOwner> knownOwners = List.of();
  private long sequence;
  private Runnable activationListener = () -> {};

  /** The value of {@code sequence} at the end of the last state with rows of unowned buckets. */
  private long foreignRowsSequence;

  public BucketGate(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Adopts the shard's durable state, and decides the held requests again.
   *
   * @param newPresent the buckets that may have rows on the shard, the owned ones included
   * @param newOwners what the shard knows about the buckets that it does not own
   */
  public void setState(BucketSet newOwned, BucketSet newPresent, List<BucketOwner> newOwners) {
    sequence++;
    if (!owned.containsAll(present)) {
      foreignRowsSequence = sequence;
    }
    if (!owned.containsAll(newOwned)) {
      activationListener.run();
    }
    newOwned.subtract(owned).stream().forEach(bucket -> activationSequences[bucket] = sequence);
    owned = newOwned;
    present = newPresent;
    knownOwners = List.copyOf(newOwners);
    readmitHeldRequests();
  }

  /** Sets what runs before the shard starts to serve further buckets. */
  public void setActivationListener(Runnable listener) {
    activationListener = listener;
  }

  /** Tests whether an autocommit read of {@code buckets} would be accepted at once. */
  public boolean admitsReads(BucketSet buckets) {
    return owned.containsAll(buckets) && (holds.isEmpty() || !hasSealedHold());
  }

  /**
   * Registers a transaction until its ticket is released, which is after COMMIT PREPARED.
   *
   * @param keepsSnapshot whether its isolation level is above READ COMMITTED
   * @param writtenBuckets what it has written before, if it is inherited
   */
  public Ticket openTransaction(boolean keepsSnapshot, BucketSet writtenBuckets) {
    return new Ticket(transactions, writtenBuckets, keepsSnapshot);
  }

  /** Accepts, rejects or holds {@code request}. {@code transaction} is null in autocommit. */
  public void admitRequest(Request request, @Nullable Ticket transaction) {
    BucketSet buckets = request.getBuckets();
    if (!owned.containsAll(buckets)) {
      request.reject(createRedirect(buckets.subtract(owned)));
    } else if (transaction != null && transaction.predatesActivation(buckets)) {
      request.reject(
          new Failed(
              new SqlException(
                  SqlState.SERIALIZATION_FAILURE,
                  "a bucket moved to the shard after the transaction took its snapshot")));
    } else if (transaction != null && transaction.hasLostPart(buckets)) {
      request.reject(new Failed(createAbortError()));
    } else if (holds.isEmpty() || !holdRequest(request, transaction)) {
      if (transaction != null) {
        transaction.recordRequest(request);
      }
      var ticket = new Ticket(statements, request.getWrittenBuckets(), false);
      ticket.mayUseRows = request.mayUseRows();
      request.accept(ticket, !buckets.containsAll(present));
    }
  }

  /** Completes when every statement on rows admitted so far has ended or suspended its portal. */
  public CompletableFuture<Void> awaitAdmitted() {
    var future = new CompletableFuture<Void>();
    admissionWaits.add(new AdmissionWait(sequence, future));
    completeAdmissionWaits();
    return future;
  }

  /** Holds new writes to {@code buckets}, except those of the transactions being drained. */
  public Hold holdWrites(BucketSet buckets) {
    var hold = new Hold(buckets);
    holds.add(hold);
    hold.completeIfDrained();
    return hold;
  }

  private static SqlException createAbortError() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "the transaction was rolled back because it blocked a bucket move");
  }

  private boolean hasSealedHold() {
    return holds.stream().anyMatch(hold -> hold.sealed);
  }

  private ShardReply createRedirect(BucketSet foreign) {
    return new NotExecuted(
        Reason.NOT_OWNER,
        knownOwners.stream().filter(owner -> foreign.contains(owner.bucket())).toList());
  }

  /** Returns false if the request may pass every hold. */
  private boolean holdRequest(Request request, @Nullable Ticket transaction) {
    boolean beingDrained = transaction != null && holds.stream().anyMatch(transaction::blocksHold);
    List<Hold> blockingHolds =
        holds.stream().filter(hold -> hold.stopsRequest(request, beingDrained)).toList();
    if (blockingHolds.isEmpty()) {
      return false;
    }
    heldRequests.add(new HeldRequest(request, transaction));
    if (heldRequests.size() % PURGE_INTERVAL == 0) {
      heldRequests.removeIf(held -> held.request().isFinished());
    }
    long budgetMillis = request.getHoldBudgetMillis();
    scheduler.scheduleTask(() -> blockingHolds.forEach(Hold::cancelUnlessSealed), budgetMillis);
    request.handleHold();
    return true;
  }

  private void readmitHeldRequests() {
    List<HeldRequest> requests = heldRequests;
    heldRequests = new ArrayList<>();
    for (HeldRequest held : requests) {
      if (!held.request().isFinished()) {
        admitRequest(held.request(), held.transaction());
      }
    }
  }

  private void completeAdmissionWaits() {
    while (!admissionWaits.isEmpty()
        && findOldestSequence() > admissionWaits.element().lastSequence()) {
      admissionWaits.remove().future().complete(null);
    }
  }

  private long findOldestSequence() {
    for (Ticket ticket : statements) {
      if (ticket.mayUseRows) {
        return ticket.ticketSequence;
      }
    }
    return Long.MAX_VALUE;
  }

  /** Tests for an open or prepared transaction that has written or locked rows. */
  public boolean hasWritingTransaction() {
    return transactions.stream().anyMatch(ticket -> !ticket.writtenBuckets.isEmpty());
  }

  /** An admitted statement, or an open or prepared transaction. */
  public final class Ticket {
    private final long ticketSequence = ++sequence;
    private final Set<Ticket> registry;
    private final boolean keepsSnapshot;
    private BucketSet writtenBuckets;
    private @Nullable Consumer<SqlException> abortHandler;
    private int blockedCutoverCount;
    private boolean mayUseRows;
    private boolean hasLockedAllMembers;

    /** The value of {@code sequence} from which the transaction blocks every shard's cutovers. */
    private long blockingSequence = Long.MAX_VALUE;

    private Ticket(Set<Ticket> registry, BucketSet writtenBuckets, boolean keepsSnapshot) {
      this.registry = registry;
      this.writtenBuckets = writtenBuckets;
      this.keepsSnapshot = keepsSnapshot;
      registry.add(this);
    }

    public BucketSet getWrittenBuckets() {
      return writtenBuckets;
    }

    public boolean keepsSnapshot() {
      return keepsSnapshot;
    }

    /** Whether the shard may have had rows of unowned buckets since this ticket was issued. */
    public boolean maySeeForeignRows() {
      return !owned.containsAll(present) || foreignRowsSequence > ticketSequence;
    }

    /** Sets what {@link Hold#abortBlockers} calls. */
    public void setAbortHandler(Consumer<SqlException> handler) {
      abortHandler = handler;
    }

    public void release() {
      registry.remove(this);
      if (!admissionWaits.isEmpty() || !holds.isEmpty()) {
        notifyMoves();
      }
    }

    private void notifyMoves() {
      completeAdmissionWaits();
      holds.stream().filter(this::blocksHold).toList().forEach(Hold::completeIfDrained);
    }

    /** Avoids the cost of generating an identity hash for each statement. */
    @Override
    public int hashCode() {
      return Long.hashCode(ticketSequence);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return this == other;
    }

    private boolean blocksHold(Hold hold) {
      return writtenBuckets.intersects(hold.buckets);
    }

    private void recordRequest(Request request) {
      BucketSet written = request.getWrittenBuckets();
      writtenBuckets = writtenBuckets.union(written);
      if (request.locksAllMembers()) {
        hasLockedAllMembers = true;
      } else if (hasLockedAllMembers && !written.isEmpty()) {
        blockingSequence = Math.min(blockingSequence, sequence);
      }
    }

    /** Whether one of {@code buckets} has arrived by a cutover that aborted the source's part. */
    private boolean hasLostPart(BucketSet buckets) {
      return blockingSequence != Long.MAX_VALUE && hasActivationAfter(blockingSequence, buckets);
    }

    public boolean predatesActivation(BucketSet buckets) {
      return keepsSnapshot && hasActivationAfter(ticketSequence, buckets);
    }

    private boolean hasActivationAfter(long earlierSequence, BucketSet buckets) {
      return buckets.stream().anyMatch(bucket -> activationSequences[bucket] > earlierSequence);
    }
  }

  /** One cutover's hold. Its creator must call {@link #cancel} in the end. */
  public final class Hold {
    private final BucketSet buckets;
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private boolean sealed;

    private Hold(BucketSet buckets) {
      this.buckets = buckets;
    }

    /** Completes once nothing writes or locks the buckets. Fails if the hold is lifted before. */
    public CompletableFuture<Void> awaitDrain() {
      return drained;
    }

    /**
     * Counts this cutover against the statements and transactions that prevent the drain, and fails
     * those that have now blocked {@code minBlockedCount}, unless they are committing.
     */
    public void abortBlockers(int minBlockedCount) {
      SqlException error = createAbortError();
      for (Ticket blocker : findBlockers().toList()) {
        if (++blocker.blockedCutoverCount >= minBlockedCount && blocker.abortHandler != null) {
          blocker.abortHandler.accept(error);
        }
      }
    }

    /** Also holds reads, and ignores hold budgets. Returns false unless drained and not lifted. */
    public boolean trySeal() {
      sealed = holds.contains(this) && drained.isDone();
      return sealed;
    }

    /** Ends the hold. It may be called more than once. */
    public void cancel() {
      if (holds.remove(this)) {
        drained.completeExceptionally(
            new SqlException(SqlState.QUERY_CANCELED, "the cutover's hold was lifted"));
        readmitHeldRequests();
      }
    }

    private void cancelUnlessSealed() {
      if (!sealed) {
        cancel();
      }
    }

    private boolean stopsRequest(Request request, boolean beingDrained) {
      return buckets.intersects(request.getWrittenBuckets())
          ? !beingDrained || drained.isDone()
          : sealed && buckets.intersects(request.getBuckets());
    }

    private Stream<Ticket> findBlockers() {
      return Stream.concat(transactions.stream(), statements.stream())
          .filter(ticket -> ticket.blocksHold(this));
    }

    private void completeIfDrained() {
      if (findBlockers().findAny().isEmpty()) {
        drained.complete(null);
      }
    }
  }

  /** Returns the owner of each bucket that this shard owns or has released. */
  public List<BucketOwner> getKnownOwners() {
    return knownOwners;
  }

  public BucketSet getOwnedBuckets() {
    return owned;
  }
}

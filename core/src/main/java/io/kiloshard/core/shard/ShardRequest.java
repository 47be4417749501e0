package io.kiloshard.core.shard;

import io.kiloshard.core.clock.TimeInterval;
import io.kiloshard.core.routing.BucketSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A request from a proxy to the agent of a shard. Each gets one {@link ShardReply}. When the
 * connection closes, the agent rolls back its transactions that are not prepared.
 */
public sealed interface ShardRequest {
  int shardId();

  /**
   * Makes a statement part of a transaction, whose requests run on one backend in arrival order.
   *
   * @param mayBegin true until the proxy knows that the shard has begun the transaction. When it is
   *     false and the agent does not know the transaction, the request fails with 40001
   * @param otherShardCount on how many other shards the transaction may hold backends or locks
   * @param cutId the cut or {@link RetainSnapshot} that is the transaction's snapshot, or 0
   */
  record Participation(
      TransactionId id, Isolation isolation, boolean mayBegin, int otherShardCount, long cutId) {
    public Participation(
        TransactionId id, Isolation isolation, boolean mayBegin, int otherShardCount) {
      this(id, isolation, mayBegin, otherShardCount, 0);
    }
  }

  /**
   * Runs a statement. Without a transaction the reply is the whole result, after the commit.
   *
   * @param startTimes null unless the statement may evaluate a CHECK that reads the time
   * @param buckets must all be owned by the shard. If empty, the shard must be a catalog member
   * @param queryId names the statement for {@link Cancel}, and its session: see {@link QueryIds}
   * @param holdBudgetMillis how much longer cutovers may hold this request
   * @param deadlineTime the cluster time after which the statement must not start, or 0
   * @param commitCounter the highest value that the proxy has had from this shard, or 0
   * @param readScope null unless the reply is combined with others
   * @param entryGeneration 0 unless the call stores entries of a global index. It must then equal
   *     the shard's
   * @param isMultiRound whether the client's statement needs several requests in sequence, each of
   *     which should wait less for a batch
   */
  record Execute(
      int shardId,
      ShardCall call,
      SessionSettings settings,
      @Nullable StartTimes startTimes,
      BucketSet buckets,
      long catalogVersion,
      @Nullable Participation transaction,
      long queryId,
      int holdBudgetMillis,
      long commitCounter,
      @Nullable ReadScope readScope,
      long entryGeneration,
      boolean isMultiRound,
      long deadlineTime)
      implements ShardRequest {
    public Execute(
        int shardId,
        ShardCall call,
        SessionSettings settings,
        @Nullable StartTimes startTimes,
        BucketSet buckets,
        long catalogVersion,
        @Nullable Participation transaction,
        long queryId,
        int holdBudgetMillis,
        long commitCounter) {
      this(
          shardId,
          call,
          settings,
          startTimes,
          buckets,
          catalogVersion,
          transaction,
          queryId,
          holdBudgetMillis,
          commitCounter,
          null,
          0,
          false,
          0);
    }

    public Execute withCall(ShardCall newCall) {
      return copyRequest(newCall, isMultiRound);
    }

    public Execute withMultiRound(boolean hasOtherRounds) {
      return copyRequest(call, hasOtherRounds);
    }

    private Execute copyRequest(ShardCall newCall, boolean hasOtherRounds) {
      return new Execute(
          shardId,
          newCall,
          settings,
          startTimes,
          buckets,
          catalogVersion,
          transaction,
          queryId,
          holdBudgetMillis,
          commitCounter,
          readScope,
          entryGeneration,
          hasOtherRounds,
          deadlineTime);
    }
  }

  /**
   * Asks an agent for the first {@code rowCount} rows of a sorted query over several of its shards,
   * outside any transaction. The other components are those of {@link Execute}.
   *
   * @param startTime when the proxy began the attempt, which is the same for all of its requests
   */
  record ReadPage(
      ShardGroup group,
      PageCall call,
      int rowCount,
      SessionSettings settings,
      long catalogVersion,
      long queryId,
      int holdBudgetMillis,
      long[] commitCounters,
      TimeInterval startTime)
      implements ShardRequest {
    /** Creates a request without a start time, which only a page of several groups needs. */
    public ReadPage(
        ShardGroup group,
        PageCall call,
        int rowCount,
        SessionSettings settings,
        long catalogVersion,
        long queryId,
        int holdBudgetMillis,
        long[] commitCounters) {
      this(
          group,
          call,
          rowCount,
          settings,
          catalogVersion,
          queryId,
          holdBudgetMillis,
          commitCounters,
          TimeInterval.UNKNOWN);
    }

    @Override
    public int shardId() {
      return group.getAssignments().getFirst().shardId();
    }

    /** Returns 0 for a shard outside the group. */
    public long getCommitCounter(int shardId) {
      for (int index = 0; index < group.getAssignments().size(); index++) {
        if (group.getAssignments().get(index).shardId() == shardId) {
          return commitCounters[index];
        }
      }
      return 0;
    }
  }

  /**
   * Asks the agent of {@code shardId} for a cacheable page over the shards of all agents. The reply
   * is that of {@link ReadPage}.
   *
   * @param cachingShardId if not {@code shardId}, the agent forwards the request to that shard's
   */
  record ReadSharedPage(int shardId, int cachingShardId, ReadPage page) implements ShardRequest {}

  /** Parses and describes a statement, inside the transaction if one is given. */
  record Describe(
      int shardId,
      ShardStatement statement,
      SessionSettings settings,
      @Nullable StartTimes startTimes,
      long catalogVersion,
      @Nullable Participation transaction,
      long queryId)
      implements ShardRequest {}

  /** Reads the next batch of a portal. With {@code rowLimit} 0 the agent chooses the size. */
  record Fetch(int shardId, TransactionId transactionId, int portalId, int rowLimit, long queryId)
      implements ShardRequest {}

  /** Closes a portal before its end. An unknown portal or transaction is no error. */
  record ClosePortal(int shardId, TransactionId transactionId, int portalId)
      implements ShardRequest {}

  /**
   * Waits until the transaction's running write has its snapshot. The reply has the {@link
   * ShardReply.Completed#quietNanos} of that write, or is a refusal if the write ends first.
   */
  record AwaitSnapshot(int shardId, TransactionId transactionId) implements ShardRequest {}

  /** Fails the requests with this query ID with 57014, unless they are about to finish. */
  record Cancel(int shardId, long queryId) implements ShardRequest {}

  /** Asks for {@link ShardReply.Topology}, with the changes since a catalog version, or 0. */
  record GetTopology(int shardId, long knownCatalogVersion) implements ShardRequest {}

  /**
   * One step of ending a transaction. {@link ShardReply.Completed} means that the step is durable.
   * {@link ShardReply.Failed} with class 08 means that its outcome is unknown.
   *
   * @param decisionShardIds see {@link PreparedName}
   * @param timestamp the commit timestamp for COMMIT_PREPARED, and its lower bound for
   *     COMMIT_WITH_DECISION
   * @param remoteTables those that the transaction wrote on its other shards
   * @param remoteBuckets the buckets of those writes
   * @param partnerCounters by shard ID, the commit counters of the parts that this step depends on
   */
  record End(
      int shardId,
      Step step,
      TransactionId transactionId,
      List<Integer> decisionShardIds,
      long timestamp,
      TableSet remoteTables,
      BucketSet remoteBuckets,
      Map<Integer, Long> partnerCounters)
      implements ShardRequest {
    /** Creates a step that assumes nothing about the transaction's other parts. */
    public End(int shardId, Step step, TransactionId transactionId, int decisionShardId) {
      this(
          shardId,
          step,
          transactionId,
          List.of(decisionShardId),
          0,
          TableSet.ALL,
          BucketSet.ALL,
          Map.of());
    }
  }

  /**
   * The first round of a cut. The reply has the shard's clock as its timestamp. Until the cut is
   * taken, the shard holds the cross-shard commits that it may have to exclude.
   *
   * @param holdsAllCommits whether it holds every new commit that wrote {@code tables}
   * @param ordersAllCommits the same, but the cut does not wait for the commits on one shard that
   *     are in progress. Each read of such a held cut may or may not see them
   * @param exportsSnapshot if false, commits stay held until the cut's statements have their
   *     snapshots
   * @param timeoutMillis after which the shard gives up a cut that still holds commits
   * @param isSerializable whether the shard only exports a snapshot for one SERIALIZABLE
   *     transaction, with no second round.
   */
  record ReserveCut(
      int shardId,
      long cutId,
      TableSet tables,
      boolean holdsAllCommits,
      boolean ordersAllCommits,
      boolean exportsSnapshot,
      int timeoutMillis,
      boolean isSerializable,
      boolean isDeferrable)
      implements ShardRequest {
    /** With {@code isDeferrable}, the snapshot is safe for a READ ONLY transaction. */
    public static ReserveCut ofSerializable(int shardId, long cutId, boolean isDeferrable) {
      return new ReserveCut(
          shardId, cutId, TableSet.EMPTY, false, false, false, 0, true, isDeferrable);
    }
  }

  /** The second round: the cut gets exactly the cross-shard commits below {@code timestamp}. */
  record TakeCut(int shardId, long cutId, long timestamp) implements ShardRequest {}

  /**
   * Makes the shard keep the state at {@code timestamp} until {@link ReleaseCut}, without holding a
   * commit. Statements name that state by {@code cutId}, or by {@link ReadScope#ofTimestamp}.
   *
   * @param timestamp if {@link #NOW}, the shard chooses one, and the proxy gets the reply once it
   *     has passed. The reply has the timestamp. The shard relays it to the others after 300 ms,
   *     unless the proxy has confirmed its own requests to them by repeating this one with that
   *     timestamp
   * @param isForTransaction whether a drain of the shard waits for the release
   */
  record RetainSnapshot(int shardId, long cutId, long timestamp, boolean isForTransaction)
      implements ShardRequest {
    public static final long NOW = 0;
  }

  /**
   * Asks the shard to be ready, for {@link #DURATION_MILLIS}, for a {@link RetainSnapshot} whose
   * timestamp follows this request's reply and is up to 750 ms old.
   *
   * @param awaitsEnd whether the reply is sent at the end of that time instead of at its start. It
   *     is a refusal if the shard ends the lease early
   */
  record LeaseHistory(int shardId, boolean awaitsEnd) implements ShardRequest {
    public static final long DURATION_MILLIS = 10_000;
  }

  /** Ends a cut or a retained snapshot. An unknown one is no error. */
  record ReleaseCut(int shardId, long cutId) implements ShardRequest {}

  /** The steps of {@link End}. */
  enum Step {
    /**
     * Takes the locks that committing the reservations needs, and runs the deferred checks. The
     * transaction stays open.
     */
    LOCK_RESERVATIONS,
    /** Fails if the transaction is unknown or PostgreSQL rolled it back instead. */
    COMMIT,
    /** As COMMIT, with the decision row inserted first. */
    COMMIT_WITH_DECISION,
    /** Cancels running and queued statements first. An unknown transaction is no error. */
    ROLLBACK,
    /** Fails as COMMIT does. */
    PREPARE,
    /** Succeeds once the transaction is no longer prepared, whoever finished it. */
    COMMIT_PREPARED,
    /** Succeeds as COMMIT_PREPARED does. */
    ROLLBACK_PREPARED,
    /**
     * Sent to a decision shard. Ends the transaction if it is still open there, then replies with
     * its {@link PartState}.
     */
    RESOLVE,
    /**
     * Rolls back a prepared part of a one-round commit if only its proxy knows that it is prepared.
     * Otherwise it acts as RESOLVE.
     */
    WITHDRAW
  }
}

package io.kiloshard.core.shard;

import io.kiloshard.core.catalog.CatalogDelta;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketOwner;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.RoutingTable;
import java.util.List;
import java.util.Set;

/** An agent's reply to a {@link ShardRequest}. */
public sealed interface ShardReply {
  /** The commit age of a reply that needs no validation against the order of commits. */
  long NO_COMMIT = Long.MAX_VALUE;

  /**
   * Whether the request may have been applied. 08P01 is a shard's rejection of a malformed Bind.
   */
  default boolean isOutcomeUnknown() {
    return this instanceof Failed(SqlException error)
        && error.getSqlState().startsWith("08")
        && !error.hasSqlState(SqlState.PROTOCOL_VIOLATION);
  }

  default boolean isRedirect() {
    return this instanceof NotExecuted refusal && refusal.reason() == Reason.NOT_OWNER;
  }

  default boolean isUnavailable() {
    return this instanceof NotExecuted refusal && refusal.reason() == Reason.UNAVAILABLE;
  }

  default boolean isStaleCatalog() {
    return this instanceof NotExecuted refusal && refusal.reason() == Reason.STALE_CATALOG;
  }

  /**
   * The request succeeded.
   *
   * @param commandTag empty while the portal is suspended
   * @param portalId the portal that has more rows, or 0 at the end of the result
   * @param commitCounter the shard's commit counter after a durable write, or 0
   * @param timestamp that of a commit, the proposal of a PREPARE, or the shard's clock after a
   *     cut's reservation
   * @param quietNanos for a request with a {@link ReadScope}, the time since the last commit that
   *     the statement could see only partly
   * @param commitAgeNanos for a request with a {@link ReadScope}, the time since the start of the
   *     newest commit that the call may have seen, or {@link #NO_COMMIT}
   */
  record Completed(
      RowBatch rows,
      String commandTag,
      int portalId,
      List<SqlException> notices,
      long commitCounter,
      long timestamp,
      long quietNanos,
      long commitAgeNanos,
      Set<CommitHint> hints)
      implements ShardReply {
    public Completed(
        RowBatch rows,
        String commandTag,
        int portalId,
        List<SqlException> notices,
        long commitCounter) {
      this(rows, commandTag, portalId, notices, commitCounter, 0, 0, NO_COMMIT, Set.of());
    }

    public boolean isFromStandby() {
      return hints.contains(CommitHint.READ_ON_STANDBY);
    }

    public Completed withRows(RowBatch newRows) {
      return new Completed(
          newRows,
          commandTag,
          0,
          notices,
          commitCounter,
          timestamp,
          quietNanos,
          commitAgeNanos,
          hints);
    }

    public Completed withHints(Set<CommitHint> newHints) {
      return new Completed(
          rows,
          commandTag,
          portalId,
          notices,
          commitCounter,
          timestamp,
          quietNanos,
          commitAgeNanos,
          newHints);
    }

    public Completed withTimestamp(long newTimestamp) {
      return new Completed(
          rows,
          commandTag,
          portalId,
          notices,
          commitCounter,
          newTimestamp,
          quietNanos,
          commitAgeNanos,
          hints);
    }

    public Completed withQuietNanos(long newQuietNanos) {
      return new Completed(
          rows,
          commandTag,
          portalId,
          notices,
          commitCounter,
          timestamp,
          newQuietNanos,
          commitAgeNanos,
          hints);
    }

    public Completed withCommitAge(long ageNanos) {
      return new Completed(
          rows,
          commandTag,
          portalId,
          notices,
          commitCounter,
          timestamp,
          quietNanos,
          ageNanos,
          hints);
    }

    public static Completed ofCommand(String commandTag, long commitCounter) {
      return new Completed(RowBatch.EMPTY, commandTag, 0, List.of(), commitCounter);
    }
  }

  /**
   * The reply to {@link ShardRequest.ReadPage}. It has fewer rows than requested only if no more
   * exist.
   *
   * @param fetchedRowCount the rows that PostgreSQL sent to the agent for it
   * @param crossShardAgeNanos the time since the agent saw the end of a transaction that wrote
   *     these rows' table on several shards. A page that began earlier may have only some of its
   *     parts
   * @param queriedShardIds the shards that a page from a global index has read, or else empty
   * @param commitAgeNanos as in {@link Completed}
   * @param relayCount the number of agents through which a busy caching agent asks for its pages
   */
  record Page(
      RowBatch rows,
      int fetchedRowCount,
      long crossShardAgeNanos,
      List<Integer> queriedShardIds,
      long commitAgeNanos,
      int relayCount)
      implements ShardReply {
    public Page withRelayCount(int count) {
      return new Page(
          rows, fetchedRowCount, crossShardAgeNanos, queriedShardIds, commitAgeNanos, count);
    }
  }

  /**
   * The agent has no page, so each shard must be asked by itself.
   *
   * @param unavailableBuckets those whose shards the agent could not read, if that is the reason
   */
  record PageDeclined(BucketSet unavailableBuckets) implements ShardReply {}

  /** The reply to {@link ShardRequest.Describe}. */
  record Described(Description description) implements ShardReply {}

  /** The agent's routing table and the shard's committed catalog. */
  record Topology(RoutingTable routingTable, CatalogDelta catalog) implements ShardReply {}

  /**
   * An error for the client. Class 08 means that the outcome is unknown; any other, not applied.
   */
  record Failed(SqlException error) implements ShardReply {
    private static final String EXPIRY_DETAIL = "The statement had not started on its shard.";

    /** Returns the error of a request that had no effect, because its deadline has passed. */
    public static SqlException createExpiryError() {
      return new SqlException(
              SqlState.QUERY_CANCELED, "canceling statement due to statement timeout")
          .withField('D', EXPIRY_DETAIL);
    }

    public boolean isExpiry() {
      return error.hasSqlState(SqlState.QUERY_CANCELED)
          && EXPIRY_DETAIL.equals(error.getFields().get('D'));
    }
  }

  /**
   * The request had no effect, also on its transaction, so the proxy may send it again.
   *
   * @param owners the known new owners of the buckets that the shard does not own
   */
  record NotExecuted(Reason reason, List<BucketOwner> owners, long entryGeneration)
      implements ShardReply {
    public NotExecuted(Reason reason, List<BucketOwner> owners) {
      this(reason, owners, 0);
    }

    public NotExecuted(Reason reason) {
      this(reason, List.of());
    }
  }

  /** What a shard tells the proxy about the best way to commit the request's transaction. */
  enum CommitHint {
    /** Other transactions wait for this one's rows, so the shard should be the decision shard. */
    CONTENDED,
    /** The part has a reservation on an escrow row, which a decision shard commits in a group. */
    HAS_RESERVATIONS,
    /** The host has no CPU time to spare for the additional work of a one-round commit. */
    HOST_BUSY,
    /** A standby has run the read, so the shard's primary has nothing to commit. */
    READ_ON_STANDBY
  }

  /** Why a request was not executed. */
  enum Reason {
    NOT_OWNER,
    /** The request's catalog version is lower than the shard's. */
    STALE_CATALOG,
    /**
     * The shard is down, not served here, not a member, or behind the request's catalog version.
     */
    UNAVAILABLE,

    /** The result of a request without a transaction is too large for one reply. */
    NEEDS_PORTAL,
    /** The shard does not have the request's cut, or the snapshot lacks the request's rows. */
    SNAPSHOT_LOST,
    /** The request's {@code entryGeneration} is not the shard's, which the reply has. */
    STALE_ENTRIES,
    /** The shard has no clock, or constructs no snapshots, so a later timestamp would not help. */
    NO_TIMESTAMP_READS
  }
}

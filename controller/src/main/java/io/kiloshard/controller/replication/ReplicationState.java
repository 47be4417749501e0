package io.kiloshard.controller.replication;

import io.kiloshard.core.json.Json;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.metadata.Versioned;
import java.util.Map;
import java.util.Optional;

/**
 * The durable roles of one shard's nodes. An <em>incarnation</em> is a server's start time: what is
 * known about a node's disk holds only until that server restarts.
 *
 * @param primaryIncarnation 0 while no controller has elected or seen a primary
 * @param promotable the incarnations of the standbys that hold every acknowledged write, by name.
 *     The primary's commits wait for all of them
 * @param minimumLsn a position that the primary has reached; a node below it has an old disk
 * @param servedIncarnation the last primary that its agent is known to have served, or 0. A node
 *     whose history lacks it has an old disk
 */
public record ReplicationState(
    int formatVersion,
    long term,
    String primary,
    long primaryIncarnation,
    Map<String, Long> promotable,
    long minimumLsn,
    long servedIncarnation) {
  private static final int FORMAT_VERSION = 1;

  public ReplicationState {
    Json.checkFormatVersion("the replication state", formatVersion, FORMAT_VERSION);
    promotable = Map.copyOf(promotable);
  }

  /** Returns nothing for a shard that has never had a standby. */
  public static Optional<Versioned<ReplicationState>> readState(MetadataStore store, int shardId) {
    return store.readRecord(getRecordPath(shardId), ReplicationState.class);
  }

  static String getRecordPath(int shardId) {
    return "replication/" + shardId;
  }

  /** A term begins without promotable standbys, since none has followed its primary yet. */
  static ReplicationState createTerm(
      long term, String primary, long incarnation, long lsn, long servedIncarnation) {
    return new ReplicationState(
        FORMAT_VERSION, term, primary, incarnation, Map.of(), lsn, servedIncarnation);
  }

  ReplicationState withPromotable(long incarnation, Map<String, Long> standbys, long lsn) {
    return new ReplicationState(
        formatVersion,
        term,
        primary,
        incarnation,
        standbys,
        Math.max(minimumLsn, lsn),
        servedIncarnation);
  }

  ReplicationState withServedPrimary(long incarnation) {
    return new ReplicationState(
        formatVersion, term, primary, incarnation, promotable, minimumLsn, incarnation);
  }
}

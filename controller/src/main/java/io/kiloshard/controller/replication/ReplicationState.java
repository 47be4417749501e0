package io.kiloshard.controller.replication;

import io.kiloshard.core.json.Json;
import io.kiloshard.core.replication.Replication;
import io.kiloshard.core.routing.ShardInfo;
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
 * @param soleCandidate whether the shard was degraded before this term, so that the primary's disk
 *     was compared with no other. Its agent reads this field
 * @param metadataGeneration the {@link MetadataStore#readGeneration} in which the record is valid
 */
public record ReplicationState(
    int formatVersion,
    long term,
    String primary,
    long primaryIncarnation,
    Map<String, Long> promotable,
    long minimumLsn,
    long servedIncarnation,
    boolean soleCandidate,
    long metadataGeneration) {
  private static final int FORMAT_VERSION = 1;

  public ReplicationState {
    Json.checkFormatVersion("the replication state", formatVersion, FORMAT_VERSION);
    promotable = Map.copyOf(promotable);
  }

  /** Returns nothing for a shard that has never had a standby. */
  public static Optional<Versioned<ReplicationState>> readState(MetadataStore store, int shardId) {
    return store.readRecord(Replication.getRecordPath(shardId), ReplicationState.class);
  }

  /** Returns the record of a shard about whose nodes nothing is known. */
  static ReplicationState createInitial(long term, String primary) {
    return new ReplicationState(FORMAT_VERSION, term, primary, 0, Map.of(), 0, 0, false, 0);
  }

  /** Whether any node may have been the primary, or been released, without this record. */
  boolean hasUnknownRoles() {
    return primaryIncarnation == 0;
  }

  /** A term begins without promotable standbys, since none has followed its primary yet. */
  ReplicationState createNextTerm(String node, long incarnation, long lsn, long lastServed) {
    return new ReplicationState(
        formatVersion,
        term + 1,
        node,
        incarnation,
        Map.of(),
        lsn,
        lastServed,
        promotable.isEmpty() && !hasUnknownRoles(),
        metadataGeneration);
  }

  /** Keeps only the lower bounds, which the loss of later versions of the record leaves valid. */
  ReplicationState withUnknownRoles(long generation) {
    return new ReplicationState(
        formatVersion,
        term,
        primary,
        0,
        Map.of(),
        minimumLsn,
        servedIncarnation,
        false,
        generation);
  }

  /** Whether the routing table's entry {@code shard} names a term that this record has lost. */
  boolean lacksTerm(ShardInfo shard) {
    return shard.term() > term || (shard.term() == term && !shard.primary().equals(primary));
  }

  /** Continues from the term of {@code shard}, since only a later one can be published. */
  ReplicationState withLostTerm(ShardInfo shard) {
    return new ReplicationState(
        formatVersion,
        shard.term(),
        shard.primary(),
        0,
        Map.of(),
        minimumLsn,
        servedIncarnation,
        false,
        metadataGeneration);
  }

  ReplicationState withPromotable(long incarnation, Map<String, Long> standbys, long lsn) {
    return new ReplicationState(
        formatVersion,
        term,
        primary,
        incarnation,
        standbys,
        Math.max(minimumLsn, lsn),
        servedIncarnation,
        soleCandidate,
        metadataGeneration);
  }

  ReplicationState withServedPrimary(long incarnation) {
    return new ReplicationState(
        formatVersion,
        term,
        primary,
        incarnation,
        promotable,
        minimumLsn,
        incarnation,
        soleCandidate,
        metadataGeneration);
  }
}

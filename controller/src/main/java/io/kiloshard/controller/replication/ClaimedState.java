package io.kiloshard.controller.replication;

import io.kiloshard.metadata.MetadataException;
import io.kiloshard.metadata.Versioned;
import java.util.HashMap;
import java.util.Map;

/**
 * The replication state as this controller last wrote it. Claiming rewrites the record, which
 * proves that the read was current and makes the next write of any other controller fail.
 */
final class ClaimedState {
  private final ReplicaSet replicas;
  private Versioned<ReplicationState> stored;
  private boolean valid;

  private ClaimedState(ReplicaSet replicas) {
    this.replicas = replicas;
    this.stored = replicas.readState();
  }

  static ClaimedState claimState(ReplicaSet replicas) {
    var claim = new ClaimedState(replicas);
    claim.writeState(claim.getState());
    long generation = replicas.readMetadataGeneration();
    if (generation != claim.getState().metadataGeneration()) {
      claim.writeState(claim.getState().withUnknownRoles(generation));
    }
    return claim;
  }

  ReplicationState getState() {
    return stored.value();
  }

  /** Returns false once a write has failed or had an unknown outcome. */
  boolean isValid() {
    return valid;
  }

  void writeState(ReplicationState state) {
    valid = false;
    if (!replicas.replaceState(state, stored.version())) {
      throw createConflictError();
    }
    stored = new Versioned<>(state, stored.version() + 1);
    valid = true;
  }

  /** Removes a standby and ends this claim, so that the next one reads the remaining nodes. */
  void removeStandby(String name, long primaryIncarnation) {
    valid = false;
    Map<String, Long> promotable = new HashMap<>(getState().promotable());
    promotable.remove(name);
    ReplicationState state = getState().withPromotable(primaryIncarnation, promotable, 0);
    if (!replicas.removeNode(name, state, stored.version())) {
      throw createConflictError();
    }
  }

  private static MetadataException createConflictError() {
    return new MetadataException("another controller has claimed the replication state");
  }
}

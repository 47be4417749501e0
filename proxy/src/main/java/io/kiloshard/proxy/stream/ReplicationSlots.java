package io.kiloshard.proxy.stream;

import io.kiloshard.core.clock.TimeInterval;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.config.AccessLevel;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.stream.Lsn;
import io.kiloshard.core.stream.Slot;
import io.kiloshard.core.stream.SlotRegistry;
import io.kiloshard.core.stream.SlotStatus;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.metadata.Versioned;
import io.kiloshard.proxy.transport.ClusterView;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A proxy's access to the cluster's replication slots. Most methods block. Thread-safe. */
public final class ReplicationSlots {
  private static final int MAX_SLOT_COUNT = 256;
  private static final Duration RELEASE_POLL_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_RELEASE_POLL_COUNT = 20;

  /** The parameter of {@code kiloshard.pg_list_replication_slots}. */
  public record Description(String currentLsn, List<SlotStatus> slots) {}

  final ChangeLogClient logs;
  final Counter changeCounter;
  private final Supplier<ClusterConfig> config;
  private final MetadataStore metadata;

  public ReplicationSlots(
      Supplier<ClusterConfig> config,
      ClusterView view,
      MetadataStore metadata,
      ControlClient client,
      MeterRegistry registry) {
    this.config = config;
    this.metadata = metadata;
    logs = new ChangeLogClient(view, metadata, client);
    changeCounter = registry.counter("kiloshard.proxy.streamed.changes");
  }

  /** Does not block. */
  public void checkAccess(String userName) {
    if (config
        .get()
        .findUser(userName)
        .filter(user -> user.access() == AccessLevel.MIGRATION)
        .isEmpty()) {
      throw new SqlException(
              SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to use replication slots")
          .withHint("Connect as a user with access level migration.");
    }
  }

  /** Returns a number that identifies the cluster. Does not block. */
  public long getSystemId() {
    return HexFormat.fromHexDigitsToLong(config.get().deriveSecret("system-identifier"), 0, 15);
  }

  /**
   * Returns the name of the snapshot at {@code timestamp}. It is signed, because a shard that
   * retains a timestamp raises its clock to it. Does not block.
   */
  public String formatSnapshotName(long timestamp) {
    return "%016x-%s"
        .formatted(timestamp, config.get().deriveSecret("snapshot:" + timestamp).substring(0, 16));
  }

  /** Does not block. */
  public long parseSnapshotName(String name) {
    long timestamp =
        name.matches("[0-9a-f]{16}-.*") ? HexFormat.fromHexDigitsToLong(name, 0, 16) : 0;
    if (!formatSnapshotName(timestamp).equals(name)) {
      throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE, "invalid snapshot identifier: \"" + name + "\"")
          .withHint("Only CREATE_REPLICATION_SLOT exports a snapshot.");
    }
    return timestamp;
  }

  /** Returns a position after every acknowledged commit. */
  public long readCurrentLsn() {
    return Lsn.ofEnd(logs.readCurrentTimestamp());
  }

  public Description describeSlots() {
    SlotRegistry registry = readRegistry();
    long timestamp = logs.readCurrentTimestamp();
    return new Description(
        Lsn.format(Lsn.ofEnd(timestamp)),
        SlotStatus.describeSlots(registry, timestamp, Environment.getEpochMillis()));
  }

  /** Fails if a connection other than {@code ownLease} uses the slot. */
  public void dropSlot(String name, Slot.@Nullable Lease ownLease) throws InterruptedException {
    updateIdleSlot(
        registry -> {
          requireIdleSlot(registry, name, ownLease);
          return registry.withoutSlot(name);
        });
  }

  /** Confirms the changes up to {@code lsn}, and returns the slot's new position. */
  public long advanceSlot(String name, long lsn) throws InterruptedException {
    long targetLsn = Math.min(lsn, readCurrentLsn());
    SlotRegistry updated =
        updateIdleSlot(
            registry -> {
              Slot slot = requireIdleSlot(registry, name, null);
              requireIntact(slot);
              if (lsn < slot.confirmedLsn()) {
                throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "cannot advance replication slot to %s, minimum is %s"
                        .formatted(Lsn.format(lsn), Lsn.format(slot.confirmedLsn())));
              }
              return registry.withSlot(slot.withConfirmation(targetLsn));
            });
    return requireSlot(updated, name).confirmedLsn();
  }

  /** Adds a slot that retains all changes, but has no position yet. */
  void reserveSlot(String name, boolean isTemporary, Slot.Lease lease) {
    if (!name.matches("[a-z0-9_]{1,63}")) {
      throw new SqlException(
              SqlState.INVALID_NAME, "replication slot name \"" + name + "\" is invalid")
          .withHint("Use 1 to 63 lower case letters, numbers and underscores.");
    }
    updateRegistry(
        registry -> {
          Slot existing = registry.findSlot(name).orElse(null);
          if (existing != null && !existing.isOrphaned(lease.renewalMillis())) {
            throw new SqlException(
                SqlState.DUPLICATE_OBJECT, "replication slot \"" + name + "\" already exists");
          }
          if (registry.slots().size() >= MAX_SLOT_COUNT) {
            throw new SqlException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "all " + MAX_SLOT_COUNT + " replication slots are in use");
          }
          return registry.withSlot(new Slot(name, isTemporary, 0, 0, lease, null));
        });
  }

  SlotRegistry readRegistry() {
    return metadata
        .readRecord(SlotRegistry.RECORD_PATH, SlotRegistry.class)
        .map(Versioned::value)
        .orElse(SlotRegistry.EMPTY)
        .withoutAbandonedSlots(Environment.getEpochMillis());
  }

  SlotRegistry updateRegistry(UnaryOperator<SlotRegistry> change) {
    if (metadata.readRecord(SlotRegistry.RECORD_PATH, SlotRegistry.class).isEmpty()) {
      metadata.createRecord(SlotRegistry.RECORD_PATH, SlotRegistry.EMPTY);
    }
    return metadata.updateRecord(
        SlotRegistry.RECORD_PATH,
        SlotRegistry.class,
        registry -> {
          long nowMillis = Environment.getEpochMillis();
          TimeInterval time = logs.view().readClusterTime();
          SlotRegistry changed = change.apply(registry.withoutAbandonedSlots(nowMillis));
          return time.isKnown() ? changed.withClock(time.latest(), nowMillis) : changed;
        });
  }

  /**
   * Applies a {@code change} that fails while another connection uses its slot. A client that has
   * just disconnected expects the slot to be free, so this first waits for its release.
   */
  SlotRegistry updateIdleSlot(UnaryOperator<SlotRegistry> change) throws InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return updateRegistry(change);
      } catch (SqlException e) {
        if (attemptCount == MAX_RELEASE_POLL_COUNT || !e.hasSqlState(SqlState.OBJECT_IN_USE)) {
          throw e;
        }
      }
      Thread.sleep(RELEASE_POLL_INTERVAL);
    }
  }

  static Slot requireSlot(SlotRegistry registry, String name) {
    return registry
        .findSlot(name)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_OBJECT, "replication slot \"" + name + "\" does not exist"));
  }

  static Slot requireIdleSlot(SlotRegistry registry, String name, Slot.@Nullable Lease ownLease) {
    Slot slot = requireSlot(registry, name);
    Slot.Lease lease = slot.findValidLease(Environment.getEpochMillis());
    if (lease != null && (ownLease == null || lease.id() != ownLease.id())) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE,
          "replication slot \"%s\" is active for PID %d".formatted(name, lease.processId()));
    }
    return slot;
  }

  static void requireIntact(Slot slot) {
    String reason = slot.isCreated() ? slot.lossReason() : "its creation was interrupted";
    if (reason != null) {
      throw Slot.createLossError(slot.name(), reason);
    }
  }
}

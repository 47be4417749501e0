package io.kiloshard.controller.state;

import io.kiloshard.controller.replication.ReplicationState;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.health.SlowMachines;
import io.kiloshard.core.placement.PlacementJobs;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.stream.SlotRegistry;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.metadata.Versioned;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The routing table and the move plan in ZooKeeper, with the last values seen. Thread-safe. */
public final class ClusterState {
  private static final String PLAN_PATH = "moves";
  private static final String JOB_ERRORS_PATH = "job-errors";

  private final MetadataStore store;
  private volatile @Nullable RoutingTable cachedTable;
  private volatile SlotRegistry cachedSlots = SlotRegistry.EMPTY;
  private volatile MovePlan cachedPlan = MovePlan.EMPTY;
  private volatile PlacementJobs cachedPlacementJobs = PlacementJobs.EMPTY;
  private volatile JobErrors cachedJobErrors = JobErrors.EMPTY;
  private volatile SlowMachines cachedSlowMachines = SlowMachines.NONE;

  public ClusterState(MetadataStore store) {
    this.store = store;
    store.watchRoutingTable(table -> cachedTable = table);
    store.watchRecord(SlotRegistry.RECORD_PATH, SlotRegistry.class, slots -> cachedSlots = slots);
    store.watchRecord(PLAN_PATH, MovePlan.class, plan -> cachedPlan = plan);
    store.watchRecord(
        PlacementJobs.RECORD_PATH, PlacementJobs.class, jobs -> cachedPlacementJobs = jobs);
    store.watchRecord(JOB_ERRORS_PATH, JobErrors.class, errors -> cachedJobErrors = errors);
    store.watchRecord(SlowMachines.PATH, SlowMachines.class, slow -> cachedSlowMachines = slow);
  }

  /** Returns whether every shard that owns buckets has been initialized. */
  public static boolean isFounded(RoutingTable table) {
    return listShards(table, ShardInfo.State.CREATING).stream()
        .allMatch(shard -> table.getBuckets(shard.id()).isEmpty());
  }

  public static List<ShardInfo> listShards(RoutingTable table, ShardInfo.State state) {
    return table.shards().stream().filter(shard -> shard.state() == state).toList();
  }

  /** Creates the records unless they exist. */
  public void createRecords(RoutingTable initialTable, MovePlan initialPlan) {
    store.createRecord(PLAN_PATH, initialPlan);
    store.createRecord(JOB_ERRORS_PATH, JobErrors.EMPTY);
    store.createRoutingTable(initialTable);
  }

  public SlotRegistry getCachedSlots() {
    return cachedSlots;
  }

  public SlotRegistry readSlots() {
    return store
        .readRecord(SlotRegistry.RECORD_PATH, SlotRegistry.class)
        .map(Versioned::value)
        .orElse(SlotRegistry.EMPTY);
  }

  public boolean hasUsableSlot() {
    return !readSlots().listUsableSlots(System.currentTimeMillis()).isEmpty();
  }

  public boolean isConnected() {
    return store.isConnected();
  }

  public Optional<RoutingTable> getCachedTable() {
    return Optional.ofNullable(cachedTable);
  }

  public MovePlan getCachedPlan() {
    return cachedPlan;
  }

  public PlacementJobs getCachedPlacementJobs() {
    return cachedPlacementJobs;
  }

  public PlacementJobs readPlacementJobs() {
    return store
        .readRecord(PlacementJobs.RECORD_PATH, PlacementJobs.class)
        .map(Versioned::value)
        .orElse(PlacementJobs.EMPTY);
  }

  public void updatePlacementJobs(UnaryOperator<PlacementJobs> change) {
    store.updateRecord(PlacementJobs.RECORD_PATH, PlacementJobs.class, change);
  }

  public Map<String, String> getCachedJobErrors() {
    return cachedJobErrors.messagesByJob();
  }

  /** Runs one step of a job, and stores its failure until a later step succeeds. */
  public void runJobStep(String jobName, Runnable step) {
    String message = null;
    try {
      step.run();
    } catch (RuntimeException e) {
      message = SqlException.from(e).getMessage();
      throw e;
    } finally {
      storeJobError(jobName, message);
    }
  }

  /** A null {@code message} clears the job's error. */
  public void storeJobError(String jobName, @Nullable String message) {
    if (isConnected() && !Objects.equals(message, getCachedJobErrors().get(jobName))) {
      store.updateRecord(
          JOB_ERRORS_PATH, JobErrors.class, errors -> errors.withMessage(jobName, message));
    }
  }

  public SlowMachines getCachedSlowMachines() {
    return cachedSlowMachines;
  }

  /** {@code listener} must not block. */
  public void watchSlowMachines(Consumer<SlowMachines> listener) {
    store.watchRecord(SlowMachines.PATH, SlowMachines.class, listener);
  }

  public void storeSlowMachines(SlowMachines machines) {
    if (isConnected()
        && !machines.equals(cachedSlowMachines)
        && !store.createRecord(SlowMachines.PATH, machines)) {
      store.updateRecord(SlowMachines.PATH, SlowMachines.class, _ -> machines);
    }
  }

  public boolean hasCachedShard(ShardInfo.State state) {
    return getCachedTable().filter(table -> !listShards(table, state).isEmpty()).isPresent();
  }

  public RoutingTable readTable() {
    return store.readRoutingTable().orElseThrow(ClusterState::createNotFoundedError);
  }

  public RoutingTable readFoundedTable() {
    return store
        .readRoutingTable()
        .filter(ClusterState::isFounded)
        .orElseThrow(ClusterState::createNotFoundedError);
  }

  public MovePlan readPlan() {
    return store
        .readRecord(PLAN_PATH, MovePlan.class)
        .orElseThrow(ClusterState::createNotFoundedError)
        .value();
  }

  /**
   * Returns the promotable standbys in the shard's term, or none while ZooKeeper is unavailable.
   */
  public List<String> readPromotableStandbys(ShardInfo shard) {
    if (shard.nodes().size() == 1 || !isConnected()) {
      return List.of();
    }
    return ReplicationState.readState(store, shard.id())
        .filter(stored -> stored.value().term() == shard.term())
        .stream()
        .flatMap(stored -> stored.value().promotable().keySet().stream())
        .sorted()
        .toList();
  }

  public RoutingTable updateTable(UnaryOperator<RoutingTable> change) {
    return store.updateRoutingTable(change);
  }

  public MovePlan updatePlan(UnaryOperator<MovePlan> change) {
    return store.updateRecord(PLAN_PATH, MovePlan.class, change);
  }

  /**
   * Atomically moves the shards in {@code oldState} that match {@code filter} to {@code newState}.
   */
  public void changeShardStates(
      ShardInfo.State oldState,
      ShardInfo.State newState,
      BiPredicate<RoutingTable, ShardInfo> filter) {
    updateTable(
        table -> {
          RoutingTable changed = table;
          for (ShardInfo shard : listShards(table, oldState)) {
            if (filter.test(table, shard)) {
              changed = changed.withShard(shard.withState(newState));
            }
          }
          return changed;
        });
  }

  private static SqlException createNotFoundedError() {
    return new SqlException(
        SqlState.UNAVAILABLE, "the cluster's first shards are not initialized yet");
  }
}

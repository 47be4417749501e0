package io.kiloshard.agent.durability;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.schema.ShardSchema;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.replication.Replication;
import io.kiloshard.core.replication.WitnessWait;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.routing.ShardNode;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.metadata.MetadataException;
import io.kiloshard.metadata.MetadataStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers the last commit of each of an agent's shards outside that shard, and keeps a shard from
 * serving when its disk lacks that commit. The counters are in memory, and every second they are
 * copied to a local file and to ZooKeeper. {@link CommitRecorder} flushes them before each
 * acknowledgement, and {@link PartnerWitness} adds those that other shards store. Thread-safe.
 */
public final class CommitWitness implements DiskWitness, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CommitWitness.class);
  private static final int FORMAT_VERSION = 1;
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration WAIT_REPORT_DELAY = Duration.ofSeconds(5);
  private static final String RECORD_PREFIX = "commit-counters/";

  private static final String IS_SAME_SERVER =
      """
      SELECT coalesce((SELECT server_started_at = pg_postmaster_start_time() FROM kiloshard.epochs
                        WHERE epoch <= ? ORDER BY epoch DESC LIMIT 1), false)
      """;

  private record StoredCounters(int formatVersion, Map<Integer, Long> counters) {
    StoredCounters {
      Json.checkFormatVersion("the commit counter record", formatVersion, FORMAT_VERSION);
    }
  }

  /** The part of the controller's replication record that an agent needs. */
  private record StoredElection(boolean soleCandidate) {}

  private record CheckedShard(ShardRuntime runtime, CommitCounter history) {}

  private final AgentContext agent;
  private final PartnerWitness partners;
  private final MetadataSaves metadataSaves;
  private final Path file;
  private final CommitLog log;
  private final String recordPath;
  private final Map<Integer, Long> counters = new ConcurrentHashMap<>();
  private final Map<Integer, CommitCounter> histories = new ConcurrentHashMap<>();
  private final Map<Integer, CheckedShard> checkedShards = new ConcurrentHashMap<>();
  private final Map<ShardRuntime, WitnessWait> waits = new ConcurrentHashMap<>();
  private final Set<ShardRuntime> skippedRuntimes = ConcurrentHashMap.newKeySet();
  private final List<Thread> threads = new ArrayList<>();
  private volatile Map<Integer, Long> metadataCounters = Map.of();
  private Map<Integer, Long> fileCounters = Map.of();
  private boolean isMetadataLoaded;

  private CommitWitness(AgentContext agent) {
    this.agent = agent;
    partners = new PartnerWitness(agent, this::checkActiveShard);
    metadataSaves = new MetadataSaves(agent);
    file = agent.getConfig().getNodeDirectory(agent.getName()).resolve("commit-counters.json");
    recordPath = RECORD_PREFIX + agent.getName();
    loadFile();
    log = new CommitLog(agent.getConfig().getNodeDirectory(agent.getName()));
  }

  public static CommitWitness start(AgentContext agent) {
    var witness = new CommitWitness(agent);
    agent
        .getControlMethods()
        .registerMethod(WitnessWait.LIST_METHOD, Empty.class, _ -> witness.listWaits())
        .registerMethod(WitnessWait.SKIP_METHOD, Empty.class, _ -> witness.skipWaits());
    witness.threads.add(witness.partners.start());
    witness.threads.add(
        new PeriodicTask(SAVE_INTERVAL, witness::saveFile).startThread("commit-counter-file"));
    witness.threads.add(
        new PeriodicTask(POLL_INTERVAL, witness::synchronizeMetadata)
            .startThread("commit-counter-record"));
    return witness;
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    log.close();
    try {
      saveFile();
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", file, e.toString());
    }
  }

  /**
   * Marks the shard as stale and fails, unless it has every commit that is known of it. If its
   * server has restarted, this first waits for the witnesses that may know more than this agent.
   */
  @Override
  public void checkShard(ShardRuntime runtime, CommitCounter history) throws SQLException {
    int shardId = runtime.getShardId();
    partners.loadCounters(runtime);
    RecordedCommits recorded = log.getCommits(shardId);
    CommitCounter previous = histories.get(shardId);
    if (!runtime.withConnection(
        connection ->
            history.hasRecordedCommits(recorded, connection)
                && (previous == null || history.hasLastCommits(previous, connection)))) {
      throw markStale(runtime, recorded.counter());
    }
    checkCounters(runtime, history);
    if (!history.isFirstEpoch()
        && !hasCheckedServer(runtime, recorded.counter())
        && !hasCheckedServer(runtime, collectCounters().getOrDefault(shardId, 0L))) {
      try {
        waitForWitnesses(runtime, history);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw runtime.createClosedError();
      } finally {
        waits.remove(runtime);
        skippedRuntimes.remove(runtime);
      }
    }
    // A counter that is reported after the check below finds the runtime.
    checkedShards.put(shardId, new CheckedShard(runtime, history));
    checkCounters(runtime, history);
    histories.put(shardId, history);
    var recorder = new CommitLogRecorder(runtime, history, log, metadataSaves);
    runtime.putService(CommitRecorder.class, recorder);
    runtime.awaitOnLoop(recorder::recordCommits);
  }

  private void checkCounters(ShardRuntime runtime, CommitCounter history) throws SQLException {
    int shardId = runtime.getShardId();
    if (!history.hasCommit(collectCounters().getOrDefault(shardId, 0L))
        || !history.hasCommit(metadataCounters.getOrDefault(shardId, 0L))
        || !history.hasCommit(agent.getPartnerCounters().getCounter(shardId))) {
      throw markStale(runtime, 0);
    }
  }

  /** {@code counter} is that of a witness which this agent does not keep in memory, or 0. */
  private SqlException markStale(ShardRuntime runtime, long counter) throws SQLException {
    int shardId = runtime.getShardId();
    long highestCounter =
        LongStream.of(
                counter,
                collectCounters().getOrDefault(shardId, 0L),
                metadataCounters.getOrDefault(shardId, 0L),
                agent.getPartnerCounters().getCounter(shardId))
            .max()
            .orElseThrow();
    return runtime.withConnection(
        connection ->
            ShardSchema.markStale(
                connection, runtime.getInfo(), CommitCounter.extractEpoch(highestCounter)));
  }

  /** A disk changes only while its server is down, and only a checked epoch gets a counter. */
  private static boolean hasCheckedServer(ShardRuntime runtime, long counter) throws SQLException {
    return runtime.withConnection(
        connection ->
            Queries.queryValue(
                connection, Boolean.class, IS_SAME_SERVER, CommitCounter.extractEpoch(counter)));
  }

  private void waitForWitnesses(ShardRuntime runtime, CommitCounter history)
      throws SQLException, InterruptedException {
    long reportNanos = Environment.getNanos() + WAIT_REPORT_DELAY.toNanos();
    List<String> reportedNames = List.of();
    boolean isMetadataChecked = false;
    boolean isSoleCandidate = false;
    while (!skippedRuntimes.contains(runtime)) {
      if (!runtime.isOpen()) {
        throw runtime.createClosedError();
      }
      // This process has seen every commit of a shard that has no other node.
      if (!hasStandby(runtime) && histories.containsKey(runtime.getShardId())) {
        return;
      }
      if (!isMetadataChecked && agent.getMetadataStore().isConnected()) {
        try {
          checkMetadata(runtime, history);
          isSoleCandidate = isSoleCandidate(runtime);
          isMetadataChecked = true;
        } catch (MetadataException e) {
          LOG.debug("Cannot read the witnesses in ZooKeeper: {}", e.getMessage());
        }
      }
      List<String> names = new ArrayList<>(isMetadataChecked ? List.of() : List.of("ZooKeeper"));
      // Otherwise the controller has compared the disk with those of the promotable standbys.
      if (!hasStandby(runtime)
          || (isSoleCandidate && !histories.containsKey(runtime.getShardId()))) {
        names.addAll(partners.startExchanges());
      }
      checkCounters(runtime, history);
      if (names.isEmpty()) {
        return;
      }
      var wait = new WitnessWait(runtime.getInfo().name(), names);
      waits.put(runtime, wait);
      if (Environment.getNanos() - reportNanos > 0 && !names.equals(reportedNames)) {
        LOG.warn(wait.formatMessage());
        reportedNames = names;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    LOG.warn("An operator lets {} serve without its witnesses", runtime.getInfo().name());
  }

  /** Checks the records of the agents of all the shard's nodes. */
  private void checkMetadata(ShardRuntime runtime, CommitCounter history) throws SQLException {
    MetadataStore store = agent.getMetadataStore();
    // The configuration file lacks the shards and the standbys that were added.
    if (agent.getRoutingTable().version() == 0) {
      store.readRoutingTable().ifPresent(agent::updateRoutingTable);
    }
    for (ShardNode node : findShardInfo(runtime).nodes()) {
      long counter =
          store
              .readRecord(RECORD_PREFIX + node.agentName(), StoredCounters.class)
              .map(stored -> stored.value().counters().get(runtime.getShardId()))
              .orElse(0L);
      if (!history.hasCommit(counter)) {
        throw markStale(runtime, counter);
      }
    }
  }

  private boolean isSoleCandidate(ShardRuntime runtime) {
    return agent
        .getMetadataStore()
        .readRecord(Replication.getRecordPath(runtime.getShardId()), StoredElection.class)
        .filter(stored -> stored.value().soleCandidate())
        .isPresent();
  }

  private ShardInfo findShardInfo(ShardRuntime runtime) {
    return agent.getRoutingTable().findShard(runtime.getShardId()).orElse(runtime.getInfo());
  }

  private boolean hasStandby(ShardRuntime runtime) {
    return findShardInfo(runtime).nodes().size() > 1;
  }

  private WitnessWait.Listing listWaits() {
    return new WitnessWait.Listing(List.copyOf(waits.values()));
  }

  private WitnessWait.Listing skipWaits() {
    Map<ShardRuntime, WitnessWait> skipped = Map.copyOf(waits);
    skippedRuntimes.addAll(skipped.keySet());
    return new WitnessWait.Listing(List.copyOf(skipped.values()));
  }

  private void checkActiveShard(int shardId, long counter) {
    CheckedShard shard = checkedShards.get(shardId);
    if (shard != null && shard.runtime().isOpen() && !shard.history().hasCommit(counter)) {
      reportMissingCommit(shard.runtime(), counter);
    }
  }

  /** Restarts a runtime that lacks a commit. Its successor decides, from the shard's own tables. */
  @Override
  public void reportMissingCommit(ShardRuntime runtime, long counter) {
    counters.put(runtime.getShardId(), counter);
    runtime.restart("commit " + counter + " is unknown in this epoch");
  }

  /** Advances the counters, except those that are the evidence of a lost commit. */
  private Map<Integer, Long> collectCounters() {
    histories.forEach(
        (shardId, history) ->
            counters.merge(
                shardId,
                history.getValue(),
                (known, current) -> history.hasCommit(known) ? current : known));
    return Map.copyOf(counters);
  }

  private void loadFile() {
    try {
      Files.createDirectories(file.getParent());
      if (Files.exists(file)) {
        counters.putAll(Json.decode(Files.readAllBytes(file), StoredCounters.class).counters());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file, e);
    }
  }

  private synchronized void saveFile() throws IOException {
    Map<Integer, Long> current = collectCounters();
    if (!current.equals(fileCounters)) {
      DurableFiles.writeAtomically(
          file, Json.MAPPER.writeValueAsString(new StoredCounters(FORMAT_VERSION, current)));
      fileCounters = current;
    }
  }

  private void synchronizeMetadata() throws InterruptedException {
    MetadataStore store = agent.getMetadataStore();
    if (!store.isConnected()) {
      return;
    }
    if (!isMetadataLoaded) {
      loadMetadata(store);
    }
    while (store.isConnected()) {
      metadataSaves.runNextSave(SAVE_INTERVAL, histories, () -> saveMetadata(store));
    }
  }

  private void saveMetadata(MetadataStore store) {
    // A counter stays until its shard has been checked against it.
    var merged = new HashMap<>(metadataCounters);
    collectCounters()
        .forEach(
            (shardId, counter) ->
                merged.merge(
                    shardId,
                    counter,
                    (stored, current) -> agent.findShard(shardId) != null ? current : stored));
    if (!merged.equals(metadataCounters)) {
      var stored = new StoredCounters(FORMAT_VERSION, merged);
      try {
        store.updateRecord(recordPath, StoredCounters.class, _ -> stored);
      } catch (MetadataException e) {
        // ZooKeeper may have lost its data.
        if (!store.createRecord(recordPath, stored)) {
          throw e;
        }
      }
      metadataCounters = merged;
    }
  }

  private void loadMetadata(MetadataStore store) {
    store.createRecord(recordPath, new StoredCounters(FORMAT_VERSION, Map.of()));
    metadataCounters =
        store.readRecord(recordPath, StoredCounters.class).orElseThrow().value().counters();
    isMetadataLoaded = true;
    metadataCounters.forEach(this::checkActiveShard);
  }
}

package io.kiloshard.agent.durability;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.schema.ShardSchema;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.json.Json;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers the last commit of each of an agent's shards outside that shard, and keeps a shard from
 * serving when its disk lacks that commit. The counters are in memory, and every second they are
 * copied to a local file and to ZooKeeper. {@link PartnerWitness} adds those that other shards
 * store. Thread-safe.
 */
public final class CommitWitness implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CommitWitness.class);
  private static final int FORMAT_VERSION = 1;
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);

  /** After this the shards serve without ZooKeeper, and are checked once it is reachable. */
  private static final long METADATA_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private record StoredCounters(int formatVersion, Map<Integer, Long> counters) {
    StoredCounters {
      Json.checkFormatVersion("the commit counter record", formatVersion, FORMAT_VERSION);
    }
  }

  private record CheckedShard(ShardRuntime runtime, CommitCounter history) {}

  private final AgentContext agent;
  private final PartnerWitness partners;
  private final Path file;
  private final String recordPath;
  private final Map<Integer, Long> counters = new ConcurrentHashMap<>();
  private final Map<Integer, CommitCounter> histories = new ConcurrentHashMap<>();
  private final Map<Integer, CheckedShard> checkedShards = new ConcurrentHashMap<>();
  private final CountDownLatch metadataLoaded = new CountDownLatch(1);
  private final long metadataDeadlineNanos = System.nanoTime() + METADATA_TIMEOUT_NANOS;
  private final List<Thread> threads = new ArrayList<>();
  private volatile Map<Integer, Long> metadataCounters = Map.of();
  private Map<Integer, Long> fileCounters = Map.of();

  private CommitWitness(AgentContext agent) {
    this.agent = agent;
    partners = new PartnerWitness(agent, this::checkActiveShard);
    file = agent.getConfig().getNodeDirectory(agent.getName()).resolve("commit-counters.json");
    recordPath = "commit-counters/" + agent.getName();
  }

  public static CommitWitness start(AgentContext agent) {
    var witness = new CommitWitness(agent);
    witness.loadFile();
    witness.threads.add(witness.partners.start());
    witness.threads.add(
        new PeriodicTask(SAVE_INTERVAL, witness::saveFile).startThread("commit-counter-file"));
    witness.threads.add(
        new PeriodicTask(Duration.ofMillis(50), witness::synchronizeMetadata)
            .startThread("commit-counter-record"));
    return witness;
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    try {
      saveFile();
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", file, e.toString());
    }
  }

  /** Marks the shard as stale and fails, unless it has every commit that is known of it. */
  public void checkShard(ShardRuntime runtime, CommitCounter history) throws SQLException {
    try {
      var _ = metadataLoaded.await(metadataDeadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      partners.exchangeCounters(runtime, history.isFirstEpoch());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw runtime.createClosedError();
    }
    int shardId = runtime.getShardId();
    CommitCounter previous = histories.get(shardId);
    // A counter that is reported after the check below finds the runtime.
    checkedShards.put(shardId, new CheckedShard(runtime, history));
    if ((previous != null
            && !runtime.withConnection(connection -> history.hasLastCommits(previous, connection)))
        || !history.hasCommit(collectCounters().getOrDefault(shardId, 0L))
        || !history.hasCommit(metadataCounters.getOrDefault(shardId, 0L))
        || !history.hasCommit(agent.getPartnerCounters().getCounter(shardId))) {
      throw runtime.withConnection(
          connection -> ShardSchema.markStale(connection, runtime.getInfo()));
    }
    histories.put(shardId, history);
  }

  private void checkActiveShard(int shardId, long counter) {
    CheckedShard shard = checkedShards.get(shardId);
    if (shard != null && shard.runtime().isOpen() && !shard.history().hasCommit(counter)) {
      reportMissingCommit(shard.runtime(), counter);
    }
  }

  /** Restarts a runtime that lacks a commit. Its successor decides, from the shard's own tables. */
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
    if (metadataLoaded.getCount() > 0) {
      loadMetadata(store);
    }
    Thread.sleep(SAVE_INTERVAL);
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
      store.updateRecord(
          recordPath, StoredCounters.class, _ -> new StoredCounters(FORMAT_VERSION, merged));
      metadataCounters = merged;
    }
  }

  private void loadMetadata(MetadataStore store) {
    store.createRecord(recordPath, new StoredCounters(FORMAT_VERSION, Map.of()));
    metadataCounters =
        store.readRecord(recordPath, StoredCounters.class).orElseThrow().value().counters();
    metadataLoaded.countDown();
    metadataCounters.forEach(this::checkActiveShard);
  }
}

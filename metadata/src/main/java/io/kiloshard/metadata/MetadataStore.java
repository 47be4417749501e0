package io.kiloshard.metadata;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.RoutingTable;
import io.netty.util.NetUtil;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.imps.CuratorFrameworkState;
import org.apache.curator.framework.recipes.cache.CuratorCache;
import org.apache.curator.framework.recipes.cache.CuratorCacheListener;
import org.apache.curator.framework.recipes.locks.InterProcessMutex;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Versioned JSON records in ZooKeeper, under relative paths such as {@code jobs/7}. Thread-safe.
 * Operations block, and throw {@link MetadataException} if ZooKeeper does not confirm them. A read
 * may be stale; only a compare-and-set proves that it was current.
 */
public final class MetadataStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataStore.class);
  private static final Duration RESTORE_RETRY_DELAY = Duration.ofSeconds(1);
  private static final String ROOT = "/kiloshard/";
  private static final String ROUTING_PATH = "routing";
  private static final String ELECTION_PREFIX = "elections/";
  private static final String LOCK_PREFIX = "locks/";

  /**
   * Below jute.maxbuffer, at which ZooKeeper drops the connection with all its pending requests.
   */
  private static final int MAX_RECORD_BYTES = 1_000_000;

  private final CuratorFramework client;
  private final List<CuratorCache> watches = new CopyOnWriteArrayList<>();

  private MetadataStore(CuratorFramework client) {
    this.client = client;
  }

  /** Returns at once. The store connects and reconnects in the background. */
  public static MetadataStore connect(ClusterConfig config) {
    return new MetadataStore(
        ZooKeeperClients.startClient(config, config.getMetadataConnectString()));
  }

  static MetadataStore connectToMember(ClusterConfig config, NodeConfig member) {
    return new MetadataStore(
        ZooKeeperClients.startClient(
            config, NetUtil.toSocketAddressString(member.host(), member.port())));
  }

  public boolean isConnected() {
    return client.getZookeeperClient().isConnected();
  }

  public Optional<RoutingTable> readRoutingTable() {
    return readRecord(ROUTING_PATH, RoutingTable.class).map(Versioned::value);
  }

  /** Stores the first routing table. Returns false if one exists. */
  public boolean createRoutingTable(RoutingTable table) {
    return createRecord(ROUTING_PATH, table);
  }

  /** As {@link #updateRecord}, and increments the table's version if it changes. */
  public RoutingTable updateRoutingTable(UnaryOperator<RoutingTable> change) {
    return updateRecord(
        ROUTING_PATH,
        RoutingTable.class,
        current -> {
          RoutingTable changed = change.apply(current);
          return changed.equals(current) ? current : changed.withVersion(current.version() + 1);
        });
  }

  /**
   * Performs {@link #replaceRecord} and {@link #updateRoutingTable} atomically. Returns false, and
   * changes neither, if the record lacks {@code expectedVersion}.
   */
  public boolean replaceRecordAndRoutingTable(
      String path, Object value, int expectedVersion, UnaryOperator<RoutingTable> change) {
    byte[] json = encodeRecord(path, value);
    while (readRecord(path, Object.class)
        .filter(stored -> stored.version() == expectedVersion)
        .isPresent()) {
      Versioned<RoutingTable> table = readRecord(ROUTING_PATH, RoutingTable.class).orElseThrow();
      RoutingTable changed = change.apply(table.value()).withVersion(table.value().version() + 1);
      List<Op> writes =
          List.of(
              Op.setData(ROOT + path, json, expectedVersion),
              Op.setData(
                  ROOT + ROUTING_PATH, encodeRecord(ROUTING_PATH, changed), table.version()));
      if (runOperation(() -> client.getZookeeperClient().getZooKeeper().multi(writes))
          .isPresent()) {
        return true;
      }
    }
    return false;
  }

  /**
   * As {@link #watchRecord}, with strictly increasing routing versions. Running nodes ignore lower
   * ones, so this also writes back a table that ZooKeeper has lost.
   */
  public void watchRoutingTable(Consumer<RoutingTable> listener) {
    // A watch calls its listener on one thread at a time.
    var newestTable = new AtomicReference<@Nullable RoutingTable>();
    watchRecord(
        ROUTING_PATH,
        RoutingTable.class,
        table -> {
          RoutingTable known = newestTable.get();
          if (known == null || known.version() < table.version()) {
            newestTable.set(table);
            listener.accept(table);
          } else if (lacksChanges(table, known)) {
            Thread.startVirtualThread(() -> restoreRoutingTable(known));
          }
        });
  }

  /** The new version also exceeds those that were issued again after the loss. */
  private void restoreRoutingTable(RoutingTable known) {
    while (client.getState() == CuratorFrameworkState.STARTED) {
      try {
        updateRecord(
            ROUTING_PATH,
            RoutingTable.class,
            stored ->
                lacksChanges(stored, known) ? known.withVersion(known.version() + 1) : stored);
        return;
      } catch (MetadataException e) {
        LOG.warn("Cannot restore routing version {} yet: {}", known.version(), e.getMessage());
        LockSupport.parkNanos(RESTORE_RETRY_DELAY.toNanos());
      }
    }
  }

  private static boolean lacksChanges(RoutingTable stored, RoutingTable known) {
    return stored.version() <= known.version()
        && !Arrays.equals(Json.encode(stored), Json.encode(known));
  }

  /**
   * Returns at once, then passes the record's current and later values to {@code listener}, which
   * must not block. Intermediate values may be skipped.
   */
  public <T> void watchRecord(String path, Class<T> type, Consumer<T> listener) {
    var cache = CuratorCache.build(client, ROOT + path, CuratorCache.Options.SINGLE_NODE_CACHE);
    cache
        .listenable()
        .addListener(
            CuratorCacheListener.builder()
                .forCreatesAndChanges(
                    (_, node) -> listener.accept(Json.decode(node.getData(), type)))
                .build());
    watches.add(cache);
    cache.start();
  }

  /**
   * Returns a reader of a local copy of the records under {@code path}. It does not block. There is
   * no listener, because Curator reports no record that was replaced during a disconnection.
   */
  public <T> Supplier<Stream<T>> cacheRecords(String path, Class<T> type) {
    var cache = CuratorCache.build(client, ROOT + path);
    watches.add(cache);
    cache.start();
    return () ->
        cache.stream()
            .filter(node -> !node.getPath().equals(ROOT + path))
            .map(node -> Json.decode(node.getData(), type));
  }

  public <T> Optional<Versioned<T>> readRecord(String path, Class<T> type) {
    var stat = new Stat();
    return runRead(() -> client.getData().storingStatIn(stat).forPath(ROOT + path))
        .map(json -> new Versioned<>(Json.decode(json, type), stat.getVersion()));
  }

  /**
   * Returns the number of forced starts before the last write of an existing record. A forced start
   * may have lost the versions that followed one from an earlier generation.
   */
  public long readGeneration(String path) {
    var stat = new Stat();
    return runRead(() -> client.getData().storingStatIn(stat).forPath(ROOT + path))
        .map(_ -> ZxidUtils.getEpochFromZxid(stat.getMzxid()) / LogPosition.EPOCHS_PER_GENERATION)
        .orElseThrow(() -> new MetadataException("record " + path + " does not exist"));
  }

  /** Returns the sorted names of the records directly under {@code path}. */
  public List<String> listRecords(String path) {
    return runRead(() -> client.getChildren().forPath(ROOT + path)).orElse(List.of()).stream()
        .sorted()
        .toList();
  }

  /** Returns false if the record exists. */
  public boolean createRecord(String path, Object value) {
    return createRecord(path, value, CreateMode.PERSISTENT);
  }

  private boolean createRecord(String path, Object value, CreateMode mode) {
    byte[] json = encodeRecord(path, value);
    return runOperation(
            () ->
                client.create().creatingParentsIfNeeded().withMode(mode).forPath(ROOT + path, json))
        .isPresent();
  }

  /** As {@link #createRecord}, for a record that ends with this store's ZooKeeper session. */
  public boolean createEphemeralRecord(String path, Object value) {
    return createRecord(path, value, CreateMode.EPHEMERAL);
  }

  /** Returns false if the record is absent or no longer has {@code expectedVersion}. */
  public boolean replaceRecord(String path, Object value, int expectedVersion) {
    byte[] json = encodeRecord(path, value);
    return runOperation(
            () -> client.setData().withVersion(expectedVersion).forPath(ROOT + path, json))
        .isPresent();
  }

  /**
   * Applies {@code change} to an existing record by compare-and-set, repeating it after a conflict,
   * and returns the stored value. Nothing is written if {@code change} returns an equal value.
   */
  public <T> T updateRecord(String path, Class<T> type, UnaryOperator<T> change) {
    while (true) {
      Versioned<T> current =
          readRecord(path, type)
              .orElseThrow(() -> new MetadataException("record " + path + " does not exist"));
      T changed = change.apply(current.value());
      if (changed.equals(current.value()) || replaceRecord(path, changed, current.version())) {
        return changed;
      }
    }
  }

  /** Returns the ZooKeeper leader's wall clock, which it stamps on every write. */
  public long readLeaderClockMillis() {
    var stat = new Stat();
    return runOperation(
            () ->
                client
                    .create()
                    .orSetData()
                    .storingStatIn(stat)
                    .creatingParentsIfNeeded()
                    .forPath(ROOT + "clock", new byte[0]))
        .map(_ -> stat.getMtime())
        .orElseThrow(() -> new MetadataException("the clock record changed concurrently"));
  }

  /**
   * Returns at once, and runs {@code task} whenever this candidate leads the election. It displaces
   * an earlier candidate with the same {@code candidateId}, which must have exited.
   */
  public Election joinElection(String electionName, String candidateId, Election.LeaderTask task) {
    return new Election(client, ROOT + ELECTION_PREFIX + electionName, candidateId, task);
  }

  /**
   * Blocks until this store holds the lock {@code lockName}, which it keeps until it is closed. The
   * lock also ends with an expired session, so it must not be needed for safety.
   */
  public void acquireLock(String lockName) {
    var lock = new InterProcessMutex(client, ROOT + LOCK_PREFIX + lockName);
    try {
      lock.acquire();
    } catch (Exception e) {
      throw new MetadataException("cannot acquire the lock " + lockName + ": " + e.getMessage());
    }
  }

  public boolean hasCandidate(String electionName) {
    return !listRecords(ELECTION_PREFIX + electionName).isEmpty();
  }

  @Override
  public void close() {
    watches.forEach(CuratorCache::close);
    client.close();
  }

  private <T> Optional<T> runRead(Callable<T> read) {
    return runOperation(
        () -> {
          // A session's requests run in order, so the read waits until its member has caught up.
          client.getZookeeperClient().getZooKeeper().sync("/", (_, _, _) -> {}, null);
          return read.call();
        });
  }

  /** Returns nothing if ZooKeeper rejected the operation's precondition. */
  private static <T> Optional<T> runOperation(Callable<T> operation) {
    try {
      return Optional.of(operation.call());
    } catch (KeeperException.NoNodeException
        | KeeperException.NodeExistsException
        | KeeperException.BadVersionException e) {
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new MetadataException("interrupted");
    } catch (Exception e) {
      throw new MetadataException(String.valueOf(e.getMessage()));
    }
  }

  private static byte[] encodeRecord(String path, Object value) {
    byte[] json = Json.encode(value);
    if (json.length > MAX_RECORD_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "metadata record %s of %d bytes exceeds the limit of %d"
              .formatted(path, json.length, MAX_RECORD_BYTES));
    }
    return json;
  }
}

package io.kiloshard.proxy.transport;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.SchemaHistory;
import io.kiloshard.core.catalog.TimeChecks;
import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.clock.TimeInterval;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.health.SlowMachines;
import io.kiloshard.core.routing.BucketOwner;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.shard.AdvisoryLockCalls;
import io.kiloshard.core.shard.ExchangeLimits;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** What a proxy process knows about the cluster. All event loops read it without locking. */
public final class ClusterView {
  /**
   * The newest committed catalog.
   *
   * @param planning the first catalog loaded with the same schema version, which identifies plans
   * @param earlier the previous values of {@code planning}, newest first
   */
  public record Catalogs(Catalog newest, Catalog planning, List<Catalog> earlier) {}

  private record Restart(List<Integer> shardIds, long startNanos) {}

  /** Bounds the wait for a node that a planned restart does not bring back. */
  private static final long RESTART_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final Map<Integer, AtomicLong> commitCounters = new ConcurrentHashMap<>();
  private final int sharedCacheMinAgentCount;
  private final ExchangeLimits exchangeLimits;
  private final int agentLoopCount;

  /** The shards that some event loop has seen unavailable for longer than a restart takes. */
  final Set<Integer> stoppedShardIds = ConcurrentHashMap.newKeySet();

  final ClusterClock clock;
  public volatile int proxyLoopCount;
  final int outageWaitPercent;
  public final ClientPools clientPools = new ClientPools();
  final LongAdder pageFallbackCount = new LongAdder();
  private final Map<CutReason, LongAdder> cutCounts = new ConcurrentHashMap<>();

  /** Shorter stalls are common on shared hosts, and must cause no error. */
  final long lostAgentMillis;

  private final long advisoryLeaseMillis;

  private volatile RoutingIndex routing;
  private volatile Catalogs catalogs;
  private volatile SlowMachines slowMachines = SlowMachines.NONE;
  private volatile Restart restart = new Restart(List.of(), 0);

  public ClusterView(ClusterClock clock, ClusterConfig config) {
    this.clock = clock;
    sharedCacheMinAgentCount = config.computeSharedCacheMinAgentCount();
    exchangeLimits = ExchangeLimits.fromConfig(config);
    agentLoopCount = config.getInt(Setting.AGENT_EVENT_LOOPS);
    proxyLoopCount = config.getNodes(Role.PROXY).size() * config.getInt(Setting.PROXY_EVENT_LOOPS);
    lostAgentMillis = config.getLong(Setting.FAILOVER_TIMEOUT_MILLIS);
    advisoryLeaseMillis = AdvisoryLockCalls.computeLeaseMillis(config);
    outageWaitPercent = config.getInt(Setting.FAILOVER_WAIT_PERCENT);
    RoutingTable initialTable = config.createInitialRoutingTable();
    routing = new RoutingIndex(initialTable, agentLoopCount);
    // Every shard rejects version 0 as stale, which loads the real catalog.
    List<Integer> shardIds = initialTable.shards().stream().map(ShardInfo::id).toList();
    var empty =
        new Catalog(
            Catalog.FORMAT_VERSION,
            0,
            0,
            shardIds,
            List.of(),
            List.of(),
            List.of(),
            TimeChecks.NONE,
            List.of(),
            SchemaHistory.startAt(0));
    catalogs = new Catalogs(empty, empty, List.of());
  }

  public RoutingTable getRoutingTable() {
    return routing.getTable();
  }

  int getAgentLoopCount() {
    return agentLoopCount;
  }

  public ExchangeLimits getExchangeLimits() {
    return exchangeLimits;
  }

  public long getAdvisoryLeaseMillis() {
    return advisoryLeaseMillis;
  }

  public RoutingIndex getRouting() {
    return routing;
  }

  /** Tests whether a cacheable page over {@code buckets} is read from a single agent. */
  public boolean sharesPageCache(BucketSet buckets) {
    return buckets.size() == Buckets.COUNT
        && Math.max(routing.assignToAgents(buckets).size(), routing.configuredLoopCount)
            >= sharedCacheMinAgentCount;
  }

  /** Returns how many pages the agents have left to this proxy, which then queried every shard. */
  public long getPageFallbackCount() {
    return pageFallbackCount.sum();
  }

  public TimeInterval readClusterTime() {
    return TimeInterval.readClock(clock);
  }

  public void recordCut(CutReason reason) {
    getCutCounter(reason).increment();
  }

  public LongAdder getCutCounter(CutReason reason) {
    return cutCounts.computeIfAbsent(reason, _ -> new LongAdder());
  }

  public Catalog getCatalog() {
    return catalogs.newest();
  }

  public Catalogs getCatalogs() {
    return catalogs;
  }

  /** Adopts a newer table's shards, and each bucket's owner with the higher epoch. */
  public synchronized void updateRouting(RoutingTable table) {
    RoutingTable current = getRoutingTable();
    if (table.version() > current.version()) {
      routing = new RoutingIndex(table.withOwners(listOwners(current)), agentLoopCount);
    } else {
      updateOwners(listOwners(table));
    }
  }

  public synchronized void updateOwners(List<BucketOwner> claims) {
    RoutingTable current = getRoutingTable();
    if (claims.stream().anyMatch(claim -> claim.epoch() > current.epochs()[claim.bucket()])) {
      routing = new RoutingIndex(current.withOwners(claims), agentLoopCount);
    }
  }

  public synchronized void updateCatalog(Catalog committed) {
    if (committed.version() > getCatalog().version()) {
      boolean hasSameSchema = committed.schemaVersion() == getCatalog().schemaVersion();
      catalogs =
          hasSameSchema
              ? new Catalogs(committed, catalogs.planning(), catalogs.earlier())
              : new Catalogs(
                  committed,
                  committed,
                  Stream.concat(Stream.of(catalogs.planning()), catalogs.earlier().stream())
                      .filter(
                          earlier -> earlier.schemaVersion() >= committed.history().baseVersion())
                      .toList());
    }
  }

  public void updateSlowMachines(SlowMachines machines) {
    slowMachines = machines;
  }

  public boolean hasSlowPrimary(int shardId) {
    ShardInfo shard = getRouting().findShard(shardId);
    return shard != null
        && slowMachines.reasonsByAgent().containsKey(shard.getPrimaryNode().agentName());
  }

  public SlowMachines getSlowMachines() {
    return slowMachines;
  }

  public void expectRestart(List<Integer> shardIds) {
    restart = new Restart(shardIds, Environment.getNanos());
  }

  /** Tests whether an outage of the shard is planned, so that statements wait for its end. */
  public boolean isRestarting(int shardId) {
    Restart current = restart;
    return current.shardIds().contains(shardId)
        && Environment.getNanos() - current.startNanos() < RESTART_TIMEOUT_NANOS;
  }

  /** Returns the highest commit counter seen from a shard, which exposes a stale disk. */
  AtomicLong getCommitCounter(int shardId) {
    return commitCounters.computeIfAbsent(shardId, _ -> new AtomicLong());
  }

  private static List<BucketOwner> listOwners(RoutingTable table) {
    return BucketSet.ALL.stream().mapToObj(table::getOwner).toList();
  }
}

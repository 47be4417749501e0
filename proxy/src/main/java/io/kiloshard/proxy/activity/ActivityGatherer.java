package io.kiloshard.proxy.activity;

import io.kiloshard.core.activity.ActivitySection;
import io.kiloshard.core.activity.ShardActivity;
import io.kiloshard.core.config.AccessLevel;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.Address;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.routing.ShardNode;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.proxy.registry.ProxyDirectory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Asks all proxies and agents at once. Its methods block, and add a message to {@code warnings} for
 * each node that does not answer. Thread-safe.
 */
public final class ActivityGatherer {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** The gatherings in progress share a quarter of the heap, in this many parts. */
  private static final int PERMIT_COUNT = 16;

  private static final long BYTES_PER_ROW = 1024;

  private static final long QUEUE_TIMEOUT_SECONDS = 10;

  private final Supplier<ClusterConfig> config;
  private final Supplier<ProxyDirectory> directory;
  private final Supplier<RoutingTable> routing;
  private final ControlClient client;
  private final Semaphore permits = new Semaphore(PERMIT_COUNT, true);

  /** What the latest gathering of those sections would have needed. */
  private final Map<Set<ActivitySection>, Integer> permitCounts = new ConcurrentHashMap<>();

  public ActivityGatherer(
      Supplier<ClusterConfig> config,
      Supplier<ProxyDirectory> directory,
      Supplier<RoutingTable> routing,
      ControlClient client) {
    this.config = config;
    this.directory = directory;
    this.routing = routing;
    this.client = client;
  }

  /** Returns what {@code user} may see of {@code sections}. {@code processId} is the caller's. */
  public ActivityDocument gatherActivity(
      Set<ActivitySection> sections, String user, int processId, List<String> warnings)
      throws InterruptedException {
    int permitCount = permitCounts.getOrDefault(sections, PERMIT_COUNT / 2);
    if (!permits.tryAcquire(permitCount, QUEUE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      throw new SqlException(
          SqlState.OVERLOADED, "too many concurrent queries of the cluster's statistics views");
    }
    try {
      boolean isPrivileged =
          config
              .get()
              .findUser(user)
              .filter(found -> found.access() == AccessLevel.MIGRATION)
              .isPresent();
      ClusterState state = gatherState(sections, warnings);
      long permitBytes = Runtime.getRuntime().maxMemory() / 4 / PERMIT_COUNT;
      permitCounts.put(
          sections,
          Math.clamp(1 + state.rowCount() * BYTES_PER_ROW / permitBytes, 1, PERMIT_COUNT));
      return new ActivityDocument(state, sections, user, processId, isPrivileged);
    } finally {
      permits.release(permitCount);
    }
  }

  public void interruptSessions(
      Collection<Integer> processIds, boolean terminates, List<String> warnings) {
    ProxyDirectory proxies = directory.get();
    Map<String, CompletableFuture<Boolean>> calls = new HashMap<>();
    processIds.stream()
        .collect(Collectors.groupingBy(SessionActivity::findProxyIndex))
        .forEach(
            (index, ids) ->
                proxies
                    .findProxy(index)
                    .ifPresentOrElse(
                        proxy ->
                            calls.put(
                                proxy.name(),
                                startCall(
                                    proxy.getRpcAddress(),
                                    SessionActivity.INTERRUPT_METHOD,
                                    new SessionActivity.Interruption(ids, terminates),
                                    Boolean.class)),
                        () ->
                            warnings.add(
                                "the proxy of the sessions %s is no longer registered"
                                    .formatted(ids))));
    awaitReplies(calls, "its sessions may continue", warnings);
  }

  public void resetStatements(List<String> warnings) {
    awaitReplies(
        callProxies(true, StatementTotals.RESET_METHOD, Empty.class),
        "it may keep its totals",
        warnings);
  }

  private ClusterState gatherState(Set<ActivitySection> sections, List<String> warnings) {
    RoutingTable table = routing.get();
    boolean hasSessions = sections.contains(ActivitySection.SESSIONS);
    var sessionCalls =
        callProxies(
            hasSessions || sections.contains(ActivitySection.SIGNALS),
            SessionActivity.LIST_METHOD,
            SessionActivity.Listing.class);
    var statementCalls =
        callProxies(
            sections.contains(ActivitySection.STATEMENTS),
            StatementTotals.LIST_METHOD,
            StatementTotals.Listing.class);
    // Without sections, the statement reads only its own PID.
    List<ShardInfo> shards = sections.isEmpty() ? List.of() : table.shards();
    boolean needsShards = hasSessions || sections.contains(ActivitySection.COUNTERS);
    Map<Address, CompletableFuture<ShardActivity.Report>> agentCalls = new HashMap<>();
    for (ShardInfo shard : shards) {
      agentCalls.computeIfAbsent(
          shard.getPrimaryNode().agentAddress(),
          address ->
              startCall(
                      address.toSocketAddress(),
                      ShardActivity.METHOD,
                      new ShardActivity.Request(sections),
                      ShardActivity.Report.class)
                  .exceptionally(_ -> new ShardActivity.Report(Map.of())));
    }

    var sessions = awaitReplies(sessionCalls, "its sessions are missing", warnings);
    var statements = awaitReplies(statementCalls, "its statements are missing", warnings);
    Map<Integer, ShardActivity> shardsById = new HashMap<>();
    agentCalls.values().forEach(call -> shardsById.putAll(call.join().shardsById()));
    List<Integer> missingShardIds = new ArrayList<>();
    for (ShardInfo shard : shards) {
      ShardNode primary = shard.getPrimaryNode();
      if (!shardsById.containsKey(shard.id())) {
        missingShardIds.add(shard.id());
        if (needsShards) {
          warnings.add(
              "%s on %s did not answer, so its waits, locks and counters are missing"
                  .formatted(shard.name(), primary.agentName()));
        }
      }
    }
    return new ClusterState(
        table,
        sessions,
        StatementTable.mergeTotals(
            statements.values().stream().map(StatementTotals.Listing::statements).toList()),
        shardsById,
        missingShardIds,
        sessions.values().stream().mapToLong(listing -> listing.sessions().size()).sum()
            + statements.values().stream().mapToLong(listing -> listing.statements().size()).sum()
            + shardsById.values().stream().mapToLong(shard -> shard.locks().size()).sum());
  }

  private <R> Map<String, CompletableFuture<R>> callProxies(
      boolean isNeeded, String method, Class<R> replyType) {
    Map<String, CompletableFuture<R>> calls = new LinkedHashMap<>();
    if (isNeeded) {
      for (NodeConfig proxy : directory.get().listProxies()) {
        calls.put(proxy.name(), startCall(proxy.getRpcAddress(), method, new Empty(), replyType));
      }
    }
    return calls;
  }

  private <R> CompletableFuture<R> startCall(
      InetSocketAddress address, String method, Object request, Class<R> replyType) {
    return client.callAsync(address, method, request, replyType, TIMEOUT);
  }

  private static <R> Map<String, R> awaitReplies(
      Map<String, CompletableFuture<R>> callsByNode, String consequence, List<String> warnings) {
    Map<String, R> replies = new LinkedHashMap<>();
    callsByNode.forEach(
        (nodeName, call) -> {
          try {
            replies.put(nodeName, call.join());
          } catch (CompletionException e) {
            warnings.add(
                "%s did not answer, so %s: %s"
                    .formatted(nodeName, consequence, SqlException.from(e).getMessage()));
          }
        });
    return replies;
  }
}

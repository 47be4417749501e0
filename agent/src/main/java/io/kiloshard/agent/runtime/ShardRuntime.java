package io.kiloshard.agent.runtime;

import io.kiloshard.agent.ownership.BucketGate;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.routing.ShardNode;
import io.netty.channel.EventLoop;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One agent epoch of one shard. All in-memory state about the shard belongs to a runtime. When that
 * state is in doubt the runtime closes, and its successor terminates the old backends and loads the
 * state again. A simulation overrides its connections and threads. Thread-safe.
 */
public class ShardRuntime {
  private static final Logger LOG = LoggerFactory.getLogger(ShardRuntime.class);

  /** Blocking work on a connection. */
  @FunctionalInterface
  public interface ConnectionFunction<T extends @Nullable Object> {
    T apply(Connection connection) throws SQLException;
  }

  private final AgentContext agent;
  private final EventLoop eventLoop;
  private final ShardInfo info;
  private final long epoch;
  private final FencedConnections connections;
  private final Map<Class<?>, Object> services = new ConcurrentHashMap<>();
  private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
  private final Set<Runnable> loopCallAborts = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<String> closeReason = new CompletableFuture<>();
  private final BucketGate gate =
      new BucketGate(
          (task, delayMillis) -> getEventLoop().schedule(task, delayMillis, TimeUnit.MILLISECONDS));
  private final ReadLease lease = new ReadLease();
  private volatile Catalog catalog;

  public ShardRuntime(AgentContext agent, ShardInfo info, long epoch, Catalog catalog) {
    this.agent = agent;
    this.info = info;
    eventLoop = agent.getEventLoop(info.id());
    this.epoch = epoch;
    this.catalog = catalog;
    connections =
        new FencedConnections(
            new ShardDatabase(agent.getConfig(), info.getPrimaryNode()),
            epoch,
            () -> restart("the agent epoch has ended"));
    addCloseHook(() -> lease.failWaiters(createClosedError()));
  }

  public AgentContext getAgent() {
    return agent;
  }

  public final EventLoop getEventLoop() {
    return eventLoop;
  }

  public int getShardId() {
    return info.id();
  }

  /** Returns the shard as the routing table described it at activation. */
  public ShardInfo getInfo() {
    return info;
  }

  /** Returns the shard's other nodes in the agent's newest routing table. */
  public List<ShardNode> listStandbys() {
    return agent.getRoutingTable().findShard(info.id()).orElse(info).nodes().stream()
        .filter(node -> !node.name().equals(info.primary()))
        .toList();
  }

  /** Returns the lease, which only the event loop may use. */
  public ReadLease getLease() {
    return lease;
  }

  /** Blocks until it is proved that what the caller has read from the shard was not stale. */
  public void confirmPrimary() {
    awaitOnLoop(lease::awaitValidity);
  }

  public long getEpoch() {
    return epoch;
  }

  /** Returns the shard's committed catalog. */
  public Catalog getCatalog() {
    return catalog;
  }

  /** Called on the event loop, behind the catalog barrier. */
  public void setCatalog(Catalog newCatalog) {
    catalog = newCatalog;
  }

  /** Returns the gate, which may be used only on the event loop. */
  public BucketGate getGate() {
    return gate;
  }

  public <T> void putService(Class<T> type, T service) {
    services.put(type, service);
  }

  public <T> T getService(Class<T> type) {
    return type.cast(Objects.requireNonNull(services.get(type), type.getName()));
  }

  /** Opens a superuser connection, which the caller closes. It fails once the runtime closes. */
  public Connection openConnection() throws SQLException {
    return connections.openConnection();
  }

  /** Like {@link #openConnection}, without superuser rights, for statements on users' tables. */
  public Connection openMoverConnection() throws SQLException {
    return connections.openMoverConnection();
  }

  /** Like {@link #openConnection}, in logical replication mode. */
  public Connection openReplicationConnection() throws SQLException {
    return connections.openReplicationConnection();
  }

  /** Runs {@code function} on a pooled autocommit connection, whose settings it must not change. */
  public <T extends @Nullable Object> T withConnection(ConnectionFunction<T> function)
      throws SQLException {
    return connections.withConnection(function);
  }

  /** Runs {@code task} on the event loop and blocks for its result. */
  public <T extends @Nullable Object> T callOnLoop(Supplier<T> task) {
    return this.<T>awaitOnLoop(() -> CompletableFuture.completedFuture(task.get()));
  }

  /** Starts {@code task} on the event loop and blocks until it ends or the runtime closes. */
  public <T extends @Nullable Object> T awaitOnLoop(Supplier<CompletableFuture<T>> task) {
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(task, getEventLoop()).thenCompose(future -> future);
    Runnable abort = () -> result.completeExceptionally(createClosedError());
    loopCallAborts.add(abort);
    try {
      if (!isOpen()) {
        throw createClosedError();
      }
      return Environment.prepareWait(result).join();
    } catch (CompletionException e) {
      throw SqlException.from(e);
    } finally {
      loopCallAborts.remove(abort);
    }
  }

  /** Starts a virtual thread that is interrupted when the runtime closes. */
  public Thread startThread(String name, Runnable task) {
    Thread thread =
        Thread.ofVirtual()
            .name(info.name() + "-" + name)
            .unstarted(
                () -> {
                  try {
                    task.run();
                  } finally {
                    threads.remove(Thread.currentThread());
                  }
                });
    threads.add(thread);
    thread.start();
    if (!isOpen()) {
      thread.interrupt();
    }
    return thread;
  }

  /** Runs {@code hook} on the event loop once the runtime has closed. */
  public final void addCloseHook(Runnable hook) {
    closeReason.thenRun(() -> getEventLoop().execute(hook));
  }

  public boolean isOpen() {
    return !closeReason.isDone();
  }

  /** Closes this runtime. A new one follows while the shard is assigned to this agent. */
  public final void restart(String reason) {
    if (closeReason.complete(reason)) {
      LOG.info("Stopped serving {} at epoch {}: {}", info.name(), epoch, reason);
      loopCallAborts.forEach(Runnable::run);
      threads.forEach(Thread::interrupt);
      connections.abortAll();
    }
  }

  /** A failed step leaves requests and backends in an unknown state, which only a restart ends. */
  public void restartOnFailure(CompletableFuture<?> step) {
    step.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            restart(SqlException.from(failure).getMessage());
          }
        });
  }

  /** Blocks until the runtime has closed. */
  public void waitUntilClosed() {
    closeReason.join();
  }

  public final SqlException createClosedError() {
    return new SqlException(
        SqlState.UNAVAILABLE, info.name() + " is unavailable: " + closeReason.getNow("closing"));
  }
}

package io.kiloshard.agent;

import io.kiloshard.agent.replication.ReplicatedPrimary;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardDatabase;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.schema.EpochFence;
import io.kiloshard.agent.schema.FilterCosts;
import io.kiloshard.agent.schema.SchemaMigrator;
import io.kiloshard.agent.schema.SessionDefaults;
import io.kiloshard.agent.schema.ShardExtensions;
import io.kiloshard.agent.schema.ShardRoles;
import io.kiloshard.agent.schema.ShardSchema;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.json.FormatVersionException;
import io.kiloshard.core.postgres.ShardLocales;
import io.kiloshard.core.routing.ShardInfo;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one shard served: activates a runtime, and another one whenever it closes. */
final class ShardSupervisor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShardSupervisor.class);
  private static final long MIN_RETRY_DELAY_MILLIS = 20;
  private static final long MAX_RETRY_DELAY_MILLIS = 500;

  /** An empty or foreign shard changes only by initialization or by an operator's action. */
  private static final long REJECTED_RETRY_DELAY_MILLIS = 3000;

  private final AgentContext agent;
  private final ShardInfo shard;
  private final Thread thread;
  private final Semaphore retrySignal = new Semaphore(0);
  private volatile @Nullable ShardRuntime runtime;
  private volatile boolean closed;

  ShardSupervisor(AgentContext agent, ShardInfo shard) {
    this.agent = agent;
    this.shard = shard;
    thread = Thread.ofVirtual().name(shard.name() + "-supervisor").unstarted(this::superviseShard);
    thread.start();
  }

  /** Whether {@code current} still has the primary that this supervisor was created for. */
  boolean hasSamePrimary(ShardInfo current) {
    return current.term() == shard.term()
        && current.identity().equals(shard.identity())
        && current.getPrimaryNode().equals(shard.getPrimaryNode());
  }

  void retryNow() {
    retrySignal.release();
  }

  @Override
  public void close() {
    closed = true;
    closeRuntime("the shard is no longer assigned to this agent");
    thread.interrupt();
  }

  private void superviseShard() {
    String lastProblem = "";
    long delayMillis = MIN_RETRY_DELAY_MILLIS;
    try {
      while (!closed) {
        try {
          serveShard();
          lastProblem = "";
          delayMillis = MIN_RETRY_DELAY_MILLIS;
        } catch (SQLException | RuntimeException e) {
          String problem =
              e instanceof SQLException
                      || e instanceof SqlException
                      || e instanceof FormatVersionException
                  ? String.valueOf(e.getMessage())
                  : SqlException.from(e).getMessage();
          closeRuntime(problem);
          if (!closed && !problem.equals(lastProblem)) {
            LOG.warn("Cannot serve {}: {}", shard.name(), problem);
          }
          lastProblem = problem;
          delayMillis =
              e instanceof SqlException && runtime == null
                  ? REJECTED_RETRY_DELAY_MILLIS
                  : Math.min(2 * delayMillis, MAX_RETRY_DELAY_MILLIS);
        }
        runtime = null;
        var _ = retrySignal.tryAcquire(delayMillis, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException e) {
      closeRuntime("the supervisor was interrupted");
    }
  }

  private void serveShard() throws SQLException, InterruptedException {
    ShardRuntime newRuntime;
    try (Connection connection =
        new ShardDatabase(agent.getConfig(), shard.getPrimaryNode()).openConnection()) {
      ReplicatedPrimary.requestElection(agent, shard.id(), connection);
      try {
        ShardSchema.checkIdentity(connection, shard);
      } catch (SqlException refusal) {
        agent.getRefusalHook().inspectDisk(shard, connection);
        throw refusal;
      }
      ShardLocales.checkLocale(connection, agent.getConfig());
      long epoch = EpochFence.raiseEpoch(connection);
      SchemaMigrator.migrateSchema(connection);
      ShardRoles.synchronizeRoles(connection, agent.getRoleConfig());
      SessionDefaults.storeDefaults(connection, agent.getConfig());
      // A new shard replays schema changes that use them as soon as it serves.
      ShardExtensions.installExtensions(
          connection, shard.name(), agent.getReloadedConfig().extensions());
      FilterCosts.lowerCosts(connection);
      ShardInfo current =
          agent.getRoutingTable().findShard(shard.id()).filter(this::hasSamePrimary).orElse(shard);
      newRuntime = new ShardRuntime(agent, current, epoch, ShardSchema.readCatalog(connection));
    }
    runtime = newRuntime;
    if (closed) {
      throw new InterruptedException();
    }
    agent.activateShard(newRuntime);
    LOG.info("Serving {} at epoch {}", shard.name(), newRuntime.getEpoch());
    newRuntime.waitUntilClosed();
  }

  private void closeRuntime(String reason) {
    ShardRuntime current = runtime;
    if (current != null) {
      current.restart(reason);
    }
  }
}

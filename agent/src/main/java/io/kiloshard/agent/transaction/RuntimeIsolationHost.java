package io.kiloshard.agent.transaction;

import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.durability.CommitCounter;
import io.kiloshard.agent.isolation.Decision;
import io.kiloshard.agent.isolation.IsolationHost;
import io.kiloshard.agent.isolation.TimestampCeiling;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.TransactionId;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Connects a shard's isolation to its event loop, its PostgreSQL and the other agents. */
public final class RuntimeIsolationHost implements IsolationHost {
  private static final String INQUIRE_METHOD = "transaction.inquire";
  private static final Duration INQUIRY_TIMEOUT = Duration.ofSeconds(1);

  /** The commit that needs the ceiling flushes it. */
  private static final ShardStatement STORE_CEILING =
      Command.createStatement(
          """
          SELECT pg_catalog.setval('kiloshard.timestamp_ceiling', $1),
                 pg_catalog.set_config('synchronous_commit', 'off', true)
          """);

  private record Inquiry(int shardId, TransactionId transactionId, long minTimestamp) {}

  private record Answer(Decision decision, long commitCounter) {}

  private final ShardRuntime runtime;
  private final BackendPool pool;
  private final SnapshotExporter exporter;
  private final SerializableExporter serializableExporter;

  public RuntimeIsolationHost(ShardRuntime runtime, BackendPool pool) {
    this.runtime = runtime;
    this.pool = pool;
    int maxConnections = runtime.getAgent().getConfig().getInt(Setting.SHARD_MAX_CONNECTIONS);
    exporter = new SnapshotExporter(pool, runtime.getGate(), maxConnections);
    serializableExporter =
        new SerializableExporter(pool, runtime.getGate(), runtime.getEventLoop(), maxConnections);
  }

  /**
   * Returns the shard's {@link TimestampCeiling}. The backends of earlier epochs must have exited.
   */
  public static long loadCeiling(Connection connection) throws SQLException {
    return Queries.queryValue(
        connection, Long.class, "SELECT last_value FROM kiloshard.timestamp_ceiling");
  }

  /** Lets other agents ask for the decisions of this agent's shards. */
  public static void registerControlMethods(AgentContext agent) {
    agent
        .getControlMethods()
        .registerMethod(
            INQUIRE_METHOD,
            Inquiry.class,
            inquiry -> {
              ShardRuntime shard = agent.getShard(inquiry.shardId());
              TransactionTable transactions = shard.getService(TransactionTable.class);
              Decision decision =
                  shard.awaitOnLoop(
                      () ->
                          transactions
                              .getParts()
                              .answerInquiry(inquiry.transactionId(), inquiry.minTimestamp()));
              shard.confirmPrimary();
              return new Answer(decision, shard.getService(CommitCounter.class).getValue());
            });
  }

  @Override
  public long getNanos() {
    return Environment.getNanos();
  }

  @Override
  public void scheduleTask(Runnable task, long delayMillis) {
    runtime
        .getEventLoop()
        .schedule(
            () -> {
              if (runtime.isOpen()) {
                task.run();
              }
            },
            delayMillis,
            TimeUnit.MILLISECONDS);
  }

  @Override
  public CompletableFuture<Decision> sendInquiry(int shardId, TransactionId id, long minTimestamp) {
    AgentContext agent = runtime.getAgent();
    return CompletableFuture.completedFuture(shardId)
        .thenCompose(
            _ ->
                agent
                    .getControlClient()
                    .callAsync(
                        agent.getAgentAddress(shardId),
                        INQUIRE_METHOD,
                        new Inquiry(shardId, id, minTimestamp),
                        Answer.class,
                        INQUIRY_TIMEOUT))
        .thenApply(
            answer -> {
              agent.getPartnerCounters().addCounter(shardId, answer.commitCounter());
              return answer.decision();
            })
        .whenCompleteAsync((_, _) -> {}, runtime.getEventLoop());
  }

  @Override
  public void finishPrepared(PreparedName name, Decision decision) {
    if (runtime.isOpen()) {
      runtime.getService(TransactionTable.class).getParts().applyDecision(name, decision);
    }
  }

  @Override
  public CompletableFuture<Void> storeCeiling(long ceiling) {
    CompletableFuture<Void> write =
        pool.runReserved(
            BackendPool.SUPERUSER_SETTINGS,
            new Command(STORE_CEILING, Parameters.ofText(Long.toString(ceiling))));
    runtime.restartOnFailure(write);
    return write;
  }

  @Override
  public CompletableFuture<SnapshotLease> leaseSnapshot() {
    return exporter.leaseSnapshot();
  }

  @Override
  public CompletableFuture<SnapshotLease> leaseSerializableSnapshot(boolean isDeferrable) {
    return serializableExporter.leaseSnapshot(isDeferrable);
  }
}

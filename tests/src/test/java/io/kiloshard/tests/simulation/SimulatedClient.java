package io.kiloshard.tests.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.SessionGateway;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.ShardClient;
import io.kiloshard.tests.simulation.History.Read;
import io.kiloshard.tests.simulation.History.Write;
import io.kiloshard.tests.simulation.Workload.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One session of a proxy. It runs random transactions, and records them in the {@link History}. */
final class SimulatedClient {
  /** Conflicts, overload and outages, and unknown outcomes. */
  private static final Set<String> TRANSIENT_ERROR_CLASSES = Set.of("40", "53", "08");

  /** A slower statement that writes, or reads its own writes, may see commits out of order. */
  private static final long MAX_ORDERED_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ClusterSimulation simulation;
  private final ShardClient shardClient;
  private final SessionGateway gateway;
  private final History history;
  private final RandomGenerator random = Environment.getRandom();

  /** Those of the current transaction. */
  private Write write;

  private Read repeatableRead;

  SimulatedClient(ClusterSimulation simulation, ShardClient shardClient) {
    this.simulation = simulation;
    this.shardClient = shardClient;
    history = simulation.history;
    gateway = new SessionGateway(shardClient, new SessionSettings("shop", Map.of()), _ -> {});
    shardClient.getLoadShedder().addSessions(1);
  }

  /** Completes after the transaction during which the simulation has stopped its load. */
  CompletableFuture<Void> runTransactions() {
    return !simulation.isLoadRunning
        ? CompletableFuture.allOf()
        : runTransaction()
            .thenCompose(_ -> shardClient.scheduleDelay(random.nextInt(simulation.maxThinkMillis)))
            .thenCompose(_ -> runTransactions());
  }

  private CompletableFuture<Void> runTransaction() {
    write = history.startWrite();
    repeatableRead = null;
    gateway.clearCommittedWrites();
    boolean writes = random.nextInt(100) < simulation.writePercent;
    CompletableFuture<Void> outcome;
    if (random.nextInt(100) >= simulation.blockPercent) {
      write.commitStartNanos = Environment.getNanos();
      outcome = runStatement(writes);
    } else {
      outcome = runBlock(writes);
    }
    return outcome
        .thenRun(() -> write.acknowledgedNanos = Environment.getNanos())
        .exceptionallyCompose(failure -> handleError(SqlException.from(failure)));
  }

  private CompletableFuture<Void> runBlock(boolean writes) {
    if (random.nextInt(100) < simulation.repeatableReadPercent) {
      repeatableRead = new Read("REPEATABLE READ", Environment.getNanos());
    }
    gateway.begin(repeatableRead == null ? Isolation.READ_COMMITTED : Isolation.REPEATABLE_READ);
    List<Boolean> statementWrites =
        Stream.generate(() -> writes && random.nextInt(4) > 0)
            .limit(1 + random.nextInt(3))
            .toList();
    // A pause makes the shards retain the snapshot, for longer than their history.
    int pauseMillis =
        repeatableRead != null && !writes && random.nextInt(16) == 0
            ? 1 << random.nextInt(6, 12)
            : 0;
    return Futures.runSequentially(
            statementWrites,
            isWrite ->
                runStatement(isWrite)
                    .thenCompose(
                        _ ->
                            pauseMillis == 0
                                ? CompletableFuture.allOf()
                                : shardClient.scheduleDelay(pauseMillis)))
        .thenCompose(
            _ -> {
              write.commitStartNanos = Environment.getNanos();
              return gateway.commit();
            });
  }

  private CompletableFuture<Void> runStatement(boolean writes) {
    Statement statement = simulation.workload.drawStatement(random, writes);
    List<String> ownKeys = List.copyOf(write.keys);
    write.keys.addAll(statement.listWrittenKeys());
    Read read =
        repeatableRead != null
            ? repeatableRead
            : new Read(statement.shape().name(), Environment.getNanos());
    var attemptCount = new int[1];
    return gateway
        .runStatement(
            () -> {
              attemptCount[0]++;
              return simulation.workload.runAttempt(gateway, statement, write.id);
            })
        .thenCompose(result -> Results.collectRows(result, Integer.MAX_VALUE))
        .thenAccept(
            result -> {
              recordRows(read, statement, result, ownKeys);
              simulation.countEvent(
                  (repeatableRead != null ? "REPEATABLE READ" : statement.shape())
                      + (attemptCount[0] > 1 ? " repeated" : ""));
            });
  }

  /** {@code ownKeys} are those that the transaction's earlier statements have written. */
  private void recordRows(Read read, Statement statement, Result result, List<String> ownKeys) {
    if (read.endNanos == 0) {
      history.reads.add(read);
    }
    read.endNanos = Environment.getNanos();
    read.keepsCommitOrder =
        repeatableRead != null
            || write.keys.isEmpty()
            || read.endNanos - read.startNanos <= MAX_ORDERED_NANOS;
    var keys = new ArrayList<String>();
    for (byte[][] row : result.rows().decodeRows()) {
      String key = new String(row[0], UTF_8);
      keys.add(key);
      List<Integer> ids = Workload.parseIds(new String(row[1], UTF_8));
      if (Collections.frequency(ids, write.id) != Collections.frequency(ownKeys, key)) {
        history.violations.add(
            "P5: " + read + " has " + ids + " in " + key + " after its " + write);
      }
      List<Integer> otherIds = ids.stream().filter(id -> id != write.id).toList();
      List<Integer> earlierIds = read.idsByKey.putIfAbsent(key, otherIds);
      if (earlierIds != null && !earlierIds.equals(otherIds)) {
        history.violations.add("P7: " + read + " saw two versions of " + key);
      }
    }
    if (!keys.stream()
        .sorted()
        .toList()
        .equals(statement.listReadKeys().stream().sorted().toList())) {
      history.violations.add("P5: " + statement + " returned the rows " + keys);
    }
  }

  private CompletableFuture<Void> handleError(SqlException error) {
    String errorClass = error.getSqlState().substring(0, 2);
    simulation.countEvent("error " + error.getSqlState());
    write.isRolledBack = !errorClass.equals("08") && !gateway.hasCommittedWrites();
    if (!TRANSIENT_ERROR_CLASSES.contains(errorClass)) {
      history.violations.add("P5: the permanent error " + error.getFields());
    }
    return gateway.rollback();
  }
}

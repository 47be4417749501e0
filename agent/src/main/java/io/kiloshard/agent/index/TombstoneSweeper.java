package io.kiloshard.agent.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.agent.admission.EntryFence;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.GlobalIndexSql;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Removes the tombstones of one shard's global indexes. A tombstone only stops an older entry that
 * is still in flight, so it is redundant once the {@link EntryFence} refuses all entries that were
 * read before it was stored. See journal/global-index.md.
 */
record TombstoneSweeper(ShardRuntime runtime, LocalSession session) {
  private static final int BATCH_SIZE = 1024;

  /** A sweep sleeps this many times as long as it works. */
  private static final int SLEEP_FACTOR = 3;

  static void start(ShardRuntime runtime, SessionSettings settings) {
    var sweeper = new TombstoneSweeper(runtime, new LocalSession(runtime, settings));
    long intervalMillis =
        runtime.getAgent().getConfig().getLong(Setting.INDEX_SWEEP_INTERVAL_MILLIS);
    runtime.startThread(
        "tombstone-sweeper",
        new PeriodicTask(
            Duration.ZERO,
            () -> {
              // When all shards start their generations together, a feed learns them in one refused
              // round.
              Thread.sleep(
                  intervalMillis
                      - Environment.getEpochMillis() % intervalMillis
                      + FeedSlots.computeOffsetMillis(
                          runtime.getShardId(), runtime.getAgent().countShards()));
              sweeper.sweepIndexes();
            }));
  }

  private void sweepIndexes() throws InterruptedException {
    Catalog catalog = runtime.getCatalog();
    var horizons = new LinkedHashMap<GlobalIndexSql, String>();
    GlobalIndexSql.listIndexes(catalog)
        // A build stores entries that it has read before any generation.
        .filter(sql -> sql.index().hasOutbox() && sql.index().isReady())
        .forEach(
            sql ->
                executeSql(
                        catalog,
                        sql,
                        ShardStatement.Access.READ,
                        sql.formatFindSweepHorizon(catalog))
                    .forEach(horizon -> horizons.put(sql, horizon)));
    if (horizons.isEmpty()) {
      return;
    }
    runtime.awaitOnLoop(
        () -> {
          runtime.getService(EntryFence.class).startGeneration();
          return runtime.getGate().awaitAdmitted();
        });
    for (Map.Entry<GlobalIndexSql, String> horizon : horizons.entrySet()) {
      deleteTombstones(catalog, horizon.getKey(), horizon.getValue());
    }
  }

  private void deleteTombstones(Catalog catalog, GlobalIndexSql sql, String horizon)
      throws InterruptedException {
    String deleteSql = sql.formatDeleteTombstones(catalog, BATCH_SIZE);
    long minVersion = 0;
    while (true) {
      long startNanos = Environment.getNanos();
      List<String> versions =
          executeSql(
              catalog,
              sql,
              ShardStatement.Access.WRITE,
              deleteSql,
              horizon,
              Long.toString(minVersion));
      if (versions.size() < BATCH_SIZE) {
        return;
      }
      minVersion = versions.stream().mapToLong(Long::parseLong).max().orElseThrow();
      Thread.sleep(Duration.ofNanos(SLEEP_FACTOR * (Environment.getNanos() - startNanos)));
    }
  }

  /**
   * Returns the first column. $1 is the bitmap of the owned buckets, and {@code arguments} follow
   * it.
   */
  private List<String> executeSql(
      Catalog catalog,
      GlobalIndexSql sql,
      ShardStatement.Access access,
      String text,
      String... arguments) {
    BucketSet buckets = runtime.callOnLoop(runtime.getGate()::getOwnedBuckets);
    if (buckets.isEmpty()) {
      return List.of();
    }
    List<TableName> entries = List.of(sql.index().entries());
    var call =
        new ShardCall(
            Outbox.createStatement(
                access,
                text,
                1 + arguments.length,
                entries,
                access == ShardStatement.Access.READ ? List.of() : entries),
            Parameters.EMPTY
                .appendValue(Parameters.BINARY_FORMAT, buckets.toBitmap())
                .appendTexts(List.of(arguments)));
    return IndexFeed.requireCompleted(session.executeCall(call, buckets, catalog.schemaVersion()))
        .rows()
        .decodeRows()
        .stream()
        .map(row -> new String(row[0], UTF_8))
        .toList();
  }
}

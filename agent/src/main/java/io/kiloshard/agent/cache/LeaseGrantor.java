package io.kiloshard.agent.cache;

import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.GlobalIndexSql;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.pgwire.value.PartitionHashes;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Decides whether a shard runtime grants page leases. The shard durably records its first one, so
 * that every later runtime, on any agent, waits until its predecessor's leases have expired. After
 * a promotion, the controller's fence has done that.
 */
public final class LeaseGrantor {
  private static final String TIMELINE =
      "('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint";
  private static final String RECORD_LEASES =
      """
      WITH flagged AS (UPDATE kiloshard.shard SET has_page_leases = true)
      INSERT INTO kiloshard.page_leases VALUES (%s) ON CONFLICT DO NOTHING
      """
          .formatted(TIMELINE);
  private static final long ACTIVATION_POLL_MILLIS = 5;

  private final ShardRuntime runtime;
  private final ChangePublisher publisher;
  private final BooleanSupplier servesReads;
  private volatile boolean isRecorded;
  private boolean isRecording;
  private long indexedSchemaVersion = -1;
  private Map<TableName, IndexBacklog.IndexedTable> indexedTables = Map.of();

  private LeaseGrantor(ShardRuntime runtime, ChangePublisher publisher, BooleanSupplier servesReads)
      throws SQLException {
    this.runtime = runtime;
    this.publisher = publisher;
    this.servesReads = servesReads;
    isRecorded =
        runtime.withConnection(
            connection ->
                Queries.queryValue(
                    connection, Boolean.class, "SELECT has_page_leases FROM kiloshard.shard"));
  }

  /**
   * Registers the runtime's {@link ShardPublisher} service. Blocks the caller. {@code servesReads}
   * is called on the event loop, and only while the runtime is active.
   */
  public static void install(
      ShardRuntime runtime, ChangePublisher publisher, BooleanSupplier servesReads)
      throws SQLException {
    var grantor = new LeaseGrantor(runtime, publisher, servesReads);
    if (grantor.isRecorded && !grantor.claimNewTimeline()) {
      runtime.awaitOnLoop(
          () ->
              new CompletableFuture<Boolean>()
                  .completeOnTimeout(true, Subscription.LEASE_TIMEOUT_NANOS, TimeUnit.NANOSECONDS));
    }
    var shard =
        new ShardPublisher(
            publisher,
            runtime.getShardId(),
            runtime.getEpoch(),
            () -> runtime.getCatalog().schemaVersion(),
            grantor::getIndexedTables,
            grantor::grantsLeases);
    runtime.putService(ShardPublisher.class, shard);
    runtime.getEventLoop().execute(() -> publisher.addShard(shard));
    runtime.getEventLoop().execute(grantor::replaceLeasesOnceActive);
    runtime.addCloseHook(() -> publisher.removeShard(shard));
  }

  private Map<TableName, IndexBacklog.IndexedTable> getIndexedTables() {
    Catalog catalog = runtime.getCatalog();
    if (catalog.schemaVersion() != indexedSchemaVersion) {
      indexedSchemaVersion = catalog.schemaVersion();
      indexedTables =
          GlobalIndexSql.listIndexes(catalog)
              .filter(sql -> sql.index().hasOutbox())
              .collect(
                  Collectors.toMap(
                      sql -> sql.table().name(),
                      sql ->
                          new IndexBacklog.IndexedTable(
                              sql.index().isReady(), PartitionHashes.hashSplitValues(sql)),
                      (first, second) ->
                          new IndexBacklog.IndexedTable(
                              first.hasReadyIndex() || second.hasReadyIndex(),
                              first.splitHashes().stream()
                                  .filter(second.splitHashes()::contains)
                                  .collect(Collectors.toSet()))));
    }
    return indexedTables;
  }

  /** Records the current timeline, and returns whether all leases preceded a promotion. */
  private boolean claimNewTimeline() throws SQLException {
    return runtime.withConnection(
        connection -> {
          boolean isPromoted =
              Queries.queryValue(
                  connection,
                  Boolean.class,
                  "SELECT coalesce(max(timeline) < "
                      + TIMELINE
                      + ", false) FROM kiloshard.page_leases");
          Queries.execute(connection, RECORD_LEASES);
          return isPromoted && runtime.getInfo().replicated();
        });
  }

  /** Subscribers would otherwise get the first lease only with their next renewal. */
  private void replaceLeasesOnceActive() {
    if (isActive()) {
      publisher.replaceLeases();
    } else if (runtime.isOpen()) {
      runtime
          .getEventLoop()
          .schedule(this::replaceLeasesOnceActive, ACTIVATION_POLL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private boolean isActive() {
    return runtime.equals(runtime.getAgent().findShard(runtime.getShardId()));
  }

  private boolean grantsLeases() {
    if (!isActive() || !servesReads.getAsBoolean()) {
      return false;
    }
    if (!isRecorded && !isRecording) {
      isRecording = true;
      runtime.startThread("page-leases", this::recordLeases);
    }
    return isRecorded;
  }

  private void recordLeases() {
    try (Connection connection = runtime.openConnection()) {
      Queries.execute(connection, RECORD_LEASES);
      isRecorded = true;
      runtime.getEventLoop().execute(publisher::replaceLeases);
    } catch (SQLException | SqlException e) {
      runtime.restart("cannot set has_page_leases: " + e.getMessage());
    }
  }
}

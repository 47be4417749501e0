package io.kiloshard.agent.cache;

import io.kiloshard.agent.runtime.Queries;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.GlobalIndexSql;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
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
 * that every later runtime, on any agent, waits until its predecessor's leases have expired.
 */
public final class LeaseGrantor {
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
    if (grantor.isRecorded) {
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

  private boolean grantsLeases() {
    if (!runtime.equals(runtime.getAgent().findShard(runtime.getShardId()))
        || !servesReads.getAsBoolean()) {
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
      Queries.execute(connection, "UPDATE kiloshard.shard SET has_page_leases = true");
      isRecorded = true;
      runtime.getEventLoop().execute(publisher::replaceLeases);
    } catch (SQLException | SqlException e) {
      runtime.restart("cannot set has_page_leases: " + e.getMessage());
    }
  }
}

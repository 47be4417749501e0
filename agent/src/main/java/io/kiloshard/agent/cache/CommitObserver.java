package io.kiloshard.agent.cache;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.RowFormat;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.core.shard.WrittenRow;
import io.kiloshard.pgwire.value.DataRows;
import io.kiloshard.pgwire.value.PartitionHashes;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Updates or invalidates cached pages for the writes of one shard runtime, after each commit and
 * before its acknowledgement. Confined to the event loop.
 */
public final class CommitObserver {
  /** A transaction with more invalidations than this invalidates the whole shard. */
  private static final int MAX_DEFERRED_COUNT = 1024;

  /** A write in progress. With a {@code format}, its rows end with the columns of that format. */
  private record Write(
      Execute request, @Nullable RowFormat format, long startTime, long startSchemaVersion) {}

  private final PageCache cache;
  private final ShardPublisher publisher;

  private final LongSupplier schemaVersion;
  private final RecentWrites recentWrites = new RecentWrites();

  private final Map<TransactionId, List<Runnable>> deferredInvalidations = new HashMap<>();

  /** The schema changes, and the transactions that may have changed any table. */
  private final Invalidations schemaChanges = new Invalidations();

  public CommitObserver(PageCache cache, ShardPublisher publisher, LongSupplier schemaVersion) {
    this.cache = cache;
    this.publisher = publisher;
    this.schemaVersion = schemaVersion;
  }

  /** Gives {@code executor} the request to run and the sink for its reply. */
  public void observeStatement(
      Execute request,
      Consumer<ShardReply> replySink,
      BiConsumer<Execute, Consumer<ShardReply>> executor) {
    Access access = request.call().statement().access();
    if (access == Access.READ || access == Access.TRANSACTION_CONTROL) {
      executor.accept(
          request, reply -> publisher.sendAfterDelivery(request.buckets(), reply, replySink));
      return;
    }
    RowCaptures.CapturingWrite capturing = cache.captures.extendWrite(request);
    var write =
        new Write(
            request,
            capturing == null ? null : capturing.format(),
            cache.getClock(),
            schemaVersion.getAsLong());
    executor.accept(
        capturing == null ? request : request.withCall(capturing.call()),
        reply ->
            publisher.sendAfterDelivery(request.buckets(), observeReply(write, reply), replySink));
  }

  /** Must be called when the commit of writes to {@code buckets} is sent to PostgreSQL. */
  public ReplyFence.Commit beginCommit(BucketSet buckets) {
    return publisher.beginCommit(buckets);
  }

  /** Registers a prepared transaction whose statements are unknown. */
  public void inheritTransaction(TransactionId id) {
    deferInvalidation(id, this::invalidateShard);
  }

  /** Must be called once the transaction is neither open nor prepared, before that is reported. */
  public void endTransaction(TransactionId id) {
    List<Runnable> invalidations = deferredInvalidations.remove(id);
    if (invalidations != null) {
      invalidations.forEach(Runnable::run);
    }
    publisher.recordTransactionEnd(id);
  }

  /** Returns a sink that delays its reply until all caches have the writes of the transaction. */
  public Consumer<ShardReply> delayEndReply(TransactionId id, Consumer<ShardReply> replySink) {
    return reply -> publisher.runAfterTransactionDelivery(id, () -> replySink.accept(reply));
  }

  private void invalidateShard() {
    publisher.invalidateBuckets(publisher.findReachableBuckets());
    recordSchemaChange(Invalidations.ALL_TABLES);
  }

  private void invalidateTable(Execute request, TableName table) {
    cache.invalidateTable(getWrittenBuckets(request), table);
    publisher.publishTableChange(getWrittenBuckets(request), table);
  }

  /** Through foreign keys, a write to a reference table can reach rows of any bucket. */
  private BucketSet getWrittenBuckets(Execute request) {
    return request.buckets().isEmpty() ? publisher.findReachableBuckets() : request.buckets();
  }

  /** Overlapping writes to one row may have committed in either order, so they only invalidate. */
  private void recordWrite(Write write, long partitionHash, @Nullable WrittenRow row) {
    BucketSet buckets = getWrittenBuckets(write.request());
    boolean isOrdered =
        row != null
            && !recentWrites.mayConflict(partitionHash, buckets, row, write.startTime())
            && !cache.isInvalidatedAfter(buckets, row.format().table(), write.startTime());
    WrittenRow orderedRow = isOrdered ? row : null;
    cache.recordWrite(buckets, partitionHash, orderedRow);
    recentWrites.recordWrite(partitionHash, buckets, row, cache.getClock());
    publisher.publishWrite(buckets, partitionHash, orderedRow);
  }

  private ShardReply observeReply(Write write, ShardReply reply) {
    Execute request = write.request();
    if (reply instanceof ShardReply.NotExecuted
        || reply instanceof ShardReply.Failed failed && !failed.isOutcomeUnknown()) {
      return reply;
    }
    Consumer<Runnable> atCommit = invalidation -> invalidateAtCommit(write, invalidation);
    WriteScope scope = request.call().statement().writeScope();
    if (scope == null || !(reply instanceof Completed completed)) {
      atCommit.accept(this::invalidateShard);
      return reply;
    }
    if (scope.partitionColumns().isEmpty()) {
      scope.tables().forEach(table -> atCommit.accept(() -> invalidateTable(request, table)));
      return reply;
    }
    if (completed.portalId() != 0) {
      // Later batches would keep the additional columns. An inexact comparison can cause this.
      atCommit.accept(this::invalidateShard);
      return new ShardReply.Failed(
          new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "a write by unique key matched more than " + WriteScope.MAX_LISTED_ROWS + " rows"));
    }
    RowBatch visibleRows = extractPartitions(write, scope, completed.rows(), atCommit);
    return new Completed(
        visibleRows, completed.commandTag(), 0, completed.notices(), completed.commitCounter());
  }

  /** Records each row in its partitions, and returns the rows that the client asked for. */
  private RowBatch extractPartitions(
      Write write, WriteScope scope, RowBatch rows, Consumer<Runnable> atCommit) {
    var visibleRows = new RowBatchBuilder(scope.returnsRows() ? rows.length() : 0);
    byte[] data = rows.data();
    RowFormat format = write.format();
    for (int offset = rows.offset();
        offset < rows.offset() + rows.length();
        offset = rows.getRowEnd(offset)) {
      int capturedStart =
          DataRows.getColumnCount(data, offset)
              - (format == null ? 0 : format.resultFormats().size());
      int visibleCount = capturedStart - scope.partitionColumns().size();
      if (scope.returnsRows()) {
        visibleRows.appendRow(data, offset, visibleCount);
      }
      for (int index = 0; index < scope.partitionColumns().size(); index++) {
        byte[] value = DataRows.copyValue(data, offset, visibleCount + index);
        // No equality selects a row by NULL.
        if (value == null) {
          continue;
        }
        WriteScope.PartitionColumn column = scope.partitionColumns().get(index);
        long hash = PartitionHashes.hashValue(column, column.typeOid(), true, value).orElseThrow();
        WrittenRow row =
            format != null
                    && format.projection().partitionIndex() == index
                    && cache.captures.acceptRow(format, rows.getRowEnd(offset) - offset)
                ? new WrittenRow(
                    format, value, DataRows.copyLastColumns(data, offset, capturedStart))
                : null;
        atCommit.accept(() -> recordWrite(write, hash, row));
      }
    }
    return visibleRows.build();
  }

  /**
   * Renaming a schema or finishing a concurrent index build waits for no writer, and changes the
   * keys of cached pages. A transaction that has run DDL is even admitted with an older plan.
   */
  private boolean isPlanOutdated(Write write) {
    Execute request = write.request();
    WriteScope scope = request.call().statement().writeScope();
    return schemaVersion.getAsLong() > request.catalogVersion()
        && (scope == null
            || write.startSchemaVersion() > request.catalogVersion()
            || schemaChanges.getLastTime(Invalidations.ALL_TABLES) > write.startTime()
            || scope.tables().stream()
                .anyMatch(
                    table ->
                        schemaChanges.getLastTime(Invalidations.getTableSlot(table))
                            > write.startTime()));
  }

  private void recordSchemaChange(@Nullable WriteScope scope) {
    if (scope != null) {
      scope.tables().forEach(table -> recordSchemaChange(Invalidations.getTableSlot(table)));
    }
  }

  private void recordSchemaChange(int tableSlot) {
    schemaChanges.recordWrite(tableSlot, BucketSet.ALL, cache.getClock());
  }

  private void invalidateAtCommit(Write write, Runnable invalidation) {
    Execute request = write.request();
    Runnable checked =
        () -> {
          if (request.call().statement().access().changesCatalog()) {
            invalidation.run();
            recordSchemaChange(request.call().statement().writeScope());
          } else if (isPlanOutdated(write)) {
            invalidateShard();
          } else {
            invalidation.run();
          }
          publisher.recordWrittenBuckets(getWrittenBuckets(request));
        };
    if (request.transaction() == null) {
      checked.run();
    } else {
      deferInvalidation(request.transaction().id(), checked);
    }
  }

  private void deferInvalidation(TransactionId id, Runnable invalidation) {
    List<Runnable> invalidations =
        deferredInvalidations.computeIfAbsent(id, _ -> new ArrayList<>(2));
    if (invalidations.size() <= MAX_DEFERRED_COUNT) {
      invalidations.add(
          invalidations.size() < MAX_DEFERRED_COUNT ? invalidation : this::invalidateShard);
    }
  }
}

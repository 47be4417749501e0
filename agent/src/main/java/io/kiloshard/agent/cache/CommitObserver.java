package io.kiloshard.agent.cache;

import io.kiloshard.agent.cache.ObservedWrite.Change;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.waits.WaitStatistics;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.core.shard.WrittenRow;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Learns what each commit of one shard runtime changes, and passes that to the page caches and the
 * global indexes before any reply can reveal the commit. Confined to the event loop.
 */
public final class CommitObserver {
  private final PageCache cache;
  private final ShardPublisher publisher;
  private final LongSupplier schemaVersion;
  private final Supplier<CompletableFuture<List<TableName>>> lockedTables;
  private final SchemaLocks schemaLocks;
  private final RecentWrites recentWrites = new RecentWrites();
  private final Map<TransactionId, ObservedTransaction> transactions = new HashMap<>();

  /** The schema changes, and the transactions that may have changed any table. */
  private final Invalidations schemaChanges = new Invalidations();

  CommitObserver(
      PageCache cache,
      ShardPublisher publisher,
      LongSupplier schemaVersion,
      Supplier<CompletableFuture<List<TableName>>> lockedTables) {
    this.cache = cache;
    schemaLocks = new SchemaLocks(cache.loop);
    this.publisher = publisher;
    this.schemaVersion = schemaVersion;
    this.lockedTables = lockedTables;
  }

  public static CommitObserver create(ShardRuntime runtime, PageCache cache, WaitStatistics waits) {
    runtime.getService(ShardPublisher.class).waits = waits;
    return new CommitObserver(
        cache,
        runtime.getService(ShardPublisher.class),
        () -> runtime.getCatalog().schemaVersion(),
        () -> TableLocks.listLockedTables(runtime));
  }

  /** Gives {@code executor} the request to run and the sink for its reply. */
  public void observeStatement(
      Execute request,
      Consumer<ShardReply> replySink,
      BiConsumer<Execute, Consumer<ShardReply>> executor) {
    Access access = request.call().statement().access();
    if (access == Access.TRANSACTION_CONTROL) {
      executor.accept(
          request,
          reply -> {
            observeSavepointCommand(request, reply);
            replySink.accept(reply);
          });
      return;
    }
    if (access == Access.READ) {
      // A transaction that writes a reference table covers all buckets, so any one stands for those
      // tables.
      BucketSet buckets =
          request.buckets().isEmpty() ? BucketSet.of(Buckets.HOME_BUCKET) : request.buckets();
      executor.accept(request, reply -> sendReadReply(request, buckets, reply, replySink));
      return;
    }
    ObservedTransaction transaction = findTransaction(request);
    // The transaction's own DDL may have removed the captured columns.
    RowCaptures.CapturingWrite capturing =
        transaction != null && transaction.changesCatalog
            ? null
            : cache.captures.extendWrite(request);
    var write =
        new ObservedWrite(
            request,
            capturing == null ? null : capturing.format(),
            cache.getClock(),
            getNanos(),
            schemaVersion.getAsLong());
    executor.accept(
        capturing == null ? request : request.withCall(capturing.call()),
        reply -> observeReply(write, reply, replySink));
  }

  /** Completes when an autocommit statement should go to PostgreSQL. See {@link SchemaLocks}. */
  public CompletableFuture<Void> awaitSchemaLocks(Execute request) {
    return schemaLocks.awaitRelease(request);
  }

  /**
   * Returns the sink for a portal's next rows, which are newer than its snapshot if it locks them.
   */
  public Consumer<ShardReply> delayFetchReply(TransactionId id, Consumer<ShardReply> replySink) {
    ObservedTransaction transaction = transactions.get(id);
    return transaction == null
        ? replySink
        : reply -> publisher.sendAfterDelivery(transaction.keys.getBuckets(), reply, replySink);
  }

  /**
   * Must be called when the commit of autocommit writes to {@code buckets} is sent to PostgreSQL.
   */
  public ReplyFence.Commit beginCommit(BucketSet buckets) {
    return publisher.beginCommit(WrittenKeys.ofBuckets(buckets));
  }

  /** The same for a batch. */
  public ReplyFence.Commit beginBatch(WrittenKeys keys) {
    return publisher.beginBatch(keys);
  }

  /** The same for a transaction. */
  public ReplyFence.Commit beginCommit(TransactionId id) {
    ObservedTransaction transaction = transactions.get(id);
    if (transaction == null) {
      return publisher.beginCommit(new WrittenKeys());
    }
    recordCommitStart(transaction);
    return publisher.beginCommit(
        transaction.needsReplyFence() ? transaction.keys : new WrittenKeys(),
        () -> tryMarkChanges(id));
  }

  /** Treats an overdue commit like a prepared part, so that only its partitions' pages wait. */
  private boolean tryMarkChanges(TransactionId id) {
    ObservedTransaction transaction = transactions.get(id);
    if (transaction == null
        || !transaction.hasOnlyUnmarkedChanges()
        || hasOutdatedPlan(transaction)) {
      return false;
    }
    transaction.isSpannedTable = _ -> false;
    addCommitMarks(transaction, transaction.isSpannedTable);
    return true;
  }

  /**
   * Makes pages wait for this part of a cross-shard transaction. Statements must already wait for
   * it, and no part may become visible before the result, which never fails, is complete.
   *
   * @param isSpannedTable tests for a table that the transaction may have written on several shards
   */
  public CompletableFuture<Void> markPending(
      TransactionId id, Predicate<TableName> isSpannedTable) {
    ObservedTransaction transaction = transactions.get(id);
    if (transaction != null) {
      recordCommitStart(transaction);
      transaction.isSpannedTable = isSpannedTable;
      addCommitMarks(transaction, isSpannedTable);
    }
    return publisher.awaitPendingWrites();
  }

  /**
   * Registers a prepared transaction whose statements are unknown.
   *
   * @param writtenTables null for any table
   */
  public void inheritTransaction(TransactionId id, @Nullable List<TableName> writtenTables) {
    ObservedTransaction transaction = getTransaction(id);
    transaction.changesAnyTable = writtenTables == null;
    transaction.inheritedTables = Objects.requireNonNullElse(writtenTables, List.of());
    transaction.keys.addKey(BucketSet.ALL, ShardCall.ANY_KEY);
    markPending(id, _ -> true);
  }

  /**
   * Must be called once the transaction is neither open nor prepared, before that is reported.
   *
   * @param isCommitted false if it has rolled back or its outcome is unknown
   */
  public void endTransaction(TransactionId id, boolean isCommitted) {
    ObservedTransaction transaction = transactions.remove(id);
    if (transaction != null) {
      if (!isCommitted) {
        transaction.discardRows();
      }
      if (transaction.changesAnyTable) {
        invalidateShard();
      }
      for (TableName table : transaction.inheritedTables) {
        publisher.commitEnds.recordCommit(table, null, getNanos());
        publisher.getIndexBacklog().recordChange(table, null);
        invalidateTable(publisher.findReachableBuckets(), table);
      }
      // Its DDL comes last, because that makes none of its own writes outdated.
      transaction.changes.sort(Comparator.comparing(change -> change.write().changesCatalog()));
      if (transaction.changesCatalog && hasOutdatedPlan(transaction)) {
        invalidateShard();
      }
      for (Change change : transaction.changes) {
        applyChange(change, transaction.findCommitOrder(change, getNanos()));
      }
      transaction.pinnedLags.unpinLags();
      transaction.commitMarks.forEach(publisher::removePendingWrite);
      transaction.lockMarks.values().forEach(publisher::removePendingWrite);
      transaction.lockMarks.keySet().forEach(schemaLocks::removeLock);
      if (transaction.changesCatalog) {
        widenOutdatedMarks();
      }
      publisher.recordWrittenKeys(transaction.keys);
    }
    publisher.recordTransactionEnd(id);
  }

  public PartitionActivity createPartitionActivity() {
    return new PartitionActivity(publisher, transactions.values(), this::hasOutdatedPlan);
  }

  /** Returns a sink that delays its reply until all caches have the writes of the transaction. */
  public Consumer<ShardReply> delayEndReply(TransactionId id, Consumer<ShardReply> replySink) {
    return reply -> publisher.runAfterTransactionDelivery(id, () -> replySink.accept(reply));
  }

  /** The partitions of a commit are known once the reply fence has passed it. */
  private void sendReadReply(
      Execute request, BucketSet buckets, ShardReply reply, Consumer<ShardReply> replySink) {
    long keyHash = request.call().keyHash();
    if (!(reply instanceof ShardReply.Completed completed)
        || completed.commitAgeNanos() == ShardReply.NO_COMMIT) {
      publisher.sendAfterDelivery(buckets, keyHash, reply, replySink);
      return;
    }
    long tableStartNanos = getNanos() - completed.commitAgeNanos();
    ReadScope scope = request.readScope();
    Long partitionHash = scope == null ? null : scope.partitionHash();
    List<TableName> tables = request.call().statement().effects().readTables();
    if (partitionHash == null || tables == null) {
      publisher.sendAfterDelivery(
          buckets,
          keyHash,
          reply,
          _ -> replySink.accept(completed.withCommitAge(getNanos() - tableStartNanos)));
      return;
    }
    publisher.runAfterDelivery(
        buckets,
        keyHash,
        () -> {
          long partitionStartNanos = publisher.commitStarts.findStartNanos(tables, partitionHash);
          long nowNanos = getNanos();
          replySink.accept(
              completed.withCommitAge(
                  Math.max(nowNanos - tableStartNanos, nowNanos - partitionStartNanos)));
        });
  }

  /** No reply waits for a commit with pending writes, so its changes count before it ends. */
  private void recordCommitStart(ObservedTransaction transaction) {
    if (transaction.commitOrder != null) {
      return;
    }
    long nowNanos = getNanos();
    transaction.commitOrder = new CommitOrder(nowNanos, cache.getClock(), CommitOrder.NO_TIMESTAMP);
    if (transaction.changesAnyTable
        || !transaction.inheritedTables.isEmpty()
        || hasOutdatedPlan(transaction)) {
      publisher.commitStarts.recordCommit(null, null, nowNanos);
    }
    for (Change change : transaction.changes) {
      publisher.commitStarts.recordCommit(change.table(), change.partitionHash(), nowNanos);
    }
  }

  private long getNanos() {
    return cache.loop.ticker().nanoTime();
  }

  private @Nullable ObservedTransaction findTransaction(Execute request) {
    return request.transaction() == null ? null : transactions.get(request.transaction().id());
  }

  private void observeSavepointCommand(Execute request, ShardReply reply) {
    ObservedTransaction transaction = findTransaction(request);
    if (transaction != null
        && !(reply instanceof ShardReply.Completed completed
            && !completed.commandTag().equals("ROLLBACK"))) {
      transaction.discardRows();
    }
  }

  private ObservedTransaction getTransaction(TransactionId id) {
    return transactions.computeIfAbsent(
        id, _ -> new ObservedTransaction(publisher.getIndexBacklog()));
  }

  private void observeReply(ObservedWrite write, ShardReply reply, Consumer<ShardReply> replySink) {
    Execute request = write.request();
    BucketSet buckets = request.buckets().isEmpty() ? BucketSet.ALL : request.buckets();
    long keyHash = request.buckets().isEmpty() ? ShardCall.ANY_KEY : request.call().keyHash();
    if (request.transaction() == null) {
      CommitOrder order = write.findCommitOrder(reply, getNanos());
      ShardReply clientReply =
          write.extractChanges(reply, cache.captures, change -> applyChange(change, order));
      publisher.recordWrittenKeys(WrittenKeys.ofKey(buckets, keyHash));
      publisher.sendAfterDelivery(buckets, keyHash, clientReply, replySink);
      return;
    }
    // A failed statement changes nothing, and its transaction may have ended already.
    if (!(reply instanceof ShardReply.Completed)) {
      publisher.sendAfterDelivery(buckets, reply, replySink);
      return;
    }
    TransactionId id = request.transaction().id();
    ObservedTransaction transaction = getTransaction(id);
    transaction.keys.addKey(buckets, keyHash);
    transaction.changesCatalog |= write.changesCatalog();
    ShardReply clientReply = write.extractChanges(reply, cache.captures, transaction::addChange);
    if (write.mayLockTables() && (write.changesCatalog() || publisher.hasCachedRows())) {
      lockedTables
          .get()
          .thenAccept(
              tables -> {
                addLockMarks(id, tables);
                publisher.sendAfterDelivery(buckets, clientReply, replySink);
              });
    } else {
      publisher.sendAfterDelivery(buckets, keyHash, clientReply, replySink);
    }
  }

  /** Pages then query the shard, and so wait for the locks as they would without a cache. */
  private void addLockMarks(TransactionId id, List<TableName> tables) {
    ObservedTransaction transaction = transactions.get(id);
    if (transaction != null) {
      for (TableName table : tables) {
        if (transaction.changesCatalog && !transaction.lockMarks.containsKey(table)) {
          schemaLocks.addLock(table);
        }
        transaction.lockMarks.computeIfAbsent(
            table,
            _ ->
                publisher.addPendingWrite(
                    publisher.findReachableBuckets(),
                    Invalidations.getTableSlot(table),
                    null,
                    false));
      }
    }
  }

  private void addCommitMarks(
      ObservedTransaction transaction, Predicate<TableName> isSpannedTable) {
    if (transaction.changesAnyTable || hasOutdatedPlan(transaction)) {
      addShardMark(transaction);
      return;
    }
    for (TableName table : transaction.inheritedTables) {
      transaction.commitMarks.add(
          publisher.addPendingWrite(
              publisher.findMarkedBuckets(), Invalidations.getTableSlot(table), null, true));
    }
    for (Change change : transaction.changes) {
      TableName table = Objects.requireNonNull(change.table());
      transaction.commitMarks.add(
          publisher.addPendingWrite(
              getWrittenBuckets(change.write().request()),
              Invalidations.getTableSlot(table),
              change.partitionHash(),
              isSpannedTable.test(table),
              transaction.pinnedLags.findDelivery(change)));
    }
  }

  private void addShardMark(ObservedTransaction transaction) {
    transaction.commitMarks.add(
        publisher.addPendingWrite(
            publisher.findMarkedBuckets(), Invalidations.ALL_TABLES, null, true));
  }

  private void widenOutdatedMarks() {
    for (ObservedTransaction transaction : transactions.values()) {
      // Renaming a schema waits for no lock, and changes the names of the inherited tables.
      boolean isInherited = !transaction.inheritedTables.isEmpty();
      transaction.changesAnyTable |= isInherited;
      if (transaction.isSpannedTable != null && (isInherited || hasOutdatedPlan(transaction))) {
        addShardMark(transaction);
      }
    }
  }

  private boolean hasOutdatedPlan(ObservedTransaction transaction) {
    for (Change change : transaction.changes) {
      if (isPlanOutdated(change.write())) {
        return true;
      }
    }
    return false;
  }

  /** Through foreign keys, a write to a reference table can reach rows of any bucket. */
  private BucketSet getWrittenBuckets(Execute request) {
    return request.buckets().isEmpty() ? publisher.findReachableBuckets() : request.buckets();
  }

  private void applyChange(Change change, CommitOrder order) {
    ObservedWrite write = change.write();
    TableName table = change.table();
    boolean isOutdated = isPlanOutdated(write);
    if (table == null || isOutdated && mayHaveOtherName(write)) {
      invalidateShard();
      return;
    }
    Long partitionHash = isOutdated ? null : change.partitionHash();
    publisher.commitStarts.recordCommit(table, partitionHash, order.startNanos());
    publisher.commitEnds.recordCommit(table, partitionHash, getNanos());
    publisher.getIndexBacklog().recordChange(table, partitionHash);
    if (partitionHash != null) {
      recordWrite(write, partitionHash, change.row(), order);
    } else {
      invalidateTable(getWrittenBuckets(write.request()), table);
      if (write.changesCatalog()) {
        recordSchemaChange(Invalidations.getTableSlot(table));
      }
    }
  }

  private void invalidateTable(BucketSet buckets, TableName table) {
    cache.invalidateTable(buckets, table);
    publisher.publishTableChange(buckets, table);
  }

  private void invalidateShard() {
    publisher.commitStarts.recordCommit(null, null, getNanos());
    publisher.commitEnds.recordCommit(null, null, getNanos());
    publisher.getIndexBacklog().recordChange(null, null);
    publisher.invalidateBuckets(publisher.findReachableBuckets());
    recordSchemaChange(Invalidations.ALL_TABLES);
  }

  /** A write that is observed after a later one to its row only invalidates. */
  private void recordWrite(
      ObservedWrite write, long partitionHash, @Nullable WrittenRow row, CommitOrder order) {
    BucketSet buckets = getWrittenBuckets(write.request());
    boolean isOrdered =
        row != null
            && !recentWrites.mayConflict(partitionHash, buckets, row, order)
            && !cache.isInvalidatedAfter(buckets, row.format().table(), write.startTime());
    WrittenRow orderedRow = isOrdered ? row : null;
    cache.recordWrite(buckets, partitionHash, orderedRow, order.startNanos());
    recentWrites.recordWrite(partitionHash, buckets, row, cache.getClock(), order.timestamp());
    publisher.publishWrite(buckets, partitionHash, orderedRow, getNanos() - order.startNanos());
  }

  /**
   * Renaming a schema or finishing a concurrent index build waits for no writer, and changes the
   * keys of cached pages. A transaction that has run DDL is even admitted with an older plan.
   */
  private boolean isPlanOutdated(ObservedWrite write) {
    long planVersion = write.request().catalogVersion();
    if (schemaVersion.getAsLong() <= planVersion || write.changesCatalog()) {
      return false;
    }
    List<TableName> tables = write.findTables();
    return tables == null
        || write.startSchemaVersion() > planVersion
        || tables.stream()
            .anyMatch(
                table ->
                    schemaChanges.getLastTime(Invalidations.getTableSlot(table))
                        > write.startTime());
  }

  /** Only a change that affects all tables can rename one without waiting for its writers. */
  private boolean mayHaveOtherName(ObservedWrite write) {
    return write.startSchemaVersion() > write.request().catalogVersion()
        || schemaChanges.getLastTime(Invalidations.ALL_TABLES) > write.startTime();
  }

  private void recordSchemaChange(int tableSlot) {
    schemaChanges.recordWrite(tableSlot, BucketSet.ALL, cache.getClock());
  }
}

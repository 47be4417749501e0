package io.kiloshard.agent.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.GlobalIndexSql;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.InternalCall;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.pgwire.value.PartitionHashes;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The statements of one global index under one catalog, and a shard's position in its outbox. */
final class Outbox {
  /** The first limit whose records fit in one reply is used. */
  private static final List<Integer> RECORD_LIMITS = List.of(1024, 256, 64, 16, 1);

  private static final String FIRST_LSN = "0/0";

  /** A row of {@link GlobalIndexSql#formatReadOutbox}. */
  record Change(
      String transactionId,
      String lsn,
      String shardKey,
      String oldestTransactionId,
      int rowBucket,
      long partitionHash,
      String entryPrefix) {
    String formatEntry(long ownerEpoch, long version) {
      return entryPrefix + ',' + ownerEpoch + ',' + version + ')';
    }
  }

  final TableName table;
  final boolean isReady;
  private final ShardStatement delete;
  final EntrySender.Store store;
  private final List<ShardStatement> reads;
  private final WriteScope.PartitionColumn partitionColumn;

  /** No earlier transaction has a record. */
  private String firstTransactionId = "0";

  /** The first and the last record of the scan in progress. */
  private @Nullable Change firstChange;

  private @Nullable Change lastChange;
  private int limitIndex;

  Outbox(Catalog catalog, GlobalIndexSql sql) {
    table = sql.table().name();
    isReady = sql.index().isReady();
    partitionColumn = WriteScope.PartitionColumn.of(sql.table(), sql.getPartitionColumn());
    List<TableName> outbox = List.of(sql.index().deriveOutboxName());
    reads =
        RECORD_LIMITS.stream()
            .map(
                limit ->
                    createStatement(
                        Access.READ,
                        sql.formatReadOutbox(catalog, limit),
                        3,
                        List.of(outbox.getFirst(), table),
                        List.of()))
            .toList();
    delete = createStatement(Access.BATCHED_WRITE, sql.formatDeleteRecords(), 3, outbox, outbox);
    // A change of the table's definition rejects the entries that were read before it.
    List<TableName> usedTables = List.of(table, sql.index().entries());
    List<TableName> entries = List.of(sql.index().entries());
    store =
        new EntrySender.Store(
            createStatement(
                Access.BATCHED_WRITE, sql.formatStoreEntries(catalog), 1, usedTables, entries),
            createStatement(
                Access.WRITE,
                InternalCall.createSql("store_unchecked_entries($1, $2)"),
                2,
                usedTables,
                entries));
  }

  /** Returns the call for the next records in {@code buckets}. */
  ShardCall createReadCall(BucketSet buckets) {
    Parameters position =
        lastChange == null
            ? Parameters.ofText(firstTransactionId, FIRST_LSN)
            : Parameters.ofText(lastChange.transactionId(), lastChange.lsn());
    return new ShardCall(
        reads.get(limitIndex), position.appendValue(Parameters.BINARY_FORMAT, buckets.toBitmap()));
  }

  ShardCall createDeleteCall(List<Change> changes) {
    return new ShardCall(
        delete,
        Parameters.ofText(
            SqlText.formatArray(changes.stream().map(Change::transactionId)),
            SqlText.formatArray(changes.stream().map(Change::lsn)),
            SqlText.formatArray(changes.stream().map(Change::shardKey))));
  }

  /** Returns false if the limit is already the lowest. */
  boolean reduceLimit() {
    if (limitIndex == reads.size() - 1) {
      return false;
    }
    limitIndex++;
    return true;
  }

  Change decodeChange(byte[][] row) {
    List<String> values = Stream.of(row).map(value -> new String(value, UTF_8)).toList();
    String entry = values.get(6);
    return new Change(
        values.get(0),
        values.get(1),
        values.get(2),
        values.get(3),
        Integer.parseInt(values.get(4)),
        PartitionHashes.hashText(partitionColumn, values.get(5)),
        entry.substring(0, entry.length() - 1));
  }

  /** Tests whether more records follow. The next read repeats the last one until it is deleted. */
  boolean canReadAhead(List<Change> changes) {
    return changes.size() == RECORD_LIMITS.get(limitIndex) && changes.size() > 1;
  }

  @Nullable Change getPosition() {
    return lastChange;
  }

  void setPosition(@Nullable Change position) {
    lastChange = position;
  }

  /** Moves past the records of one read. Returns true if they end the scan, and so are deleted. */
  boolean advancePosition(List<Change> changes) {
    if (firstChange == null && !changes.isEmpty()) {
      firstChange = changes.getFirst();
    }
    if (changes.size() == RECORD_LIMITS.get(limitIndex)) {
      lastChange = changes.getLast();
      return false;
    }
    firstTransactionId =
        firstChange == null ? firstTransactionId : firstChange.oldestTransactionId();
    restartScan();
    return true;
  }

  /** A record can commit behind the position, so only a new scan finds all that exist now. */
  void restartScan() {
    firstChange = null;
    lastChange = null;
    limitIndex = 0;
  }

  static ShardStatement createStatement(
      Access access,
      String sql,
      int parameterCount,
      List<TableName> readTables,
      List<TableName> writtenTables) {
    return new ShardStatement(
        sql,
        null,
        new int[parameterCount],
        access,
        WriteScope.EMPTY,
        new Effects(readTables, writtenTables, Set.of()));
  }
}

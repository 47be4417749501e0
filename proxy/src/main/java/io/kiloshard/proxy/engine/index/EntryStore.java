package io.kiloshard.proxy.engine.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.GlobalIndex;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.pgwire.value.ShardKeys;
import io.kiloshard.pgwire.value.ValueDecoder;
import io.kiloshard.proxy.engine.bucket.RowRouter;
import io.kiloshard.proxy.engine.bucket.RowsByBucket;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.routing.ShardResult;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.plan.CacheablePage;
import io.kiloshard.sql.plan.EntryTable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds and removes the entries of one global index. Immutable. */
public final class EntryStore {
  /**
   * Entries whose keys all have the same types and formats.
   *
   * @param rows the keys of each entry, then its row's bucket as a binary int4
   */
  public record Entries(int[] keyTypes, short[] keyFormats, List<byte[][]> rows) {}

  /** With 64 keys, this still stays below the protocol's limit on parameters. */
  private static final int ENTRIES_PER_SCATTER = 1_000;

  /** Each chunk waits for a commit on every shard, so a single stream leaves the proxy idle. */
  private static final int SCAN_STREAM_COUNT = 8;

  private final EntryTable sql;
  private final Table entryTable;
  private final RowRouter router;
  private final @Nullable WriteScope scope;
  private final int[] columnTypes;
  private final String singleInsertSql;

  public EntryStore(Catalog catalog, Table table, GlobalIndex index) {
    sql = new EntryTable(table, index);
    entryTable = catalog.findTable(index.entries()).orElseThrow();
    router = new RowRouter(entryTable);
    scope = WriteScope.ofTables(List.of(entryTable));
    columnTypes =
        IntStream.range(0, sql.getKeyCount()).map(key -> sql.getColumn(key).typeOid()).toArray();
    singleInsertSql = sql.formatInsert(1);
  }

  public List<String> getColumnNames() {
    return sql.index().columns();
  }

  /** Returns an entry of a row in {@code bucket}, whose keys the caller fills in. */
  public byte[][] createEntry(int bucket) {
    byte[][] entry = new byte[columnTypes.length + 1][];
    entry[columnTypes.length] = ByteBuffer.allocate(Integer.BYTES).putInt(bucket).array();
    return entry;
  }

  /** Describes entries whose keys have the types of their columns. */
  public Entries describeEntries(short keyFormat, List<byte[][]> rows) {
    short[] formats = new short[columnTypes.length];
    Arrays.fill(formats, keyFormat);
    return new Entries(columnTypes, formats, rows);
  }

  /** Tests whether each entry can be routed, and means the same on its shard as on its row's. */
  public boolean canInsertEntries(Entries entries) {
    for (byte[][] entry : entries.rows()) {
      for (int key = 0; key < columnTypes.length; key++) {
        boolean isParsed =
            !ValueDecoder.isText(columnTypes[key])
                && entries.keyFormats()[key] == Parameters.TEXT_FORMAT;
        if (entry[key] == null
            || isParsed && CacheablePage.mayDependOnClock(new String(entry[key], ISO_8859_1))) {
          return false;
        }
      }
      if (findEntryBucket(entries, entry) == ShardKeys.UNKNOWN) {
        return false;
      }
    }
    return true;
  }

  /**
   * Commits the entries apart from the client's transaction, which therefore needs no two-phase
   * commit for them. A transaction that has changed the schema writes them itself, as it may have
   * created or locked their table.
   */
  public CompletableFuture<Void> insertEntries(ShardGateway gateway, Entries entries) {
    ShardGateway autocommit = gateway.withoutTransaction();
    ShardGateway target =
        autocommit.getCatalog().version() == gateway.getCatalog().version() ? autocommit : gateway;
    IntFunction<String> insertSql = count -> count == 1 ? singleInsertSql : sql.formatInsert(count);
    return writeEntries(target, entries, insertSql)
        .exceptionally(
            failure -> {
              SqlException error = SqlException.from(failure);
              // An entry without a row is harmless, so the client's statement has had no effect.
              throw error.hasSqlState(SqlState.OUTCOME_UNKNOWN)
                  ? error.withField('C', SqlState.UNAVAILABLE)
                  : error;
            });
  }

  /** Gives every row an entry. All writers must already maintain the index. */
  public CompletableFuture<?> indexExistingRows(ShardGateway gateway) {
    String query =
        "SELECT "
            + sql.formatRowEntry("t")
            + " FROM "
            + sql.table().name().toSql()
            + " t WHERE true";
    return scanTable(gateway, sql.table(), query, entries -> insertEntries(gateway, entries));
  }

  /** Deletes the entries of older epochs that have no row, and so can never get one. */
  public CompletableFuture<?> removeOrphans(ShardGateway gateway) {
    return scanTable(
        gateway,
        entryTable,
        sql.formatOldEntries(),
        entries ->
            runInChunks(
                entries,
                chunk -> {
                  int[] rowBuckets =
                      chunk.rows().stream()
                          .mapToInt(entry -> ByteBuffer.wrap(entry[columnTypes.length]).getInt())
                          .toArray();
                  return consumeEntries(
                      scatterEntries(
                          gateway, chunk, rowBuckets, Access.READ, sql::formatFindOrphans),
                      /* streamCount= */ 1,
                      orphans -> writeEntries(gateway, orphans, sql::formatDelete));
                }));
  }

  private CompletableFuture<?> scanTable(
      ShardGateway gateway,
      Table table,
      String query,
      Function<Entries, CompletableFuture<Void>> consumer) {
    var statement =
        new ShardStatement(
            query, query + " AND " + table.formatBucketFilter("t", 1), new int[0], Access.READ);
    var call =
        new ShardCall(statement, Parameters.EMPTY.withResultFormats(Parameters.BINARY_FORMAT));
    return consumeEntries(
        gateway.scatterCall(BucketSet.ALL, _ -> call), SCAN_STREAM_COUNT, consumer);
  }

  /** Reads up to {@code streamCount} replies concurrently. The first failure ends them all. */
  private CompletableFuture<?> consumeEntries(
      CompletableFuture<List<ShardResult>> replies,
      int streamCount,
      Function<Entries, CompletableFuture<Void>> consumer) {
    return replies.thenCompose(
        parts -> {
          List<List<Result>> groups =
              parts.stream()
                  .map(ShardResult::result)
                  .gather(Gatherers.windowFixed(Math.ceilDiv(parts.size(), streamCount)))
                  .toList();
          var failure = new CompletableFuture<Void>();
          Function<RowBatch, CompletableFuture<Void>> consumerUntilFailure =
              rows ->
                  failure.isDone()
                      ? failure
                      : consumer.apply(
                          describeEntries(Parameters.BINARY_FORMAT, rows.decodeRows()));
          return Futures.mapConcurrently(
              groups,
              group ->
                  Results.consumeBatches(Results.concatenate(group), consumerUntilFailure)
                      .whenComplete(
                          (_, error) -> {
                            if (error != null) {
                              failure.completeExceptionally(error);
                            }
                          }));
        });
  }

  private CompletableFuture<Void> writeEntries(
      ShardGateway gateway, Entries entries, IntFunction<String> sqlForCount) {
    if (entries.rows().size() == 1) {
      ShardCall call = createCall(entries, new int[] {0}, Access.BATCHED_WRITE, sqlForCount);
      return Futures.discardValue(
          gateway.execute(findEntryBucket(entries, entries.rows().getFirst()), call));
    }
    return runInChunks(
        entries,
        chunk ->
            scatterEntries(
                gateway,
                chunk,
                chunk.rows().stream().mapToInt(entry -> findEntryBucket(chunk, entry)).toArray(),
                Access.WRITE,
                sqlForCount));
  }

  private static CompletableFuture<Void> runInChunks(
      Entries entries, Function<Entries, CompletableFuture<?>> action) {
    return Futures.runSequentially(
        entries.rows().stream().gather(Gatherers.windowFixed(ENTRIES_PER_SCATTER)).toList(),
        rows -> action.apply(new Entries(entries.keyTypes(), entries.keyFormats(), rows)));
  }

  private CompletableFuture<List<ShardResult>> scatterEntries(
      ShardGateway gateway,
      Entries entries,
      int[] buckets,
      Access access,
      IntFunction<String> sqlForCount) {
    var rows = new RowsByBucket(buckets);
    return gateway.scatterCall(
        rows.getBuckets(), share -> createCall(entries, rows.findRows(share), access, sqlForCount));
  }

  private ShardCall createCall(
      Entries entries, int[] rowIndexes, Access access, IntFunction<String> sqlForCount) {
    List<TableName> tables = scope == null ? null : scope.tables();
    int width = columnTypes.length + 1;
    int[] types = new int[rowIndexes.length * width];
    short[] formats = new short[types.length];
    byte[][] values = new byte[types.length][];
    for (int index = 0; index < types.length; index++) {
      int key = index % width;
      types[index] = key < columnTypes.length ? entries.keyTypes()[key] : TypeOids.INT4;
      formats[index] =
          key < columnTypes.length ? entries.keyFormats()[key] : Parameters.BINARY_FORMAT;
      values[index] = entries.rows().get(rowIndexes[index / width])[key];
    }
    return new ShardCall(
        new ShardStatement(
            sqlForCount.apply(rowIndexes.length),
            null,
            types,
            access,
            scope,
            new Effects(tables, access == Access.READ ? List.of() : tables, Set.of())),
        new Parameters(formats, values, new short[] {Parameters.BINARY_FORMAT}));
  }

  private int findEntryBucket(Entries entries, byte[][] entry) {
    return router.findBucket(
        entries.keyTypes()[0], entries.keyFormats()[0] == Parameters.BINARY_FORMAT, entry[0]);
  }
}

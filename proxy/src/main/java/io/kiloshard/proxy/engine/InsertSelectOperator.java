package io.kiloshard.proxy.engine;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.analysis.WriteReach;
import io.kiloshard.sql.plan.ConflictKey;
import io.kiloshard.sql.plan.InsertChunks;
import io.kiloshard.sql.plan.RenumberedSql;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Runs an {@link InsertSelectNode} in bounded memory. */
final class InsertSelectOperator implements Operator {
  static final int VALUES_PER_CHUNK = 16_000;
  static final int BYTES_PER_CHUNK = 4 << 20;

  /** A shard's statement costs about as much as 100 of its rows. */
  private static final int ROWS_PER_ARRAY_CHUNK = 32_000;

  /** INSERT ... VALUES of fewer rows invalidates only the cached pages that it changes. */
  private static final int MIN_ARRAY_ROW_COUNT = WriteScope.MAX_LISTED_ROWS + 1;

  private final QueryEngine engine;
  private final InsertChunks chunks;
  private final Operator source;
  private final int[] columnTypes;
  private final @Nullable ArrayInsert arrayInsert;
  private final int rowsPerChunk;

  InsertSelectOperator(QueryEngine engine, InsertChunks chunks, Operator source) {
    this.engine = engine;
    this.chunks = chunks;
    this.source = source;
    columnTypes = chunks.columnTypes();
    arrayInsert = ArrayInsert.create(chunks);
    rowsPerChunk =
        arrayInsert == null ? VALUES_PER_CHUNK / columnTypes.length : ROWS_PER_ARRAY_CHUNK;
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {

    short[] formats = new short[columnTypes.length];
    for (int index = 0; index < formats.length; index++) {
      formats[index] =
          chunks.usesTextFormat(index) ? Parameters.TEXT_FORMAT : Parameters.BINARY_FORMAT;
    }
    Parameters sourceParameters = parameters.withResultFormats(formats);
    return SubstatementContext.runAtomically(
        context,
        atomicContext -> {
          var execution = new Execution(atomicContext, parameters);
          return source
              .execute(atomicContext, sourceParameters)
              .thenCompose(result -> Results.consumeBatches(result, execution::acceptRows))
              .thenCompose(_ -> execution.insertPendingRows())
              .thenCompose(
                  _ ->
                      execution.insertedCount == 0
                          ? EmptyInsert.checkAllowed(
                              atomicContext, chunks.targetSql(), columnTypes.length)
                          : CompletableFuture.allOf())
              .thenApply(_ -> execution.createResult());
        });
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return Explanation.ofParent(
        "Insert (rows per chunk=" + rowsPerChunk + ")", source.explain(context, parameters));
  }

  /** The state of one execution. */
  private final class Execution {
    private final QueryContext context;
    private final Parameters clientParameters;
    private final RowBatchBuilder returnedRows = new RowBatchBuilder();
    private final List<byte[][]> pendingRows = new ArrayList<>();

    /** Null until an upsert needs a second chunk. */
    private @Nullable UpsertedKeys upsertedKeys;

    private int pendingBytes;
    private long insertedCount;

    Execution(QueryContext context, Parameters clientParameters) {
      this.context = context;
      this.clientParameters = clientParameters;
    }

    CompletableFuture<Void> acceptRows(RowBatch rows) {
      int freeCount = pendingBytes >= BYTES_PER_CHUNK ? 0 : rowsPerChunk - pendingRows.size();
      RowBatch accepted = rows.sliceRows(0, Math.min(rows.rowCount(), freeCount));
      pendingRows.addAll(accepted.decodeRows());
      pendingBytes += accepted.length();
      if (accepted.rowCount() == rows.rowCount()) {
        return CompletableFuture.allOf();
      }
      if (chunks.updatesOnConflict() && upsertedKeys == null) {
        ConflictKey key = chunks.conflictKey();
        if (key == null) {
          throw UpsertedKeys.createLimitError(
              "its conflict target is not a list of unchanged plain columns, or a trigger or function can see its rows");
        }
        upsertedKeys = new UpsertedKeys(key, columnTypes, engine.getMaxIntermediateBytes());
      }
      WriteReach.checkInsertInParts(context.getGateway().getCatalog(), chunks.table());
      if (!chunks.table().globalUniqueKeys().isEmpty()) {
        // A later chunk skips an existing key without a lock only if all chunks can be undone.
        context.getGateway().makeWritesUndoable();
      }
      return insertPendingRows()
          .exceptionally(this::translateFailure)
          .thenCompose(_ -> acceptRows(rows.sliceRows(freeCount, rows.rowCount())));
    }

    /** For a chunk that others follow. */
    private Void translateFailure(Throwable failure) {
      throw ForeignKeyErrors.translateSelfReference(SqlException.from(failure), chunks.table());
    }

    CompletableFuture<Void> insertPendingRows() {
      if (pendingRows.isEmpty()) {
        return CompletableFuture.allOf();
      }
      if (upsertedKeys != null) {
        upsertedKeys.addChunk(pendingRows);
      }
      List<byte[][]> rows = List.copyOf(pendingRows);
      pendingRows.clear();
      pendingBytes = 0;
      if (arrayInsert == null || rows.size() < MIN_ARRAY_ROW_COUNT) {
        return insertValues(rows);
      }
      return arrayInsert
          .tryInsertRows(context, rows)
          .thenCompose(
              storedCount -> {
                insertedCount += storedCount.orElse(0);
                return storedCount.isPresent()
                    ? CompletableFuture.allOf()
                    : rows.size() * columnTypes.length > VALUES_PER_CHUNK
                        ? insertValues(rows).exceptionally(this::translateFailure)
                        : insertValues(rows);
              });
    }

    private CompletableFuture<Void> insertValues(List<byte[][]> rows) {
      return Futures.runSequentially(
          rows.stream()
              .gather(Gatherers.windowFixed(VALUES_PER_CHUNK / columnTypes.length))
              .toList(),
          this::insertChunk);
    }

    private CompletableFuture<Void> insertChunk(List<byte[][]> rows) {
      int index = chunks.clientTypes().length;
      var arguments =
          InsertArguments.extendParameters(
              chunks.clientTypes(), clientParameters, rows.size() * columnTypes.length);
      for (byte[][] row : rows) {
        for (int columnIndex = 0; columnIndex < row.length; columnIndex++, index++) {
          if (chunks.untypedColumnIndexes().contains(columnIndex)
              || chunks.usesTextFormat(columnIndex)) {
            arguments.setUntypedValue(index, row[columnIndex]);
          } else {
            arguments.setValue(index, columnTypes[columnIndex], row[columnIndex]);
          }
        }
      }
      RenumberedSql chunk = chunks.renderChunk(rows.size());
      return engine
          .prepare(context, chunk.sql(), chunk.selectTypes(arguments.types()))
          .thenCompose(
              query -> query.execute(context, chunk.selectParameters(arguments.parameters())))
          .thenCompose(engine::collectRows)
          .thenAccept(
              result -> {
                insertedCount += result.getAffectedRowCount();
                Results.appendWithinLimit(
                    returnedRows, result.rows(), engine.getMaxIntermediateBytes());
              });
    }

    Result createResult() {
      return new Result(returnedRows.build(), "INSERT 0 " + insertedCount, null);
    }
  }
}

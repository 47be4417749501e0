package io.kiloshard.proxy.engine;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.sql.analysis.WriteReach;
import io.kiloshard.sql.plan.InsertChunks;
import io.kiloshard.sql.plan.RenumberedSql;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs an {@link InsertSelectNode} in bounded memory. */
final class InsertSelectOperator implements Operator {
  private static final int VALUES_PER_CHUNK = 16_000;
  private static final int BYTES_PER_CHUNK = 4 << 20;

  private final QueryEngine engine;
  private final InsertChunks chunks;
  private final Operator source;
  private final int[] columnTypes;
  private final int rowsPerChunk;

  InsertSelectOperator(QueryEngine engine, InsertChunks chunks, Operator source) {
    this.engine = engine;
    this.chunks = chunks;
    this.source = source;
    columnTypes = chunks.columnTypes();
    rowsPerChunk = VALUES_PER_CHUNK / columnTypes.length;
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
      // A shard detects that a row is updated twice only within one statement.
      if (chunks.updatesOnConflict()) {
        throw new SqlException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "INSERT ... SELECT with ON CONFLICT DO UPDATE is limited to %s values and %s bytes"
                    .formatted(VALUES_PER_CHUNK, BYTES_PER_CHUNK))
            .withHint("Run the statement for smaller ranges of rows.");
      }
      WriteReach.checkInsertInParts(context.getGateway().getCatalog(), chunks.table());
      if (!chunks.table().globalUniqueKeys().isEmpty()) {
        // A later chunk skips an existing key without a lock only if all chunks can be undone.
        context.getGateway().makeWritesUndoable();
      }
      return insertPendingRows()
          .exceptionally(
              failure -> {
                throw ForeignKeyErrors.translateSelfReference(
                    SqlException.from(failure), chunks.table());
              })
          .thenCompose(_ -> acceptRows(rows.sliceRows(freeCount, rows.rowCount())));
    }

    CompletableFuture<Void> insertPendingRows() {
      if (pendingRows.isEmpty()) {
        return CompletableFuture.allOf();
      }
      int index = chunks.clientTypes().length;
      var arguments =
          InsertArguments.extendParameters(
              chunks.clientTypes(), clientParameters, pendingRows.size() * columnTypes.length);
      for (byte[][] row : pendingRows) {
        for (int columnIndex = 0; columnIndex < row.length; columnIndex++, index++) {
          if (chunks.untypedColumnIndexes().contains(columnIndex)
              || chunks.usesTextFormat(columnIndex)) {
            arguments.setUntypedValue(index, row[columnIndex]);
          } else {
            arguments.setValue(index, columnTypes[columnIndex], row[columnIndex]);
          }
        }
      }
      RenumberedSql chunk = chunks.renderChunk(pendingRows.size());
      pendingRows.clear();
      pendingBytes = 0;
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

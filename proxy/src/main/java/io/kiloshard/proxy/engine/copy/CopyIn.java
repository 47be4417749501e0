package io.kiloshard.proxy.engine.copy;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.engine.EmptyInsert;
import io.kiloshard.proxy.engine.ForeignKeyErrors;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.QueryEngine;
import io.kiloshard.proxy.engine.ReferenceCopies;
import io.kiloshard.proxy.engine.SubstatementContext;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.analysis.WriteReach;
import io.kiloshard.sql.copy.CopyOptions;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Runs COPY FROM STDIN as one transaction. The next batch is read from the client while the shards
 * load the previous one.
 *
 * @param columns the columns of the client's data
 */
record CopyIn(
    QueryEngine engine, Table table, List<String> columns, CopyOptions options, boolean freezes)
    implements PreparedQuery {
  /** Large enough that a shard's cost per COPY statement is small beside its cost for the rows. */
  private static final int BATCH_BYTES_PER_SHARD = 32 << 10;

  private static final int MIN_BATCH_BYTES = 512 << 10;
  private static final int MAX_BATCH_BYTES = 2 << 20;

  /** Bounds the generated values of a batch of very short rows. */
  private static final int MAX_BATCH_ROWS = 50_000;

  /**
   * The limits for a table whose triggers must see all rows, and which therefore gets one batch.
   */
  private static final int SINGLE_BATCH_BYTES = 8 << 20;

  private static final int SINGLE_BATCH_ROWS = 200_000;

  @Override
  public Description getDescription() {
    return Description.NO_DATA;
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return SubstatementContext.runAtomically(
        context,
        atomicContext ->
            checkFreeze(atomicContext)
                .thenCompose(
                    _ ->
                        table.kind() == Table.Kind.REFERENCE
                            ? Futures.discardValue(
                                ReferenceCopies.lockMembership(
                                    atomicContext.getGateway(), atomicContext.getGateway(), table))
                            : CompletableFuture.allOf())
                .thenCompose(_ -> new Execution(this, atomicContext).loadInput()));
  }

  /**
   * Lets one shard decide on FREEZE with a COPY of no rows. Every shard has the transaction's DDL
   * and savepoints.
   */
  private CompletableFuture<?> checkFreeze(QueryContext context) {
    if (!freezes) {
      return CompletableFuture.allOf();
    }
    var statement =
        ShardStatement.ofTableWrite(
            table,
            "COPY %s%s FROM STDIN (FREEZE)"
                .formatted(table.name().toSql(), SqlText.formatColumnList(columns.stream())));
    return context
        .getGateway()
        .execute(Buckets.HOME_BUCKET, new ShardCall(statement, Parameters.EMPTY, new byte[0], 0));
  }

  /** The state of one execution. */
  private static final class Execution {
    private final CopyIn plan;
    private final QueryContext context;
    private final CopyCodec codec;
    private final CopyReader reader;
    private final CopyDistributor distributor;
    private final CompletableFuture<Result> result = new CompletableFuture<>();
    private final boolean needsSingleBatch;
    private boolean hasLoadedRows;
    private boolean isHeaderPending;
    private long rowCount;

    Execution(CopyIn plan, QueryContext context) {
      this.plan = plan;
      this.context = context;
      codec = CopyCodec.createCodec(plan.options, context.getServerMajorVersion());
      long shardCount = context.getGateway().getCatalog().shardIds().size();
      needsSingleBatch =
          WriteReach.observesInsertParts(context.getGateway().getCatalog(), plan.table);
      reader =
          new CopyReader(
              context::readCopyData,
              codec,
              plan.table,
              needsSingleBatch
                  ? SINGLE_BATCH_BYTES
                  : Math.clamp(
                      shardCount * BATCH_BYTES_PER_SHARD, MIN_BATCH_BYTES, MAX_BATCH_BYTES));
      distributor = new CopyDistributor(plan, context, codec);
      isHeaderPending = plan.options.header() != CopyOptions.Header.ABSENT;
    }

    CompletableFuture<Result> loadInput() {
      context.startCopyIn(plan.options.isBinary(), plan.columns.size());
      forwardFailure(reader.readBatch().thenAccept(this::loadBatch));
      return result;
    }

    private void loadBatch(CopyReader.Batch input) {
      CopyReader.Batch batch = skipHeader(input);
      int endRow =
          Math.min(batch.getRowCount(), needsSingleBatch ? SINGLE_BATCH_ROWS : MAX_BATCH_ROWS);
      if (hasLoadedRows && endRow > 0) {
        WriteReach.checkInsertInParts(context.getGateway().getCatalog(), plan.table);
      }
      hasLoadedRows |= endRow > 0;
      CompletableFuture<Void> loaded =
          resolveTimes(batch.sliceRows(0, endRow))
              .thenCompose(distributor::loadRows)
              .thenAccept(count -> rowCount += count)
              .exceptionally(
                  failure -> {
                    boolean hasMoreRows =
                        !batch.isLast()
                            || endRow < batch.getRowCount()
                            || !plan.table.globalUniqueKeys().isEmpty();
                    throw hasMoreRows
                        ? ForeignKeyErrors.translateSelfReference(
                            SqlException.from(failure), plan.table)
                        : SqlException.from(failure);
                  });
      if (endRow < batch.getRowCount()) {
        forwardFailure(
            loaded.thenRun(() -> loadBatch(batch.sliceRows(endRow, batch.getRowCount()))));
      } else if (batch.isLast()) {
        forwardFailure(
            loaded
                .thenCompose(_ -> checkEmptyInput())
                .thenRun(() -> result.complete(Result.ofCommand("COPY " + rowCount))));
      } else {
        CompletableFuture<CopyReader.Batch> next = reader.readBatch();
        forwardFailure(loaded.thenCompose(_ -> next).thenAccept(this::loadBatch));
      }
    }

    private CompletableFuture<CopyReader.Batch> resolveTimes(CopyReader.Batch batch) {
      return codec instanceof LineCodec lines
          ? new RelativeTimeFields(plan, context, lines).resolveTimes(batch)
          : CompletableFuture.completedFuture(batch);
    }

    private CompletableFuture<Void> checkEmptyInput() {
      return rowCount > 0
          ? CompletableFuture.allOf()
          : EmptyInsert.checkAllowed(
              context,
              "%s (%s) OVERRIDING SYSTEM VALUE"
                  .formatted(plan.table.name().toSql(), CopyEngine.quoteNames(plan.columns, ", ")),
              plan.columns.size());
    }

    private void forwardFailure(CompletableFuture<Void> step) {
      step.whenComplete(
          (_, failure) -> {
            if (failure != null) {
              reader.stopReading();
              result.completeExceptionally(failure);
            }
          });
    }

    private CopyReader.Batch skipHeader(CopyReader.Batch batch) {
      if (!isHeaderPending || batch.getRowCount() == 0) {
        return batch;
      }
      isHeaderPending = false;
      for (int index = 0;
          plan.options.header() == CopyOptions.Header.MATCH && index < plan.columns.size();
          index++) {
        String expected = plan.columns.get(index);
        byte[] actual = codec.readField(batch.data(), batch.getStart(0), batch.getEnd(0), index);
        if (!Arrays.equals(actual, expected.getBytes(StandardCharsets.UTF_8))) {
          throw CopyCodec.createFormatError(
              "column name mismatch in header line field "
                  + (index + 1)
                  + ": expected \""
                  + expected
                  + '"');
        }
      }
      if (plan.options.header() == CopyOptions.Header.MATCH
          && codec.hasExtraFields(
              batch.data(), batch.getStart(0), batch.getEnd(0), plan.columns.size())) {
        throw CopyCodec.createFormatError(
            "wrong number of fields in header line: expected " + plan.columns.size());
      }
      return batch.sliceRows(1, batch.getRowCount());
    }
  }
}

package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.proxy.engine.index.EntryStore;
import io.kiloshard.proxy.engine.merge.Results;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link MaintainIndexesNode}. */
record MaintainIndexesOperator(
    int visibleCount, Operator write, List<EntryStore> stores, int maxBytes) implements Operator {

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {

    int columnCount =
        visibleCount + stores.stream().mapToInt(store -> store.getColumnNames().size() + 1).sum();
    var visibleRows = new RowBatchBuilder();
    return SubstatementContext.runAtomically(
        context,
        transaction ->
            write
                .execute(transaction, parameters.withBinaryColumns(visibleCount, columnCount))
                .thenCompose(
                    result ->
                        Results.consumeBatches(
                            result,
                            rows -> {
                              if (visibleCount > 0) {
                                Results.appendWithinLimit(
                                    visibleRows,
                                    RowBatchBuilder.keepColumns(rows, visibleCount),
                                    maxBytes);
                              }
                              return insertEntries(transaction, rows);
                            }))
                .thenApply(commandTag -> new Result(visibleRows.build(), commandTag, null)));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return Explanation.ofParent("Maintain Global Indexes", write.explain(context, parameters));
  }

  private CompletableFuture<Void> insertEntries(QueryContext context, RowBatch batch) {
    List<byte[][]> rows = batch.decodeRows();
    var inserts = new ArrayList<CompletableFuture<Void>>();
    int columnIndex = visibleCount;
    for (EntryStore store : stores) {
      int start = columnIndex;
      int end = start + store.getColumnNames().size() + 1;
      List<byte[][]> entries =
          rows.stream().map(row -> Arrays.copyOfRange(row, start, end)).toList();
      inserts.add(
          store.insertEntries(
              context.getGateway(), store.describeEntries(Parameters.BINARY_FORMAT, entries)));
      columnIndex = end;
    }
    return CompletableFuture.allOf(inserts.toArray(CompletableFuture<?>[]::new));
  }
}

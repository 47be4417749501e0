package io.kiloshard.proxy.index;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.GlobalIndex;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.proxy.engine.AtomicContext;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.QueryEngine;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.rewrite.InsertDefaults;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A write that needs new entries in global indexes. It runs in a transaction and returns each row's
 * entries, which are stored before that transaction commits.
 *
 * @param write the client's statement with the entries as additional last columns of RETURNING
 */
public record IndexedWrite(
    Description description, PreparedQuery write, List<EntryStore> stores, int maxBytes)
    implements PreparedQuery {
  /** Returns {@code plain} if the statement needs no entries. */
  public static CompletableFuture<PreparedQuery> addMaintenance(
      QueryEngine engine, QueryContext context, Analysis analysis, PreparedQuery plain) {
    for (Block write : analysis.writes()) {
      Table table = write.findWrittenTable();
      if (table != null
          && !write.equals(analysis.root())
          && !listAffectedIndexes(table, write.getStatement()).isEmpty()) {
        throw SqlException.unsupported(
            "this write to table " + table.name() + " would bypass a global index",
            "Write to the indexed table, outside WITH.");
      }
    }
    Statement statement = analysis.root().getStatement();
    Table table =
        analysis.writes().contains(analysis.root()) ? analysis.root().findWrittenTable() : null;
    List<GlobalIndex> indexes = table == null ? List.of() : listAffectedIndexes(table, statement);
    // INSERT ... SELECT runs as a series of VALUES lists, each of which is planned here again.
    if (table == null
        || indexes.isEmpty()
        || statement instanceof Insert insert && InsertDefaults.findValuesRows(insert) == null) {
      return CompletableFuture.completedFuture(plain);
    }
    Description description = plain.getDescription();
    String qualifier = analysis.root().getSources().getFirst().getQualifier();
    String sql =
        statement.span().getText(analysis.sql())
            + (description.fields() == null ? " RETURNING " : ", ")
            + indexes.stream()
                .map(index -> new EntryTable(table, index).formatRowEntry(qualifier))
                .collect(joining(", "));
    Catalog catalog = context.getGateway().getCatalog();
    List<EntryStore> stores =
        indexes.stream().map(index -> new EntryStore(catalog, table, index)).toList();
    return engine
        .prepareWithoutRewrites(context, sql, description.parameterTypes())
        .thenApply(
            write ->
                EntryFirstInsert.planInsert(
                    plain,
                    new IndexedWrite(
                        description, write, stores, engine.getMaxIntermediateBytes())));
  }

  @Override
  public Description getDescription() {
    return description;
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    int visibleCount = description.fields() == null ? 0 : description.fields().size();
    int columnCount =
        visibleCount + stores.stream().mapToInt(store -> store.getColumnNames().size() + 1).sum();
    var visibleRows = new RowBatchBuilder();
    return AtomicContext.runAtomically(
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
                              return insertEntries(transaction, rows, visibleCount);
                            }))
                .thenApply(commandTag -> new Result(visibleRows.build(), commandTag, null)));
  }

  @Override
  public CompletableFuture<List<String>> explain(QueryContext context, Parameters parameters) {
    return write.explain(context, parameters);
  }

  private CompletableFuture<Void> insertEntries(
      QueryContext context, RowBatch batch, int visibleCount) {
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

  private static List<GlobalIndex> listAffectedIndexes(Table table, Statement write) {
    return table.globalIndexes().stream()
        .filter(
            index ->
                write instanceof Insert
                    || write.getAssignments().stream()
                        .anyMatch(
                            assignment ->
                                !Collections.disjoint(assignment.columns(), index.columns())))
        .toList();
  }
}

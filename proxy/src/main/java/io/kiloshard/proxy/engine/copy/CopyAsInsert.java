package io.kiloshard.proxy.engine.copy;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.pgwire.value.ArrayValues;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.analysis.WriteReach;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Loads rows by INSERT, which returns the keys that global unique constraints must claim. */
record CopyAsInsert(CopyIn plan, QueryContext context) {
  private static final int VALUES_PER_STATEMENT = 16_000;

  /** Returns the number of rows that were stored. Each row has the fields of the client's data. */
  CompletableFuture<Long> insertRows(List<byte[][]> rows) {
    if (rows.size() > VALUES_PER_STATEMENT / plan.columns().size()) {
      WriteReach.checkInsertInParts(context.getGateway().getCatalog(), plan.table());
    }
    var rowCount = new AtomicLong();
    return Futures.runSequentially(
            rows.stream()
                .gather(Gatherers.windowFixed(VALUES_PER_STATEMENT / plan.columns().size()))
                .toList(),
            chunk ->
                normalizeIntervals(chunk)
                    .thenCompose(_ -> insertChunk(chunk))
                    .thenAccept(result -> rowCount.addAndGet(result.getAffectedRowCount())))
        .thenApply(_ -> rowCount.get());
  }

  /**
   * COPY reads 30 as 30 days in an {@code interval day} column, but a parameter has no type
   * modifier and means 30 seconds. So the fields of such columns are replaced by texts with
   * explicit units.
   */
  private CompletableFuture<Void> normalizeIntervals(List<byte[][]> rows) {
    return Futures.runSequentially(
        IntStream.range(0, plan.options().isBinary() ? 0 : plan.columns().size()).boxed().toList(),
        index -> {
          String typeName =
              plan.table().findColumn(plan.columns().get(index)).orElseThrow().typeName();
          List<byte[][]> valueRows = rows.stream().filter(row -> row[index] != null).toList();
          return typeName.startsWith("interval ") && !valueRows.isEmpty()
              ? normalizeColumn(valueRows, index, typeName)
              : CompletableFuture.allOf();
        });
  }

  private CompletableFuture<Void> normalizeColumn(
      List<byte[][]> rows, int columnIndex, String typeName) {
    // json_to_record passes the type modifier to the input function, also for an array.
    String sql =
        """
        SELECT parsed.value
        FROM pg_catalog.unnest($1::pg_catalog.text[]) WITH ORDINALITY AS field(value, number),
          pg_catalog.json_to_record(pg_catalog.json_build_object('value', field.value)) AS parsed(value %s)
        ORDER BY field.number"""
            .formatted(typeName);
    byte[] array = ArrayValues.encodeText(rows.stream().map(row -> row[columnIndex]).toList());
    return context
        .getGateway()
        .withoutTransaction()
        .executeOnAnyShard(
            new ShardCall(
                ShardStatement.of(ShardStatement.Access.READ, sql, TypeOids.TEXT_ARRAY)
                    .withEffects(Effects.READS_CATALOGS),
                Parameters.EMPTY.appendValue(Parameters.TEXT_FORMAT, array)))
        .thenCompose(plan.engine()::collectRows)
        .thenAccept(
            result -> {
              List<byte[][]> values = result.rows().decodeRows();
              for (int index = 0; index < rows.size(); index++) {
                rows.get(index)[columnIndex] = values.get(index)[0];
              }
            });
  }

  private CompletableFuture<Result> insertChunk(List<byte[][]> rows) {
    int width = plan.columns().size();
    var values = new StringJoiner(", ");
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      values.add(
          IntStream.rangeClosed(rowIndex * width + 1, (rowIndex + 1) * width)
              .mapToObj(number -> "$" + number)
              .collect(joining(", ", "(", ")")));
    }
    String sql =
        "INSERT INTO %s %s OVERRIDING SYSTEM VALUE VALUES %s"
            .formatted(
                plan.table().name().toSql(),
                SqlText.formatColumnList(plan.columns().stream()),
                values);
    short[] formats = {
      plan.options().isBinary() ? Parameters.BINARY_FORMAT : Parameters.TEXT_FORMAT
    };
    var parameters =
        new Parameters(
            formats, rows.stream().flatMap(Arrays::stream).toArray(byte[][]::new), formats);
    return plan.engine()
        .prepare(context, sql, new int[0])
        .thenCompose(query -> query.execute(context, parameters));
  }
}

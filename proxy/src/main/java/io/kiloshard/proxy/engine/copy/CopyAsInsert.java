package io.kiloshard.proxy.engine.copy;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.transport.Futures;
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
    var rowCount = new AtomicLong();
    return Futures.runSequentially(
            rows.stream()
                .gather(Gatherers.windowFixed(VALUES_PER_STATEMENT / plan.columns().size()))
                .toList(),
            chunk ->
                insertChunk(chunk)
                    .thenAccept(result -> rowCount.addAndGet(result.getAffectedRowCount())))
        .thenApply(_ -> rowCount.get());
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

package io.kiloshard.proxy.engine.copy;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.move.ExactText;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.id.Ids;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.QueryEngine;
import io.kiloshard.proxy.engine.TextFormatCheck;
import io.kiloshard.sql.rewrite.InsertDefaults;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The columns that a COPY omits and the proxy fills in: global IDs, then evaluated defaults. */
final class SuppliedColumns {
  private final Table table;
  private final boolean isBinary;
  private final List<Column> idColumns = new ArrayList<>();
  private final List<Column> defaultColumns = new ArrayList<>();

  SuppliedColumns(Table table, List<String> inputColumns, boolean isBinary) {
    this.table = table;
    this.isBinary = isBinary;
    for (Column column : table.columns()) {
      if (!inputColumns.contains(column.name())
          && InsertDefaults.isSuppliedByProxy(table, column)) {
        (column.isIdentity() && table.isDistributed() ? idColumns : defaultColumns).add(column);
      }
    }
  }

  List<String> getNames() {
    return Stream.concat(idColumns.stream(), defaultColumns.stream()).map(Column::name).toList();
  }

  CompletableFuture<Values> generateValues(QueryEngine engine, QueryContext context, int rowCount) {
    CompletableFuture<long[]> ids =
        idColumns.isEmpty()
            ? completedFuture(new long[0])
            : context.allocateIds(rowCount * idColumns.size(), 0);
    return ids.thenCombine(evaluateDefaults(engine, context, rowCount), Values::new);
  }

  private CompletableFuture<List<byte[][]>> evaluateDefaults(
      QueryEngine engine, QueryContext context, int rowCount) {
    if (defaultColumns.isEmpty()) {
      return completedFuture(List.of());
    }
    String sql =
        defaultColumns.stream()
            .map(this::formatDefault)
            .map(
                value ->
                    isBinary || TextFormatCheck.printsExactly(context.getSettings())
                        ? value
                        : ExactText.formatExactValue(value))
            .collect(joining(", ", "SELECT ", " FROM pg_catalog.generate_series(1, $1)"));
    Parameters parameters =
        Parameters.ofText(Integer.toString(rowCount))
            .withResultFormats(isBinary ? Parameters.BINARY_FORMAT : Parameters.TEXT_FORMAT);
    return engine
        .prepare(context, sql, new int[] {TypeOids.INT4})
        .thenCompose(query -> query.execute(context, parameters))
        .thenCompose(engine::collectRows)
        .thenApply(result -> result.rows().decodeRows());
  }

  private String formatDefault(Column column) {
    String expression = column.defaultExpression();
    if (expression == null) {
      expression =
          column.isIdentity()
              ? "pg_catalog.nextval(pg_catalog.pg_get_serial_sequence(%s, %s))"
                  .formatted(
                      SqlText.quoteLiteral(table.name().toSql()),
                      SqlText.quoteLiteral(column.name()))
              : "NULL";
    }
    // The result has no type modifier, so the shard's COPY checks the length.
    return column.typeName().contains("(") || TypeOids.isUserDefined(column.typeOid())
        ? InsertDefaults.formatAssignment(table, column, expression)
        : "(" + expression + ")::" + column.typeName();
  }

  /** The supplied values of consecutive rows. */
  final class Values {
    private final long[] ids;
    private final List<byte[][]> defaults;

    private Values(long[] ids, List<byte[][]> defaults) {
      this.ids = ids;
      this.defaults = defaults;
    }

    /** Returns a row's values. An ID that is itself the shard key does not depend on the bucket. */
    byte[][] encodeRow(int rowIndex, int bucket) {
      int idCount = idColumns.size();
      byte[][] values = new byte[idCount + defaultColumns.size()][];
      for (int index = 0; index < idCount; index++) {
        long id = ids[rowIndex * idCount + index];
        if (!idColumns.get(index).name().equals(table.shardKey())) {
          id = Ids.withBucket(id, bucket);
        }
        values[index] =
            isBinary
                ? ByteBuffer.allocate(Long.BYTES).putLong(id).array()
                : Long.toString(id).getBytes(US_ASCII);
      }
      if (!defaultColumns.isEmpty()) {
        System.arraycopy(defaults.get(rowIndex), 0, values, idCount, defaultColumns.size());
      }
      return values;
    }
  }
}

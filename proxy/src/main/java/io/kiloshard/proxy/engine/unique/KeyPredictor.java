package io.kiloshard.proxy.engine.unique;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.QueryEngine;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.sql.plan.KeySql;
import io.kiloshard.sql.plan.RenumberedSql;
import io.kiloshard.sql.plan.SqlTemplate;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Evaluates the keys of an INSERT's rows before they are written. Thread-safe. */
final class KeyPredictor {
  private final PreparedQuery query;
  private final RenumberedSql sql;

  /** For each key, the rows whose values are unknown until they are written. */
  private final List<BitSet> unknownRows;

  private KeyPredictor(PreparedQuery query, RenumberedSql sql, List<BitSet> unknownRows) {
    this.query = query;
    this.sql = sql;
    this.unknownRows = unknownRows;
  }

  static CompletableFuture<KeyPredictor> preparePredictor(
      QueryEngine engine, QueryContext context, InsertText insert, List<ClaimStore> stores) {
    Table table = insert.getTable();
    List<GlobalUniqueKey> keys = stores.stream().map(store -> store.getSql().key()).toList();
    List<Column> columns =
        table.columns().stream()
            .filter(
                column ->
                    column.name().equals(table.shardKey())
                        || keys.stream().anyMatch(key -> key.columns().contains(column.name())))
            .toList();
    List<BitSet> unknownRows = keys.stream().map(_ -> new BitSet()).toList();
    var rows = new StringJoiner(", ");
    for (int rowIndex = 0; rowIndex < insert.getRowCount(); rowIndex++) {
      var cells = new StringJoiner(", ", "(", ")");
      for (Column column : columns) {
        String value =
            insert.formatStoredValue(rowIndex, column, context.getGateway().getCatalog());
        // Unlike a cast of NULL, a field of a NULL row passes the constraints of a domain.
        cells.add(
            value != null
                ? value
                : "(NULL::%s).%s"
                    .formatted(table.name().toSql(), SqlText.quoteIdentifier(column.name())));
        for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
          GlobalUniqueKey key = keys.get(keyIndex);
          if (key.isAssignedImplicitly()
              || value == null && key.columns().contains(column.name())) {
            unknownRows.get(keyIndex).set(rowIndex);
          }
        }
      }
      rows.add(cells.toString());
    }
    RenumberedSql sql =
        new SqlTemplate(
                "%s SELECT %s, %s FROM (VALUES %s) t %s"
                    .formatted(
                        insert.getWithClause(),
                        KeySql.formatShardKey(table, "t"),
                        stores.stream()
                            .map(store -> store.getSql().formatKeyColumns("t"))
                            .collect(joining(", ")),
                        rows,
                        SqlText.formatColumnList(columns.stream().map(Column::name))))
            .renderSql();
    return engine
        .prepare(context, sql.sql(), sql.selectTypes(insert.getParameterTypes()))
        .thenApply(query -> new KeyPredictor(query, sql, unknownRows));
  }

  /** Returns for each key the claims by row index. A row without a known key has no entry. */
  CompletableFuture<List<Map<Integer, Claim>>> predictClaims(
      QueryContext context, Parameters parameters) {
    return query
        .execute(context, sql.selectParameters(parameters).withResultFormats())
        .thenCompose(result -> Results.collectRows(result, Integer.MAX_VALUE))
        .thenApply(
            result -> {
              List<byte[][]> rows = result.rows().decodeRows();
              return IntStream.range(0, unknownRows.size())
                  .mapToObj(keyIndex -> decodeClaims(rows, keyIndex))
                  .toList();
            });
  }

  private Map<Integer, Claim> decodeClaims(List<byte[][]> rows, int keyIndex) {
    var claims = new HashMap<Integer, Claim>();
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      byte[][] row = rows.get(rowIndex);
      Claim claim = Claim.decodeColumns(row, 1 + 2 * keyIndex, Claim.decodeText(row[0]));
      if (claim != null && !unknownRows.get(keyIndex).get(rowIndex)) {
        claims.put(rowIndex, claim);
      }
    }
    return claims;
  }
}

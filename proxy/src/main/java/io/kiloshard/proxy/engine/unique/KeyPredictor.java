package io.kiloshard.proxy.engine.unique;

import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.QueryEngine;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.sql.plan.InsertText;
import io.kiloshard.sql.plan.RenumberedSql;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Evaluates the keys of an INSERT's rows before they are written. Thread-safe. */
record KeyPredictor(PreparedQuery query, RenumberedSql sql, List<BitSet> unknownRows) {
  static CompletableFuture<KeyPredictor> preparePredictor(
      QueryEngine engine, QueryContext context, InsertText insert, List<GlobalUniqueKey> keys) {
    InsertText.KeyQuery keyQuery = insert.formatKeyQuery(keys, context.getGateway().getCatalog());
    RenumberedSql sql = keyQuery.sql();
    return engine
        .prepare(context, sql.sql(), sql.selectTypes(insert.getParameterTypes()))
        .thenApply(query -> new KeyPredictor(query, sql, keyQuery.unknownRows()));
  }

  /** Returns for each key the claims by row index. A row without a known key has no entry. */
  CompletableFuture<List<Map<Integer, Claim>>> predictClaims(
      QueryContext context, Parameters parameters) {
    return queryRows(context, parameters)
        .thenApply(
            rows ->
                IntStream.range(0, unknownRows.size())
                    .mapToObj(keyIndex -> decodeClaims(rows, keyIndex))
                    .toList());
  }

  /** Returns each row's shard key, or null if that is unknown. */
  CompletableFuture<List<@Nullable String>> predictShardKeys(
      QueryContext context, Parameters parameters) {
    return queryRows(context, parameters)
        .thenApply(rows -> rows.stream().map(row -> Claim.decodeText(row[0])).toList());
  }

  private CompletableFuture<List<byte[][]>> queryRows(QueryContext context, Parameters parameters) {
    return query
        .execute(context, sql.selectParameters(parameters).withResultFormats())
        .thenCompose(result -> Results.collectRows(result, Integer.MAX_VALUE))
        .thenApply(result -> result.rows().decodeRows());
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

package io.kiloshard.proxy.copy;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.QueryEngine;
import io.kiloshard.sql.copy.CopyParser;
import io.kiloshard.sql.copy.CopyStatement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Plans COPY FROM STDIN and COPY TO STDOUT. */
public final class CopyEngine {
  private static final int[] NO_PARAMETERS = {};

  private CopyEngine() {}

  public static CompletableFuture<PreparedQuery> prepareCopy(
      QueryEngine engine, QueryContext context, String sql) {
    CopyStatement copy;
    try {
      copy = CopyParser.parseCopy(sql);
    } catch (SqlException error) {
      return CompletableFuture.failedFuture(error);
    }
    if (copy.query() != null) {
      return prepareOutput(engine, context, copy, copy.query());
    }
    List<String> name = copy.tableName();
    Optional<Table> table =
        context.getGateway().getCatalog().resolveTable(name, context.getSearchPath());
    List<String> columns =
        copy.columns().isEmpty()
            ? table.map(Table::listStoredColumnNames).orElse(List.of())
            : copy.columns();
    String query =
        "SELECT "
            + (columns.isEmpty() ? "*" : quoteNames(columns, ", "))
            + " FROM "
            + quoteNames(name, ".");
    if (!copy.isInput()) {
      return prepareOutput(engine, context, copy, query);
    }
    // The shard rejects unknown names, and reveals a stale catalog before the client sends data.
    return context
        .getGateway()
        .describeStatement(ShardStatement.of(ShardStatement.Access.READ, query))
        .thenApply(
            _ ->
                new CopyIn(
                    engine,
                    table.orElseThrow(
                        () ->
                            SqlException.unsupported(
                                "COPY FROM into " + quoteNames(name, ".") + " is not supported",
                                "Copy into a user table.")),
                    columns,
                    copy.options()));
  }

  static String quoteNames(List<String> names, String separator) {
    return names.stream().map(SqlText::quoteIdentifier).collect(joining(separator));
  }

  private static CompletableFuture<PreparedQuery> prepareOutput(
      QueryEngine engine, QueryContext context, CopyStatement copy, String query) {
    return engine
        .prepare(context, query, NO_PARAMETERS)
        .thenApply(source -> new CopyOut(source, copy.options(), context.getServerMajorVersion()));
  }
}

package io.kiloshard.proxy.engine.copy;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.MaterializedViews;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.QueryEngine;
import io.kiloshard.sql.analysis.WriteReach;
import io.kiloshard.sql.copy.CopyOptions;
import io.kiloshard.sql.copy.CopyParser;
import io.kiloshard.sql.copy.CopyStatement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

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
      return prepareOutput(engine, context, copy, query)
          .thenApply(
              output -> {
                checkRelation(context, copy, columns);
                return output;
              });
    }
    // The shard rejects unknown names, and reveals a stale catalog before the client sends data.
    return context
        .getGateway()
        .describeStatement(ShardStatement.of(ShardStatement.Access.READ, query))
        .thenApply(
            _ -> {
              checkRelation(context, copy, columns);
              table.ifPresent(
                  target ->
                      WriteReach.checkSearchPath(
                          context.getGateway().getCatalog(), target, context.getSearchPath()));
              return new CopyIn(
                  engine,
                  table.orElseThrow(
                      () ->
                          SqlException.unsupported(
                              "COPY FROM into " + quoteNames(name, ".") + " is not supported",
                              "Copy into a user table.")),
                  columns,
                  copy.options(),
                  copy.freezes());
            });
  }

  /** Applies the rules that COPY has beyond those of a SELECT of the same {@code columns}. */
  private static void checkRelation(
      QueryContext context, CopyStatement copy, List<String> columns) {
    Catalog catalog = context.getGateway().getCatalog();
    List<String> name = copy.tableName();
    if (catalog.resolveView(name, context.getSearchPath()).isPresent()) {
      throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE,
              "cannot copy %s view \"%s\""
                  .formatted(copy.isInput() ? "to" : "from", name.getLast()))
          .withHint("Copy the view's tables, or use COPY (SELECT ...) TO.");
    }
    Table table = catalog.resolveTable(name, context.getSearchPath()).orElse(null);
    if (table == null) {
      return;
    }
    if (table.isInternal()) {
      throw SqlException.unsupported(
          "COPY of the internal table " + table.name() + " is not supported",
          "Copy the indexed table.");
    }
    if (copy.isInput()
        && MaterializedViews.isMaterialized(catalog, table.name())
        && !context.mayChangeMaterializedViews()) {
      throw MaterializedViews.createChangeError(table.name());
    }
    CopyOptions options = copy.options();
    for (String columnName :
        Stream.of(columns, options.forceNotNull(), options.forceNull(), options.forceQuote())
            .flatMap(List::stream)
            .toList()) {
      Column column = table.findColumn(columnName).orElse(null);
      String subject = "column \"" + columnName + "\" ";
      if (column == null) {
        throw new SqlException(SqlState.UNDEFINED_COLUMN, subject + "does not exist");
      }
      if (column.generation() == Column.Generation.COMPUTED) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE, subject + "is a generated column");
      }
      if (!columns.contains(columnName)) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE, subject + "is not referenced by COPY");
      }
    }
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

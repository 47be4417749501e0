package io.kiloshard.proxy.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.MaterializedViews;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.sql.command.Command;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs the commands of {@link MaterializedViews} as statements on their tables and views. */
final class MaterializedViewCommands {
  private final Session session;
  private final NestedStatements statements;

  private MaterializedViewCommands(Session session) {
    this.session = session;
    statements = new NestedStatements(session);
  }

  static CompletableFuture<PreparedQuery> planCommand(
      Session session, Command.MaterializedViewCommand command) {
    return completedFuture(
        new LocalQuery(
            Description.NO_DATA, _ -> new MaterializedViewCommands(session).execute(command)));
  }

  private CompletableFuture<Result> execute(Command.MaterializedViewCommand command) {
    session.setChangingMaterializedView(true);
    return statements
        .requireOwner("create, refresh or change a materialized view")
        .thenCompose(
            _ ->
                switch (command) {
                  case Command.CreateMaterializedView(Command.CreateRelation table) ->
                      RelationCommands.runIfAbsent(
                          session,
                          table.name(),
                          table.ifNotExists(),
                          "CREATE MATERIALIZED VIEW",
                          () -> createView(table));
                  case Command.RefreshMaterializedView refresh -> refreshView(refresh);
                  case Command.ChangeMaterializedViews change -> changeViews(change);
                })
        .whenComplete((_, _) -> session.setChangingMaterializedView(false));
  }

  private CompletableFuture<Result> createView(Command.CreateRelation table) {
    var queryName = new ArrayList<>(table.name());
    queryName.add(MaterializedViews.formatQueryName(queryName.removeLast(), table.hasData()));
    String querySql = NestedStatements.formatName(queryName);
    String tableSql = NestedStatements.formatName(table.name());
    var definition = new TokenCursor(table.definition());
    String columnList =
        definition.isAt("(")
            ? SqlText.formatColumnList(definition.expectIdentifierList().stream())
            : "";
    return statements
        .execute("CREATE VIEW %s %s AS %s".formatted(querySql, columnList, table.query()))
        .thenCompose(
            _ ->
                statements.execute(
                    "CREATE TABLE %s %s AS SELECT * FROM %s WITH %s DATA"
                        .formatted(
                            tableSql, table.definition(), querySql, table.hasData() ? "" : "NO")))
        .thenApply(
            result -> table.hasData() ? result : Result.ofCommand("CREATE MATERIALIZED VIEW"));
  }

  /** The lock excludes another refresh, but no reader. */
  private CompletableFuture<Result> refreshView(Command.RefreshMaterializedView refresh) {
    checkMaterialized(refresh.name());
    // The DELETE would miss the rows of a refresh that has committed after the snapshot.
    if (session.getGateway().hasSingleSnapshot()) {
      throw SqlException.unsupported(
          "REFRESH MATERIALIZED VIEW is not supported above isolation level read committed",
          "Use READ COMMITTED.");
    }
    return statements
        .execute("LOCK TABLE " + NestedStatements.formatName(refresh.name()) + " IN EXCLUSIVE MODE")
        // An earlier refresh can have populated the view during the wait.
        .thenCompose(_ -> statements.testCondition("true"))
        .thenCompose(
            _ -> {
              Catalog catalog = session.getGateway().getCatalog();
              TableName table =
                  catalog.resolveName(refresh.name(), session.getSearchPath()).orElseThrow();
              TableName query =
                  MaterializedViews.findQuery(catalog, table)
                      .orElseThrow(() -> createTypeError(refresh.name()));
              return (refresh.isConcurrent()
                      ? checkConcurrentRefresh(table, query)
                      : CompletableFuture.allOf())
                  .thenCompose(_ -> replaceRows(refresh, table, query));
            })
        .thenApply(_ -> Result.ofCommand("REFRESH MATERIALIZED VIEW"));
  }

  /** Applies PostgreSQL's preconditions. */
  private CompletableFuture<Void> checkConcurrentRefresh(TableName table, TableName query) {
    if (!MaterializedViews.isPopulated(query)) {
      throw SqlException.unsupported(
          "CONCURRENTLY cannot be used when the materialized view is not populated",
          "Refresh it without CONCURRENTLY first.");
    }
    return statements
        .testCondition(
            """
            EXISTS (SELECT FROM pg_catalog.pg_index WHERE indrelid = pg_catalog.to_regclass(%s)
                       AND indisunique AND indisvalid AND indpred IS NULL AND indexprs IS NULL)"""
                .formatted(SqlText.quoteLiteral(table.toSql())))
        .thenAccept(
            hasKey -> {
              if (!hasKey) {
                throw new SqlException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "cannot refresh materialized view \"" + table + "\" concurrently")
                    .withHint(
                        "Create a unique index with no WHERE clause on one or more columns of the materialized view.");
              }
            });
  }

  /** Unlike DELETE, TRUNCATE would block readers and all schema changes until the commit. */
  private CompletableFuture<?> replaceRows(
      Command.RefreshMaterializedView refresh, TableName table, TableName query) {
    var nextQuery =
        new TableName(
            table.schema(), MaterializedViews.formatQueryName(table.name(), refresh.hasData()));
    CompletableFuture<?> renamed =
        nextQuery.equals(query)
            ? CompletableFuture.allOf()
            : statements.execute(
                "ALTER VIEW %s RENAME TO %s"
                    .formatted(query.toSql(), SqlText.quoteIdentifier(nextQuery.name())));
    CompletableFuture<?> emptied =
        renamed.thenCompose(
            _ ->
                statements.execute(
                    (refresh.hasData() ? "DELETE FROM " : "TRUNCATE ") + table.toSql()));
    return refresh.hasData()
        ? emptied.thenCompose(
            _ ->
                statements.execute(
                    "INSERT INTO %s SELECT * FROM %s".formatted(table.toSql(), nextQuery.toSql())))
        : emptied;
  }

  private CompletableFuture<Result> changeViews(Command.ChangeMaterializedViews change) {
    change.names().forEach(this::checkMaterialized);
    return statements
        .execute(change.tableStatement())
        .thenApply(_ -> Result.ofCommand(change.commandTag()));
  }

  /** Leaves a missing relation to the shards. */
  private void checkMaterialized(List<String> name) {
    Catalog catalog = session.getGateway().getCatalog();
    if (catalog
        .resolveName(name, session.getSearchPath())
        .filter(table -> !MaterializedViews.isMaterialized(catalog, table))
        .isPresent()) {
      throw createTypeError(name);
    }
  }

  private static SqlException createTypeError(List<String> name) {
    return new SqlException(
        SqlState.WRONG_OBJECT_TYPE, '"' + name.getLast() + "\" is not a materialized view");
  }
}

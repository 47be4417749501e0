package io.kiloshard.proxy.session;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.sql.command.Command.CreateRelation;
import io.kiloshard.sql.command.Command.Lifetime;
import io.kiloshard.sql.rewrite.QueryTargets;
import io.kiloshard.sql.syntax.Lexer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs CREATE TABLE AS and CREATE TEMPORARY, as a schema change and an INSERT ... SELECT. */
final class RelationCommands {
  private final Session session;
  private final CreateRelation command;
  private final int[] parameterTypes;
  private final List<String> parameterTypeNames;

  private RelationCommands(
      Session session, CreateRelation command, int[] parameterTypes, List<String> typeNames) {
    this.session = session;
    this.command = command;
    this.parameterTypes = parameterTypes;
    parameterTypeNames = typeNames;
  }

  static CompletableFuture<PreparedQuery> planCreate(
      Session session, CreateRelation command, int[] declaredTypes) {
    String query = command.query();
    if (query == null || Lexer.findParameters(Lexer.tokenize(query)).isEmpty()) {
      return completedFuture(
          new RelationCommands(session, command, declaredTypes, List.of()).createQuery());
    }
    return session
        .prepareStatement(StatementText.parseStatement(query), declaredTypes)
        .thenCompose(
            statement ->
                statement
                    .loadParameterTypeNames(session)
                    .thenApply(
                        names ->
                            new RelationCommands(
                                    session, command, statement.getParameterTypes(), names)
                                .createQuery()));
  }

  private PreparedQuery createQuery() {
    return new LocalQuery(new Description(parameterTypes, null), this::execute);
  }

  private CompletableFuture<Result> execute(Parameters parameters) {
    if (command.lifetime() == Lifetime.PERMANENT) {
      return createIfAbsent(command.name(), parameters);
    }
    TemporaryRelations temporaryRelations = session.getTemporaryRelations();
    return temporaryRelations
        .prepareName(command.name(), command.lifetime())
        .thenCompose(name -> createIfAbsent(name, parameters))
        .thenApply(
            result -> {
              temporaryRelations.checkNotHidden(command.name().getLast());
              return result;
            });
  }

  private CompletableFuture<Result> createIfAbsent(List<String> name, Parameters parameters) {
    return command.ifNotExists()
        ? runIfAbsent(
            session,
            name,
            /* ifNotExists= */ true,
            command.query() == null ? command.verb() : "CREATE TABLE AS",
            () -> createRelation(name, parameters))
        : createRelation(name, parameters);
  }

  /** Runs {@code creation} unless a relation has the name that it would create. */
  static CompletableFuture<Result> runIfAbsent(
      Session session,
      List<String> name,
      boolean ifNotExists,
      String skipCommandTag,
      Supplier<CompletableFuture<Result>> creation) {
    String schemaPrefix =
        name.size() > 1 ? "" : "pg_catalog.quote_ident(pg_catalog.current_schema()) || '.' || ";
    return new NestedStatements(session)
        .testCondition(
            "pg_catalog.to_regclass(%s%s) IS NOT NULL"
                .formatted(schemaPrefix, SqlText.quoteLiteral(NestedStatements.formatName(name))))
        .thenCompose(
            exists -> {
              if (!exists) {
                return creation.get();
              }
              String message = "relation \"" + name.getLast() + "\" already exists";
              if (!ifNotExists) {
                throw new SqlException(SqlState.DUPLICATE_TABLE, message);
              }
              session
                  .getClient()
                  .sendNotice(
                      new SqlException(SqlState.DUPLICATE_TABLE, message + ", skipping")
                          .withSeverity("NOTICE"));
              return completedFuture(Result.ofCommand(skipCommandTag));
            });
  }

  private CompletableFuture<Result> createRelation(List<String> name, Parameters parameters) {
    var statements = new NestedStatements(session);
    String nameSql = NestedStatements.formatName(name);
    String sql = command.verb() + ' ' + nameSql + ' ' + command.definition();
    String query = command.query();
    CompletableFuture<Result> created =
        statements.execute(
            query == null
                ? sql
                : "%s AS %s WITH NO DATA"
                    .formatted(sql, QueryTargets.replaceParameters(query, parameterTypeNames)));
    return !command.hasData()
        ? created
        : created
            .thenCompose(
                _ ->
                    statements.execute(
                        QueryTargets.formatInsert(nameSql, requireNonNull(query)),
                        parameterTypes,
                        parameters.withResultFormats()))
            .thenApply(result -> Result.ofCommand("SELECT " + result.getAffectedRowCount()));
  }
}

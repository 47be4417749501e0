package io.kiloshard.proxy.session;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.proxy.ddl.TemporarySchemaCleaner;
import io.kiloshard.sql.command.Command.Lifetime;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A session's temporary tables, views and sequences. Sessions share backends, so these are ordinary
 * relations in one private schema for each {@link Lifetime}. Those schemas end the search path,
 * where no other CREATE selects them. See journal/batch-jobs.md.
 */
final class TemporaryRelations {
  private final Session session;

  /** A rollback can remove a schema, which is then created again under the same name. */
  private final Map<Lifetime, String> schemas = new EnumMap<>(Lifetime.class);

  TemporaryRelations(Session session) {
    this.session = session;
  }

  boolean hasSchemas() {
    return !schemas.isEmpty();
  }

  List<String> extendSearchPath(List<String> searchPath) {
    return schemas.isEmpty()
        ? searchPath
        : Stream.concat(searchPath.stream(), schemas.values().stream()).toList();
  }

  SessionSettings extendSettings(SessionSettings settings) {
    if (schemas.isEmpty()) {
      return settings;
    }
    String path =
        settings
            .getValues()
            .getOrDefault("search_path", session.getSettingValues().getValue("search_path"));
    return settings.withValues(
        Map.of(
            "search_path",
            String.join(", ", extendSearchPath(SqlText.splitSearchPath(path).toList()))));
  }

  /** Returns the qualified name for a new relation, whose schema then exists. */
  CompletableFuture<List<String>> prepareName(List<String> name, Lifetime lifetime) {
    if (name.size() > 1 && !name.get(name.size() - 2).equals("pg_temp")) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot create temporary relation in non-temporary schema");
    }
    // An existing relation of the other lifetime must make the creation fail.
    String schema =
        findRelation(name.getLast())
            .map(TableName::schema)
            .orElseGet(
                () -> schemas.computeIfAbsent(lifetime, _ -> getCleaner().getNames().createName()));
    var statements = new NestedStatements(session);
    return statements
        .testCondition("pg_catalog.to_regnamespace('" + schema + "') IS NULL")
        .thenCompose(
            isMissing -> isMissing ? createSchema(statements, schema) : CompletableFuture.allOf())
        .thenApply(_ -> List.of(schema, name.getLast()));
  }

  private static CompletableFuture<Void> createSchema(NestedStatements statements, String schema) {
    return statements
        .requireOwner("create temporary relations")
        .thenCompose(_ -> statements.execute("CREATE SCHEMA " + schema))
        .thenCompose(
            _ -> statements.execute("REVOKE ALL ON SCHEMA " + schema + " FROM kiloshard_read_only"))
        .thenRun(() -> {});
  }

  /**
   * Returns {@code sql} with the session's schemas in place of {@code pg_temp}, or throws if it
   * would use a permanent relation where PostgreSQL would use a temporary one.
   */
  String resolveNames(String sql) {
    if (schemas.isEmpty()) {
      return sql;
    }
    var splicer = new Splicer(sql);
    var cursor = new TokenCursor(sql);
    if (cursor.isAt("create") && schemas.containsValue(session.getSearchPath().getFirst())) {
      throw SqlException.unsupported(
          "CREATE is not supported while the session has temporary relations and search_path has no other schema",
          "Add a schema to search_path.");
    }
    while (!cursor.isAtEnd()) {
      Token token = cursor.next();
      if (token.is(".") && !cursor.isAtEnd()) {
        cursor.next();
      } else if (token.isIdentifier() && token.value().equals("pg_temp") && cursor.isAt(".")) {
        findRelation(cursor.peek(1).value())
            .ifPresent(
                name -> splicer.replaceSpan(new Span(token.start(), token.end()), name.schema()));
      } else if (token.isIdentifier()) {
        checkNotHidden(token.value());
      }
    }
    return splicer.renderSpan(new Span(0, sql.length()));
  }

  /** Throws 0A000 if a permanent relation precedes the temporary relation {@code name}. */
  void checkNotHidden(String name) {
    Optional<TableName> temporary = findRelation(name);
    if (temporary.isPresent()
        && !temporary.equals(getCatalog().resolveName(List.of(name), session.getSearchPath()))) {
      throw SqlException.unsupported(
          "temporary relation \"" + name + "\" cannot have the name of a relation in search_path",
          "Choose another name, or qualify each use with its schema or with pg_temp.");
    }
  }

  private Optional<TableName> findRelation(String name) {
    return getCatalog().resolveName(List.of(name), List.copyOf(schemas.values()));
  }

  /** Drops the tables with ON COMMIT DROP. */
  CompletableFuture<?> prepareCommit() {
    String schema = schemas.get(Lifetime.TRANSACTION);
    String sql =
        schema == null || !session.getGateway().hasStagedCatalog()
            ? ""
            : TemporarySchemaCleaner.formatTableDrop(getCatalog(), schema);
    return sql.isEmpty() ? CompletableFuture.allOf() : new NestedStatements(session).execute(sql);
  }

  /** Implements DISCARD TEMP, which no rollback could undo. */
  void discardRelations() {
    if (!schemas.isEmpty() && session.isInTransactionBlock()) {
      throw SqlException.unsupported(
          "DISCARD TEMP is not supported inside a transaction block", "Use DROP TABLE.");
    }
    close();
  }

  /** Makes the relations invisible at once, and drops them in the background. */
  void close() {
    schemas
        .values()
        .forEach(schema -> getCleaner().dropSchema(session.getServices().shardClient(), schema));
    schemas.clear();
  }

  private Catalog getCatalog() {
    return session.getGateway().getCatalog();
  }

  private TemporarySchemaCleaner getCleaner() {
    return session.getServices().temporarySchemaCleaner();
  }
}

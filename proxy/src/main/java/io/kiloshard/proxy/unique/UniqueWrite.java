package io.kiloshard.proxy.unique;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.AtomicContext;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.QueryEngine;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.rewrite.InsertDefaults;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.Statement;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A write that adds or removes keys of global unique constraints. It runs in a transaction, and
 * returns each row's keys. Thread-safe.
 *
 * @param write the client's statement with {@link ClaimingWrite#formatHiddenColumns}
 * @param insert null for UPDATE and DELETE
 */
public record UniqueWrite(
    Description description,
    PreparedQuery write,
    List<ClaimStore> stores,
    boolean isDelete,
    @Nullable UniqueInsert insert,
    int maxBytes)
    implements PreparedQuery {
  /** Tests whether the statement needs this plan, and refuses one that would bypass a key. */
  public static boolean isNeeded(Analysis analysis) {
    for (Block write : analysis.writes()) {
      if (!write.equals(analysis.root())
          && !isDelete(write.getStatement())
          && !listAffectedKeys(write).isEmpty()) {
        throw SqlException.unsupported(
            "changing the key of unique constraint \"%s\" is not supported inside WITH"
                .formatted(listAffectedKeys(write).getFirst().name()),
            "Run the write as a separate statement in the same transaction.");
      }
    }
    // INSERT ... SELECT runs as a series of VALUES lists, each of which is planned again.
    return !listAffectedKeys(analysis.root()).isEmpty()
        && !(analysis.root().getStatement() instanceof Insert insert
            && InsertDefaults.findValuesRows(insert) == null);
  }

  public static CompletableFuture<PreparedQuery> prepareWrite(
      QueryEngine engine,
      WritePlanner planner,
      QueryContext context,
      Analysis analysis,
      int[] parameterTypes) {
    Block root = analysis.root();
    Table table = requireNonNull(root.findWrittenTable());
    Catalog catalog = context.getGateway().getPlanningCatalog();
    List<ClaimStore> stores =
        listAffectedKeys(root).stream().map(key -> new ClaimStore(catalog, table, key)).toList();
    Statement statement = root.getStatement();
    String returning =
        (root.getItems().isEmpty() ? " RETURNING " : ", ")
            + ClaimingWrite.formatHiddenColumns(
                table,
                stores,
                root.getSources().getFirst().getQualifier(),
                statement instanceof Insert);
    String sql = analysis.sql().substring(0, statement.span().end()) + returning;
    return QueryEngine.describeStatement(context, analysis.sql(), parameterTypes)
        .thenCompose(
            description -> {
              int[] types = description.parameterTypes();
              CompletableFuture<Optional<UniqueInsert>> insert =
                  statement instanceof Insert parsed
                      ? UniqueInsert.prepareInsert(
                              engine,
                              context,
                              new InsertText(planner, sql, parsed, table, types),
                              stores)
                          .thenApply(Optional::of)
                      : completedFuture(Optional.empty());
              return insert.thenCompose(
                  prepared ->
                      planner
                          .planWrite(context, sql, types)
                          .thenApply(
                              write ->
                                  new UniqueWrite(
                                      description,
                                      write,
                                      stores,
                                      isDelete(statement),
                                      prepared.orElse(null),
                                      engine.getMaxIntermediateBytes())));
            });
  }

  @Override
  public Description getDescription() {
    return description;
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return AtomicContext.runAtomically(
        context,
        transaction -> {
          var execution = new ClaimingWrite(this, transaction);
          CompletableFuture<String> commandTag =
              insert == null
                  ? execution.executeWrite(write, parameters)
                  : insert.insertRows(transaction, execution, write, parameters);
          return commandTag.thenApply(execution::createResult);
        });
  }

  @Override
  public CompletableFuture<List<String>> explain(QueryContext context, Parameters parameters) {
    String names = stores.stream().map(store -> store.getSql().key().name()).collect(joining(", "));
    return write
        .explain(context, parameters)
        .thenApply(
            lines ->
                Stream.concat(
                        Stream.of("Global Unique Keys (" + names + ")"),
                        lines.stream().map(line -> "  " + line))
                    .toList());
  }

  int getVisibleCount() {
    return description.fields() == null ? 0 : description.fields().size();
  }

  private static boolean isDelete(Statement statement) {
    return statement instanceof Modification && statement.getAssignments().isEmpty();
  }

  private static List<GlobalUniqueKey> listAffectedKeys(Block write) {
    Table table = write.findWrittenTable();
    Statement statement = write.getStatement();
    return table == null
        ? List.of()
        : table.globalUniqueKeys().stream()
            .filter(
                key ->
                    statement instanceof Insert
                        || isDelete(statement)
                        || key.isAssignedImplicitly()
                        || statement.getAssignments().stream()
                            .anyMatch(
                                assignment ->
                                    !Collections.disjoint(assignment.columns(), key.columns())))
            .toList();
  }
}

package io.kiloshard.proxy.engine.unique;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.ExplainContext;
import io.kiloshard.proxy.engine.Explanation;
import io.kiloshard.proxy.engine.Operator;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.QueryEngine;
import io.kiloshard.proxy.engine.SubstatementContext;
import io.kiloshard.sql.plan.ClaimKeysNode;
import io.kiloshard.sql.plan.InsertText;
import io.kiloshard.sql.syntax.Insert;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Runs a {@link ClaimKeysNode}. */
final class ClaimKeysOperator implements Operator {
  private final QueryEngine engine;
  private final ClaimKeysNode node;
  private final List<ClaimStore> stores;
  private final Operator write;

  /** Set by the first execution of an INSERT. */
  private volatile @Nullable UniqueInsert insert;

  ClaimKeysOperator(QueryEngine engine, ClaimKeysNode node, Catalog catalog, Operator write) {
    this.engine = engine;
    this.node = node;
    this.write = write;
    stores = node.keys().stream().map(key -> new ClaimStore(catalog, node.table(), key)).toList();
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return node.statement() instanceof Insert
        ? insertRows(
            context,
            parameters,
            context.getGateway().maySkipKeyLocks(),
            (loaded, transaction) -> loaded.predictor().predictClaims(transaction, parameters))
        : runWrite(context, (_, execution) -> execution.executeWrite(write, parameters));
  }

  /**
   * As {@link #execute} for an INSERT of one row, with one known claim for each key. If {@code
   * canSpeculate}, the statement may be repeated.
   */
  CompletableFuture<Result> insertRow(
      QueryContext context, Parameters parameters, boolean canSpeculate, List<Claim> claims) {
    return insertRows(
        context,
        parameters,
        canSpeculate,
        (_, _) -> completedFuture(claims.stream().map(claim -> Map.of(0, claim)).toList()));
  }

  private CompletableFuture<Result> insertRows(
      QueryContext context,
      Parameters parameters,
      boolean canSpeculate,
      BiFunction<UniqueInsert, QueryContext, CompletableFuture<List<Map<Integer, Claim>>>>
          claimFinder) {
    return loadInsert(context, (Insert) node.statement())
        .thenCompose(
            loaded ->
                runWrite(
                    context,
                    (transaction, execution) ->
                        claimFinder
                            .apply(loaded, transaction)
                            .thenCompose(
                                claims ->
                                    loaded.insertRows(
                                        transaction,
                                        execution,
                                        write,
                                        parameters,
                                        claims,
                                        canSpeculate))));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    String names = node.keys().stream().map(GlobalUniqueKey::name).collect(joining(", "));
    return Explanation.ofParent(
        "Global Unique Keys (" + names + ")", write.explain(context, parameters));
  }

  int getVisibleCount() {
    return node.visibleColumnCount();
  }

  List<ClaimStore> getStores() {
    return stores;
  }

  boolean returnsOldKeys() {
    return node.returnsOldKeys();
  }

  boolean isDelete() {
    return node.isDelete();
  }

  int getMaxBytes() {
    return engine.getMaxIntermediateBytes();
  }

  private CompletableFuture<Result> runWrite(
      QueryContext context,
      BiFunction<QueryContext, ClaimingWrite, CompletableFuture<String>> body) {
    if (node.readsOtherRows() && !context.getGateway().hasSingleSnapshot()) {
      // Validation can reject a step that follows the claims.
      context.getGateway().makeWritesUndoable();
    }
    return SubstatementContext.runAtomically(
        context,
        transaction -> {
          var execution = new ClaimingWrite(this, transaction);
          return body.apply(transaction, execution).thenApply(execution::createResult);
        });
  }

  private CompletableFuture<UniqueInsert> loadInsert(QueryContext context, Insert statement) {
    UniqueInsert loaded = insert;
    return loaded != null
        ? completedFuture(loaded)
        : UniqueInsert.prepareInsert(
                engine,
                context,
                new InsertText(node.sql(), statement, node.table(), node.parameterTypes()),
                stores)
            .thenApply(
                prepared -> {
                  insert = prepared;
                  return prepared;
                });
  }
}

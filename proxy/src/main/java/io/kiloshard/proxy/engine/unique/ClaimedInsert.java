package io.kiloshard.proxy.engine.unique;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.proxy.engine.DeferredOperator;
import io.kiloshard.proxy.engine.Operator;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.QueryEngine;
import io.kiloshard.sql.plan.ClaimFirstNode;
import io.kiloshard.sql.plan.DeferredPlan;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Chooses when the INSERT of a {@link ClaimFirstNode} locks its token. PostgreSQL fills a table's
 * indexes in the order of their OIDs, so an INSERT that waits at one index holds its keys in the
 * earlier ones. Thread-safe.
 */
final class ClaimedInsert {
  private static final String FIND_LATER_INDEX =
      """
      WITH i AS (
        SELECT c.oid, c.relname IN (SELECT pg_catalog.json_array_elements_text($2::pg_catalog.json)) AS is_global
          FROM pg_catalog.pg_index JOIN pg_catalog.pg_class c ON c.oid = indexrelid
         WHERE indrelid = pg_catalog.to_regclass($1) AND (indisunique OR indisexclusion))
      SELECT FROM i earlier, i later WHERE earlier.is_global AND NOT later.is_global AND earlier.oid < later.oid""";

  private final ClaimFirstNode node;
  private final Operator insert;
  private final @Nullable DeferredOperator lockingInsert;
  private volatile @Nullable Operator chosenInsert;

  ClaimedInsert(QueryEngine engine, ClaimFirstNode node, Operator insert) {
    this.node = node;
    this.insert = insert;
    DeferredPlan plan = node.lockingInsert();
    lockingInsert = plan == null ? null : new DeferredOperator(engine, plan);
  }

  CompletableFuture<Operator> loadOperator(QueryContext context) {
    DeferredOperator locking = lockingInsert;
    if (locking == null) {
      return completedFuture(insert);
    }
    Operator chosen = chosenInsert;
    if (chosen != null) {
      return completedFuture(chosen);
    }
    List<String> names = node.general().keys().stream().map(GlobalUniqueKey::name).toList();
    return context
        .getGateway()
        .withoutTransaction()
        .executeOnAnyShard(
            ShardCall.ofText(
                    Access.READ,
                    FIND_LATER_INDEX,
                    node.general().table().name().toSql(),
                    new String(Json.encode(names), UTF_8))
                .withEffects(new Effects(List.of(), List.of(), Set.of())))
        .thenCompose(
            result ->
                result.rows().rowCount() == 0
                    ? completedFuture(insert)
                    : locking.loadOperator(context))
        .thenApply(
            operator -> {
              chosenInsert = operator;
              return operator;
            });
  }
}

package io.kiloshard.proxy.engine.unique;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.ExplainContext;
import io.kiloshard.proxy.engine.Explanation;
import io.kiloshard.proxy.engine.Operator;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.SessionGateway;
import io.kiloshard.sql.plan.IndexLookupNode;
import io.kiloshard.sql.plan.KeySql;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs an {@link IndexLookupNode}. */
record IndexLookupOperator(IndexLookupNode node, ClaimStore store, Operator routed, Operator plain)
    implements Operator {

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    UUID digest = computeDigest(parameters);
    if (digest == null || context.getGateway().readsAtTimestamp()) {
      return plain.execute(context, parameters);
    }
    // No shard would report a transaction that has deleted the key since an earlier step.
    boolean needsClaim =
        !context.getGateway().hasSingleSnapshot()
            && context.isSubstatement()
            && !context.getGateway().canSpeculate();
    return store
        .readClaim(context.getGateway(), digest)
        .thenCompose(
            claim ->
                ClaimStore.listShardKeys(claim).count() > 1
                        || ClaimStore.precedesRefill(claim)
                        || claim.isEmpty() && needsClaim
                    ? plain.execute(context, parameters)
                    : executeRouted(context, parameters, digest, claim));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    UUID digest = computeDigest(parameters);
    if (digest == null) {
      return plain.explain(context, parameters);
    }
    List<@Nullable String> claim =
        context
            .querySession(session -> store.readClaim(session.getGateway(), digest))
            .orElse(List.of());
    return Explanation.ofParent(
        formatTitle(node.key()), routed.explain(context, appendShardKey(parameters, claim)));
  }

  static String formatTitle(GlobalUniqueKey key) {
    return "Global Unique Lookup (" + key.name() + ")";
  }

  /**
   * Between the two reads, one transaction may have given the key to a row of another shard key. A
   * write whose triggers or functions can have run stands: PostgreSQL would miss that row too.
   */
  private CompletableFuture<Result> executeRouted(
      QueryContext context, Parameters parameters, UUID digest, List<@Nullable String> claim) {
    SessionGateway.EffectMark mark = context.getGateway().markEffects();
    return routed
        .execute(context, appendShardKey(parameters, claim))
        .thenCompose(
            result -> {
              if (context.getGateway().readsAtTimestamp() && !provesRow(result)) {
                // The claim is not that of the timestamp which a step of the routed plan chose.
                return Results.closeAll(List.of(result))
                    .thenCompose(_ -> plain.execute(context, parameters));
              }
              return claim.isEmpty()
                      || provesRow(result)
                      || !mark.equals(context.getGateway().markEffects())
                  ? completedFuture(result)
                  : store
                      .readClaim(context.getGateway(), digest)
                      .thenCompose(
                          current ->
                              current.equals(claim)
                                  ? completedFuture(result)
                                  : Results.closeAll(List.of(result))
                                      .thenCompose(
                                          _ ->
                                              executeRouted(context, parameters, digest, current)));
            });
  }

  private boolean provesRow(Result result) {
    if (!node.isQuery()) {
      return result.continuation() != null || result.getAffectedRowCount() > 0;
    }
    return !node.isAggregated() && (result.continuation() != null || result.rows().rowCount() > 0);
  }

  /** Without a claim the shard key is NULL, which no row has. */
  private static Parameters appendShardKey(Parameters parameters, List<@Nullable String> claim) {
    String shardKey = claim.isEmpty() ? null : claim.getFirst();
    return parameters.appendValue(
        Parameters.TEXT_FORMAT, shardKey == null ? null : shardKey.getBytes(UTF_8));
  }

  private @Nullable UUID computeDigest(Parameters parameters) {
    List<String> texts = KeyTexts.decodeValues(node.values(), node.parameterTypes(), parameters);
    return texts == null ? null : KeySql.computeDigest(texts);
  }
}

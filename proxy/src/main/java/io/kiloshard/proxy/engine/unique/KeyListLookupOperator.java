package io.kiloshard.proxy.engine.unique;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.error.ReadConflictException;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.ExplainContext;
import io.kiloshard.proxy.engine.Explanation;
import io.kiloshard.proxy.engine.Operator;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.SubstatementContext;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.CommitWatch;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.sql.plan.KeyListLookupNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link KeyListLookupNode}. A transaction that commits after the claims were read can add a
 * row with another shard key, so the result stands only if the claims are unchanged afterwards. See
 * journal/global-unique-keys.md.
 */
record KeyListLookupOperator(
    KeyListLookupNode node, ClaimStore store, Operator routed, Operator plain) implements Operator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    ShardGateway gateway = context.getGateway();
    Set<UUID> digests = canRepeatStatement(context) ? computeDigests(gateway, parameters) : null;
    if (digests == null) {
      return plain.execute(context, parameters);
    }
    return store
        .readClaims(gateway, digests)
        .thenCompose(
            claims -> {
              if (claims.values().stream().anyMatch(ClaimStore::precedesRefill)) {
                return plain.execute(context, parameters);
              }
              if (!node.writesOrLocks()) {
                return executeRouted(context, parameters, digests, claims)
                    .exceptionallyCompose(
                        failure -> repeatOnAllShards(context, parameters, failure));
              }
              gateway.makeWritesUndoable();
              return SubstatementContext.runAtomically(
                  context, transaction -> executeRouted(transaction, parameters, digests, claims));
            });
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    Set<UUID> digests =
        context
            .querySession(
                session ->
                    completedFuture(
                        Optional.ofNullable(computeDigests(session.getGateway(), parameters))))
            .orElse(Optional.of(Set.of()))
            .orElse(null);
    if (digests == null) {
      return plain.explain(context, parameters);
    }
    Map<UUID, List<@Nullable String>> claims =
        context
            .querySession(session -> store.readClaims(session.getGateway(), digests))
            .orElse(Map.of());
    return Explanation.ofParent(
        IndexLookupOperator.formatTitle(node.key()),
        routed.explain(context, appendShardKeys(parameters, claims)));
  }

  private boolean canRepeatStatement(QueryContext context) {
    return context.getGateway().canSpeculate()
        && (!node.writesOrLocks()
            || !context.isSubstatement()
                && (!node.isQuery() || context.getFetchSize() == QueryContext.ALL_ROWS));
  }

  /** More keys than shards reach most shards twice, so null is returned for them too. */
  private @Nullable Set<UUID> computeDigests(ShardGateway gateway, Parameters parameters) {
    return KeyTexts.computeDigests(node, parameters, gateway.countShards(BucketSet.ALL));
  }

  private CompletableFuture<Result> executeRouted(
      QueryContext context,
      Parameters parameters,
      Set<UUID> digests,
      Map<UUID, List<@Nullable String>> claims) {
    ShardGateway gateway = context.getGateway();
    CompletableFuture<Result> rows = routed.execute(context, appendShardKeys(parameters, claims));
    if (gateway.hasSingleSnapshot()) {
      return rows;
    }
    return rows.thenCompose(
        result ->
            Results.cleanUpOnFailure(
                (hasAllRows(result, claims.size())
                        ? completedFuture(claims)
                        : store.readClaims(gateway, claims.keySet()))
                    .thenCompose(current -> requireUnchanged(gateway, digests, claims, current))
                    .thenApply(_ -> result),
                () -> Results.closeAll(List.of(result))));
  }

  /**
   * An absent claim has no version, so its shard must report that no transaction has deleted it
   * meanwhile.
   */
  private CompletableFuture<Void> requireUnchanged(
      ShardGateway gateway,
      Set<UUID> digests,
      Map<UUID, List<@Nullable String>> earlierClaims,
      Map<UUID, List<@Nullable String>> currentClaims) {
    if (!earlierClaims.entrySet().containsAll(currentClaims.entrySet())) {
      throw new ReadConflictException();
    }
    var watch = new CommitWatch(node.table().name());
    return store
        .readClaims(
            gateway.withWatch(watch),
            digests.stream().filter(digest -> !currentClaims.containsKey(digest)).toList())
        .thenAccept(
            newClaims -> {
              if (!newClaims.isEmpty() || watch.hasSeenCommit()) {
                throw new ReadConflictException();
              }
            });
  }

  /** One scatter costs less than the cut that repeated conflicts would lead to. */
  private CompletableFuture<Result> repeatOnAllShards(
      QueryContext context, Parameters parameters, Throwable failure) {
    if (context.isSubstatement()
        || !(SqlException.from(failure) instanceof ReadConflictException)) {
      return failedFuture(failure);
    }
    context.getGateway().supersedeReads();
    return plain.execute(context, parameters);
  }

  private boolean hasAllRows(Result result, int claimCount) {
    return node.countsKeys()
        && result.continuation() == null
        && (node.isQuery() ? result.rows().rowCount() : result.getAffectedRowCount()) == claimCount;
  }

  private static Parameters appendShardKeys(
      Parameters parameters, Map<UUID, List<@Nullable String>> claims) {
    String array =
        SqlText.formatArray(
            claims.values().stream()
                .flatMap(ClaimStore::listShardKeys)
                .filter(Objects::nonNull)
                .distinct());
    return parameters.appendValue(Parameters.TEXT_FORMAT, array.getBytes(UTF_8));
  }
}

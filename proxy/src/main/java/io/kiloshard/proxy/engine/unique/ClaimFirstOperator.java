package io.kiloshard.proxy.engine.unique;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.proxy.engine.ExplainContext;
import io.kiloshard.proxy.engine.Explanation;
import io.kiloshard.proxy.engine.Operator;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.SessionGateway;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.plan.ClaimFirstNode;
import io.kiloshard.sql.plan.KeySql;
import io.kiloshard.sql.syntax.Insert;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs a {@link ClaimFirstNode}. */
record ClaimFirstOperator(ClaimFirstNode node, ClaimedInsert insert, ClaimKeysOperator general)
    implements Operator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    int[] types = node.general().parameterTypes();
    List<String> shardKey = KeyTexts.decodeValues(node.shardKey(), types, parameters);
    List<List<String>> keyTexts =
        node.keyValues().stream()
            .map(key -> KeyTexts.decodeValues(key, types, parameters))
            .filter(Objects::nonNull)
            .toList();
    // Assignment to varchar(n) can remove trailing spaces.
    if (shardKey == null
        || keyTexts.size() < node.keyValues().size()
        || Stream.concat(shardKey.stream(), keyTexts.stream().flatMap(List::stream))
            .anyMatch(text -> text.endsWith(" "))) {
      return general.execute(context, parameters);
    }
    boolean canSpeculate = context.getGateway().maySkipKeyLocks();
    Supplier<CompletableFuture<Result>> transactionalInsert =
        () ->
            general.insertRow(
                context,
                parameters,
                canSpeculate,
                keyTexts.stream().map(texts -> Claim.ofTexts(texts, shardKey.getFirst())).toList());
    SessionGateway session = context.getGateway().findRestartableSession().orElse(null);
    // A transaction with locks must not wait for a claim outside itself, and cannot be restarted.
    if (session == null
        && (context.isInTransactionBlock() || context.getGateway().hasSingleSnapshot())) {
      return transactionalInsert.get();
    }
    long token = Revocations.createToken();
    Parameters arguments = parameters.appendBigint(token).appendTexts(shardKey);
    var claims = new ArrayList<PendingClaim>();
    for (List<String> texts : keyTexts) {
      arguments = arguments.appendTexts(texts);
      claims.add(
          new PendingClaim(
              general.getStores().get(claims.size()),
              KeySql.computeDigest(texts),
              shardKey.getFirst(),
              token));
    }
    Parameters allArguments =
        arguments
            .appendBigint(context.getGateway().getCatalog().version())
            .withBinaryColumns(general.getVisibleCount(), general.getVisibleCount() + 1);
    return insert
        .loadOperator(context)
        .thenCompose(operator -> insertRow(context, operator, allArguments, claims))
        .thenCompose(
            result -> {
              if (result.isEmpty()) {
                return session == null
                    ? transactionalInsert.get()
                    : session.restartTransaction().thenCompose(_ -> transactionalInsert.get());
              }
              if (session != null && result.get().getAffectedRowCount() > 0) {
                recordEarlyClaims(session, claims);
              }
              return completedFuture(result.get());
            });
  }

  private static void recordEarlyClaims(SessionGateway session, List<PendingClaim> claims) {
    ShardGateway gateway = session.withoutTransaction();
    session
        .getEarlyClaims()
        .recordKeys(
            claims.stream()
                .map(claim -> claim.store().createKey(claim.digest(), claim.shardKey()))
                .toList(),
            () -> deleteClaims(gateway.createBackgroundGateway(), claims));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return Explanation.ofParent("Claim First", general.explain(context, parameters));
  }

  /** Returns nothing if the row was not inserted, and {@code general} must decide the outcome. */
  private CompletableFuture<Optional<Result>> insertRow(
      QueryContext context, Operator operator, Parameters arguments, List<PendingClaim> claims) {
    ShardGateway gateway = context.getGateway().withoutTransaction();
    return Futures.mapConcurrently(claims, claim -> claim.tryInsert(gateway))
        .exceptionallyCompose(
            failure -> failedFuture(convertClaimError(SqlException.from(failure))))
        .thenCompose(
            outcomes ->
                outcomes.contains(false)
                    ? deleteClaims(gateway, outcomes.contains(true) ? claims : List.of())
                    : operator
                        .execute(context, arguments)
                        .thenCompose(result -> Results.collectRows(result, Integer.MAX_VALUE))
                        .handle(
                            (result, failure) ->
                                failure != null
                                    ? handleFailure(gateway, claims, SqlException.from(failure))
                                    : acceptResult(gateway, claims, result))
                        .thenCompose(outcome -> outcome));
  }

  private CompletableFuture<Optional<Result>> acceptResult(
      ShardGateway gateway, List<PendingClaim> claims, Result result) {
    int visibleCount = general.getVisibleCount();
    return result.getAffectedRowCount() == 0
        ? deleteClaims(gateway, claims)
            .thenApply(nothing -> hasConflictClause() ? nothing : Optional.of(result))
        : completedFuture(
            Optional.of(
                new Result(
                    visibleCount == 0
                        ? RowBatch.EMPTY
                        : RowBatchBuilder.keepColumns(result.rows(), visibleCount),
                    result.commandTag(),
                    null)));
  }

  /** Without one, only a trigger can skip the row, and a repetition would run it again. */
  private boolean hasConflictClause() {
    return ((Insert) node.general().statement()).onConflict() != null;
  }

  /**
   * The claims of a row whose outcome is unknown must stay. A duplicate may be the outdated copy of
   * a moving row, which only a transaction can tell.
   */
  private static CompletableFuture<Optional<Result>> handleFailure(
      ShardGateway gateway, List<PendingClaim> claims, SqlException error) {
    if (error.hasSqlState(SqlState.QUERY_CANCELED)) {
      // A cancelled statement can send no further request.
      deleteClaims(gateway.createBackgroundGateway(), claims);
      return failedFuture(error);
    }
    return deleteClaims(gateway, isOutcomeUnknown(error) ? List.of() : claims)
        .thenCompose(
            nothing ->
                error.hasSqlState(ClaimFirstNode.INVALID_TOKEN)
                        || error.hasSqlState(SqlState.UNIQUE_VIOLATION)
                    ? completedFuture(nothing)
                    : failedFuture(error));
  }

  /** A claim without a row is harmless, so a failure to delete one is ignored. */
  private static CompletableFuture<Optional<Result>> deleteClaims(
      ShardGateway gateway, List<PendingClaim> claims) {
    return Futures.mapConcurrently(claims, claim -> claim.deleteClaim(gateway))
        .handle((_, _) -> Optional.empty());
  }

  /** Whatever became of the claim, the row was not sent. */
  private static SqlException convertClaimError(SqlException error) {
    return isOutcomeUnknown(error)
        ? new SqlException(SqlState.UNAVAILABLE, "the shard of a global unique key is unavailable")
            .withHint("The statement was not applied. Retry it later.")
        : error;
  }

  private static boolean isOutcomeUnknown(SqlException error) {
    return error.getSqlState().startsWith("08") || error.hasSqlState(SqlState.INTERNAL_ERROR);
  }
}

package io.kiloshard.proxy.session;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.proxy.engine.Operator;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.RoutedStatement;
import io.kiloshard.proxy.routing.ShardGateway;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A query whose binary results may contain OIDs of user-defined types. Each shard has its own, and
 * clients know only the home shard's. Parameters need no translation: PostgreSQL ignores such OIDs.
 */
record BinaryOidQuery(PreparedQuery source, List<Description.Field> fields, Session session)
    implements PreparedQuery {
  /** Returns {@code query} itself if all its columns have built-in types. */
  static PreparedQuery wrapIfNeeded(PreparedQuery query, Session session) {
    List<Description.Field> fields = requireNonNullElse(query.getDescription().fields(), List.of());
    return fields.stream().anyMatch(field -> BinaryOidRewriter.mayContainUserOid(field.typeOid()))
        ? new BinaryOidQuery(query, fields, session)
        : query;
  }

  @Override
  public Description getDescription() {
    return source.getDescription();
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    int[] columnTypes = listBinaryTypes(parameters);
    if (Arrays.stream(columnTypes).noneMatch(BinaryOidRewriter::mayContainUserOid)) {
      return source.execute(context, parameters);
    }
    if (Arrays.stream(columnTypes).anyMatch(TypeOids::isUserDefined)) {
      session.getKnownOids().checkDescriptions();
    }
    if (context.getFetchSize() != 0
        && Arrays.stream(columnTypes).anyMatch(BinaryOidRewriter::isAnonymousRecord)) {
      // The lookup of a field's type can fail, so a write must not commit before it.
      session.getTransaction().beginImplicit();
    }
    UserTypes types = session.getUserTypes();
    ShardGateway gateway = context.getGateway();
    return types
        .loadLayouts(gateway, Arrays.stream(columnTypes))
        .thenCompose(
            _ -> {
              gateway.getStatistics().resetCounters();
              return source.execute(context, parameters);
            })
        .thenCompose(new Translation(gateway, types, columnTypes)::translateResult);
  }

  @Override
  public CompletableFuture<Optional<RoutedStatement>> routeStatement(
      QueryContext context, Parameters parameters) {
    return Arrays.stream(listBinaryTypes(parameters)).anyMatch(BinaryOidRewriter::mayContainUserOid)
        ? Operator.NOT_ROUTED
        : source.routeStatement(context, parameters);
  }

  private int[] listBinaryTypes(Parameters parameters) {
    int[] columnTypes = new int[fields.size()];
    Arrays.setAll(
        columnTypes,
        index ->
            parameters.getResultFormat(index) == Parameters.BINARY_FORMAT
                ? fields.get(index).typeOid()
                : TypeOids.UNSPECIFIED);
    return columnTypes;
  }

  /** The state of one execution. */
  private static final class Translation {
    private final ShardGateway gateway;
    private final UserTypes types;
    private final int[] columnTypes;
    private final BinaryOidRewriter rewriter;
    private final Set<Integer> sourceShardIds = new HashSet<>();
    private final Set<Integer> usedOids = new HashSet<>();

    Translation(ShardGateway gateway, UserTypes types, int[] columnTypes) {
      this.gateway = gateway;
      this.types = types;
      this.columnTypes = columnTypes;
      rewriter = new BinaryOidRewriter(types);
      Arrays.stream(columnTypes).forEach(usedOids::add);
    }

    CompletableFuture<Result> translateResult(Result result) {
      gateway.getStatistics().streamShardIds().forEach(sourceShardIds::add);
      return Results.cleanUpOnFailure(
          rewriteResult(result), () -> Results.closeAll(List.of(result)));
    }

    private CompletableFuture<Result> rewriteResult(Result result) {
      // A cursor can outlive the catalog for which the layouts were loaded.
      return types
          .loadLayouts(gateway, usedOids.stream().mapToInt(Integer::intValue))
          .thenCompose(
              _ -> {
                RowBatch rows = result.rows();
                byte[] data =
                    Arrays.copyOfRange(rows.data(), rows.offset(), rows.offset() + rows.length());
                OptionalInt unmappedOid = rewriter.rewriteRows(data, columnTypes);
                if (unmappedOid.isPresent()) {
                  return loadMapping(unmappedOid.getAsInt())
                      .thenCompose(_ -> rewriteResult(result));
                }

                return completedFuture(
                    new Result(
                        new RowBatch(data, 0, data.length, rows.rowCount()),
                        result.commandTag(),
                        Results.mapContinuation(result.continuation(), this::translateResult)));
              });
    }

    private CompletableFuture<Void> loadMapping(int shardOid) {
      return types
          .findHomeOid(gateway, List.copyOf(sourceShardIds), shardOid)
          .thenAccept(
              found -> {
                int homeOid = found.orElseThrow(Translation::createAmbiguityError);
                rewriter.addMapping(shardOid, homeOid);
                usedOids.add(homeOid);
              });
    }

    private static SqlException createAmbiguityError() {
      return SqlException.unsupported(
          "an anonymous record with a user-defined type is not supported in binary format across shards",
          "Cast the row to a named composite type, or its fields to text.");
    }
  }
}

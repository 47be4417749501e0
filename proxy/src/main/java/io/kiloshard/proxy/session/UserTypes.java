package io.kiloshard.proxy.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The structure of the user-defined types that one session has read, under the home shard's OIDs.
 */
final class UserTypes {
  /** The binary layout of a type. The parts are the element, base, attribute or bound types. */
  record Layout(Kind kind, int[] partOids) {}

  enum Kind {
    SCALAR,
    ARRAY,
    DOMAIN,
    COMPOSITE,
    RANGE,
    MULTIRANGE
  }

  private static final String LIST_LAYOUTS =
      """
      SELECT t.oid,
             CASE t.typtype WHEN 'd' THEN 'DOMAIN' WHEN 'c' THEN 'COMPOSITE' WHEN 'r' THEN 'RANGE'
                            WHEN 'm' THEN 'MULTIRANGE'
                            ELSE CASE WHEN t.typelem <> 0 AND t.typlen = -1 THEN 'ARRAY' ELSE 'SCALAR' END END,
             coalesce(
               (SELECT pg_catalog.string_agg(atttypid::text, ',' ORDER BY attnum) FROM pg_catalog.pg_attribute
                WHERE attrelid = t.typrelid AND attnum > 0 AND NOT attisdropped),
               (SELECT rngsubtype::text FROM pg_catalog.pg_range WHERE rngtypid = t.oid),
               (SELECT rngtypid::text FROM pg_catalog.pg_range WHERE rngmultitypid = t.oid),
               coalesce(nullif(t.typbasetype, 0), t.typelem)::text)
      FROM pg_catalog.pg_type t WHERE t.oid = ANY ($1::oid[])
      """;

  private static final String FIND_NAME =
      """
      SELECT n.nspname, t.typname FROM pg_catalog.pg_type t
      JOIN pg_catalog.pg_namespace n ON n.oid = t.typnamespace WHERE t.oid = $1::oid
      """;

  private static final String FIND_OID =
      """
      SELECT t.oid FROM pg_catalog.pg_type t
      JOIN pg_catalog.pg_namespace n ON n.oid = t.typnamespace WHERE n.nspname = $1 AND t.typname = $2
      """;

  private static final Layout SCALAR = new Layout(Kind.SCALAR, new int[0]);

  private final Map<Integer, Layout> layouts = new HashMap<>();
  private @Nullable Catalog loadedCatalog;
  private int loadedShardId;

  Layout getLayout(int typeOid) {
    return layouts.getOrDefault(typeOid, SCALAR);
  }

  /** Loads the layouts of {@code typeOids} and of their parts, unless they are current. */
  // Catalogs that two transactions staged may be equal although their types differ.
  @SuppressWarnings("ReferenceEquality")
  CompletableFuture<Void> loadLayouts(ShardGateway gateway, IntStream typeOids) {
    if (loadedCatalog != gateway.getPlanningCatalog()
        || loadedShardId != gateway.getHomeShardId()) {
      loadedShardId = gateway.getHomeShardId();
      loadedCatalog = gateway.getPlanningCatalog();
      layouts.clear();
    }
    int[] missingOids =
        typeOids.filter(oid -> TypeOids.isUserDefined(oid) && !layouts.containsKey(oid)).toArray();
    if (missingOids.length == 0) {
      return CompletableFuture.allOf();
    }
    String array =
        Arrays.stream(missingOids)
            .mapToObj(Integer::toUnsignedString)
            .collect(joining(",", "{", "}"));
    return readRows(
            selectGateway(gateway)
                .executeOnShard(gateway.getHomeShardId(), createCall(LIST_LAYOUTS, array)))
        .thenCompose(
            rows -> {
              Map<Integer, Layout> loaded =
                  rows.stream()
                      .collect(
                          toMap(
                              row -> Integer.parseUnsignedInt(row.getFirst()),
                              UserTypes::parseLayout));
              layouts.putAll(loaded);
              return loadLayouts(
                      gateway,
                      loaded.values().stream()
                          .flatMapToInt(layout -> Arrays.stream(layout.partOids())))
                  // A layout without its parts must not stay cached.
                  .whenComplete(
                      (_, failure) -> {
                        if (failure != null) {
                          layouts.clear();
                        }
                      });
            });
  }

  /**
   * Returns the home shard's OID of the type that has {@code shardOid} on {@code shardIds}. It is
   * empty if those shards use that OID for different types.
   */
  CompletableFuture<OptionalInt> findHomeOid(
      ShardGateway gateway, List<Integer> shardIds, int shardOid) {
    ShardCall findName = createCall(FIND_NAME, Integer.toUnsignedString(shardOid));
    return Futures.mapConcurrently(
            shardIds, shardId -> readRows(selectGateway(gateway).executeOnShard(shardId, findName)))
        .thenCompose(
            replies -> {
              List<List<String>> names = replies.stream().flatMap(List::stream).distinct().toList();
              if (names.size() != 1) {
                return completedFuture(OptionalInt.empty());
              }
              ShardCall findOid = createCall(FIND_OID, names.getFirst().toArray(String[]::new));
              return readRows(
                      selectGateway(gateway).executeOnShard(gateway.getHomeShardId(), findOid))
                  .thenApply(
                      rows ->
                          rows.stream()
                              .mapToInt(row -> Integer.parseUnsignedInt(row.getFirst()))
                              .findAny());
            });
  }

  private static Layout parseLayout(List<String> row) {
    return new Layout(
        Kind.valueOf(row.get(1)),
        Arrays.stream(row.get(2).split(",")).mapToInt(Integer::parseUnsignedInt).toArray());
  }

  /** A lookup must see the transaction's own DDL, but must not take its snapshot. */
  private static ShardGateway selectGateway(ShardGateway gateway) {
    return gateway.hasWritten() ? gateway : gateway.withoutTransaction();
  }

  private static ShardCall createCall(String sql, String... arguments) {
    return ShardCall.ofCatalogRead(sql, arguments);
  }

  private static CompletableFuture<List<List<String>>> readRows(CompletableFuture<Result> reply) {
    return reply
        .thenCompose(result -> Results.collectRows(result, Integer.MAX_VALUE))
        .thenApply(
            result ->
                result.rows().decodeRows().stream()
                    .map(row -> Arrays.stream(row).map(value -> new String(value, UTF_8)).toList())
                    .toList());
  }
}

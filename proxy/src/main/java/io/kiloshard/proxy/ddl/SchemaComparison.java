package io.kiloshard.proxy.ddl;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.move.ExactText;
import io.kiloshard.proxy.transport.Futures;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Keeps a shard from joining if the replay of the DDL log has given it another schema. */
final class SchemaComparison {
  private static final String QUERY = ShardSchema.loadQuery("definitions.sql");

  private SchemaComparison() {}

  /** The transaction of {@code access} must have locked the catalog. */
  static CompletableFuture<Void> compareSchemas(
      CatalogAccess access, int memberShardId, int newShardId) {
    var exact =
        new CatalogAccess(
            access
                .gateway()
                .withSettings(ExactText.SETTINGS)
                .withSettings(Map.of("search_path", "pg_catalog", "jit", "off")));
    return Futures.mapConcurrently(
            List.of(memberShardId, newShardId), shardId -> readDefinitions(exact, shardId))
        .thenAccept(
            definitions -> {
              SortedSet<String> expected = definitions.getFirst();
              SortedSet<String> actual = definitions.getLast();
              if (!actual.equals(expected)) {
                throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    ("the schema of shard %d differs from the cluster's: it has %s instead of %s; repeat on it any DDL that bypassed the proxies, "
                            + "or remove it and add a shard under the defaults of timezone, datestyle and intervalstyle that the DDL had")
                        .formatted(
                            newShardId,
                            findFirstDifference(actual, expected),
                            findFirstDifference(expected, actual)));
              }
            });
  }

  private static CompletableFuture<SortedSet<String>> readDefinitions(
      CatalogAccess access, int shardId) {
    var definitions = new TreeSet<String>();
    return access
        .visitValues(
            access.executeBookkeeping(shardId, QUERY, IndexBuilder.NAME_PREFIX),
            definition -> {
              definitions.add(new String(definition, StandardCharsets.UTF_8));
              return CompletableFuture.allOf();
            })
        .thenApply(_ -> definitions);
  }

  private static String findFirstDifference(
      SortedSet<String> definitions, SortedSet<String> others) {
    return definitions.stream()
        .filter(definition -> !others.contains(definition))
        .map(definition -> "[" + definition + "]")
        .findFirst()
        .orElse("nothing");
  }
}

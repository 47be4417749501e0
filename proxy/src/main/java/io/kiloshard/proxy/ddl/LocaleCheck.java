package io.kiloshard.proxy.ddl;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.config.DatabaseLocale;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.transport.Futures;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps a shard from joining if it would sort or fold text differently from the members. */
final class LocaleCheck {
  private record Collation(DatabaseLocale locale, String version) {
    @Override
    public String toString() {
      return version.isEmpty() ? locale.toString() : locale + " in version " + version;
    }
  }

  private LocaleCheck() {}

  static CompletableFuture<Void> checkShard(
      CatalogAccess access, int memberShardId, int newShardId) {
    return Futures.mapConcurrently(
            List.of(memberShardId, newShardId),
            shardId -> access.execute(shardId, DatabaseLocale.QUERY))
        .thenAccept(
            results -> {
              Collation expected = parseCollation(results.getFirst());
              Collation actual = parseCollation(results.getLast());
              if (!actual.equals(expected)) {
                throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "shard %d has %s, but the cluster has %s"
                        .formatted(newShardId, actual, expected));
              }
            });
  }

  private static Collation parseCollation(Result result) {
    List<String> row =
        Arrays.stream(result.rows().decodeRows().getFirst())
            .map(value -> new String(value, UTF_8))
            .toList();
    return new Collation(DatabaseLocale.fromRow(row), row.getLast());
  }
}

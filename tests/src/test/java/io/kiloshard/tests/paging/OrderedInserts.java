package io.kiloshard.tests.paging;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Inserts a row on shard-0 and then one on shard-1, while a query has read only shard-0. */
final class OrderedInserts {
  private OrderedInserts() {}

  /** {@code query} selects the rows of {@code events}, and may name the two buyers with %d. */
  static void assertQueryShowsCommitsInOrder(TestCluster cluster, String indexOptions, String query)
      throws Exception {
    int firstBuyer = findBuyer(cluster, 0);
    int secondBuyer = findBuyer(cluster, 1);
    try (Connection writer = cluster.openConnection();
        Connection reader = cluster.openConnection();
        Connection shard = cluster.openShardConnection("shard-1")) {
      executeSql(
          writer,
          "CREATE TABLE events (buyer int, id int, merchant int NOT NULL DEFAULT 1, note text, PRIMARY KEY (buyer, id)) WITH (shard_key = 'buyer')",
          "INSERT INTO events VALUES (%d, 1), (%d, 2)".formatted(firstBuyer, secondBuyer),
          "CREATE INDEX ON events (merchant, id) " + indexOptions);
      try {
        // Planning would wait for the lock, and a first lease or a recent cross-shard commit would
        // make the query run again.
        String sql = query.formatted(firstBuyer, secondBuyer);
        queryRows(reader, sql.replace("merchant = 1", "merchant = 2"));
        Thread.sleep(700);
        // A query also locks the child table, and an INSERT does not.
        executeSql(
            shard,
            "CREATE TABLE public.gate () INHERITS (public.events)",
            "GRANT ALL ON public.gate TO PUBLIC");
        executeSql(shard, "BEGIN", "LOCK public.gate");
        var read = new FutureTask<>(() -> queryRows(reader, sql));
        Thread.startVirtualThread(read);
        Polling.waitUntil("the query waits", cluster::hasLockWaiter);
        Thread.sleep(100);
        executeSql(writer, "INSERT INTO events VALUES (%d, 3)".formatted(firstBuyer));
        executeSql(writer, "INSERT INTO events VALUES (%d, 4)".formatted(secondBuyer));
        executeSql(shard, "COMMIT");

        List<String> ids = read.get().stream().map(row -> row.get(1)).sorted().toList();
        assertThat(ids)
            .isIn(List.of("1", "2"), List.of("1", "2", "3"), List.of("1", "2", "3", "4"));
      } finally {
        executeSql(shard, "ROLLBACK", "DROP TABLE IF EXISTS public.gate");
        executeSql(writer, "DROP TABLE events");
      }
    }
  }

  private static int findBuyer(TestCluster cluster, int shardIndex) {
    Set<Integer> buckets =
        cluster
            .getStatus()
            .get("shards")
            .get(shardIndex)
            .get("buckets")
            .valueStream()
            .map(bucket -> bucket.asInt())
            .collect(Collectors.toSet());
    return IntStream.iterate(1, key -> key + 1)
        .filter(key -> buckets.contains(Buckets.hashInteger(key)))
        .findFirst()
        .orElseThrow();
  }
}

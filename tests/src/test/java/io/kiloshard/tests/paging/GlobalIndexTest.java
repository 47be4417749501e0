package io.kiloshard.tests.paging;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.tests.harness.CommandResult;
import io.kiloshard.tests.harness.MirroredSchema;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class GlobalIndexTest {
  private static final String PAGE =
      "SELECT * FROM orders WHERE %s ORDER BY at DESC, id DESC LIMIT %d";

  private final TestCluster cluster =
      TestCluster.builder()
          .withShards(3)
          .withProxies(2)
          .withSetting(Setting.INDEX_SWEEP_INTERVAL_MILLIS, 300)
          .start();
  private final MirroredSchema schema;
  private final Connection connection;

  GlobalIndexTest() throws SQLException {
    schema = new MirroredSchema(cluster, "indexed");
    connection = schema.getClusterConnection();
    schema.executeOnBoth(
        "BEGIN",
        "CREATE TABLE orders (id int PRIMARY KEY, merchant int NOT NULL, at timestamptz NOT NULL DEFAULT '2030-01-01Z', note text) WITH (shard_key = 'id')",
        "INSERT INTO orders SELECT n, n % 20, timestamptz '2026-01-01Z' - n / 60 * interval '1 s' FROM generate_series(1, 3000) n",
        "CREATE INDEX by_merchant ON orders (merchant, at) WITH (global = true)",
        "INSERT INTO orders VALUES (0, 0)",
        "COMMIT");
  }

  @AfterAll
  void stopCluster() throws SQLException {
    try (cluster) {
      schema.close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO orders VALUES (-1, 21, '2031-01-01Z')",
        "INSERT INTO orders VALUES (-2, 22), (-3, 20 + 3), (-4, 1) RETURNING note",
        "INSERT INTO orders SELECT -100 - n, 24 + n FROM generate_series(0, 1) n",
        "INSERT INTO orders VALUES (3, 26, '2031-01-01Z') ON CONFLICT (id) DO UPDATE SET merchant = 27",
        "UPDATE orders SET merchant = 28 WHERE id = 5",
        "WITH changed AS (UPDATE orders SET merchant = 2 WHERE id = 1) SELECT 1",
        "UPDATE orders SET at = '2029-01-01Z' WHERE id BETWEEN 2901 AND 2904",
        "DELETE FROM orders WHERE merchant = 6 AND id < 2500",
        "BEGIN; INSERT INTO orders VALUES (-5, 7, '2031-01-01Z'); ROLLBACK"
      })
  void pagesEqualThoseOfPostgresAfterAWrite(String write) throws SQLException {
    schema.executeOnBoth(write);

    assertPagesAreExact();
  }

  @Test
  void tombstonesAreRemovedInTheBackground() throws SQLException {
    schema.executeOnBoth(
        "INSERT INTO orders SELECT n, 9 FROM generate_series(10001, 12500) n",
        "DELETE FROM orders WHERE id > 10001");
    String entries = listEntryTables().getFirst();
    waitUntil(
        "the outbox is empty",
        () -> cluster.queryShards("SELECT 1 FROM " + entries + "_outbox").isEmpty());

    waitUntil(
        "no tombstone remains",
        () -> cluster.queryShards("SELECT 1 FROM " + entries + " WHERE is_deleted").isEmpty());

    assertThat(cluster.queryShards("SELECT key_2 FROM " + entries + " WHERE key_2 > 10000"))
        .containsExactly(List.of("10001"));
    assertPagesAreExact();
  }

  @Test
  void copyAddsEntries() throws SQLException, IOException {
    schema.assertSameOutcome(
        "COPY",
        database ->
            Sql.copyText(database, "COPY orders (merchant, id) FROM STDIN", "29\t-10\n8\t-11\n"));

    assertPagesAreExact();
  }

  @Test
  void entriesMoveToAnAddedShard() throws SQLException {
    cluster.runCommand("shard", "add");

    assertPagesAreExact();
    // A merchant without orders has no entry that names a shard.
    waitUntil(
        "the index serves a page",
        () ->
            Sql.queryRows(connection, "EXPLAIN ANALYZE " + PAGE.formatted("merchant = 1000", 1))
                .contains(List.of("Shards: 1")));
    assertPagesAreExact();
  }

  @Test
  void everyRowHasAnEntryAfterABuildAndCleanupsUnderWrites() throws Exception {
    Sql.executeSql(
        connection,
        "CREATE SCHEMA online",
        "CREATE TABLE online.events (id bigserial PRIMARY KEY, buyer int, kind text NOT NULL) WITH (shard_key = 'buyer')",
        "INSERT INTO online.events (buyer, kind) SELECT n, n % 7 FROM generate_series(1, 3000) n");
    var isWriting = new AtomicBoolean(true);
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Integer>> writers =
          Stream.of("(?, 'one')", "(?, 'a'), (1, 'b')")
              .map(rows -> executor.submit(() -> insertEvents(rows, isWriting)))
              .toList();
      try {
        Sql.executeSql(
            connection,
            "CREATE INDEX CONCURRENTLY by_kind ON online.events (kind, id) WITH (global = true)",
            "DELETE FROM online.events WHERE buyer % 3 = 0",
            "REINDEX INDEX CONCURRENTLY online.by_kind",
            "REINDEX INDEX CONCURRENTLY online.by_kind");

        assertThat(cluster.runCommand("index", "verify", "online.by_kind"))
            .contains("is consistent");
      } finally {
        isWriting.set(false);
      }
      for (Future<Integer> writer : writers) {
        assertThat(writer.get()).isPositive();
      }
    }
    Sql.executeSql(
        connection,
        "ALTER INDEX online.by_kind RENAME TO renamed",
        "ALTER TABLE online.events RENAME kind TO type",
        "ALTER TABLE online.events RENAME buyer TO customer",
        "INSERT INTO online.events (customer, type) VALUES (1, 'renamed')",
        "REINDEX INDEX online.renamed");

    String listEntries = "SELECT key_0, key_1 FROM " + listEntryTables().getLast();
    var entries = new ArrayList<>(cluster.queryShards(listEntries));
    entries.sort(Comparator.comparingLong(entry -> Long.parseLong(entry.getLast())));
    assertThat(entries)
        .isEqualTo(Sql.queryRows(connection, "SELECT type, id FROM online.events ORDER BY 2"));
    String dropped = listEntryTables().getLast();
    Sql.executeSql(connection, "DROP INDEX online.renamed");
    assertThat(listEntryTables()).doesNotContain(dropped);
  }

  @Test
  void repeatableReadNeverGetsAPageWithoutItsOwnRow() throws SQLException {

    Sql.executeSql(
        connection,
        "BEGIN ISOLATION LEVEL REPEATABLE READ",
        "SELECT FROM orders WHERE id = 9000",
        "INSERT INTO orders VALUES (9000, 9000)");

    assertThat(Sql.queryRows(connection, PAGE.formatted("merchant = 9000", 5))).hasSize(1);
    Sql.executeSql(connection, "ROLLBACK");
  }

  @Test
  void clientsReadNeitherEntriesNorTheirStatistics() throws SQLException {
    Sql.executeSql(connection, "ANALYZE");
    String name = listEntryTables().getFirst();

    Sql.assertSqlState("0A000", connection, "SELECT * FROM " + name);
    List<List<String>> analyzedColumns =
        cluster.queryShards(
            "SELECT attname FROM pg_stats WHERE starts_with(schemaname || '.' || tablename, ?)",
            name);
    assertThat(analyzedColumns)
        .map(List::getFirst)
        .contains("bucket")
        .isSubsetOf(
            "bucket",
            "is_deleted",
            "owner_epoch",
            "version",
            "lsn",
            "is_backfill",
            "transaction_id");
  }

  @Test
  void refusesWhatWouldLeaveARowWithoutAnEntry() throws SQLException {
    String entries = listEntryTables().getFirst();
    for (String sql :
        List.of(
            "DELETE FROM " + entries,
            "TRUNCATE " + entries,
            "ALTER TABLE orders ALTER merchant TYPE int USING merchant + 1",
            "ALTER TABLE orders ALTER at DROP NOT NULL",
            "ALTER TABLE orders DROP CONSTRAINT orders_pkey",
            "ALTER TABLE orders DISABLE TRIGGER USER",
            "DROP TRIGGER " + entries.substring(entries.indexOf('.') + 1) + "_rows ON orders",
            "CREATE INDEX ON orders (note, id) WITH (global = true)")) {
      Sql.assertSqlState("0A000", connection, sql);
    }
  }

  @Test
  void refusesToRemoveTheRoutingIdOfAnEntryKey() throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE sales (buyer int, id bigint GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY, merchant int NOT NULL) WITH (shard_key = 'buyer')",
        "CREATE INDEX sales_by_merchant ON sales (merchant, id) WITH (global = true)");
    try {
      Sql.assertSqlState("0A000", connection, "ALTER TABLE sales ALTER id DROP IDENTITY");
      Sql.executeSql(
          connection,
          "ALTER TABLE sales RENAME id TO number",
          "DROP INDEX sales_by_merchant",
          "ALTER TABLE sales ALTER number DROP IDENTITY");
    } finally {
      Sql.executeSql(connection, "DROP TABLE sales");
    }
  }

  @Test
  void keysAreComparedWithTheOperatorsOfTheirExtension() throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE SCHEMA extensions",
        "CREATE EXTENSION citext SCHEMA extensions",
        "CREATE EXTENSION ltree SCHEMA extensions");
    try {
      Sql.executeSql(
          connection,
          "CREATE TABLE extensions.coupons (buyer int, code extensions.citext, path extensions.ltree, merchant int NOT NULL, PRIMARY KEY (buyer, code, path)) WITH (shard_key = 'buyer')",
          "CREATE INDEX coupons_by_merchant ON extensions.coupons (merchant, buyer) WITH (global = true)",
          "INSERT INTO extensions.coupons SELECT n, 'sale', 'a.b', 1 FROM generate_series(1, 30) n",
          "BEGIN",
          "DELETE FROM extensions.coupons",
          "INSERT INTO extensions.coupons SELECT n, 'SALE', 'a.b', 1 FROM generate_series(1, 30) n",
          "COMMIT");

      assertAllRowsGetEntries("coupons_by_merchant", 30);
    } finally {
      Sql.executeSql(connection, "DROP SCHEMA extensions CASCADE");
    }
  }

  @Test
  void rowThatViolatesItsDomainGetsAnEntry() throws SQLException {
    Sql.executeSql(connection, "CREATE SCHEMA domains");
    try {
      Sql.executeSql(
          connection,
          "CREATE DOMAIN domains.level AS int",
          "CREATE DOMAIN domains.priority AS domains.level",
          "CREATE TABLE domains.tickets (id int PRIMARY KEY, merchant int NOT NULL, priority domains.priority NOT NULL, note text) WITH (shard_key = 'id')",
          "CREATE INDEX by_priority ON domains.tickets (merchant, priority) INCLUDE (note) WITH (global = true)",
          "INSERT INTO domains.tickets SELECT n, 1, 9 FROM generate_series(1, 30) n",
          "ALTER DOMAIN domains.level ADD CHECK (VALUE < 5) NOT VALID",
          "UPDATE domains.tickets SET note = 'new'");

      assertAllRowsGetEntries("by_priority", 30);
      assertThat(
              Sql.queryRows(
                  connection,
                  "SELECT priority, note FROM domains.tickets WHERE merchant = 1 ORDER BY priority, id LIMIT 1"))
          .containsExactly(List.of("9", "new"));
    } finally {
      Sql.executeSql(connection, "DROP SCHEMA domains CASCADE");
    }
  }

  @Test
  void entryThatCannotBeStoredStopsNoBuild() throws SQLException {
    String entries = listEntryTables().getFirst();
    Sql.executeSql(
        connection,
        "CREATE TABLE refunds (id int PRIMARY KEY, merchant int NOT NULL) WITH (shard_key = 'id')",
        "INSERT INTO refunds SELECT n, n % 3 FROM generate_series(1, 30) n");
    alterOnShards("ALTER TABLE " + entries + " ADD CONSTRAINT blocker CHECK (key_0 <> 999)");
    try {
      schema.executeOnBoth("INSERT INTO orders VALUES (-999, 999)");
      Sql.executeSql(
          connection,
          "SET statement_timeout = '60s'",
          "CREATE INDEX CONCURRENTLY ON refunds (merchant, id) WITH (global = true)");
    } finally {
      alterOnShards("ALTER TABLE " + entries + " DROP CONSTRAINT blocker");
      Sql.executeSql(connection, "RESET statement_timeout", "DROP TABLE refunds");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"level[] | {9}", "pair | (1,9)", "span | [8,9)"})
  void valueThatViolatesItsNestedDomainGetsAnEntry(String type, String value) throws SQLException {
    checkIndexOnNestedDomain(type, value, "id");
  }

  @Test
  void primaryKeyThatViolatesItsNestedDomainGetsAnEntry() throws SQLException {
    checkIndexOnNestedDomain("level[]", "{9}", "id, levels");
  }

  private void checkIndexOnNestedDomain(String type, String value, String primaryKey)
      throws SQLException {
    Sql.executeSql(connection, "CREATE SCHEMA nested");
    try {
      Sql.executeSql(
          connection,
          "CREATE DOMAIN nested.level AS int",
          "CREATE TYPE nested.pair AS (id int, level nested.level)",
          "CREATE TYPE nested.span AS RANGE (subtype = nested.level)",
          "CREATE TABLE nested.tickets (id int, merchant int NOT NULL, levels nested.%s NOT NULL, PRIMARY KEY (%s)) WITH (shard_key = 'id')"
              .formatted(type, primaryKey),
          "INSERT INTO nested.tickets VALUES (1, 1, '%s')".formatted(value),
          "ALTER DOMAIN nested.level ADD CHECK (VALUE < 5) NOT VALID",
          // The timeout only ends a build that hangs. A successful one can be slow on a busy host.
          "SET statement_timeout = '60s'",
          "CREATE INDEX CONCURRENTLY by_levels ON nested.tickets (merchant, levels) WITH (global = true)");

      assertAllRowsGetEntries("by_levels", 1);
      assertThat(
              Sql.queryRows(
                  connection,
                  "SELECT levels::text FROM nested.tickets WHERE merchant = 1 ORDER BY id LIMIT 5"))
          .containsExactly(List.of(value));
    } finally {
      Sql.executeSql(connection, "RESET statement_timeout", "DROP SCHEMA nested CASCADE");
    }
  }

  private void alterOnShards(String sql) throws SQLException {
    for (NodeConfig node : cluster.getConfig().getNodes(Role.SHARD)) {
      try (Connection shard = cluster.openShardConnection(node.name())) {
        Sql.executeSql(shard, sql);
      }
    }
  }

  /** The index must be the newest. */
  private void assertAllRowsGetEntries(String indexName, int rowCount) throws SQLException {
    String entries = listEntryTables().getLast();
    waitUntil(
        "the outbox is empty",
        () -> cluster.queryShards("SELECT 1 FROM " + entries + "_outbox").isEmpty());
    assertThat(cluster.runCommand("index", "verify", indexName))
        .contains("consistent: %1$d rows, %1$d entries, 0 rows without".formatted(rowCount));
  }

  @Test
  void verifyReportsMissingAndOrphanedEntries() throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE SCHEMA damaged",
        "CREATE TABLE damaged.notes (id int PRIMARY KEY, topic text NOT NULL) WITH (shard_key = 'id')",
        "CREATE INDEX by_topic ON damaged.notes (topic, id) WITH (global = true)",
        "INSERT INTO damaged.notes SELECT n, ' \"a\\\\, ' || n % 9 FROM generate_series(1, 500) n",
        "DELETE FROM damaged.notes WHERE id <= 3");
    String entries = listEntryTables().getLast();
    waitUntil(
        "the outbox is empty",
        () -> cluster.queryShards("SELECT 1 FROM " + entries + "_outbox").isEmpty());
    assertThat(cluster.runCommand("index", "verify", "By_Topic"))
        .contains(
            "consistent: 497 rows, 497 entries, 0 rows without an entry, 0 entries without a row");
    cluster.queryShards("UPDATE " + entries + " SET key_1 = -1 WHERE key_1 = 77 RETURNING 1");
    CommandResult result = cluster.tryCommand("index", "verify", "by_topic");
    assertThat(result.exitCode()).isOne();
    assertThat(result.output())
        .contains(",77,", "is inconsistent", "1 rows without an entry, 1 entries without a row");
    assertThat(cluster.tryCommand("index", "verify", "notes_pkey").errorOutput())
        .contains("global index \"notes_pkey\" does not exist");
  }

  /** The newest is last. */
  private List<String> listEntryTables() throws SQLException {
    return cluster
        .queryShards(
            "SELECT oid::regclass FROM pg_class WHERE relname ~ '^kiloshard_index_[0-9]+$' ORDER BY oid")
        .stream()
        .map(List::getFirst)
        .distinct()
        .toList();
  }

  private int insertEvents(String rows, AtomicBoolean isWriting) throws SQLException {
    int rowCount = 0;
    try (Connection writer = cluster.openConnection(1)) {
      while (isWriting.get() || rowCount == 0) {
        try {
          rowCount +=
              Sql.executeUpdate(
                  writer, "INSERT INTO online.events (buyer, kind) VALUES " + rows, rowCount);
        } catch (SQLException error) {
          // A write to several shards can lose against the table locks of a schema change.
          assertThat(error.getSQLState()).as(error.getMessage()).startsWith("40");
        }
      }
    }
    return rowCount;
  }

  private void assertPagesAreExact() throws SQLException {
    for (int merchant = 0; merchant < 30; merchant++) {
      schema.assertSameRows(PAGE.formatted("merchant = ?", 1), merchant);
      schema.assertSameRows(
          PAGE.formatted("merchant = ? AND (at, id) < ('2026-01-01 00:00:00Z', 30)", 2)
              + " OFFSET 1",
          merchant);
      schema.assertSameRows(PAGE.formatted("merchant = ? AND id % 7 = 0", 2), merchant);
    }
  }
}

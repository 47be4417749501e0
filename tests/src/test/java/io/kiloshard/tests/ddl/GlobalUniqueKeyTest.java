package io.kiloshard.tests.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.MirroredSchema;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GlobalUniqueKeyTest {
  private static final int KEY_COUNT = 12;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().withShards(4).withProxies(2).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "inserted_committed, '', 'INSERT INTO %s VALUES (1, 7)', COMMIT, 23505",
    "inserted_aborted, '', 'INSERT INTO %s VALUES (1, 7)', ROLLBACK, success",
    "deleted_committed, 'INSERT INTO %s VALUES (1, 7)', 'DELETE FROM %s', COMMIT, success",
    "deleted_aborted, 'INSERT INTO %s VALUES (1, 7)', 'DELETE FROM %s', ROLLBACK, 23505",
    "updated_committed, 'INSERT INTO %s VALUES (1, 7)', 'UPDATE %s SET code = 8', COMMIT, success",
    "updated_aborted, 'INSERT INTO %s VALUES (1, 7)', 'UPDATE %s SET code = 8', ROLLBACK, 23505"
  })
  void insertWaitsForTheWriterOfItsKey(
      String table, String setup, String write, String ending, String expected) throws Exception {
    try (Connection first = cluster.openConnection(0);
        Connection second = cluster.openConnection(1)) {
      Sql.executeSql(
          first, formatCreateTable(table), setup.formatted(table), "BEGIN", write.formatted(table));
      var outcome =
          CompletableFuture.supplyAsync(
              () -> Sql.tryExecuteSql(second, "INSERT INTO " + table + " VALUES (2, 7)"));
      Polling.waitUntil("the second insert waits", cluster::hasLockWaiter);
      Sql.executeSql(first, ending);
      assertThat(outcome.get()).isEqualTo(expected);
    }
  }

  /** The UPDATE leaves a claim without a row for the code 7, and the one for 8 has a row. */
  @ParameterizedTest
  @CsvSource({"append_only, '', 23505", "append_only_skipping, ON CONFLICT DO NOTHING, success"})
  void insertNeedsNoUpdatePrivilege(String table, String clause, String expectedOutcome)
      throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          formatCreateTable(table),
          "INSERT INTO %s VALUES (1, 7)".formatted(table),
          "UPDATE %s SET code = 8".formatted(table),
          "REVOKE UPDATE ON %s FROM CURRENT_USER, kiloshard_application".formatted(table));
      Sql.assertSqlState("42501", connection, "SELECT FROM " + table + " FOR KEY SHARE");
      String insert = "INSERT INTO " + table + " VALUES (2, %d) " + clause;

      assertThat(Sql.tryExecuteSql(connection, insert.formatted(8))).isEqualTo(expectedOutcome);
      assertThat(Sql.executeUpdate(connection, insert.formatted(7))).isOne();
      assertThat(Sql.queryLong(connection, "SELECT count(*) FROM " + table)).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @CsvSource({"truncated, TRUNCATE truncated", "reindexed, REINDEX INDEX reindexed_code"})
  void insertThatWaitsForRefillOfClaimsKeepsItsKey(String table, String refill) throws Exception {
    try (Connection first = cluster.openConnection(0);
        Connection second = cluster.openConnection(1)) {
      Sql.executeSql(
          first,
          "CREATE TABLE %s (id int PRIMARY KEY, code int) WITH (shard_key = 'id')".formatted(table),
          "CREATE UNIQUE INDEX %1$s_code ON %1$s (code)".formatted(table));
      String insert = "INSERT INTO " + table + " VALUES (?, ?)";
      Sql.executeUpdate(second, insert, 0, 0);
      var refills =
          CompletableFuture.runAsync(
              () -> {
                for (int round = 0; round < 5; round++) {
                  assertThat(Sql.tryExecuteSql(first, refill)).isEqualTo("success");
                }
              });
      int lastId = 0;
      while (!refills.isDone()) {
        lastId++;
        if (Sql.tryExecuteSql(second, "INSERT INTO %s VALUES (%d, %2$d)".formatted(table, lastId))
            .equals("success")) {
          long countByKey =
              Sql.queryLong(second, "SELECT count(*) FROM " + table + " WHERE code = ?", lastId);
          assertThat(countByKey)
              .isGreaterThanOrEqualTo(
                  Sql.queryLong(second, "SELECT count(*) FROM " + table + " WHERE id = ?", lastId));
        }
      }
      refills.get();
    }
  }

  /**
   * The delayed INSERT has committed its claim, and waits at an index that precedes that of the
   * key.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "taken_over | 23505   | INSERT INTO %s VALUES (2, 7)",
        "assigned   | 23505   | INSERT INTO %1$s VALUES (2, 6); UPDATE %1$s SET code = 7",
        "handed_on  | 23505   | INSERT INTO %1$s VALUES (1, 6); UPDATE %1$s SET code = 7; DELETE FROM %1$s; INSERT INTO %1$s VALUES (2, 7)",
        "given_back | success | INSERT INTO %1$s VALUES (2, 7); DELETE FROM %1$s"
      })
  void delayedInsertCannotUseClaimThatAnotherWriterTook(
      String table, String expected, String writes) throws Exception {
    try (Connection blocker = cluster.openConnection();
        Connection delayed = cluster.openConnection();
        Connection rival = cluster.openConnection(1)) {
      CompletableFuture<String> outcome = startDelayedInsert(table, blocker, delayed);
      Sql.executeSql(rival, writes.formatted(table));
      Sql.executeSql(blocker, "ROLLBACK");
      assertThat(outcome.get()).isEqualTo(expected);
      assertThat(Sql.queryRows(rival, "SELECT owner FROM " + table))
          .containsExactly(List.of(expected.equals("success") ? "1" : "2"))
          .isEqualTo(Sql.queryRows(rival, "SELECT owner FROM " + table + " WHERE code = 7"));
    }
  }

  @Test
  void snapshotWithClaimButWithoutItsRowCannotReuseKey() throws Exception {
    try (Connection blocker = cluster.openConnection();
        Connection delayed = cluster.openConnection();
        Connection rival = cluster.openConnection(1)) {
      CompletableFuture<String> outcome = startDelayedInsert("late", blocker, delayed);
      Sql.executeSql(rival, "BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE late");
      Sql.executeSql(blocker, "ROLLBACK");
      assertThat(outcome.get()).isEqualTo("success");
      assertThat(Sql.tryExecuteSql(rival, "INSERT INTO late VALUES (2, 7)")).isEqualTo("40001");
      Sql.executeSql(
          rival,
          "ROLLBACK",
          "BEGIN ISOLATION LEVEL REPEATABLE READ",
          "UPDATE late SET code = 8",
          "INSERT INTO late VALUES (2, 7)",
          "COMMIT");
      assertThat(Sql.queryLong(rival, "SELECT count(DISTINCT code) FROM late")).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "key_after_snapshot, SELECT, CREATE UNIQUE INDEX ON %s (code)",
    "refill_after_snapshot, CREATE UNIQUE INDEX %1$s_code ON %1$s (code), REINDEX INDEX %s_code"
  })
  void snapshotFromBeforeTheClaimsFindsItsRows(String table, String setup, String refill)
      throws SQLException {
    try (Connection owner = cluster.openConnection(0);
        Connection reader = cluster.openConnection(0)) {
      Sql.executeSql(
          owner,
          "CREATE TABLE %s (id int PRIMARY KEY, code int, note text) WITH (shard_key = 'id')"
              .formatted(table),
          "INSERT INTO %s SELECT n, n FROM generate_series(1, 9) n".formatted(table),
          setup.formatted(table));
      Sql.executeSql(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
      Sql.executeSql(owner, refill.formatted(table));

      assertThat(Sql.queryRows(reader, "SELECT id FROM " + table + " WHERE code = 1")).hasSize(1);
      assertThat(Sql.queryRows(reader, "SELECT id FROM " + table + " WHERE code IN (2, 3)"))
          .hasSize(2);
      assertThat(Sql.executeUpdate(reader, "UPDATE " + table + " SET note = '' WHERE code = 4"))
          .isOne();
      assertThat(Sql.executeUpdate(reader, "DELETE FROM " + table + " WHERE code IN (5, 6)"))
          .isEqualTo(2);
      Sql.executeSql(reader, "COMMIT");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          renamed_label | (state)                                            | state = 'open'        | state = 'active'
          whole_row     | (get_year(items))                                  | year = 77             | year = 77
          padded_text   | (zone bpchar_ops)                                  | zone = 'x'            | zone = rpad('x', id)
          keywords      | (year, extract(year FROM time AT TIME ZONE 'UTC')) | year = 77             | year = 77
          type_words    | (zone, (time > '2000-01-01 00:00Z'))               | zone = 'x'            | zone = 'x'
          """)
  void unusualKeyRejectsDuplicates(String schema, String key, String first, String duplicate)
      throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          "CREATE SCHEMA %1$s; SET search_path = %1$s".formatted(schema),
          "CREATE TYPE label AS ENUM ('open'); CREATE DOMAIN state AS label",
          "CREATE TABLE items (id int PRIMARY KEY, year int, zone text, time timestamptz DEFAULT '2020-06-01', state state) WITH (shard_key = 'id')",
          "CREATE FUNCTION get_year(items) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1.year'",
          "CREATE UNIQUE INDEX ON items " + key,
          "INSERT INTO items SELECT n, n FROM generate_series(1, 7) n",
          "INSERT INTO items VALUES (8, 8) ON CONFLICT DO NOTHING",
          "UPDATE items SET " + first + " WHERE id = 1",
          "ALTER TYPE label RENAME VALUE 'open' TO 'active'");

      for (int id = 2; id <= 8; id++) {
        Sql.assertSqlState(
            "23505", connection, "UPDATE items SET " + duplicate + " WHERE id = " + id);
      }
    }
  }

  @Test
  void keyThatAnAlterTableReplacesUnderItsNameGetsNewClaims() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          "CREATE TABLE replaced (id int PRIMARY KEY, realm int DEFAULT 1, code int, UNIQUE (realm, code)) WITH (shard_key = 'id')",
          "INSERT INTO replaced (id, code) SELECT n, n FROM generate_series(1, 9) n",
          "ALTER TABLE replaced DROP realm, ADD realm int NOT NULL DEFAULT 0, ADD UNIQUE (realm, code)");

      for (int code = 1; code <= 9; code++) {
        Sql.assertSqlState("23505", connection, "INSERT INTO replaced VALUES (10, " + code + ")");
      }
    }
  }

  @Test
  void concurrentReindexBesideSchemaChangesKeepsTheClaimTable() throws Exception {
    try (Connection connection = cluster.openConnection();
        Connection shard = cluster.openShardConnection("shard-0")) {
      Sql.executeSql(connection, formatCreateTable("rebuilt"));
      // This is what a REINDEX statement does on the shard whose schema the changes read.
      var changes =
          CompletableFuture.supplyAsync(
              () ->
                  IntStream.range(0, 5)
                      .mapToObj(
                          index ->
                              Sql.tryExecuteSql(connection, formatCreateTable("beside_" + index))
                                  + Sql.tryExecuteSql(
                                      connection,
                                      "INSERT INTO rebuilt VALUES (%1$d, %1$d)".formatted(index)))
                      .toList(),
              Thread::startVirtualThread);
      while (!changes.isDone()) {
        Sql.executeSql(shard, "REINDEX TABLE CONCURRENTLY rebuilt");
      }

      assertThat(changes.get()).containsOnly("successsuccess");
      Sql.assertSqlState("23505", connection, "INSERT INTO rebuilt VALUES (9, 0)");
    }
  }

  private static CompletableFuture<String> startDelayedInsert(
      String table, Connection blocker, Connection delayed) throws SQLException {
    Sql.executeSql(
        blocker,
        "CREATE TABLE "
            + table
            + " (owner int, code int, amount int, UNIQUE (amount, owner)) WITH (shard_key = 'owner')",
        "ALTER TABLE " + table + " ADD UNIQUE (code)",
        "BEGIN",
        "INSERT INTO " + table + " VALUES (1, 99, 5)");
    var outcome =
        CompletableFuture.supplyAsync(
            () -> Sql.tryExecuteSql(delayed, "INSERT INTO " + table + " VALUES (1, 7, 5)"));
    Polling.waitUntil("the insert waits", cluster::hasLockWaiter);
    return outcome;
  }

  @Test
  void concurrentInsertsOfOneKeyHaveOneWinner() throws Exception {
    int keyCount = 150;
    try (Connection connection = cluster.openConnection();
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Sql.executeSql(connection, formatCreateTable("raced"));
      var clients = new ArrayList<Future<Integer>>();
      for (int index = 0; index < 6; index++) {
        int clientIndex = index;
        clients.add(
            executor.submit(
                () -> {
                  int insertedCount = 0;
                  try (Connection client = cluster.openConnection(clientIndex % 2)) {
                    for (int code = 0; code < keyCount; code++) {
                      insertedCount +=
                          Sql.executeUpdate(
                              client,
                              "INSERT INTO raced VALUES (?, ?) ON CONFLICT DO NOTHING",
                              clientIndex / 2,
                              code);
                    }
                  }
                  return insertedCount;
                }));
      }
      int totalCount = 0;
      for (Future<Integer> client : clients) {
        totalCount += client.get();
      }
      assertThat(totalCount).isEqualTo(keyCount);
      assertThat(Sql.queryLong(connection, "SELECT count(DISTINCT code) FROM raced"))
          .isEqualTo(keyCount);
    }
  }

  @Test
  void statementsByKeyReachTwoShardsAtMost() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          formatCreateTable("routed"),
          "INSERT INTO routed SELECT n, -n FROM generate_series(1, 100) n");
      for (String statement :
          List.of("SELECT * FROM routed", "UPDATE routed SET amount = 1", "DELETE FROM routed")) {
        assertThat(
                Sql.queryRows(connection, "EXPLAIN ANALYZE " + statement + " WHERE code = -50")
                    .stream()
                    .map(List::getFirst))
            .containsAnyOf("Shards: 1", "Shards: 2");
      }
      assertThat(Sql.queryLong(connection, "SELECT count(*) FROM routed")).isEqualTo(99);
    }
  }

  @Test
  void keyListsGetTheAnswersOfPostgres() throws SQLException {
    try (var schema = new MirroredSchema(cluster, "lists")) {
      schema.executeOnBoth(
          "CREATE TABLE t (owner text, code int PRIMARY KEY, name varchar UNIQUE, a int, b int, UNIQUE (a, b)) WITH (shard_key = 'owner')",
          "INSERT INTO t SELECT 'o\"' || n, n, 'n ' || n, n / 9, n % 9 FROM generate_series(1, 99) n");
      for (String condition :
          List.of(
              "code IN (1, 2, 2, NULL, 1000)",
              "code IN (1000, 1001)",
              "code IN (1, 2.0, 3.5)",
              "code IN (1, 2, 3, 4, 5, 6, 7)",
              "code NOT IN (1, 2)",
              "code IN (1, 2) OR a = 3",
              "code IN (1, 2, 3) AND b > 1",
              "code = ANY ('{}')",
              "code = ANY (NULL)",
              "code = ANY ('{{1},{2}}')",
              "name = ANY (ARRAY['n 1', 'n 7'])",
              "name = ANY ('{\"n 1\",NULL,x}')",
              "a = 2 AND b IN (1, 5)")) {
        schema.assertSameRows("SELECT * FROM t WHERE " + condition + " ORDER BY code");
        schema.assertSameRows("SELECT count(*), sum(b) FROM t WHERE " + condition);
      }
      schema.assertSameRows(
          "SELECT t.code, u.name FROM t LEFT JOIN t u ON u.code = t.b WHERE t.code IN (20, 27) ORDER BY 1");
      schema.assertSameRows(
          "SELECT * FROM t WHERE code = ANY (?) ORDER BY code FOR UPDATE",
          (Object) new long[] {5, 6, -1});
      schema.assertSameRows(
          "SELECT * FROM t WHERE name = ANY (?) ORDER BY code LIMIT 1",
          (Object) new String[] {"n 8", "n 9"});
      schema.executeOnBoth(
          "UPDATE t SET code = code + 100 WHERE code IN (1, 101, 2)",
          "BEGIN",
          "INSERT INTO t VALUES ('new', 500)",
          "UPDATE t SET b = b + 10 WHERE code IN (500, 30, 31, -1)",
          "DELETE FROM t WHERE code IN (500, 40, 41) AND code <> 40",
          "COMMIT",
          "DELETE FROM t WHERE name IN ('n 50', 'n 51', 'none')");
      schema.assertSameRows("SELECT * FROM t ORDER BY code");
      for (String statement : List.of("SELECT * FROM t", "UPDATE t SET a = 1", "DELETE FROM t")) {
        assertThat(
                Sql.queryRows(
                        schema.getClusterConnection(),
                        "EXPLAIN " + statement + " WHERE code IN (60, 61, -1)")
                    .toString())
            .contains("Global Unique Lookup", "buckets=2 ");
      }
    }
  }

  /**
   * The amounts of keys 1 and 2 always sum to 0, while key 2 is inserted and deleted under changing
   * owners.
   */
  @Test
  void keyListSeesEachTransactionWhole() throws Exception {
    try (Connection reader = cluster.openConnection(0);
        Connection writer = cluster.openConnection(1)) {
      Sql.executeSql(writer, formatCreateTable("paired"), "INSERT INTO paired VALUES (0, 1, 0)");
      var writes =
          CompletableFuture.runAsync(
              () -> {
                for (int owner = 1; owner <= 100; owner++) {
                  String change =
                      owner % 2 == 1
                          ? "INSERT INTO paired VALUES (%d, 2, -1)".formatted(owner)
                          : "DELETE FROM paired WHERE code = 2";
                  assertThat(
                          Sql.tryExecuteSql(
                              writer,
                              "UPDATE paired SET amount = %d WHERE owner = 0; %s"
                                  .formatted(owner % 2, change)))
                      .isEqualTo("success");
                }
              });
      while (!writes.isDone()) {
        assertThat(
                Sql.queryRows(reader, "SELECT amount FROM paired WHERE code IN (1, 2)").stream()
                    .mapToInt(row -> Integer.parseInt(row.getFirst()))
                    .sum())
            .isZero();
      }
      writes.get();
    }
  }

  @Test
  void keyListWriteThatWaitsForTableLockSeesTheNewKeys() throws Exception {
    try (Connection locker = cluster.openConnection(0);
        Connection writer = cluster.openConnection(1)) {
      Sql.executeSql(locker, formatCreateTable("locked"), "INSERT INTO locked VALUES (1, 1, 0)");
      String update = "UPDATE locked SET amount = amount + 1 WHERE code IN (1, 2)";
      Sql.executeSql(writer, update);
      Sql.executeSql(locker, "BEGIN", "LOCK locked IN EXCLUSIVE MODE");
      var outcome = CompletableFuture.supplyAsync(() -> Sql.tryExecuteSql(writer, update));
      Polling.waitUntil("the update waits", cluster::hasLockWaiter);
      Sql.executeSql(locker, "INSERT INTO locked VALUES (2, 2, 1)", "COMMIT");
      assertThat(outcome.get()).isEqualTo("success");
      assertThat(Sql.queryRows(writer, "SELECT amount FROM locked"))
          .containsExactly(List.of("2"), List.of("2"));
    }
  }

  /** Each client has its own keys, so it knows the outcome of each of its statements. */
  @Test
  void reusedKeysGetExactAnswersWhileBucketsMove() throws Exception {
    try (Connection connection = cluster.openConnection();
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Sql.executeSql(connection, formatCreateTable("reused"), formatCreateTable("contended"));
      Future<?> moves =
          executor.submit(
              () -> {
                cluster.runCommand("shard", "add");
                cluster.runCommand("shard", "remove", "shard-1");
              });
      var clients = new ArrayList<Future<Long>>();
      for (int seed = 0; seed < 3; seed++) {
        int clientIndex = seed;
        clients.add(executor.submit(() -> runClient(clientIndex, moves)));
      }
      moves.get();
      long expectedCount = 0;
      for (Future<Long> client : clients) {
        expectedCount += client.get();
      }
      assertThat(Sql.queryRows(connection, "SELECT count(*), count(DISTINCT code) FROM contended"))
          .containsExactly(List.of("" + expectedCount, "" + expectedCount));
    }
  }

  /** Returns the number of rows that the client has added to the table that all clients write. */
  private static long runClient(int clientIndex, Future<?> moves) throws SQLException {
    var random = new Random(clientIndex);
    var ownersByCode = new HashMap<Integer, Integer>();
    long addedCount = 0;
    try (Connection connection = cluster.openConnection(clientIndex % 2)) {
      while (!moves.isDone()) {
        int code = clientIndex * KEY_COUNT + random.nextInt(KEY_COUNT);
        int owner = random.nextInt(1000);
        try {
          checkStatement(connection, random.nextInt(5), owner, code, ownersByCode);
          addedCount +=
              random.nextBoolean()
                  ? Sql.executeUpdate(
                      connection,
                      "INSERT INTO contended VALUES (?, ?) ON CONFLICT DO NOTHING",
                      owner,
                      code % 3)
                  : -Sql.executeUpdate(
                      connection, "DELETE FROM contended WHERE code = ?", code % 3);
        } catch (SQLException error) {
          assertThat(error.getSQLState()).as("%s", error).isEqualTo("40001");
        }
      }
    }
    return addedCount;
  }

  private static void checkStatement(
      Connection connection, int kind, int owner, int code, Map<Integer, Integer> ownersByCode)
      throws SQLException {
    Integer holder = ownersByCode.get(code);
    List<List<String>> holderRows =
        holder == null ? List.of() : List.of(List.of(holder.toString()));
    switch (kind) {
      case 0 ->
          assertThat(Sql.queryRows(connection, "SELECT owner FROM reused WHERE code = ?", code))
              .isEqualTo(holderRows);
      case 1 -> {
        String outcome =
            Sql.tryExecuteSql(
                connection, "INSERT INTO reused VALUES (%d, %d)".formatted(owner, code));
        assertThat(outcome).isIn(holder == null ? List.of("success", "40001") : List.of("23505"));
        if (outcome.equals("success")) {
          ownersByCode.put(code, owner);
        }
      }
      case 2 -> {
        long stored =
            Sql.queryLong(
                connection,
                "INSERT INTO reused VALUES (?, ?) ON CONFLICT (code) DO UPDATE SET amount = 1 RETURNING owner",
                owner,
                code);
        ownersByCode.putIfAbsent(code, owner);
        assertThat(ownersByCode).containsEntry(code, (int) stored);
      }
      case 3 -> {
        assertThat(
                Sql.executeUpdate(
                    connection,
                    "INSERT INTO reused VALUES (?, ?) ON CONFLICT DO NOTHING",
                    owner,
                    code))
            .isEqualTo(1 - holderRows.size());
        ownersByCode.putIfAbsent(code, owner);
      }
      default -> {
        assertThat(
                Sql.queryRows(
                    connection, "DELETE FROM reused WHERE code = ? RETURNING owner", code))
            .isEqualTo(holderRows);
        ownersByCode.remove(code);
      }
    }
  }

  private static String formatCreateTable(String name) {
    return "CREATE TABLE "
        + name
        + " (owner int, code int PRIMARY KEY, amount int) WITH (shard_key = 'owner')";
  }

  @Test
  void searchPathGivesNoAccessToTheClaims() throws SQLException {
    try (Connection client = TestCluster.getShared().openConnection()) {
      Sql.executeSql(
          client,
          "CREATE TABLE guarded_claims (id int PRIMARY KEY, code int UNIQUE) WITH (shard_key = 'id')",
          "CREATE FUNCTION clear_revocations() RETURNS void LANGUAGE plpgsql AS 'BEGIN DELETE FROM revocations; END'",
          "CREATE FUNCTION clear_token(key int8) RETURNS void LANGUAGE plpgsql AS 'BEGIN DELETE FROM revocations WHERE token = key; END'",
          "SET search_path = public, kiloshard_claims");
      for (String sql :
          List.of(
              "TRUNCATE revocations",
              "DROP TABLE revocations",
              "LOCK revocations",
              "REVOKE ALL ON revocations FROM kiloshard_application",
              "DELETE FROM revocations",
              "COPY revocations FROM STDIN",
              "COPY revocations TO STDOUT",
              "SELECT clear_revocations()",
              "SELECT clear_token(1)")) {
        Sql.executeSql(client, "BEGIN");
        assertThat(Sql.tryExecuteSql(client, sql)).as(sql).isIn("0A000", "42501", "42P01");
        Sql.executeSql(client, "ROLLBACK");
      }
      Sql.executeSql(
          client,
          "RESET search_path",
          "DROP TABLE guarded_claims",
          "DROP FUNCTION clear_revocations, clear_token");
    }
  }
}

package io.kiloshard.tests.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * DDL while a shard has rows of bucket 0 without owning it. Tables are copied and cleaned in the
 * order of their names, so a lock on a.first or z.last stops a move before or after schema m.
 */
class SchemaChangeDuringMoveTest {
  private static final String MOVING_KEYS =
      "generate_series(1, 20000) n WHERE hashint8extended(n, 0) & 1023 = 0";

  /** Each has its own table, named by %1$s, and is valid only after {@link #correctRows}. */
  private static final List<String> VALIDATING_STATEMENTS =
      List.of(
          "ALTER TABLE %1$s ADD FOREIGN KEY (amount) REFERENCES amounts",
          "ALTER TABLE %1$s ADD CHECK (amount > 0)",
          "ALTER TABLE %1$s ADD CONSTRAINT c CHECK (amount > 0) NOT VALID; ALTER TABLE %1$s VALIDATE CONSTRAINT c",
          "ALTER TABLE %1$s ADD CHECK (to_timestamp(amount * 1e10) > now())",
          "ALTER TABLE %1$s ALTER note SET NOT NULL",
          "CREATE UNIQUE INDEX ON %1$s (id, amount)",
          "ALTER TABLE %1$s ADD PRIMARY KEY (id, note)",
          "ALTER TABLE %1$s ALTER code TYPE int USING code::int",
          "ALTER DOMAIN %1$s_note SET NOT NULL",
          "DELETE FROM %1$s; ALTER TABLE %1$s ADD required int NOT NULL",
          "DELETE FROM %1$s; ALTER TABLE %1$s SET (shard_key = 'line')");

  private static TestCluster cluster;
  private static int sourceIndex;

  private Connection connection;
  private Connection source;
  private Connection target;
  private CompletableFuture<Void> move;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = TestCluster.builder().withShards(2).withAgents(1).withProxies(1).start();
    try (Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          "CREATE SCHEMA a; CREATE TABLE a.first (id int); INSERT INTO a.first VALUES (1)",
          "CREATE SCHEMA z; CREATE TABLE z.last (id int); INSERT INTO z.last VALUES (1)");
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createSchema() throws SQLException {
    connection = cluster.openConnection();
    source = cluster.openShardConnection("shard-" + sourceIndex);
    target = cluster.openShardConnection("shard-" + (1 - sourceIndex));
    Sql.executeSql(connection, "CREATE SCHEMA m", "SET search_path = m");
  }

  @AfterEach
  void dropSchema() throws SQLException {
    try (var _ = connection;
        var _ = source;
        var _ = target) {
      finishMove();
      sourceIndex = 1 - sourceIndex;
      Sql.executeSql(connection, "ROLLBACK", "DROP SCHEMA m CASCADE");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void validatesOnlyOwnedRows(boolean isReleased) throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE amounts (amount int PRIMARY KEY) WITH (reference = true)",
        "INSERT INTO amounts VALUES (1), (2)");
    for (int index = 0; index < VALIDATING_STATEMENTS.size(); index++) {
      createInvalidRows("t" + index);
    }
    createInvalidRows("invalid");
    if (isReleased) {
      moveUntilCleanup();
    } else {
      moveUntilImportOf("z.last");
    }

    for (int index = 0; index < VALIDATING_STATEMENTS.size(); index++) {
      correctRows("t" + index);
      Sql.executeSql(connection, VALIDATING_STATEMENTS.get(index).formatted("t" + index));
    }
    assertThat(cluster.queryShards("SELECT FROM m.invalid LIMIT 1")).as("copies").hasSize(2);
    Sql.assertSqlState(
        "0A000", connection, "ALTER TABLE invalid SET (shard_key = 'line'), SET (fillfactor = 90)");
    Sql.assertSqlState("23514", connection, "ALTER TABLE invalid ADD CHECK (amount > 0)");
    finishMove();

    for (int index = 0; index < VALIDATING_STATEMENTS.size(); index++) {
      assertThat(countRows("t" + index))
          .isEqualTo(
              VALIDATING_STATEMENTS.get(index).startsWith("DELETE")
                  ? 0
                  : 2 * countRows(MOVING_KEYS));
    }
  }

  @Test
  void attemptOutlastsChangesThatPreserveItsRows() throws SQLException {
    createInvalidRows("items");
    Sql.executeSql(connection, "CREATE SEQUENCE tickets", "SELECT setval('tickets', 500)");
    moveUntilImportOf("z.last");
    String copyQuery = "SELECT DISTINCT xmin::text FROM m.items WHERE line < 3";
    Sql.executeSql(target, "SAVEPOINT unlocked");
    List<List<String>> copyTransactionIds = Sql.queryRows(target, copyQuery);
    Sql.executeSql(target, "ROLLBACK TO unlocked");

    Sql.executeSql(
        connection,
        "ALTER TABLE items ALTER amount SET DEFAULT 7",
        "CREATE INDEX ON items (amount, line)",
        "INSERT INTO items (id, line) SELECT n, 3 FROM " + MOVING_KEYS,
        "ALTER TABLE items ALTER COLUMN amount DROP DEFAULT",
        "COMMENT ON TABLE items IS 'moving'",
        "ALTER SEQUENCE tickets RESTART 7",
        "SELECT nextval('tickets')",
        "BEGIN",
        "CREATE TABLE added (id int PRIMARY KEY, code int UNIQUE) WITH (shard_key = 'id')",
        "INSERT INTO added SELECT n, n FROM generate_series(1, 20000) n",
        "COMMIT",
        "DELETE FROM added WHERE id % 2 = 0",
        "CREATE TABLE unsharded (id int); INSERT INTO unsharded VALUES (1)");
    finishMove();

    assertThat(Sql.queryRows(target, copyQuery)).isNotEmpty().isEqualTo(copyTransactionIds);
    assertThat(countRows("items WHERE amount = 7")).isEqualTo(countRows(MOVING_KEYS));
    assertThat(countRows("added")).isEqualTo(10_000);
    assertThat(cluster.queryShards("SELECT FROM m.added")).hasSize(10_000);
    assertThat(countRows("unsharded")).isOne();
    assertThat(Sql.queryLong(connection, "SELECT nextval('tickets')")).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.first", "z.last"})
  void attemptOutlastsAddColumnDropTableAndTruncate(String lockedTable) throws Exception {
    List<String> tables = List.of("extended", "truncated", "replaced", "dropped");
    for (String table : tables) {
      createInvalidRows(table);
    }
    Sql.executeSql(
        connection,
        "CREATE TABLE keyed (id int PRIMARY KEY) WITH (shard_key = 'id')",
        "CREATE TABLE claimed (id int PRIMARY KEY, code int UNIQUE) WITH (shard_key = 'id')",
        "INSERT INTO claimed SELECT n, n FROM generate_series(1, 10000) n",
        "INSERT INTO keyed SELECT n FROM " + MOVING_KEYS);
    int logOffset = cluster.readLog("agent-0").length();
    moveUntilImportOf(lockedTable);

    for (String table : tables) {
      correctRows(table);
    }
    Sql.executeSql(
        connection,
        "ALTER TABLE extended ADD document xml",
        "UPDATE extended SET document = '<?xml version=\"1.0\"?><a/>' WHERE line = 1",
        "ALTER TABLE keyed ADD amount bigint NOT NULL DEFAULT -1, ADD note text DEFAULT 'none'",
        "UPDATE keyed SET amount = id WHERE id % 2 = 0",
        "INSERT INTO claimed SELECT n, n FROM generate_series(10001, 20000) n",
        "TRUNCATE truncated, claimed",
        "INSERT INTO claimed SELECT -n, n FROM generate_series(1, 20000) n",
        "INSERT INTO truncated SELECT n, 3 FROM " + MOVING_KEYS,
        "DROP TABLE dropped, replaced",
        "CREATE TABLE replaced (id int, line int) WITH (shard_key = 'line')",
        "INSERT INTO replaced SELECT n, n + generate_series(0, 1) FROM " + MOVING_KEYS);
    finishMove();

    assertNoAttemptFailed(logOffset);
    long keyCount = countRows(MOVING_KEYS);
    assertThat(countRows("extended")).isEqualTo(2 * keyCount);
    assertThat(countRows("extended WHERE document::text LIKE '<?xml%'")).isEqualTo(keyCount);
    assertThat(
            countRows(
                "keyed WHERE note = 'none' AND amount = CASE id % 2 WHEN 0 THEN id ELSE -1 END"))
        .isEqualTo(keyCount);
    assertThat(countRows("truncated")).isEqualTo(keyCount);
    assertThat(countRows("claimed")).isEqualTo(20_000);
    assertThat(countRows("replaced")).isEqualTo(2 * keyCount);
  }

  @Test
  void cleanupOutlastsDropTableAndTruncate() throws SQLException {
    for (String table : List.of("dropped", "kept", "replaced", "truncated")) {
      createInvalidRows(table);
    }
    moveUntilCleanup();

    Sql.executeSql(
        connection,
        "DROP TABLE dropped, replaced",
        "TRUNCATE truncated",
        "CREATE TABLE replaced (id int, line int) WITH (shard_key = 'line')",
        "INSERT INTO replaced SELECT n, " + findKeyOnShard(sourceIndex) + " FROM " + MOVING_KEYS);
    finishMove();

    assertThat(countRows("replaced")).isEqualTo(countRows(MOVING_KEYS));
    assertThat(Sql.queryLong(source, "SELECT count(*) FROM m.kept")).isZero();
  }

  @Test
  void throttledCopyKeepsTheFirstDefaultOfAnAddedColumn() throws Exception {
    Sql.executeSql(
        connection,
        "CREATE TABLE items (id int PRIMARY KEY, note text)",
        "INSERT INTO items SELECT n, repeat('x', 1000) FROM generate_series(1, 30000) n");
    cluster.runCommand("moves", "throttle", "100");
    int logOffset = cluster.readLog("agent-0").length();
    try {
      startMove();
      Polling.waitUntil(
          "the copy has begun", () -> Sql.queryLong(target, "SELECT count(*) FROM m.items") > 0);
      Sql.executeSql(
          connection,
          "SET lock_timeout = '900ms'",
          "ALTER TABLE items ADD amount int DEFAULT 1",
          "RESET lock_timeout");
      assertNoAttemptFailed(logOffset);
      Sql.executeSql(connection, "ALTER TABLE items ALTER amount SET DEFAULT 2");
    } finally {
      cluster.runCommand("moves", "throttle", "0");
    }
    finishMove();

    assertThat(countRows("items WHERE amount = 1")).isEqualTo(30_000);
  }

  @Test
  void attemptRestartsAfterAnIndexBuildHasDeletedItsRows() throws SQLException {
    createInvalidRows("items");
    moveUntilImportOf("z.last");
    correctRows("items");

    Sql.executeSql(
        connection,
        "CREATE UNIQUE INDEX exact ON items (id, amount)",
        "DROP INDEX exact",
        "COMMENT ON TABLE items IS 'moving'");
    finishMove();

    assertThat(countRows("items")).isEqualTo(2 * countRows(MOVING_KEYS));
  }

  @Test
  void rolledBackChangeKeepsTheImportedRows() throws SQLException {
    createInvalidRows("items");
    moveUntilImportOf("z.last");

    Sql.executeSql(connection, "BEGIN", "SAVEPOINT s");
    correctRows("items");
    Sql.executeSql(
        connection, "CREATE UNIQUE INDEX ON items (id, amount)", "ROLLBACK TO s", "COMMIT");
    finishMove();

    assertThat(countRows("items WHERE amount = -1")).isEqualTo(2 * countRows(MOVING_KEYS));
  }

  @Test
  void foreignKeysApplyInTheRestOfTheTransaction() throws SQLException {
    createInvalidRows("items");
    Sql.executeSql(
        connection, "CREATE TABLE amounts (amount int PRIMARY KEY) WITH (reference = true)");
    moveUntilCleanup();
    long sourceKey = findKeyOnShard(sourceIndex);

    Sql.executeSql(
        connection,
        "BEGIN",
        "DELETE FROM items",
        "ALTER TABLE items ADD FOREIGN KEY (amount) REFERENCES amounts");

    Sql.assertSqlState("23503", connection, "INSERT INTO items VALUES (" + sourceKey + ", 1, 1)");
  }

  @Test
  void createsAPartitionDespiteOutdatedRowsInTheDefaultPartition() throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE items (id int, amount int) PARTITION BY LIST (amount) WITH (shard_key = 'id')",
        "CREATE TABLE others PARTITION OF items DEFAULT",
        "INSERT INTO items SELECT n, 0 FROM " + MOVING_KEYS);
    moveUntilCleanup();
    Sql.executeSql(
        connection, "DELETE FROM items", "CREATE TABLE zeros PARTITION OF items FOR VALUES IN (0)");
    assertThat(cluster.queryShards("SELECT FROM m.zeros")).isEmpty();
  }

  @Test
  void evaluatesNoConditionOnOutdatedRows() throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE items (id int, amount int, pattern text) WITH (shard_key = 'id')",
        "CREATE TABLE owners (id int) WITH (shard_key = 'id')",
        "INSERT INTO items SELECT n, 0, '(' FROM " + MOVING_KEYS,
        "INSERT INTO items SELECT n, 1, 'a' FROM generate_series(1, 20) n",
        "INSERT INTO owners SELECT generate_series(1, 20)");
    moveUntilCleanup();
    Sql.executeSql(connection, "DELETE FROM items WHERE amount = 0");
    for (String selection :
        List.of(
            "items WHERE 100 / amount > 1",
            "items WHERE 'a' ~ pattern",
            "items JOIN owners USING (id) WHERE 100 / amount > 1",
            "(items JOIN owners USING (id)) AS joined WHERE amount > 0",
            "owners JOIN items USING (id) WHERE 100 / amount > 1",
            "owners LEFT JOIN items ON items.id = owners.id AND 100 / amount > 1",
            "items RIGHT JOIN owners ON items.id = owners.id WHERE 100 / amount > 1",
            "owners WHERE id IN (SELECT id FROM items WHERE 100 / amount > 1)",
            "owners WHERE NOT EXISTS (SELECT FROM items WHERE id = owners.id AND 100 / amount < 1)",
            "owners LEFT JOIN (SELECT id, sum(100 / amount) FROM items GROUP BY id) s USING (id) WHERE sum > 1")) {
      assertThat(countRows(selection)).as(selection).isEqualTo(20);
    }
    for (String source :
        List.of(
            "items",
            "owners JOIN items ON items.id = owners.id",
            "(items JOIN owners USING (id)) AS joined")) {
      String lock = "SELECT amount FROM " + source + " ORDER BY 100 / amount FOR UPDATE";
      assertThat(Sql.queryRows(connection, lock)).as(lock).hasSize(20);
    }
    for (String write :
        List.of(
            "UPDATE items SET amount = 1 WHERE 100 / amount > 1",
            "DELETE FROM owners USING items WHERE items.id = owners.id AND 100 / amount > 1")) {
      assertThat(Sql.executeUpdate(connection, write)).as(write).isEqualTo(20);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsNoRowWhileItWaitsForACascade(boolean isReleased) throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE kinds (id int PRIMARY KEY) WITH (reference = true)",
        "CREATE TABLE items (id int PRIMARY KEY, kind int REFERENCES kinds ON DELETE CASCADE, note text)",
        "INSERT INTO kinds VALUES (1), (2)",
        "INSERT INTO items VALUES (1, 1), (2, 2)");
    if (isReleased) {
      moveUntilCleanup();
    } else {
      moveUntilImportOf("z.last");
      Polling.waitUntil(
          "the target has the rows",
          () -> Sql.queryLong(target, "SELECT count(*) FROM m.items") == 2);
      Sql.executeSql(connection, "UPDATE items SET note = 'late'");
    }
    Connection copy = isReleased ? source : target;
    try (Connection first = cluster.openConnection()) {
      Sql.executeSql(first, "BEGIN", "DELETE FROM m.kinds WHERE id = 2");
      Sql.executeSql(copy, "ROLLBACK");
      Polling.waitUntil(
          "the move waits for the second row",
          () ->
              Sql.queryLong(
                      copy,
                      "SELECT count(*) FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted")
                  > 0);

      Sql.executeSql(connection, "SET lock_timeout = '10s'", "DELETE FROM kinds WHERE id = 1");
    }
  }

  @Test
  void evaluatesNoConditionOfOneBucketOnOutdatedRows() throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE items (id int, pattern text) WITH (shard_key = 'id')",
        "INSERT INTO items SELECT n, '(' FROM " + MOVING_KEYS);
    // Buckets 2 and 3 stay on the shards 0 and 1.
    long key =
        Sql.queryLong(
            connection,
            "SELECT min(n) FROM generate_series(1, 20000) n WHERE hashint8extended(n, 0) & 1023 = ?",
            2 + sourceIndex);
    moveUntilCleanup();
    Sql.executeSql(connection, "DELETE FROM items");
    Sql.executeSql(connection, "INSERT INTO items VALUES (" + key + ", 'a')");
    String condition = " WHERE 'a' ~ pattern AND id = " + key;

    assertThat(countRows("items" + condition)).isOne();
    assertThat(Sql.executeUpdate(connection, "UPDATE items SET pattern = '.'" + condition)).isOne();
    assertThat(Sql.executeUpdate(connection, "DELETE FROM items" + condition)).isOne();
  }

  @Test
  void cleanupFindsARowThatACascadeMovesToACleanedPartition() throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE kinds (id int PRIMARY KEY) WITH (reference = true)",
        "CREATE TABLE items (id int, kind int REFERENCES kinds ON DELETE SET NULL) PARTITION BY LIST (kind) WITH (shard_key = 'id')",
        "CREATE TABLE p1 PARTITION OF items FOR VALUES IN (NULL)",
        "CREATE TABLE p2 (id int)",
        "CREATE TABLE p3 PARTITION OF items FOR VALUES IN (1)",
        "INSERT INTO kinds VALUES (1)",
        "INSERT INTO items SELECT n, 1 FROM " + MOVING_KEYS);
    moveUntilLockWait(source, "m.p2");
    Sql.executeSql(connection, "DELETE FROM kinds");
    finishMove();
    assertThat(countRows("items")).isEqualTo(countRows(MOVING_KEYS));
  }

  @Test
  void convertsAReferencedColumnOfAnUnshardedTable() throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE parents (id bigint PRIMARY KEY)",
        "CREATE TABLE children (parent bigint REFERENCES parents ON DELETE CASCADE)",
        "INSERT INTO parents VALUES (1), (10000000000)",
        "INSERT INTO children VALUES (1), (10000000000)");
    moveUntilCleanup();

    Sql.executeSql(
        connection, "DELETE FROM parents WHERE id > 1", "ALTER TABLE parents ALTER id TYPE int");

    assertThat(Sql.queryRows(connection, "SELECT parent FROM children"))
        .containsExactly(List.of("1"));
  }

  @Test
  void indexBuildThatCannotSkipOutdatedRowsIsRetryable() throws SQLException {
    String[] statements = {
      "CREATE UNIQUE INDEX CONCURRENTLY ON items (id, amount)",
      "CREATE INDEX ON items ((code::int))"
    };
    createInvalidRows("items");
    moveUntilCleanup();
    correctRows("items");

    for (String sql : statements) {
      Sql.assertSqlState("40001", connection, sql);
    }
    finishMove();

    Sql.executeSql(connection, statements);
    Sql.assertSqlState("23505", connection, "CREATE UNIQUE INDEX CONCURRENTLY ON items (id)");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tableKeepsItsRowsAfterTakingTheNameOfAnother(boolean isReleased) throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE items (id int, owner int) WITH (shard_key = 'id')",
        "CREATE TABLE resharded (id int, owner int) WITH (shard_key = 'owner')",
        "INSERT INTO items SELECT n, n + 2 FROM " + MOVING_KEYS,
        "INSERT INTO resharded SELECT n, n + 1 FROM " + MOVING_KEYS);
    if (isReleased) {
      moveUntilCleanup();
    } else {
      moveUntilImportOf("a.first");
    }

    Sql.executeSql(connection, "DROP TABLE items; ALTER TABLE resharded RENAME TO items");
    finishMove();

    assertThat(countRows("items")).isEqualTo(countRows(MOVING_KEYS));
  }

  @Test
  void dropsThePrimaryKeyInAChangeThatChecksRows() throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE items (id int PRIMARY KEY) WITH (shard_key = 'id')",
        "INSERT INTO items SELECT n FROM " + MOVING_KEYS);
    moveUntilCleanup();

    Sql.executeSql(
        connection,
        "DELETE FROM items",
        "ALTER TABLE items DROP CONSTRAINT items_pkey, ADD serial bigint GENERATED ALWAYS AS IDENTITY");

    assertThat(cluster.queryShards("SELECT serial FROM m.items")).isEmpty();
  }

  /**
   * Renaming a schema locks no table, so the import continues while the target has only prepared
   * the change. A transaction on the source alone produces the change stream of that interval.
   */
  @Test
  void appliesNoChangeAfterACatalogThatTheTargetLacks() throws SQLException {
    long targetKey = findKeyOnShard(1 - sourceIndex);
    Sql.executeSql(
        connection,
        "CREATE TABLE items (id int, owner int) WITH (shard_key = 'id')",
        "CREATE SCHEMA n",
        "CREATE TABLE n.items (id int, owner int PRIMARY KEY) WITH (shard_key = 'owner')",
        "INSERT INTO items SELECT " + targetKey + ", n FROM " + MOVING_KEYS,
        "INSERT INTO n.items SELECT n, n FROM " + MOVING_KEYS);
    moveUntilImportOf("z.last");

    String swapSql =
        """
        ALTER SCHEMA m RENAME TO swapped; ALTER SCHEMA n RENAME TO m; ALTER SCHEMA swapped RENAME TO n;
        UPDATE kiloshard.catalog SET version = version
        """;
    Sql.executeSql(source, "BEGIN", swapSql, "UPDATE m.items SET id = id", swapSql, "COMMIT");
    finishMove();

    assertThat(countRows("items WHERE id = " + targetKey)).isEqualTo(countRows(MOVING_KEYS));
    Sql.executeSql(connection, "DROP SCHEMA n CASCADE");
  }

  @Test
  void rejectsASnapshotWithANewerCatalog() throws SQLException {
    String setVersionSql =
        "UPDATE kiloshard.catalog SET document = jsonb_set(document::jsonb, '{version}', to_jsonb(version + %d))";
    Sql.executeSql(source, setVersionSql.formatted(1));
    try {
      startMove();

      Polling.waitUntil(
          "the attempt fails",
          () -> cluster.getStatus().toString().contains("the schema changed during the move"));
    } finally {
      Sql.executeSql(source, setVersionSql.formatted(0));
    }
  }

  /** Returns a key of a bucket that never leaves the shard with {@code shardIndex}. */
  private long findKeyOnShard(int shardIndex) throws SQLException {
    return Sql.queryLong(
        connection,
        "SELECT min(n) FROM generate_series(1, 20000) n WHERE hashint8extended(n, 0) & 1023 = "
            + (2 + shardIndex));
  }

  private void createInvalidRows(String table) throws SQLException {
    Sql.executeSql(
        connection,
        """
        CREATE DOMAIN %1$s_note AS text;
        CREATE TABLE %1$s (id int, line int, amount int, code text, note %1$s_note) WITH (shard_key = 'id')
        """
            .formatted(table),
        "INSERT INTO %s SELECT n, generate_series(1, 2), -1, 'none' FROM %s"
            .formatted(table, MOVING_KEYS));
  }

  private void correctRows(String table) throws SQLException {
    Sql.executeSql(connection, "UPDATE " + table + " SET amount = line, code = line, note = line");
  }

  private static void assertNoAttemptFailed(int logOffset) throws IOException {
    assertThat(cluster.readLog("agent-0").substring(logOffset)).doesNotContain("The move from");
  }

  private long countRows(String fromClause) throws SQLException {
    return Sql.queryLong(connection, "SELECT count(*) FROM " + fromClause);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resolvesNoConflictOfAnUnknownKeyAgainstACopy(boolean isReleased) throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, visits int DEFAULT 0) WITH (shard_key = 'id')",
        "CREATE FUNCTION lower_email() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.email = lower(NEW.email); RETURN NEW; END'",
        "CREATE TRIGGER lower_email BEFORE INSERT ON users FOR EACH ROW EXECUTE FUNCTION lower_email()",
        "INSERT INTO users SELECT min(n), 'kept' FROM " + MOVING_KEYS,
        "INSERT INTO users SELECT max(n), 'deleted' FROM " + MOVING_KEYS);
    Set<Integer> buckets =
        cluster
            .getStatus()
            .get("shards")
            .get(isReleased ? sourceIndex : 1 - sourceIndex)
            .get("buckets")
            .valueStream()
            .map(bucket -> bucket.asInt())
            .filter(bucket -> bucket != Buckets.HOME_BUCKET)
            .collect(Collectors.toSet());
    int idBesideCopy =
        IntStream.iterate(1, id -> id + 1)
            .filter(id -> buckets.contains(Buckets.hashInteger(id)))
            .findFirst()
            .orElseThrow();
    if (isReleased) {
      moveUntilCleanup();
    } else {
      moveUntilImportOf("z.last");
    }
    Sql.executeSql(connection, "DELETE FROM users WHERE email = 'deleted'");
    String insert =
        "INSERT INTO users VALUES (" + idBesideCopy + ", '%s') ON CONFLICT (email) DO %s";
    String update = "UPDATE SET visits = users.visits + 1";

    Sql.assertSqlState("40001", connection, insert.formatted("KEPT", update));
    Sql.assertSqlState("40001", connection, insert.formatted("DELETED", "NOTHING"));
    // An inserted row and a conflict within the proposed bucket involve no copy.
    assertThat(Sql.executeUpdate(connection, insert.formatted("NEW", update))).isOne();
    assertThat(Sql.executeUpdate(connection, insert.formatted("NEW", update))).isOne();
    finishMove();

    assertThat(Sql.executeUpdate(connection, insert.formatted("NEW", "NOTHING"))).isZero();
    assertThat(Sql.queryRows(connection, "SELECT email, visits FROM users ORDER BY email"))
        .containsExactly(List.of("kept", "0"), List.of("new", "1"));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/upsert-updates-outdated-copy.md",
      withExceptions = AssertionError.class)
  void skipsAConflictOfAnUnknownKeyWithAnOwnedRowBesideACopy() throws SQLException {
    String insert =
        "INSERT INTO users VALUES (%d, 'OWNED') ON CONFLICT (email) DO NOTHING"
            .formatted(findKeyOnShard(1 - sourceIndex));
    Sql.executeSql(
        connection,
        "CREATE TABLE users (id int, email text UNIQUE) WITH (shard_key = 'id')",
        "CREATE FUNCTION lower_email() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.email = lower(NEW.email); RETURN NEW; END'",
        "CREATE TRIGGER lower_email BEFORE INSERT ON users FOR EACH ROW EXECUTE FUNCTION lower_email()",
        insert);
    moveUntilImportOf("z.last");

    assertThat(Sql.tryExecuteSql(connection, insert)).isEqualTo("success");
  }

  @Test
  void conflictOnAKnownKeyIsSkippedBesideAnUnknownKeyAndACopy() throws SQLException {
    String definition =
        "(id bigint %s PRIMARY KEY, email text UNIQUE, token uuid DEFAULT gen_random_uuid() UNIQUE) WITH (shard_key = 'id')";
    Sql.executeSql(
        connection,
        "CREATE TABLE members " + definition.formatted(""),
        "CREATE TABLE guests " + definition.formatted("GENERATED ALWAYS AS IDENTITY"));
    moveUntilImportOf("z.last");

    for (String insert : List.of("members VALUES (1, 'a')", "guests (email) VALUES ('a')")) {
      String sql = "INSERT INTO " + insert + " ON CONFLICT DO NOTHING";
      assertThat(Sql.executeUpdate(connection, sql)).isOne();
      assertThat(Sql.executeUpdate(connection, sql)).isZero();
    }
    // With a generated shard key, a conflict on the unknown key repeats the statement.
    Sql.executeSql(
        connection,
        "CREATE TABLE visitors (id bigserial PRIMARY KEY, code int UNIQUE) WITH (shard_key = 'id')",
        "CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.code = abs(NEW.code); IF NEW.code = 0 THEN RETURN NULL; END IF; RETURN NEW; END'",
        "CREATE TRIGGER skip_row BEFORE INSERT ON visitors FOR EACH ROW EXECUTE FUNCTION skip_row()");
    finishMove();
    Sql.executeSql(connection, "BEGIN");
    assertThat(
            Sql.executeUpdate(
                connection, "INSERT INTO visitors (code) VALUES (0), (-1) ON CONFLICT DO NOTHING"))
        .isOne();
    Sql.executeSql(connection, "COMMIT");
    assertThat(countRows("visitors")).isOne();
  }

  /** Each statement gets a generated shard key, so some run on the shard with the copy. */
  @ParameterizedTest
  @ValueSource(strings = {"NOTHING", "UPDATE SET email = excluded.email"})
  void generatedShardKeyResolvesNoConflictAgainstACopy(String action) throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE users (id bigserial PRIMARY KEY, email text UNIQUE) WITH (shard_key = 'id')",
        "CREATE FUNCTION lower_email() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.email = lower(NEW.email); RETURN NEW; END'",
        "CREATE TRIGGER lower_email BEFORE INSERT ON users FOR EACH ROW EXECUTE FUNCTION lower_email()",
        "INSERT INTO users SELECT min(n), 'deleted' FROM generate_series(1, 20000) n WHERE kiloshard.get_bucket(n::bigint) = 0");
    moveUntilImportOf("z.last");

    var outcomes = new HashSet<String>();
    for (int index = 0; index < 40; index++) {
      Sql.executeSql(connection, "DELETE FROM users");
      try {
        String sql =
            "INSERT INTO users (email) VALUES ('DELETED') ON CONFLICT (email) DO " + action;
        Sql.executeSql(connection, sql);
        outcomes.add("rows: " + countRows("users"));
      } catch (SQLException e) {
        outcomes.add(e.getSQLState());
      }
    }

    assertThat(outcomes).contains("40001").isSubsetOf("40001", "rows: 1");
  }

  @Test
  void upsertActsOnNoCopyThatWasStoredBesideTheHolderOfItsKey() throws SQLException {
    long targetKey = findKeyOnShard(1 - sourceIndex);
    Sql.executeSql(
        connection,
        "CREATE TABLE users (id int, email text UNIQUE, version int) WITH (shard_key = 'id')",
        "INSERT INTO users SELECT min(n), 'reused', 100 FROM " + MOVING_KEYS,
        "INSERT INTO users SELECT " + targetKey + " FROM generate_series(1, 10)",
        "DELETE FROM users WHERE email IS NULL");
    String insert = "INSERT INTO users AS t VALUES (" + targetKey + ", 'reused', 2)";
    List<String> outcomes = new ArrayList<>();
    try (Connection last = cluster.openShardConnection("shard-" + (1 - sourceIndex))) {
      Polling.waitUntil(
          "no retained snapshot keeps VACUUM from freeing the deleted rows",
          () ->
              Sql.queryLong(
                      last,
                      "SELECT count(backend_xmin) FROM pg_stat_activity WHERE pid <> pg_backend_pid()")
                  == 0);
      moveUntilImportOf("a.first");
      // The copy gets a freed tuple ID, so that the index finds it before the holder.
      Sql.executeSql(
          connection, "DELETE FROM users", insert, "UPDATE users SET version = 1", "VACUUM users");
      Sql.executeSql(last, "BEGIN", "LOCK z.last IN SHARE MODE");
      Sql.executeSql(target, "ROLLBACK");
      Polling.waitUntil(
          "the target has the copy",
          () -> Sql.queryLong(target, "SELECT count(*) FROM m.users") == 2);

      for (String action :
          List.of("version = 2 WHERE t.version < 2", "email = NULL", "version = t.version + 1")) {
        outcomes.add(
            Sql.tryExecuteSql(connection, insert + " ON CONFLICT (email) DO UPDATE SET " + action));
      }
    }
    finishMove();

    assertThat(outcomes).containsExactly("40001", "40001", "40001");
    assertThat(Sql.queryRows(connection, "SELECT email, version FROM users"))
        .containsExactly(List.of("reused", "1"));
  }

  private void moveUntilImportOf(String table) throws SQLException {
    moveUntilLockWait(target, table);
    Polling.waitUntil(
        "the other batches have committed",
        () ->
            cluster
                .queryShards(
                    "SELECT FROM pg_stat_activity WHERE application_name LIKE '% import %' AND state <> 'idle' AND wait_event_type IS DISTINCT FROM 'Lock'")
                .isEmpty());
  }

  private void moveUntilCleanup() throws SQLException {
    moveUntilLockWait(source, "a.first");
  }

  private void moveUntilLockWait(Connection shard, String table) throws SQLException {
    Sql.executeSql(shard, "BEGIN", "LOCK " + table + " IN SHARE MODE");
    startMove();
    Polling.waitUntil(
        "the move waits for " + table,
        () ->
            Sql.queryLong(
                    shard,
                    "SELECT count(*) FROM pg_locks WHERE relation = ?::regclass AND NOT granted",
                    table)
                > 0);
  }

  private void startMove() {
    String targetName = "shard-" + (1 - sourceIndex);
    move =
        CompletableFuture.runAsync(
            () -> cluster.runCommand("bucket", "move", "0", "--to", targetName));
  }

  private void finishMove() throws SQLException {
    Sql.executeSql(source, "ROLLBACK");
    Sql.executeSql(target, "ROLLBACK");
    move.join();
    cluster.waitUntilMovedRowsAreDeleted();
  }
}

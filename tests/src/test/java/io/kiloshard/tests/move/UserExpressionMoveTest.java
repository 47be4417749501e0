package io.kiloshard.tests.move;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.jdbc.PgResultSet;
import org.postgresql.util.PGobject;

/**
 * Moves of bucket 0 finish at the first attempt, with the same rows, whatever the schema evaluates.
 */
class UserExpressionMoveTest {
  private static TestCluster cluster;
  private static int sourceIndex;

  private Connection connection;
  private int logOffset;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().withShards(2).withAgents(1).withProxies(1).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createSchema() throws Exception {
    cluster.waitUntilMovedRowsAreDeleted();
    logOffset = cluster.readLog("agent-0").length();
    connection = cluster.openConnection();
    Sql.executeSql(connection, "CREATE SCHEMA m", "SET search_path = m");
  }

  @AfterEach
  void dropSchema() throws SQLException {
    try (var _ = connection) {
      Sql.executeSql(connection, "DROP SCHEMA m CASCADE");
    }
  }

  @Test
  void runsNoUserFunctionAsSuperuser() throws Exception {
    String check =
        """
        IF (SELECT usesuper FROM pg_catalog.pg_user WHERE usename = session_user) THEN
          RAISE LOG 'a user function ran as the superuser';
        END IF;
        """;
    Sql.executeSql(
        connection,
        "CREATE FUNCTION get_zero() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 0; END'",
        "CREATE TABLE items (id int PRIMARY KEY CHECK (id > get_zero()))",
        "CREATE INDEX ON items ((id + get_zero()))",
        "INSERT INTO items VALUES (1)");
    // A proxy accepts no function that reads the session's user.
    List<String> types = List.of("text", "int", "int8", "uuid", "xid8");
    executeOnShards(
        "CREATE OR REPLACE FUNCTION m.get_zero() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN %s RETURN 0; END $$"
            .formatted(check));
    for (String type : types) {
      executeOnShards(
          "CREATE FUNCTION public.unnest(%1$s[]) RETURNS SETOF %1$s LANGUAGE plpgsql AS $$ BEGIN %2$s RETURN QUERY SELECT pg_catalog.unnest($1); END $$"
              .formatted(type, check));
    }
    try {
      cluster.killNode("agent-0");
      cluster.waitUntilReady();
      finishMove(startMove());
    } finally {
      for (String type : types) {
        executeOnShards("DROP FUNCTION public.unnest(" + type + "[])");
      }
    }
    assertThat(cluster.readLog("shard-0") + cluster.readLog("shard-1"))
        .doesNotContain("LOG:  a user function ran");
  }

  @Test
  void copiesRowsWhoseExpressionsFailOrDifferOnTheTarget() throws Exception {
    Sql.executeSql(
        connection,
        """
        CREATE TABLE ratios (total int, quantity int);
        INSERT INTO ratios VALUES (1, 0);
        ALTER TABLE ratios ADD CHECK (total / quantity > 0) NOT VALID;
        CREATE FUNCTION fold(value text) RETURNS text LANGUAGE sql IMMUTABLE RETURN lower(value);
        CREATE FUNCTION get_key(value text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN fold(value); END';
        CREATE TABLE names (name text);
        CREATE INDEX ON names (get_key(name));
        INSERT INTO names VALUES ('A');
        CREATE FUNCTION add_tax(net int) RETURNS int LANGUAGE sql IMMUTABLE RETURN net + 19;
        CREATE TABLE prices (id int PRIMARY KEY, note text, gross int GENERATED ALWAYS AS (add_tax(id)) STORED);
        INSERT INTO prices VALUES (100);
        CREATE OR REPLACE FUNCTION add_tax(net int) RETURNS int LANGUAGE sql IMMUTABLE RETURN net + 21;
        CREATE TABLE weights (weight float8 PRIMARY KEY, label text GENERATED ALWAYS AS (weight::text) STORED);
        SET extra_float_digits = 0;
        INSERT INTO weights VALUES (0.1::float8 + 0.2);
        CREATE TABLE audit (id int);
        INSERT INTO audit VALUES (1);
        REVOKE INSERT, DELETE ON audit FROM kiloshard, kiloshard_application
        """);
    moveBesideWrites(
        "UPDATE prices SET note = 'late'", "INSERT INTO weights VALUES (1.1::float8 + 2.2)");

    assertThat(
            Sql.queryRows(
                connection,
                "SELECT note, gross, total, name, audit.id FROM prices, ratios, names, audit"))
        .containsExactly(List.of("late", "119", "1", "A", "1"));
    assertThat(
            Sql.queryString(
                connection, "SELECT string_agg(label, ' ' ORDER BY weight) FROM weights"))
        .isEqualTo("0.3 3.3");
    assertThat(Sql.queryLong(connection, "INSERT INTO prices VALUES (200) RETURNING gross"))
        .isEqualTo(221);
  }

  @Test
  void indexesRowsWithTheFunctionsOfTheirOwnSchema() throws Exception {
    Sql.executeSql(
        connection,
        """
        CREATE FUNCTION public.fold(value text) RETURNS text LANGUAGE sql IMMUTABLE RETURN upper(value);
        CREATE FUNCTION fold(value text) RETURNS text LANGUAGE sql IMMUTABLE RETURN lower(value);
        CREATE FUNCTION get_key(value text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN fold(value); END';
        CREATE TABLE names (id int PRIMARY KEY, name text);
        CREATE INDEX ON names (get_key(name));
        INSERT INTO names VALUES (1, 'Aa'), (2, 'Bb')
        """);
    try {
      moveBesideWrites(
          "INSERT INTO names VALUES (3, 'Cc')", "UPDATE names SET name = 'Dd' WHERE id = 2");

      Sql.executeSql(connection, "SET enable_seqscan = off");
      assertThat(
              Sql.queryLong(
                  connection,
                  "SELECT count(*) FROM names WHERE get_key(name) IN ('aa', 'cc', 'dd')"))
          .isEqualTo(3);
    } finally {
      Sql.executeSql(connection, "DROP FUNCTION public.fold");
    }
  }

  @Test
  void waitsUntilAnIndexFunctionHasOneMeaning() throws Exception {
    Sql.executeSql(
        connection,
        """
        CREATE FUNCTION public.fold(value text) RETURNS text LANGUAGE sql IMMUTABLE RETURN upper(value);
        CREATE FUNCTION fold(value text) RETURNS text LANGUAGE sql IMMUTABLE RETURN lower(value);
        CREATE FUNCTION get_key(value text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN fold(value); END';
        CREATE TABLE public.names (name text);
        CREATE INDEX ON public.names (get_key(name));
        INSERT INTO public.names VALUES ('Aa')
        """);
    try {
      CompletableFuture<?> move = startMove();
      Polling.waitUntil(
          "the move ends or names the function",
          () ->
              move.isDone()
                  || readNewLog().contains("ALTER FUNCTION m.get_key(text) SET search_path"));
      assertThat(move).isNotDone();
      Sql.executeSql(connection, "ALTER FUNCTION get_key SET search_path = m");
      move.join();

      Sql.executeSql(connection, "SET enable_seqscan = off");
      assertThat(
              Sql.queryLong(
                  connection, "SELECT count(*) FROM public.names WHERE get_key(name) = 'aa'"))
          .isOne();
    } finally {
      Sql.executeSql(connection, "DROP TABLE public.names", "DROP FUNCTION public.fold");
    }
  }

  @Test
  void followsACascadeIntoATableWithAGlobalIndex() throws Exception {
    Sql.executeSql(
        connection,
        "CREATE TABLE kinds (id int PRIMARY KEY) WITH (reference = true)",
        "CREATE TABLE items (id int PRIMARY KEY, seller int NOT NULL, kind int REFERENCES kinds ON DELETE CASCADE) WITH (shard_key = 'id')",
        "CREATE INDEX ON items (seller, id) WITH (global = true)",
        "CREATE TABLE written_last (id int)",
        "INSERT INTO kinds VALUES (0), (1)",
        "INSERT INTO items SELECT n, 7, n % 2 FROM generate_series(1, 20000) n WHERE hashint8extended(n, 0) & 1023 = 0",
        "INSERT INTO written_last VALUES (1)");
    String page = "SELECT id FROM items WHERE seller = 7 ORDER BY id LIMIT 100";
    List<List<String>> expectedRows =
        Sql.queryRows(connection, "SELECT id FROM items WHERE kind = 0 ORDER BY id");
    CompletableFuture<?> move;
    try (Connection target = cluster.openShardConnection("shard-" + (1 - sourceIndex))) {
      Sql.executeSql(target, "BEGIN", "LOCK m.written_last IN SHARE MODE");
      move = startMove();
      Polling.waitUntil(
          "the target has the rows",
          () -> Sql.queryLong(target, "SELECT count(*) FROM m.items") > 0);
      Sql.executeSql(connection, "DELETE FROM kinds WHERE id = 1");
    }
    finishMove(move);

    assertThat(Sql.queryRows(connection, page)).isEqualTo(expectedRows);
  }

  @Test
  void movesTablesThatAreHashPartitionedByAnEnum() throws Exception {
    createTypeWithDifferentOids();
    Sql.executeSql(
        connection,
        "CREATE TYPE region AS ENUM ('a', 'b', 'c', 'd', 'e', 'f', 'g', 'h', 'i', 'j')");
    var writes = new ArrayList<String>();
    for (String table : List.of("keyed", "keyless")) {
      Sql.executeSql(
          connection,
          """
          CREATE TABLE %1$s (id int, region region, total int%2$s) PARTITION BY HASH (region);
          CREATE TABLE %1$s_0 PARTITION OF %1$s FOR VALUES WITH (modulus 2, remainder 0);
          CREATE TABLE %1$s_1 PARTITION OF %1$s FOR VALUES WITH (modulus 2, remainder 1);
          INSERT INTO %1$s SELECT n, r, 1 FROM generate_series(1, 3) n, unnest(enum_range(NULL::region)) r
          """
              .formatted(table, table.equals("keyed") ? ", PRIMARY KEY (id, region)" : ""));
      writes.add(
          """
          DELETE FROM %1$s WHERE id = 1; UPDATE %1$s SET total = 5 WHERE id = 2;
          INSERT INTO %1$s SELECT 4, region, 7 FROM %1$s WHERE id = 3
          """
              .formatted(table));
    }
    moveBesideWrites(writes.toArray(String[]::new));

    for (String table : List.of("keyed", "keyless")) {
      for (char region = 'a'; region <= 'j'; region++) {
        assertThat(
                Sql.queryLong(
                    connection,
                    "SELECT sum(total) FROM %s WHERE region = '%s'".formatted(table, region)))
            .isEqualTo(13);
      }
    }
  }

  @Test
  void followsUpdatesOfAnIdentityColumn() throws Exception {
    Sql.executeSql(
        connection,
        "CREATE TABLE documents (id int PRIMARY KEY, version int GENERATED ALWAYS AS IDENTITY, body text)",
        "ALTER TABLE documents ALTER body SET STORAGE EXTERNAL",
        "INSERT INTO documents (id, body) VALUES (1, repeat('x', 10000))",
        "CREATE TABLE keys (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY)",
        "INSERT INTO keys DEFAULT VALUES");
    moveBesideWrites("UPDATE documents SET version = DEFAULT", "UPDATE keys SET id = DEFAULT");

    assertThat(
            Sql.queryRows(connection, "SELECT version, length(body), keys.id FROM documents, keys"))
        .containsExactly(List.of("2", "10000", "2"));
  }

  @Test
  void followsATruncateOfRowsFromTheSameTransaction() throws Exception {
    Sql.executeSql(connection, "CREATE TABLE staging (id int PRIMARY KEY, chunk int)");
    moveBesideWrites(
        """
        BEGIN;
        TRUNCATE staging; INSERT INTO staging VALUES (1, 1), (2, 1); TRUNCATE staging; INSERT INTO staging VALUES (2, 2);
        CREATE TABLE created (id int); INSERT INTO created VALUES (1); TRUNCATE created;
        COMMIT
        """);

    assertThat(Sql.queryRows(connection, "SELECT * FROM staging"))
        .containsExactly(List.of("2", "2"));
    assertThat(Sql.queryRows(connection, "SELECT * FROM created")).isEmpty();
  }

  @Test
  void comparesATableThatForeignKeyActionsKeepChanging() throws Exception {
    Sql.executeSql(
        connection,
        "CREATE TABLE kinds (id int PRIMARY KEY) WITH (reference = true)",
        "CREATE TABLE items (id int PRIMARY KEY, kind int REFERENCES kinds ON DELETE CASCADE, amount int)",
        "CREATE TABLE written_last (id int)",
        "INSERT INTO items SELECT n, NULL, 1 FROM generate_series(1, 300000) n",
        "INSERT INTO written_last VALUES (1)");
    try (Connection target = cluster.openShardConnection("shard-" + (1 - sourceIndex))) {
      Sql.executeSql(target, "BEGIN", "LOCK m.written_last IN SHARE MODE");
      CompletableFuture<?> move = startMove();
      Polling.waitUntil(
          "the target's copy is damaged",
          () -> Sql.executeUpdate(target, "UPDATE m.items SET amount = 2 WHERE id = 1") == 1);
      Sql.executeSql(target, "COMMIT");
      while (!move.isDone()) {
        // The target's outdated copy can cause 40001.
        assertThat(
                Sql.tryExecuteSql(
                    connection,
                    "INSERT INTO kinds VALUES (1); INSERT INTO items VALUES (0, 1, 1); DELETE FROM kinds"))
            .isIn("success", "40001");
      }
      move.join();
    }
    assertThat(Sql.queryLong(connection, "SELECT sum(amount) FROM items")).isEqualTo(300_000);
  }

  @Test
  void movesInBothDirectionsBesideConcurrentForeignKeyActions() throws Exception {
    Sql.executeSql(
        connection,
        "CREATE TABLE kinds (id int PRIMARY KEY) WITH (reference = true)",
        "CREATE TABLE items (id serial PRIMARY KEY, kind int REFERENCES kinds ON DELETE CASCADE)",
        "CREATE INDEX ON items (kind)",
        "INSERT INTO items (kind) SELECT NULL FROM generate_series(1, 100000)");
    var isMoved = new AtomicBoolean();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int kind = 0; kind < 8; kind++) {
        List<String> statements =
            List.of(
                "INSERT INTO m.kinds VALUES (" + kind + ")",
                "INSERT INTO m.items (kind) VALUES (" + kind + ")",
                "BEGIN",
                "DELETE FROM m.kinds WHERE id = " + kind,
                "COMMIT");
        Connection writer = cluster.openConnection();
        executor.submit(
            () -> {
              try (writer) {
                while (!isMoved.get()) {
                  statements.forEach(sql -> Sql.tryExecuteSql(writer, sql));
                }
              }
              return true;
            });
      }
      try {
        for (int moveCount = 0; moveCount < 2; moveCount++) {
          CompletableFuture<?> move = startMove();
          Polling.waitUntil("the move ends", move::isDone);
          move.join();
        }
      } finally {
        isMoved.set(true);
      }
    }
    assertThat(readNewLog()).doesNotContain("leave no pause");
    assertThat(Sql.queryLong(connection, "SELECT count(*) FROM items WHERE kind IS NULL"))
        .isEqualTo(100_000);
  }

  @Test
  void movesToAShardWhereASessionWaitsForAnAdvisoryLock() throws Exception {
    try (Connection waiter = cluster.openConnection()) {
      Sql.executeSql(connection, "SELECT pg_advisory_lock(1)");
      var wait =
          CompletableFuture.supplyAsync(
              () -> Sql.tryExecuteSql(waiter, "SELECT pg_advisory_lock(1)"),
              Thread::startVirtualThread);
      try {
        Polling.waitUntil("the second session waits", cluster::hasLockWaiter);
        // Buckets 2 and 3 start on the shards 0 and 1.
        finishMove(
            CompletableFuture.runAsync(
                () ->
                    cluster.runCommand(
                        "bucket",
                        "move",
                        Integer.toString(3 - sourceIndex),
                        "--to",
                        "shard-" + sourceIndex)));
      } finally {
        Sql.executeSql(connection, "SELECT pg_advisory_unlock(1)");
      }
      assertThat(wait.join()).isEqualTo("success");
    }
  }

  @Test
  void movesARowThatTransactionsAndAutocommitStatementsQueueFor() throws Exception {
    Sql.executeSql(
        connection,
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
        "INSERT INTO accounts VALUES (1, 0)");
    var updateCount = new AtomicLong();
    var isMoved = new AtomicBoolean();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var updaters = new ArrayList<Future<Boolean>>();
      for (int index = 0; index < 16; index++) {
        boolean isAutocommit = index % 2 == 0;
        updaters.add(
            executor.submit(
                () -> {
                  try (Connection updater = cluster.openConnection()) {
                    while (!isMoved.get()) {
                      updater.setAutoCommit(isAutocommit);
                      Sql.executeUpdate(
                          updater, "UPDATE m.accounts SET balance = balance + 1 WHERE id = ?", 1);
                      updater.setAutoCommit(true);
                      updateCount.incrementAndGet();
                    }
                  }
                  return true;
                }));
      }
      try {
        Polling.waitUntil("the row is contended", () -> updateCount.get() > 500);
        startMove().join();
      } finally {
        isMoved.set(true);
      }
      for (Future<Boolean> updater : updaters) {
        updater.get();
      }
    }
    assertThat(Sql.queryLong(connection, "SELECT balance FROM accounts"))
        .isEqualTo(updateCount.get());
  }

  @Test
  void cancellationEndsTheWaitForASlot() throws Exception {
    String senderQuery = "SELECT FROM pg_replication_slots";
    Sql.executeSql(
        connection, "CREATE TABLE items (id int)", "BEGIN", "INSERT INTO items VALUES (1)");
    try {
      var move =
          CompletableFuture.supplyAsync(
              () ->
                  cluster.tryCommand("bucket", "move", "0", "--to", "shard-" + (1 - sourceIndex)));
      Polling.waitUntil(
          "the attempt has a slot", () -> !cluster.queryShards(senderQuery).isEmpty());
      cluster.runCommand("moves", "cancel");
      assertThat(move.join().exitCode()).isNotZero();
      Polling.waitUntil("the slot is dropped", () -> cluster.queryShards(senderQuery).isEmpty());
      Sql.executeSql(connection, "INSERT INTO items VALUES (2)");
    } finally {
      Sql.executeSql(connection, "ROLLBACK");
    }
  }

  @Test
  void connectionsUseTheTypeOidsOfOneHomeShard() throws Exception {
    createTypeWithDifferentOids();
    String query = "SELECT NULL::m.mood";
    var binary = new Properties();
    binary.setProperty("prepareThreshold", "-1");
    binary.setProperty(
        "binaryTransferEnable",
        Sql.queryString(connection, "SELECT oid FROM pg_type WHERE typname = 'mood'"));
    try (Connection earlier = cluster.openConnection(0, binary);
        var earlierStatement = earlier.prepareStatement(query)) {
      earlierStatement.execute();
      finishMove(startMove());

      try (Connection later = cluster.openConnection();
          var statement = later.prepareStatement(query)) {
        assertThat(statement.getMetaData().getColumnTypeName(1)).contains("mood");
      }
      earlierStatement.execute();
      assertThat(earlierStatement.getMetaData().getColumnTypeName(1)).contains("mood");
    }
  }

  @Test
  void openConnectionKeepsItsTypeOids() throws Exception {
    createTypeWithDifferentOids();
    Sql.executeSql(
        connection,
        "CREATE TABLE people (id serial, mood mood)",
        "INSERT INTO people (mood) VALUES ('good')");
    String query = "SELECT oid FROM pg_type WHERE typname = 'mood'";
    String typeOid = Sql.queryString(connection, query);
    var parameter = new PGobject();
    parameter.setType("mood");
    parameter.setValue("good");
    assertThat(Sql.queryString(connection, "SELECT ?::text", parameter)).isEqualTo("good");
    finishMove(startMove());

    assertThat(Sql.queryString(connection, query)).isEqualTo(typeOid);
    assertThat(
            Sql.queryString(
                connection, "SELECT enumlabel FROM pg_enum WHERE enumtypid = " + typeOid))
        .isEqualTo("good");
    assertThat(Sql.queryString(connection, "SELECT ?::text || '!'", parameter)).isEqualTo("good!");
    try (var statement = connection.createStatement()) {
      var columns = (PgResultSet) statement.executeQuery("SELECT mood FROM people");
      assertThat(columns.getColumnOID(1)).asString().isEqualTo(typeOid);
    }
    // asyncpg looks up types with a recursive query.
    for (String lookup :
        List.of(
            "WITH RECURSIVE t (oid) AS (SELECT '_mood'::regtype::oid UNION SELECT typelem FROM pg_type JOIN t USING (oid)) SELECT min(oid) FILTER (WHERE oid = 'mood'::regtype) FROM t",
            "SELECT t.oid FROM pg_type t, pg_sequences WHERE typname = 'mood' AND sequencename = 'people_id_seq'")) {
      assertThat(Sql.queryString(connection, lookup)).isEqualTo(typeOid);
    }
    // A sequence's value is on the new home shard only.
    Sql.executeSql(connection, "SELECT setval('people_id_seq', 50)");
    for (String source : List.of("people_id_seq", "pg_sequences WHERE schemaname = 'm'")) {
      assertThat(Sql.queryRows(connection, "SELECT * FROM " + source).getFirst()).contains("50");
    }
    assertThat(
            Sql.queryLong(connection, "SELECT last_value FROM pg_sequences WHERE schemaname = 'm'"))
        .isEqualTo(50);
    Sql.executeSql(
        connection,
        "SELECT tableoid FROM people",
        "INSERT INTO people DEFAULT VALUES RETURNING tableoid");
    assertThatThrownBy(
            () ->
                Sql.executeSql(
                    connection, "SELECT typname FROM pg_type, people WHERE oid = " + typeOid))
        .hasMessageContaining("has changed the OIDs");
    connection.close();
    connection = cluster.openConnection();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/stale-type-oids-after-home-move.md",
      withExceptions = AssertionError.class)
  void newConnectionGetsTheEarlierTypeOids() throws Exception {
    createTypeWithDifferentOids();
    String query = "SELECT 'm.mood'::regtype::oid";
    String typeOid = Sql.queryString(connection, query);
    finishMove(startMove());
    // The proxy follows the redirect.
    Sql.executeSql(connection, "CREATE TABLE items (id int)", "SELECT FROM items");

    try (Connection later = cluster.openConnection()) {
      assertThat(Sql.queryString(later, query)).isEqualTo(typeOid);
    }
  }

  @Test
  void referenceActionOnTheTargetBringsNoDeletedRowBack() throws Exception {
    String columns =
        "(id int, category int REFERENCES categories ON DELETE SET NULL, edits int DEFAULT 0)";
    Sql.executeSql(
        connection,
        "CREATE TABLE categories (id int PRIMARY KEY) WITH (reference = true)",
        "INSERT INTO categories VALUES (1)",
        "CREATE FUNCTION count_edit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.edits = OLD.edits + 1; RETURN NEW; END'");
    Map<String, String> partitionKeys = Map.of("by_category", "category", "by_edits", "edits");
    List<String> tables = List.of("plain", "by_category", "by_edits");
    for (String table : tables) {
      String key = partitionKeys.get(table);
      Sql.executeSql(
          connection,
          key == null
              ? "CREATE TABLE " + table + columns
              : """
                CREATE TABLE %1$s %2$s PARTITION BY LIST (%3$s);
                CREATE TABLE %1$s_one PARTITION OF %1$s FOR VALUES IN (1);
                CREATE TABLE %1$s_other PARTITION OF %1$s DEFAULT"""
                  .formatted(table, columns, key),
          "INSERT INTO " + table + " VALUES (1, 1), (2, 1)");
    }
    for (String table : List.of("plain", "by_edits")) {
      Sql.executeSql(
          connection,
          "CREATE TRIGGER count_edit BEFORE UPDATE ON "
              + table
              + " FOR EACH ROW EXECUTE FUNCTION count_edit()");
    }

    moveBesideWrites(
        "DELETE FROM plain WHERE id = 1",
        "DELETE FROM by_category WHERE id = 1",
        "DELETE FROM by_edits WHERE id = 1",
        "DELETE FROM categories");

    assertThat(tables)
        .allSatisfy(
            table ->
                assertThat(Sql.queryRows(connection, "SELECT id FROM " + table))
                    .as(table)
                    .containsExactly(List.of("2")));
  }

  @Test
  void referenceActionOnTheTargetChangesNoToastedValue() throws Exception {
    Sql.executeSql(
        connection,
        "CREATE TABLE categories (id int PRIMARY KEY) WITH (reference = true)",
        "CREATE TABLE items (id int PRIMARY KEY, category int REFERENCES categories ON DELETE SET NULL, notes text)",
        "CREATE FUNCTION clear_notes() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.notes = NULL; RETURN NEW; END'",
        "CREATE TRIGGER clear_notes BEFORE UPDATE ON items FOR EACH ROW WHEN (NEW.category IS NULL) EXECUTE FUNCTION clear_notes()",
        "INSERT INTO categories VALUES (1), (2)",
        "INSERT INTO items SELECT 1, 1, string_agg(md5(n::text), '') FROM generate_series(1, 200) n");

    moveBesideWrites("UPDATE items SET category = 2", "DELETE FROM categories WHERE id = 1");

    assertThat(Sql.queryString(connection, "SELECT length(notes) FROM items")).isEqualTo("6400");
  }

  @Test
  void referenceActionThatFailsOnACopyIsRetryable() throws Exception {
    Sql.executeSql(
        connection,
        "CREATE TABLE categories (id int PRIMARY KEY) WITH (reference = true)",
        "CREATE TABLE items (category int CHECK (category IS NOT NULL) REFERENCES categories ON DELETE SET NULL)",
        "INSERT INTO categories VALUES (1), (2)",
        "INSERT INTO items VALUES (1)");
    String delete = "DELETE FROM categories WHERE id = 1";

    finishMove(
        moveBesideAction(
            () -> {
              Sql.executeSql(connection, "UPDATE items SET category = 2");
              Sql.assertSqlState("40001", connection, delete);
            }));

    Sql.executeSql(connection, delete);
    Sql.assertSqlState("23514", connection, "DELETE FROM categories");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE parents SET category = 2; UPDATE categories SET price = 1",
        "UPDATE parents SET state = 1; DELETE FROM categories WHERE id = 2"
      })
  void attemptOutlastsWritesThatRedirectNoAction(String writes) throws Exception {
    createCascadingTables();

    moveBesideWrites(writes.split("; "));

    assertThat(Sql.queryLong(connection, "SELECT count(*) FROM parents, children")).isOne();
  }

  @Test
  void attemptOutlastsAnUnrelatedDeleteBesideUpdatesWithATrigger() throws Exception {
    Sql.executeSql(
        connection,
        "CREATE TABLE categories (id int PRIMARY KEY) WITH (reference = true)",
        "CREATE TABLE posts (id int PRIMARY KEY, category int REFERENCES categories ON DELETE SET NULL, views int, updated_at timestamptz)",
        "CREATE TABLE replies (post int PRIMARY KEY REFERENCES posts ON DELETE CASCADE)",
        "CREATE FUNCTION touch_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at = now(); RETURN NEW; END'",
        "CREATE TRIGGER touch_row BEFORE UPDATE ON posts FOR EACH ROW EXECUTE FUNCTION touch_row()",
        "CREATE FUNCTION supply_id() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id = coalesce(NEW.id, 1); RETURN NEW; END'",
        "CREATE TRIGGER supply_id BEFORE INSERT OR UPDATE ON posts FOR EACH ROW EXECUTE FUNCTION supply_id()",
        "INSERT INTO categories VALUES (1), (2)",
        "INSERT INTO posts VALUES (1, 1, 0)");

    moveBesideWrites("UPDATE posts SET views = 1", "DELETE FROM categories WHERE id = 2");

    assertThat(Sql.queryLong(connection, "SELECT views FROM posts")).isOne();
  }

  @Test
  void referenceActionThatChangesTheKeyOfACopyRestartsTheAttempt() throws Exception {
    Sql.executeSql(
        connection,
        "CREATE TABLE categories (id int PRIMARY KEY) WITH (reference = true)",
        "CREATE TABLE items (id int PRIMARY KEY DEFERRABLE, category int REFERENCES categories ON DELETE SET NULL)",
        "CREATE FUNCTION negate_id() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id = -NEW.id; RETURN NEW; END'",
        "CREATE TRIGGER negate_id BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION negate_id()",
        "INSERT INTO categories VALUES (1)",
        "INSERT INTO items VALUES (1, 1)");

    moveBesideAction(
            () -> Sql.executeSql(connection, "DELETE FROM items", "DELETE FROM categories"))
        .join();

    assertThat(readNewLog()).contains("overlapped the update of a moving row");
    assertThat(Sql.queryLong(connection, "SELECT count(*) FROM items")).isZero();
    cluster.waitUntilMovedRowsAreDeleted();
  }

  /** Steady writes of both kinds restart every attempt. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/reference-action-changes-moved-rows.md",
      withExceptions = AssertionError.class)
  void attemptOutlastsADeleteThatOverlapsTheChangeOfAForeignKey() throws Exception {
    createCascadingTables();

    moveBesideAction(
            () ->
                Sql.executeSql(
                    connection,
                    "UPDATE parents SET category = 2",
                    "DELETE FROM categories WHERE id = 1"))
        .join();
    cluster.waitUntilMovedRowsAreDeleted();

    assertThat(readNewLog()).doesNotContain("overlapped the update of a moving row");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/row-text-exceeds-limit.md",
      withExceptions = AssertionError.class)
  void movesABitStringWhoseTextExceedsOneGigabyte() throws Exception {
    // The text has a character for each of the 13 * 83,886,080 bits.
    Sql.executeSql(
        connection,
        "CREATE TABLE bitmaps (id int PRIMARY KEY, bits varbit)",
        "INSERT INTO bitmaps VALUES (1, '')");
    Sql.executeSql(
        connection, "UPDATE bitmaps SET bits = bits" + " || id::bit(83886080)".repeat(13));

    CompletableFuture<?> move = startMove();
    try {
      Polling.waitUntil(
          "the move ends or fails", () -> move.isDone() || readNewLog().contains("The move from"));

      assertThat(readNewLog()).doesNotContain("invalid memory alloc request size");
    } finally {
      Sql.executeSql(connection, "DROP TABLE bitmaps");
      move.join();
      cluster.waitUntilMovedRowsAreDeleted();
    }
  }

  @Test
  void referenceActionOnTheTargetDeletesNoChildOfAReplacedParent() throws Exception {
    createCascadingTables();
    CompletableFuture<?> move;
    try (Connection target = cluster.openShardConnection("shard-" + (1 - sourceIndex))) {
      move =
          moveBesideAction(
              () -> {
                Sql.executeSql(
                    connection,
                    "DELETE FROM parents; INSERT INTO parents VALUES (1, 2); INSERT INTO children VALUES (1)");
                Sql.executeSql(target, "BEGIN", "SELECT FROM m.parents FOR UPDATE");
              });
      Polling.waitUntil(
          "the move waits for the outdated parent",
          () ->
              Sql.queryLong(
                      target,
                      "SELECT count(*) FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted")
                  > 0);
      // This is what the deletion of category 1 does on the target at that moment.
      Sql.executeSql(target, "DELETE FROM m.parents WHERE category = 1", "COMMIT");
    }
    finishMove(move);

    assertThat(Sql.queryLong(connection, "SELECT count(*) FROM parents, children")).isOne();
  }

  /** Without a primary key, a changed parent is copied again. */
  private void createCascadingTables() throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE categories (id int PRIMARY KEY, price int) WITH (reference = true)",
        "CREATE TABLE parents (id int UNIQUE, category int REFERENCES categories ON DELETE CASCADE ON UPDATE CASCADE, state int)",
        "CREATE TABLE children (parent int PRIMARY KEY REFERENCES parents (id) ON DELETE CASCADE)",
        "INSERT INTO categories VALUES (1), (2)",
        "INSERT INTO parents VALUES (1, 1)",
        "INSERT INTO children VALUES (1)");
  }

  private void createTypeWithDifferentOids() throws SQLException {
    // Each large object consumes an OID.
    cluster.queryShards(
        "SELECT lo_unlink(lo_create(0)) FROM generate_series(1, 5000 * (inet_server_port() % 2))");
    Sql.executeSql(connection, "CREATE TYPE mood AS ENUM ('good')");
  }

  /** Runs {@code statements} after the checksums, while ANALYZE of a copied table waits. */
  private void moveBesideWrites(String... statements) throws Exception {
    finishMove(moveBesideAction(() -> Sql.executeSql(connection, statements)));
  }

  private interface SqlAction {
    void run() throws SQLException;
  }

  private CompletableFuture<?> moveBesideAction(SqlAction action) throws SQLException {
    Sql.executeSql(connection, "CREATE TABLE analyzed (id int)", "INSERT INTO analyzed VALUES (1)");
    CompletableFuture<?> move;
    try (Connection target = cluster.openShardConnection("shard-" + (1 - sourceIndex))) {
      Sql.executeSql(target, "BEGIN", "LOCK pg_statistic IN SHARE MODE");
      move = startMove();
      Polling.waitUntil(
          "the move has compared its checksums",
          () ->
              !cluster
                  .queryShards(
                      "SELECT FROM pg_stat_activity WHERE query LIKE 'ANALYZE%' AND wait_event_type = 'Lock'")
                  .isEmpty());
      action.run();
    }
    return move;
  }

  private static CompletableFuture<?> startMove() {
    sourceIndex = 1 - sourceIndex;
    String targetName = "shard-" + sourceIndex;
    return CompletableFuture.runAsync(
        () -> cluster.runCommand("bucket", "move", "0", "--to", targetName));
  }

  private void finishMove(CompletableFuture<?> move) throws IOException {
    Polling.waitUntil(
        "the move ends or fails", () -> move.isDone() || readNewLog().contains("The move from"));
    assertThat(readNewLog()).doesNotContain("The move from");
    move.join();
    cluster.waitUntilMovedRowsAreDeleted();
  }

  private String readNewLog() throws IOException {
    return cluster.readLog("agent-0").substring(logOffset);
  }

  private static void executeOnShards(String sql) throws SQLException {
    for (String name : List.of("shard-0", "shard-1")) {
      try (Connection shard = cluster.openShardConnection(name)) {
        Sql.executeSql(shard, sql);
      }
    }
  }
}

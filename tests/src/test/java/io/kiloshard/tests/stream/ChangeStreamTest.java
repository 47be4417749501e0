package io.kiloshard.tests.stream;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.config.AccessLevel;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.replication.ChangeEvent.RowChange;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.stream.StreamConsumer.Transaction;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The contents of the change stream, and the life of a slot, without faults. */
class ChangeStreamTest {
  private static final int RETENTION_BYTES = 20 << 20;
  private static TestCluster cluster;
  private Connection connection;
  private StreamConsumer consumer;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.builder()
            .withShards(3)
            .withProxies(2)
            .withUser("shop", "shop-password", AccessLevel.APPLICATION)
            .withSetting(Setting.CHANGE_RETENTION_BYTES, RETENTION_BYTES)
            .start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createSlot() throws SQLException {
    connection = cluster.openConnection();
    executeSql(
        connection,
        "CREATE SCHEMA test; SET search_path = test",
        "CREATE TABLE orders (id int PRIMARY KEY, amount int) WITH (shard_key = 'id')",
        "CREATE PUBLICATION everything FOR ALL TABLES",
        "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')");
  }

  @AfterEach
  void dropSlots() throws SQLException {
    try (var _ = connection) {
      if (consumer != null) {
        consumer.close();
      }
      waitUntil(
          "no slot is active",
          () -> queryRows(connection, "SELECT FROM pg_replication_slots WHERE active").isEmpty());
      for (List<String> row : queryRows(connection, "SELECT slot_name FROM pg_replication_slots")) {
        queryRows(connection, "SELECT pg_drop_replication_slot(?)", row.getFirst());
      }
      for (List<String> row : queryRows(connection, "SELECT pubname FROM pg_publication")) {
        executeSql(connection, "DROP PUBLICATION " + row.getFirst());
      }
      executeSql(connection, "DROP SCHEMA test CASCADE");
    }
  }

  @Test
  void deliversACrossShardTransactionAsOneAndNothingRolledBack() throws SQLException {
    executeSql(
        connection,
        "BEGIN; INSERT INTO orders SELECT n, 0 FROM generate_series(100, 120) n; ROLLBACK",
        "INSERT INTO orders SELECT n, 0 FROM generate_series(1, 20) n",
        "BEGIN; UPDATE orders SET amount = 5 WHERE id = 1; SAVEPOINT s; DELETE FROM orders; ROLLBACK TO s; COMMIT",
        "DELETE FROM orders WHERE id = 2");

    assertThat(readChanges())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(1, 20)
                .mapToObj("INSERT orders {id=%d, amount=0}"::formatted)
                .toList());
    assertThat(readChanges()).containsExactly("UPDATE orders {id=1, amount=5}");
    assertThat(readChanges()).containsExactly("DELETE orders {id=2, amount=null}");
  }

  @Test
  void hidesTheCopyOfAPlacementChange() throws SQLException {
    executeSql(
        connection,
        "INSERT INTO orders VALUES (1, 10)",
        "ALTER TABLE orders SET (shard_key = 'amount')",
        "INSERT INTO orders VALUES (2, 20)",
        "DELETE FROM orders WHERE id = 1",
        "ALTER TABLE orders SET (reference = true)",
        "UPDATE orders SET amount = 30");

    assertThat(readChanges()).containsExactly("INSERT orders {id=1, amount=10}");
    assertThat(readChanges()).containsExactly("INSERT orders {id=2, amount=20}");
    assertThat(readChanges()).containsExactly("DELETE orders {id=1, amount=10}");
    assertThat(readChanges()).containsExactly("UPDATE orders {id=2, amount=30}");
  }

  @Test
  void hidesCopiesClaimsIndexEntriesAndMoves() throws SQLException {
    executeSql(
        connection,
        "CREATE TABLE regions (id int PRIMARY KEY) WITH (reference = true)",
        "CREATE TABLE notes (body text)",
        "CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, city int NOT NULL) WITH (shard_key = 'id')",
        "CREATE INDEX ON users (city, id) WITH (global = true)",
        "INSERT INTO regions VALUES (1)",
        "CREATE MATERIALIZED VIEW region_count AS SELECT count(*) FROM regions",
        "CREATE TEMPORARY TABLE scratch AS SELECT 1 AS one",
        "INSERT INTO notes VALUES ('a')",
        "INSERT INTO users VALUES (1, 'a@example.com', 7)");
    for (int bucket : List.of(Buckets.hashInteger(1), Buckets.HOME_BUCKET)) {
      cluster.runCommand("bucket", "move", Integer.toString(bucket), "--to", "shard-1");
      cluster.runCommand("bucket", "move", Integer.toString(bucket), "--to", "shard-2");
    }
    executeSql(
        connection, "UPDATE users SET email = 'b@example.com' WHERE id = 1", "DELETE FROM notes");

    assertThat(
            queryString(
                connection,
                "SELECT string_agg(tablename, ' ' ORDER BY tablename) FROM pg_publication_tables"))
        .isEqualTo("notes orders regions users");
    assertThat(readChanges()).containsExactly("INSERT regions {id=1}");
    assertThat(readChanges()).containsExactly("INSERT notes {body=a}");
    assertThat(readChanges()).containsExactly("INSERT users {id=1, email=a@example.com, city=7}");
    assertThat(readChanges()).containsExactly("UPDATE users {id=1, email=b@example.com, city=7}");
    assertThat(readChanges()).containsExactly("DELETE notes {body=a}");
  }

  @Test
  void followsSchemaChangesAsOfEachChange() throws SQLException {
    executeSql(
        connection,
        "CREATE TABLE other (id int PRIMARY KEY) WITH (shard_key = 'id')",
        "CREATE PUBLICATION some_tables FOR TABLE orders WITH (publish = 'insert, update, truncate')",
        "INSERT INTO other VALUES (1)",
        "INSERT INTO orders VALUES (1, 1)",
        "ALTER TABLE orders REPLICA IDENTITY FULL",
        "ALTER TABLE orders ADD note text, ADD twice int GENERATED ALWAYS AS (2 * amount) STORED",
        "UPDATE orders SET note = 'n'",
        "DELETE FROM orders",
        "ALTER PUBLICATION some_tables ADD TABLE other",
        "BEGIN; INSERT INTO other VALUES (2); TRUNCATE orders, other; INSERT INTO other VALUES (3); COMMIT",
        "ALTER TABLE orders RENAME TO sales",
        "DROP TABLE other");
    consumer = new StreamConsumer(cluster, 1, "feed", "some_tables");

    assertThat(readChanges()).containsExactly("INSERT orders {id=1, amount=1}");
    assertThat(readChanges())
        .containsExactly("UPDATE orders {id=1, amount=1, note=null} {id=1, amount=1, note=n}");
    assertThat(readChanges())
        .containsExactly("INSERT other {id=2}", "TRUNCATE [orders, other]", "INSERT other {id=3}");
  }

  @Test
  void publishesATransactionThatOutlastsTheRenameOfItsSchema() throws SQLException {
    try (Connection writer = cluster.openConnection()) {
      executeSql(writer, "BEGIN", "INSERT INTO test.orders VALUES (1, 0)");
      executeSql(connection, "ALTER SCHEMA test RENAME TO renamed");
      executeSql(writer, "COMMIT", "UPDATE renamed.orders SET amount = 1");
    }
    executeSql(connection, "ALTER SCHEMA renamed RENAME TO test", "DELETE FROM orders");

    assertThat(readChanges()).containsExactly("INSERT orders {id=1, amount=0}");
    assertThat(readChanges()).containsExactly("UPDATE orders {id=1, amount=1}");
  }

  @Test
  void publishesPartitionsByTheirOwnOrTheRootName() throws SQLException {
    executeSql(
        connection,
        "CREATE TABLE events (id int, day int, PRIMARY KEY (id, day)) PARTITION BY LIST (day) WITH (shard_key = 'id')",
        "CREATE TABLE day_1 PARTITION OF events FOR VALUES IN (1)",
        "CREATE PUBLICATION roots FOR TABLE events WITH (publish_via_partition_root)",
        "CREATE TABLE day_2 PARTITION OF events FOR VALUES IN (2)",
        "SELECT pg_create_logical_replication_slot('by_root', 'pgoutput')",
        "INSERT INTO events VALUES (1, 2)",
        "TRUNCATE day_1",
        "TRUNCATE events");

    assertThat(readChanges()).containsExactly("INSERT day_2 {id=1, day=2}");
    assertThat(readChanges()).containsExactly("TRUNCATE [day_1]");
    assertThat(readChanges()).containsExactly("TRUNCATE [day_1, day_2]");
    try (var roots = new StreamConsumer(cluster, 0, "by_root", "roots")) {
      assertThat(roots.readTransaction().formatChanges())
          .containsExactly("INSERT events {id=1, day=2}");
      assertThat(roots.readTransaction().formatChanges()).containsExactly("TRUNCATE [events]");
    }
  }

  @Test
  void dividesTransactionsByBuckets() throws SQLException {
    executeSql(
        connection,
        "CREATE TABLE tickets (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, buyer text NOT NULL) WITH (shard_key = 'buyer')",
        "CREATE PUBLICATION low FOR TABLE tickets WITH (buckets = '0-99, 200-511')",
        "CREATE PUBLICATION high FOR TABLE tickets",
        "ALTER PUBLICATION high SET (buckets = '100-199,512-1023')",
        "SELECT pg_create_logical_replication_slot('second', 'pgoutput')",
        "INSERT INTO tickets (buyer) SELECT 'buyer ' || n FROM generate_series(1, 200) n",
        "DELETE FROM tickets");
    consumer = new StreamConsumer(cluster, 0, "feed", "low");

    try (var second = new StreamConsumer(cluster, 1, "second", "high")) {
      for (int index = 0; index < 2; index++) {
        Transaction low = consumer.readTransaction();
        Transaction high = second.readTransaction();
        assertThat(low.endLsn()).isEqualTo(high.endLsn());
        assertThat(low.changes().size() + high.changes().size()).isEqualTo(200);
        assertThat(listBuckets(low))
            .allMatch(bucket -> bucket < 100 || bucket / 8 >= 25 && bucket < 512);
        assertThat(listBuckets(high)).allMatch(bucket -> bucket / 100 == 1 || bucket >= 512);
      }
    }
  }

  @Test
  void findsTheBucketOfADeleteWhosePrimaryKeyLacksTheRoutingId() throws SQLException {
    executeSql(
        connection,
        "CREATE TABLE tickets (buyer int PRIMARY KEY, id bigint GENERATED ALWAYS AS IDENTITY UNIQUE) WITH (shard_key = 'buyer')",
        "INSERT INTO tickets VALUES (1)",
        "CREATE PUBLICATION one_bucket FOR ALL TABLES WITH (buckets = '%d')"
            .formatted(Buckets.hashInteger(1)),
        "DELETE FROM tickets",
        "INSERT INTO orders VALUES (1, 0)");
    consumer = new StreamConsumer(cluster, 0, "feed", "one_bucket");

    assertThat(readChanges()).containsExactly("DELETE tickets {buyer=1, id=null}");
  }

  @Test
  void hidesTheDeletionOfAMovesCopiesUnderANewPrimaryKey() throws SQLException {
    executeSql(
        connection,
        "CREATE TABLE tickets (buyer int, id bigint GENERATED ALWAYS AS IDENTITY) WITH (shard_key = 'buyer')",
        "BEGIN; INSERT INTO orders VALUES (1, 0); INSERT INTO tickets VALUES (1); COMMIT");
    assertThat(readChanges()).hasSize(2);
    String bucket = Integer.toString(Buckets.hashInteger(1));
    cluster.runCommand("bucket", "move", bucket, "--to", "shard-0");
    cluster.waitUntilMovedRowsAreDeleted();

    try (Connection source = cluster.openShardConnection("shard-0")) {
      // The move's cleanup waits for this lock before it reaches tickets.
      executeSql(source, "BEGIN", "LOCK test.orders IN SHARE MODE");
      var move =
          CompletableFuture.runAsync(
              () -> cluster.runCommand("bucket", "move", bucket, "--to", "shard-1"));
      // The move's slot can wait for a transaction's lock before that.
      String selectWaits =
          "SELECT FROM pg_locks WHERE relation = 'test.orders'::regclass AND NOT granted";
      waitUntil("the cleanup waits", () -> !queryRows(source, selectWaits).isEmpty());
      assertThat(cluster.queryShards("SELECT FROM test.tickets")).hasSize(2);
      executeSql(connection, "ALTER TABLE tickets ADD PRIMARY KEY (id)");
      assertThat(cluster.queryShards("SELECT FROM test.tickets")).hasSize(1);
      executeSql(source, "ROLLBACK");
      move.join();
    }
    executeSql(connection, "UPDATE orders SET amount = 1");

    assertThat(readChanges()).containsExactly("UPDATE orders {id=1, amount=1}");
  }

  private static List<Integer> listBuckets(Transaction transaction) {
    return transaction.changes().stream()
        .map(
            change ->
                Buckets.extractFromId(Long.parseLong(((RowChange) change).newRow().get("id"))))
        .toList();
  }

  @Test
  void ordersTheChangesOfAPrimaryKeyThatChangesShards() throws SQLException {
    executeSql(
        connection,
        "CREATE TABLE seats (name text PRIMARY KEY, owner int NOT NULL) WITH (shard_key = 'owner')",
        "INSERT INTO seats SELECT 'seat ' || n, n FROM generate_series(1, 40) n",
        "BEGIN");
    for (int number = 1; number <= 40; number++) {
      executeSql(
          connection,
          "DELETE FROM seats WHERE owner = " + number,
          "INSERT INTO seats VALUES ('seat %d', %d)".formatted(number, number + 100));
    }
    executeSql(connection, "COMMIT");

    var ownersBySeat = new HashMap<String, String>();
    for (int index = 0; index < 2; index++) {
      for (var event : readTransaction().changes()) {
        var row = ((RowChange) event).newRow();
        if (!ownersBySeat.remove(row.get("name"), row.get("owner"))) {
          assertThat(ownersBySeat.put(row.get("name"), row.get("owner"))).isNull();
        }
      }
    }
    assertThat(ownersBySeat.values()).hasSize(40).allMatch(owner -> Integer.parseInt(owner) > 100);
  }

  @Test
  @ExpectedToFail(
      value = "an UPDATE lacks the old value of a secondary unique key",
      withExceptions = AssertionError.class)
  void releasesAUniqueValueBeforeAnotherShardTakesIt() throws SQLException {
    executeSql(
        connection,
        "CREATE TABLE users (id int PRIMARY KEY, name text UNIQUE) WITH (shard_key = 'id')",
        "INSERT INTO users SELECT n, n FROM generate_series(1, 20) n",
        "BEGIN");
    var expected = new ArrayList<String>();
    for (int id = 1; id <= 20; id++) {
      executeSql(connection, "UPDATE users SET name = '%d' WHERE id = %d".formatted(id - 1, id));
      expected.add("UPDATE users {id=%d, name=%d}".formatted(id, id - 1));
    }
    executeSql(connection, "COMMIT");
    readChanges();

    assertThat(readChanges()).isEqualTo(expected);
  }

  @Test
  void repeatsALargeTransactionIdenticallyUntilItIsConfirmed() throws SQLException {
    executeSql(
        connection,
        "INSERT INTO orders SELECT n, n FROM generate_series(1, 200000) n",
        "DELETE FROM orders WHERE id = 1");
    Transaction first = readTransaction();
    consumer.close();

    consumer = new StreamConsumer(cluster, 0, "feed", "everything");
    assertThat(first.changes()).hasSize(200_000);
    assertThat(readTransaction().equals(first)).isTrue();
    consumer.confirmPosition(first.endLsn());
    consumer.endStream();
    consumer.close();

    consumer = new StreamConsumer(cluster, 1, "feed", "everything");
    assertThat(readChanges()).containsExactly("DELETE orders {id=1, amount=null}");
  }

  @Test
  void deliversALargeRow() throws SQLException {
    executeSql(
        connection,
        "CREATE TABLE files (body text)",
        "INSERT INTO files VALUES ('before'), (repeat('0123456789', 1600000)), ('after')");

    assertThat(readChanges().stream().map(String::hashCode))
        .containsExactlyElementsOf(
            Stream.of("before", "0123456789".repeat(1_600_000), "after")
                .map(body -> ("INSERT files {body=" + body + "}").hashCode())
                .toList());
  }

  @Test
  void failsASlotBeyondTheRetentionAndFreesTheShards() throws Exception {
    executeSql(connection, "CREATE TABLE files (body text)");
    for (int index = 0; index <= RETENTION_BYTES >> 20; index++) {
      executeSql(connection, "INSERT INTO files VALUES (repeat('x', 1 << 20))");
    }
    waitUntil(
        "the slot is lost",
        () ->
            queryString(connection, "SELECT wal_status FROM pg_replication_slots").equals("lost"));

    assertThatThrownBy(this::readTransaction)
        .hasMessageContaining("exceeded change_retention_bytes");
    assertThat(cluster.runCommand("status")).containsPattern("feed +lost: the unconfirmed changes");
    waitUntil(
        "no shard has a log or a PostgreSQL slot",
        () ->
            cluster
                .queryShards(
                    "SELECT 1 FROM kiloshard.change_chunks UNION ALL SELECT 1 FROM pg_replication_slots")
                .isEmpty());
  }

  @Test
  void showsTheLagAndDeletesConfirmedChanges() throws Exception {
    executeSql(connection, "INSERT INTO orders VALUES (1, 1)");
    String lsn = queryString(connection, "SELECT pg_current_wal_lsn()");
    Transaction transaction = readTransaction();
    waitUntil(
        "the slot lags",
        () ->
            queryLong(
                    connection,
                    "SELECT count(*) FROM pg_replication_slots WHERE active AND lag > '1 s'")
                == 1);
    assertThat(cluster.getStatus().at("/slots/0/lag_micros").asLong()).isGreaterThan(900_000);
    assertThat(cluster.sumMetric(Role.CONTROLLER, "kiloshard_slot_max_lag_seconds"))
        .isGreaterThan(0.9);
    waitUntil(
        "only the unconfirmed change is stored",
        () -> cluster.queryShards("SELECT FROM kiloshard.change_chunks").size() == 1);
    assertSqlState("55006", connection, "SELECT pg_drop_replication_slot('feed')");

    consumer.confirmPosition(transaction.endLsn());
    waitUntil(
        "keepalives have advanced the slot, and its change is deleted",
        () -> {
          assertThat(consumer.pollTransaction()).isNull();
          consumer.confirmPosition(consumer.getReceivedLsn());
          return cluster.queryShards("SELECT FROM kiloshard.change_chunks").isEmpty()
              && queryLong(
                      connection,
                      "SELECT count(*) FROM pg_replication_slots WHERE confirmed_flush_lsn >= ?::pg_lsn",
                      lsn)
                  == 1;
        });
  }

  @Test
  void servesPgRecvlogical() throws Exception {
    runRecvlogical("--create-slot", "--plugin=pgoutput");
    executeSql(
        connection, "CREATE TABLE notes (body text)", "INSERT INTO notes VALUES ('first note')");
    assertThat(receiveUntilNow()).contains("notes", "first note");
    executeSql(connection, "INSERT INTO notes VALUES ('second note')");
    assertThat(receiveUntilNow()).contains("second note").doesNotContain("first note");
    runRecvlogical("--drop-slot");
    assertThat(queryRows(connection, "SELECT slot_name FROM pg_replication_slots"))
        .containsExactly(List.of("feed"));
  }

  private String receiveUntilNow() throws Exception {
    return runRecvlogical(
        "--start",
        "--no-loop",
        "--file=-",
        "--option=proto_version=1",
        "--option=publication_names=everything",
        "--endpos=" + queryString(connection, "SELECT pg_current_wal_lsn()"));
  }

  private static String runRecvlogical(String... arguments) throws Exception {
    var command = new ArrayList<String>();
    command.add(PostgresInstallation.findInstallation().getProgram("pg_recvlogical").toString());
    command.addAll(List.of("--slot=tool", "--dbname=" + cluster.getUrls().getLast()));
    command.addAll(List.of(arguments));
    return PostgresInstallation.runToCompletion(new ProcessBuilder(command), "");
  }

  @Test
  void refusesWhatItCannotDo() throws SQLException {
    assertSqlState("0A000", connection, "CREATE PUBLICATION p FOR TABLE orders WHERE (id > 0)");
    assertSqlState("0A000", connection, "CREATE PUBLICATION p FOR TABLE orders (id)");
    assertSqlState("22023", connection, "CREATE PUBLICATION p WITH (buckets = '9-1024')");
    assertSqlState("42501", connection, "DROP PUBLICATION everything, kiloshard_moves");
    assertSqlState("42704", connection, "ALTER PUBLICATION missing SET (buckets = '1')");
    try (Connection replication = StreamConsumer.openReplicationConnection(cluster, 0)) {
      String start =
          "START_REPLICATION SLOT %s LOGICAL 0/0 (proto_version '1', publication_names '%s'%s)";
      assertSqlState("0A000", replication, "CREATE_REPLICATION_SLOT s LOGICAL wal2json");
      assertSqlState("0A000", replication, "CREATE_REPLICATION_SLOT s PHYSICAL");
      assertSqlState("42710", replication, "CREATE_REPLICATION_SLOT feed LOGICAL pgoutput");
      assertSqlState("42704", replication, start.formatted("missing", "everything", ""));
      assertSqlState("42704", replication, start.formatted("feed", "missing", ""));
      assertSqlState(
          "0A000", replication, start.formatted("feed", "everything", ", two_phase 'on'"));
    }
    var properties = new Properties();
    properties.setProperty("user", "shop");
    properties.setProperty("password", "shop-password");
    try (Connection application = cluster.openConnection(0, properties)) {
      assertSqlState("42501", application, "CREATE PUBLICATION p FOR ALL TABLES");
      assertSqlState("42501", application, "SELECT pg_drop_replication_slot('feed')");
    }
    properties.setProperty("replication", "database");
    properties.setProperty("assumeMinServerVersion", "15");
    assertThatThrownBy(() -> cluster.openConnection(0, properties))
        .hasMessageContaining("permission denied to use replication slots");
  }

  private Transaction readTransaction() throws SQLException {
    consumer = consumer != null ? consumer : new StreamConsumer(cluster, 1, "feed", "everything");
    return consumer.readTransaction();
  }

  private List<String> readChanges() throws SQLException {
    return readTransaction().formatChanges();
  }
}

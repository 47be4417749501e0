package io.kiloshard.tests.move;

import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.queryString;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kiloshard.core.config.AccessLevel;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.core.testing.TestPostgres;
import io.kiloshard.tests.harness.CommandResult;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An import loses nothing of either database, whatever happens between its steps. */
class ImportSafetyTest {
  private static final String PASSWORD = "user-password";
  private static final String LONG_USER_NAME = "u".repeat(63);

  private static TestCluster cluster;
  @TempDir Path directory;
  private TestPostgres postgres;
  private String sourceUrl;
  private Connection source;
  private Connection application;
  private Connection target;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.builder()
            .withShards(2)
            .withAgents(1)
            .withProxies(1)
            .withUser("reporting", PASSWORD, AccessLevel.READ_ONLY)
            .withUser("shop", PASSWORD, AccessLevel.APPLICATION)
            .withUser("demoted", PASSWORD, AccessLevel.APPLICATION)
            .withUser(LONG_USER_NAME, PASSWORD, AccessLevel.APPLICATION)
            .withUser("stranger", PASSWORD, AccessLevel.APPLICATION)
            .start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void startSource() throws SQLException, IOException {
    postgres = TestPostgres.start();
    sourceUrl = postgres.getUrl();
    source = postgres.openConnection();
    application = postgres.openConnection();
    target = cluster.openConnection();
    writePlacement("tables: {}");
  }

  @AfterEach
  void stopSource() throws SQLException {
    try {
      application.close();
      source.close();
      postgres.close();
      executeSql(target, "DROP SCHEMA IF EXISTS import_progress CASCADE");
    } finally {
      target.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abortDropsOnlyWhatTheImportCreated(boolean hasReleasedSteps) throws Exception {
    String shared =
        """
        CREATE TYPE payment_state AS ENUM ('paid');
        CREATE FUNCTION raise_version() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.version = OLD.version + 1; RETURN NEW; END';
        CREATE TABLE %1$s (id bigserial PRIMARY KEY, state payment_state, version int DEFAULT 0);
        CREATE TRIGGER raise BEFORE UPDATE ON %1$s FOR EACH ROW EXECUTE FUNCTION raise_version();
        INSERT INTO %1$s (state) VALUES ('paid')
        """;
    executeSql(target, shared.formatted("payments"));
    executeSql(
        source,
        shared.formatted("invoices"),
        "CREATE DOMAIN amount AS numeric",
        "CREATE FUNCTION \"Round up\"(value amount, digits int = 2) RETURNS amount IMMUTABLE RETURN round(value, digits)",
        "CREATE TABLE lines (id serial PRIMARY KEY, invoice bigint REFERENCES invoices, price amount DEFAULT \"Round up\"(1))",
        "ALTER TABLE invoices ADD first_line int REFERENCES lines",
        "CREATE VIEW prices AS SELECT price FROM lines");
    writePlacement("skip: [payment_state, raise_version]");
    runImport("start");
    if (hasReleasedSteps) {
      // Commit 593509b0 recorded one script, which includes the skipped objects.
      executeSql(
          target,
          "UPDATE import_progress.steps SET value = '' WHERE name LIKE 'before rows %'",
          "DELETE FROM import_progress.steps WHERE name = 'drop script'",
          """
          INSERT INTO import_progress.steps VALUES ('drop script', 'DROP VIEW IF EXISTS public.prices;
          DROP SEQUENCE IF EXISTS public.lines_id_seq;
          DROP TABLE IF EXISTS public.lines;
          DROP TABLE IF EXISTS public.invoices;
          DROP FUNCTION IF EXISTS public.raise_version();
          DROP FUNCTION IF EXISTS public."Round up"(value public.amount, digits integer);
          DROP TYPE IF EXISTS public.payment_state;
          DROP DOMAIN IF EXISTS public.amount;')""");
    }
    executeSql(target, "ALTER TABLE payments ADD total amount DEFAULT 7");

    assertThat(tryImport("abort").errorOutput()).contains("column total of table public.payments");
    assertThat(queryLong(target, "SELECT total FROM payments")).isEqualTo(7);
    executeSql(target, "ALTER TABLE payments DROP total");
    runImport("abort");

    assertThat(queryRows(target, "UPDATE payments SET id = id RETURNING state, version"))
        .containsExactly(List.of("paid", "1"));
    assertSqlState("42P01", target, "TABLE invoices");
    assertSqlState("42704", target, "SELECT 1::amount");
    assertThat(queryRows(source, "TABLE pg_replication_slots")).isEmpty();
    executeSql(
        target, "DROP TABLE payments", "DROP FUNCTION raise_version", "DROP TYPE payment_state");
  }

  @Test
  void cutoverKeepsASourceSchemaWithTheNameOfTheStepSchema() throws Exception {
    executeSql(
        source,
        "CREATE SCHEMA import_progress",
        "CREATE TABLE import_progress.jobs (id int PRIMARY KEY)",
        "INSERT INTO import_progress.jobs VALUES (1)");

    runImport("start");
    runImport("cutover");

    assertThat(queryRows(target, "TABLE import_progress.jobs")).containsExactly(List.of("1"));
    assertSqlState("42P01", target, "TABLE import_progress.steps");
  }

  @Test
  void checkNamesASourceTableWithTheNameOfTheStepTable() throws Exception {
    executeSql(
        source,
        "CREATE SCHEMA import_progress",
        "CREATE TABLE import_progress.steps (id int PRIMARY KEY)");

    CommandResult check = tryImport("check");

    assertThat(check.exitCode()).isOne();
    assertThat(check.toString()).contains("rename or skip table import_progress.steps");
  }

  @Test
  void continuesTheSequenceOfAGlobalIdColumn() throws Exception {
    executeSql(
        source,
        "CREATE TABLE orders (id bigserial PRIMARY KEY, buyer_id bigint NOT NULL)",
        "CREATE TABLE draft_orders (LIKE orders INCLUDING ALL)",
        "INSERT INTO orders (buyer_id) VALUES (1), (2)",
        "INSERT INTO draft_orders (buyer_id) VALUES (3)");
    writePlacement("orders: {shard_key: buyer_id}");

    runImport("start");
    runImport("cutover");

    assertThat(queryLong(target, "INSERT INTO draft_orders (buyer_id) VALUES (4) RETURNING id"))
        .isEqualTo(4);
    assertSqlState("0A000", target, "SELECT setval('orders_id_seq', 100)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE events_2 PARTITION OF events FOR VALUES IN (2); INSERT INTO events VALUES (2, 2)",
        "ALTER TABLE events ALTER id TYPE int USING id + 1",
        "DROP TABLE events_1; CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1)"
      })
  void cutoverFailsAfterASchemaChangeWhileItWaits(String change) throws Exception {
    executeSql(
        source,
        "CREATE TABLE buyers (id int PRIMARY KEY)",
        "CREATE TABLE events (id int, day int, PRIMARY KEY (id, day)) PARTITION BY LIST (day)",
        "CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1)",
        "INSERT INTO events VALUES (1, 1)");
    runImport("start");
    try {
      Future<CommandResult> cutover = startCutoverBehind("INSERT INTO buyers VALUES (1)");
      executeSql(source, change);
      executeSql(application, "COMMIT");

      assertThat(cutover.get().errorOutput()).contains("schema", "changed");
      executeSql(source, "INSERT INTO buyers VALUES (2)");
      assertThat(tryImport("cutover").exitCode()).isOne();
    } finally {
      executeSql(target, "DROP TABLE buyers, events");
    }
  }

  @Test
  void cutoverFailsAfterAChangeOfATypeOrSequenceWhileItWaits() throws Exception {
    executeSql(
        source,
        "CREATE TABLE crates (id int PRIMARY KEY)",
        "CREATE DOMAIN weight AS int; CREATE TYPE size AS (width int); CREATE SEQUENCE labels");
    runImport("start");
    var undoStatements =
        Map.of(
            "ALTER DOMAIN weight ADD CONSTRAINT positive CHECK (VALUE > 0)",
                "ALTER DOMAIN weight DROP CONSTRAINT positive",
            "ALTER TYPE size RENAME ATTRIBUTE width TO height",
                "ALTER TYPE size RENAME ATTRIBUTE height TO width",
            "ALTER SEQUENCE labels INCREMENT 2", "ALTER SEQUENCE labels INCREMENT 1");
    for (Map.Entry<String, String> change : undoStatements.entrySet()) {
      Future<CommandResult> cutover = startCutoverBehind("DELETE FROM crates");
      executeSql(source, change.getKey());
      executeSql(application, "COMMIT");

      assertThat(cutover.get().errorOutput())
          .as(change.getKey())
          .contains("changed during the cutover");
      executeSql(source, change.getValue());
    }
  }

  @Test
  void cutoverFailsIfALateRowHasAFutureGlobalId() throws Exception {
    executeSql(source, "CREATE TABLE receipts (id bigserial PRIMARY KEY)");
    writePlacement("receipts: {shard_key: id}");
    runImport("start");
    executeSql(source, "INSERT INTO receipts VALUES (1::int8 << 62)");

    assertThat(tryImport("cutover").errorOutput()).contains("new global IDs could collide");
    executeSql(source, "DELETE FROM receipts");
    runImport("cutover");
  }

  @Test
  void importsAnotherEncoding() throws Exception {
    executeSql(source, "CREATE DATABASE latin TEMPLATE template0 LOCALE 'C' ENCODING 'LATIN1'");
    sourceUrl = sourceUrl.replaceFirst("/\\w+$", "/latin");
    String user = source.getMetaData().getUserName();
    source.close();
    application.close();
    String jdbcUrl =
        "jdbc:postgresql://%s:%d/latin".formatted(TestPostgres.HOST, postgres.getPort());
    source = DriverManager.getConnection(jdbcUrl, user, TestPostgres.PASSWORD);
    application = DriverManager.getConnection(jdbcUrl, user, TestPostgres.PASSWORD);
    executeSql(
        source,
        "CREATE TABLE logins (name text PRIMARY KEY)",
        "INSERT INTO logins VALUES ('rené')");
    writePlacement("logins: {shard_key: name}");
    runImport("start");

    Future<CommandResult> cutover = startCutoverBehind("INSERT INTO logins VALUES ('zoë')");
    executeSql(application, "COMMIT");

    assertSuccess(cutover.get());
    assertThat(queryRows(target, "TABLE logins ORDER BY 1"))
        .containsExactly(List.of("rené"), List.of("zoë"));
  }

  @Test
  void cutoverYieldsToAQueuedExclusiveLock() throws Exception {
    executeSql(source, "CREATE TABLE rates (id int PRIMARY KEY)");
    runImport("start");

    Future<CommandResult> cutover = startCutoverBehind("INSERT INTO rates VALUES (1)");
    executeSql(application, "COMMIT; BEGIN; SET lock_timeout = '60s'; LOCK rates; COMMIT");

    assertSuccess(cutover.get(60, SECONDS));
    assertThat(queryLong(target, "SELECT count(*) FROM rates")).isOne();
    executeSql(source, "SET session_replication_role = replica");
    assertSqlState("25006", source, "INSERT INTO rates VALUES (2)");
  }

  @Test
  void cutoverThatStoppedTheSourceIsNeitherRepeatedNorAborted() throws Exception {
    executeSql(source, "CREATE TABLE carts (id serial PRIMARY KEY)");
    runImport("start");
    List<List<String>> steps = queryRows(target, "TABLE import_progress.steps");
    runImport("cutover");
    executeSql(target, "INSERT INTO carts DEFAULT VALUES");
    // A command that is killed before its cleanup leaves the steps.
    executeSql(
        target,
        "CREATE SCHEMA import_progress",
        "CREATE TABLE import_progress.steps (name text PRIMARY KEY, value text)");
    for (List<String> step : steps) {
      Sql.executeUpdate(target, "INSERT INTO import_progress.steps VALUES (?, ?)", step.toArray());
    }
    Sql.executeUpdate(
        target,
        "UPDATE import_progress.steps SET value = ? WHERE name = 'id'",
        queryString(source, "SELECT obj_description('kiloshard_import'::regnamespace)"));

    assertThat(tryImport("abort").errorOutput()).contains("has been cut over");
    assertThat(tryImport("start").errorOutput()).contains("has been cut over");
    runImport("cutover");

    assertThat(queryLong(target, "INSERT INTO carts DEFAULT VALUES RETURNING id")).isEqualTo(2);
    assertSqlState("42P01", target, "TABLE import_progress.steps");
  }

  @Test
  void repeatedStartCopiesNoRowTwice() throws Exception {
    executeSql(source, "CREATE TABLE refunds (id int PRIMARY KEY)");
    runImport("start");
    executeSql(source, "INSERT INTO refunds VALUES (1)");
    // A cutover that fails has applied the row, as 'start --follow' does.
    executeSql(target, "INSERT INTO refunds VALUES (2)");
    assertThat(tryImport("cutover").errorOutput()).contains("differs");
    executeSql(target, "DELETE FROM refunds WHERE id = 2");

    assertThat(runImport("start")).contains("verified 1 rows");
  }

  @Test
  void followsManyChangesOfAWideTable() throws Exception {
    executeSql(
        source,
        IntStream.range(0, 16)
            .mapToObj(index -> "c" + index + " int")
            .collect(joining(", ", "CREATE TABLE measurements (", ")")),
        "ALTER TABLE measurements REPLICA IDENTITY FULL");
    runImport("start");
    executeSql(
        source,
        "INSERT INTO measurements SELECT %s FROM generate_series(1, 20000) n"
            .formatted(String.join(", ", Collections.nCopies(16, "n"))));

    runImport("cutover");

    assertThat(queryLong(target, "SELECT count(*) FROM measurements")).isEqualTo(20_000);
  }

  @Test
  void skipsOnlyTheNamedObjects() throws Exception {
    executeSql(
        source,
        "CREATE SCHEMA audit",
        "CREATE TABLE sessions (id int)",
        "CREATE TABLE audit.sessions (id int CONSTRAINT audit_key PRIMARY KEY)",
        "CREATE TABLE \"old sessions\" (id int PRIMARY KEY)",
        "CREATE FUNCTION audit.sessions() RETURNS int RETURN 1",
        "ALTER TABLE audit.sessions REPLICA IDENTITY FULL",
        "INSERT INTO audit.sessions VALUES (1)");
    writePlacement("skip: [sessions, audit_key]");

    runImport("start");

    assertSqlState("42P01", target, "TABLE sessions");
    executeSql(target, "TABLE \"old sessions\"", "INSERT INTO audit.sessions VALUES (1)");
    assertThat(queryLong(target, "SELECT audit.sessions()")).isOne();
  }

  @Test
  void grantsNoMoreThanTheSource() throws Exception {
    executeSql(
        source,
        """
        CREATE ROLE reporting; CREATE ROLE writers; CREATE ROLE shop IN ROLE writers;
        CREATE TABLE cards (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, number serial,
          position int GENERATED ALWAYS AS IDENTITY, owner int NOT NULL, token text UNIQUE);
        CREATE TABLE countries (id int PRIMARY KEY);
        CREATE TABLE notes (id int PRIMARY KEY);
        CREATE SCHEMA vault; CREATE TABLE vault.keys (id int PRIMARY KEY);
        CREATE FUNCTION get_pepper(int, text) RETURNS int RETURN 7;
        INSERT INTO cards (owner, token) VALUES (1, 'a');
        GRANT SELECT (id, owner) ON cards TO reporting;
        GRANT SELECT, INSERT ON cards TO writers; GRANT USAGE ON cards_number_seq TO writers;
        GRANT SELECT ON countries, vault.keys TO PUBLIC;
        GRANT ALL ON notes TO reporting, shop;
        REVOKE ALL ON FUNCTION get_pepper FROM PUBLIC; GRANT ALL ON FUNCTION get_pepper TO shop
        """);
    writePlacement("cards: {shard_key: owner}");
    try (Connection reporting = openUserConnection("reporting");
        Connection shop = openUserConnection("shop");
        Connection stranger = openUserConnection("stranger")) {
      assertThat(runImport("check")).contains("no role stranger");
      runImport("start");
      assertSqlState("42501", reporting, "SELECT token FROM cards");
      executeSql(source, "REVOKE ALL ON notes FROM shop");
      executeSql(target, "GRANT INSERT ON countries TO shop");
      runImport("cutover");

      assertThat(queryString(reporting, "SELECT owner FROM cards")).isEqualTo("1");
      executeSql(reporting, "TABLE countries", "TABLE notes");
      executeSql(stranger, "TABLE countries");
      executeSql(
          shop,
          "INSERT INTO cards (owner, token) VALUES (2, 'b')",
          "INSERT INTO countries VALUES (1)",
          "SELECT get_pepper(1, '')");
      assertSqlState("42501", reporting, "INSERT INTO notes VALUES (1)");
      assertSqlState("42501", reporting, "SELECT get_pepper(1, '')");
      assertSqlState("42501", reporting, "SELECT last_value FROM cards_number_seq");
      assertSqlState("42501", shop, "DELETE FROM cards");
      assertSqlState("42501", shop, "TABLE notes");
      assertSqlState("42501", shop, "TABLE vault.keys");
      assertSqlState("42501", stranger, "TABLE cards");
      assertSqlState("42501", stranger, "DELETE FROM countries");
    }
  }

  @Test
  void exposesNoFunctionOfAPrivateSchema() throws Exception {
    executeSql(
        source,
        """
        CREATE ROLE shop; CREATE SCHEMA payroll; GRANT USAGE ON SCHEMA payroll TO shop;
        CREATE FUNCTION payroll.get_salary() RETURNS int SECURITY DEFINER RETURN 5000;
        CREATE TABLE payroll.salaries (id int PRIMARY KEY, amount int DEFAULT payroll.get_salary());
        CREATE TABLE offers (id int PRIMARY KEY, amount int DEFAULT payroll.get_salary());
        GRANT ALL ON offers, payroll.salaries TO PUBLIC
        """);
    assertThat(tryImport("check").output())
        .contains("GRANT USAGE ON SCHEMA payroll TO PUBLIC", "offers", "Needed changes: 1");
    executeSql(source, "DROP TABLE offers");
    runImport("start");
    runImport("cutover");

    try (Connection shop = openUserConnection("shop");
        Connection stranger = openUserConnection("stranger")) {
      assertThat(queryString(shop, "SELECT payroll.get_salary()")).isEqualTo("5000");
      assertSqlState("42501", stranger, "SELECT payroll.get_salary()");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TRIGGER t BEFORE UPDATE ON loans FOR EACH ROW WHEN (hidden.is_valid(NEW.id)) EXECUTE FUNCTION suppress_redundant_updates_trigger()",
        "CREATE DOMAIN hidden.flag AS bool DEFAULT hidden.is_valid(1); ALTER TABLE loans ADD flag hidden.flag",
        "CREATE DOMAIN hidden.code AS int CHECK (hidden.is_valid(VALUE)); ALTER TABLE loans ADD codes hidden.code[]",
        "CREATE OPERATOR hidden.@@ (RIGHTARG = int, FUNCTION = hidden.is_valid); ALTER TABLE loans ADD CHECK (OPERATOR(hidden.@@) id)",
        "CREATE SEQUENCE hidden.numbers; GRANT USAGE ON hidden.numbers TO PUBLIC; ALTER TABLE loans ADD number int DEFAULT nextval('hidden.numbers')",
        "CREATE VIEW inner_view AS SELECT hidden.is_valid(1); DROP TABLE loans; CREATE VIEW loans AS TABLE inner_view",
        "CREATE AGGREGATE hidden.total(int) (sfunc = int4pl, stype = int); DROP TABLE loans; CREATE VIEW loans AS SELECT hidden.total(1)"
      })
  void checkNamesAnIndirectCallOfAPrivateFunction(String use) throws Exception {
    executeSql(
        source,
        "CREATE SCHEMA hidden; CREATE FUNCTION hidden.is_valid(int) RETURNS bool IMMUTABLE RETURN true",
        "CREATE TABLE loans (id int PRIMARY KEY)",
        use);
    assertThat(tryImport("check").output()).doesNotContain("GRANT USAGE");
    executeSql(source, "GRANT ALL ON loans TO PUBLIC");

    assertThat(tryImport("check").output()).contains("GRANT USAGE ON SCHEMA hidden TO PUBLIC");
  }

  @Test
  void grantsNoCallThatTheSourceDenies() throws Exception {
    executeSql(
        source,
        """
        CREATE AGGREGATE count_rows(*) (sfunc = int8inc, stype = int8, initcond = 0);
        REVOKE ALL ON FUNCTION count_rows FROM PUBLIC
        """);
    runImport("start");
    runImport("cutover");

    try (Connection stranger = openUserConnection("stranger")) {
      assertSqlState("42501", stranger, "SELECT count_rows(*)");
    }
  }

  @Test
  void checkNamesADefinerThatWouldGainPrivileges() throws Exception {
    executeSql(
        source,
        "CREATE ROLE limited; CREATE TABLE wages (amount int PRIMARY KEY)",
        "CREATE FUNCTION get_wage() RETURNS int STABLE SECURITY DEFINER LANGUAGE sql AS 'SELECT amount FROM public.wages'");
    assertThat(runImport("check")).doesNotContain("get_wage");
    executeSql(source, "ALTER FUNCTION get_wage OWNER TO limited");

    assertThat(tryImport("check").output())
        .contains("review public.get_wage()", "Needed changes: 1");
  }

  @Test
  void importedUserCannotWriteAfterItsDemotion() throws Exception {
    executeSql(
        source,
        "CREATE ROLE demoted; CREATE TABLE drafts (id int PRIMARY KEY); CREATE SEQUENCE draft_ids",
        "CREATE TABLE reviews (id int PRIMARY KEY); GRANT ALL ON drafts, reviews, draft_ids TO demoted");
    writePlacement("tables: {drafts: {shard_key: id}, reviews: {shard_key: id}}");
    runImport("start");
    runImport("cutover");
    executeSql(
        target, "REVOKE DELETE ON drafts FROM demoted", "GRANT INSERT ON reviews TO demoted");

    changeAccess("demoted", AccessLevel.READ_ONLY);
    // This shard replays the import's GRANT statements after the demotion.
    cluster.runCommand("shard", "add");
    try (Connection demoted = openUserConnection("demoted")) {
      for (int id = 1; id <= 20; id++) {
        assertSqlState("42501", demoted, "INSERT INTO drafts VALUES (" + id + ")");
      }
      assertSqlState("42501", demoted, "UPDATE drafts SET id = 1 WHERE id = 1");
      assertSqlState("42501", demoted, "TRUNCATE drafts");
      assertSqlState("42501", demoted, "SELECT nextval('draft_ids')");
      // As in PostgreSQL, an explicit GRANT to the user does not depend on its memberships.
      executeSql(demoted, "TABLE drafts", "INSERT INTO reviews SELECT generate_series(1, 20)");
    }

    changeAccess("demoted", AccessLevel.APPLICATION);
    try (Connection promoted = openUserConnection("demoted")) {
      executeSql(promoted, "INSERT INTO drafts SELECT generate_series(1, 20)");
      for (int id = 1; id <= 20; id++) {
        assertSqlState("42501", promoted, "DELETE FROM drafts WHERE id = " + id);
      }
    }
    cluster.runCommand("shard", "remove", "shard-2");
  }

  private static void changeAccess(String userName, AccessLevel access) throws IOException {
    String config = Files.readString(cluster.getConfigFile());
    String changedConfig =
        config.replaceFirst("(?s)(" + userName + ".*?access: \")\\w+", "$1" + access);
    assertThat(changedConfig).isNotEqualTo(config);
    Files.writeString(cluster.getConfigFile(), changedConfig);
    cluster.stopNode("agent-0");
    cluster.startNode("agent-0");
    cluster.waitUntilReady();
  }

  @Test
  void revokeFromAUserRemovesItsImportedWritePrivileges() throws Exception {
    executeSql(
        source,
        "CREATE ROLE shop; CREATE ROLE " + LONG_USER_NAME,
        "CREATE SCHEMA crm; CREATE TABLE crm.leads (id int PRIMARY KEY, score int)",
        "GRANT USAGE ON SCHEMA crm TO PUBLIC; GRANT SELECT ON crm.leads TO PUBLIC",
        "GRANT INSERT, UPDATE (score), DELETE ON crm.leads TO shop, " + LONG_USER_NAME);
    runImport("start");
    runImport("cutover");
    String insert = "INSERT INTO crm.leads VALUES (1, 1)";
    String update = "UPDATE crm.leads SET score = 2";
    String delete = "DELETE FROM crm.leads";

    try (Connection shop = openUserConnection("shop");
        Connection other = openUserConnection(LONG_USER_NAME)) {
      executeSql(target, "BEGIN", "REVOKE ALL ON crm.leads FROM shop", "ROLLBACK");
      executeSql(target, "REVOKE GRANT OPTION FOR INSERT ON crm.leads FROM shop");
      executeSql(shop, insert, update, delete);

      executeSql(target, "revoke update (score) on crm.leads from stranger, GROUP SHOP cascade");
      assertSqlState("42501", shop, update);
      executeSql(other, insert, update, delete);

      executeSql(
          target,
          "REVOKE INSERT ON ALL TABLES IN SCHEMA crm FROM\"shop\", %s GRANTED BY kiloshard"
              .formatted(LONG_USER_NAME));
      assertSqlState("42501", shop, insert);
      assertSqlState("42501", other, insert);
      executeSql(shop, delete);
      assertSqlState("42601", target, "REVOKE ALL ON crm.leads FROM shop,");
    }
  }

  @Test
  void importsThePrivilegesOfTruncateAndSetval() throws Exception {
    executeSql(
        source,
        """
        CREATE ROLE shop; CREATE ROLE reporting; CREATE ROLE stranger; CREATE SEQUENCE batch_ids;
        CREATE TABLE batches (id int GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY, owner int NOT NULL);
        INSERT INTO batches (owner) SELECT generate_series(1, 20);
        GRANT ALL ON batches, batch_ids TO shop, reporting;
        GRANT SELECT, INSERT, UPDATE, DELETE ON batches TO stranger; GRANT USAGE ON batch_ids TO stranger
        """);
    writePlacement("tables: {batches: {shard_key: owner}}");
    runImport("start");
    runImport("cutover");

    for (String name : List.of("reporting", "stranger")) {
      try (Connection connection = openUserConnection(name)) {
        assertSqlState("42501", connection, "TRUNCATE batches");
        assertSqlState("42501", connection, "SELECT setval('batch_ids', 50)");
        assertSqlState("42501", connection, "SELECT setval('batches_id_seq', 50)");
      }
    }
    try (Connection shop = openUserConnection("shop")) {
      executeSql(shop, "SELECT setval('batch_ids', 50)", "TRUNCATE batches");
      executeSql(shop, "INSERT INTO batches VALUES (1, 2)");
      assertThat(queryLong(shop, "SELECT count(*) FROM batches")).isOne();
      assertThat(queryLong(shop, "SELECT nextval('batch_ids')")).isEqualTo(51);
    }
  }

  /** An abort runs the statements in that table as the migration user. */
  @Test
  void onlyTheImportCanUseItsStepTable() throws Exception {
    executeSql(source, "CREATE TABLE coupons (id int PRIMARY KEY); INSERT INTO coupons VALUES (1)");
    executeSql(target, "ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO shop");
    try {
      runImport("start");
    } finally {
      executeSql(target, "ALTER DEFAULT PRIVILEGES REVOKE ALL ON TABLES FROM shop");
    }

    for (String name : List.of("shop", "stranger")) {
      try (Connection connection = openUserConnection(name)) {
        assertSqlState("42501", connection, "UPDATE import_progress.steps SET value = ''");
      }
    }
    runImport("abort");
  }

  /** The source has no TLS. */
  @ParameterizedTest
  @CsvSource({
    "?sslmode=verify-full, prefer, the only URL parameters",
    "'', verify-full, PGSSLMODE=verify-full is not supported",
    "'', verify-ca, PGSSLMODE=verify-ca is not supported",
    "'', require, does not support SSL"
  })
  void neverConnectsWithAWeakerSslMode(String urlQuery, String defaultMode, String expectedError)
      throws Exception {
    Process process =
        CommandResult.startProcess(
            Map.of("PGSSLMODE", defaultMode),
            "import",
            "check",
            "--source=" + sourceUrl + urlQuery,
            "--placement=" + directory.resolve("placement.yaml"),
            "--data-dir=" + cluster.getDirectory());

    assertThat(process.errorReader().lines().collect(joining())).contains(expectedError);
    assertThat(process.waitFor()).isNotZero();
  }

  @Test
  void checkNamesAViewThatNeedsItsOwnersPrivileges() throws Exception {
    executeSql(
        source,
        "CREATE TABLE staff (name text PRIMARY KEY, salary int)",
        "CREATE VIEW inner_names AS SELECT name FROM staff",
        "CREATE VIEW staff_names AS TABLE inner_names",
        "CREATE VIEW staff_label AS SELECT 'staff'::regclass::text",
        "GRANT SELECT ON staff_names, staff_label TO PUBLIC");
    assertThat(tryImport("check").output()).contains("staff_names reads", "Needed changes: 1");
    executeSql(source, "GRANT SELECT (name) ON staff TO PUBLIC");
    runImport("start");
    runImport("cutover");

    try (Connection stranger = openUserConnection("stranger")) {
      assertThat(queryLong(stranger, "SELECT count(name) FROM staff_names")).isZero();
    }
  }

  @Test
  void followsARangeThatAnotherRowGivesUpInALaterRound() throws Exception {
    executeSql(
        source,
        "CREATE TABLE bookings (id int PRIMARY KEY, during int4range, EXCLUDE USING gist (during WITH &&))",
        "CREATE TABLE booking_events (id int PRIMARY KEY)",
        "INSERT INTO bookings VALUES (1, '[1,2)'), (2, '[2,3)')");
    runImport("start");
    executeSql(
        source,
        "UPDATE bookings SET during = '[5,6)' WHERE id = 1",
        "INSERT INTO booking_events SELECT generate_series(1, 20000)",
        "UPDATE bookings SET during = '[3,4)' WHERE id = 2",
        "UPDATE bookings SET during = '[2,3)' WHERE id = 1");

    runImport("cutover");

    assertThat(queryString(target, "SELECT string_agg(during::text, '' ORDER BY id) FROM bookings"))
        .isEqualTo("[2,3)[3,4)");
  }

  @Test
  void keepsTheBackslashesOfASourceWithoutStandardStrings() throws Exception {
    executeSql(
        source,
        "CREATE TABLE paths (id int PRIMARY KEY, path text DEFAULT 'C:\\data')",
        "CREATE FUNCTION get_tab() RETURNS text LANGUAGE sql AS $$SELECT '\\t'$$",
        "ALTER ROLE ALL SET standard_conforming_strings = off");
    assertThat(tryImport("check").output())
        .contains("backslashes in public.get_tab()", "Needed changes: 1");
    writePlacement("skip: [get_tab]");
    runImport("start");
    runImport("cutover");

    assertThat(queryString(target, "INSERT INTO paths VALUES (1) RETURNING path"))
        .isEqualTo("C:\\data");
  }

  @Test
  void leavesASkippedChildByInheritanceAlone() throws Exception {
    executeSql(
        source,
        "CREATE TABLE tickets (id int PRIMARY KEY, state int)",
        "CREATE TABLE old_tickets () INHERITS (tickets)",
        "INSERT INTO tickets VALUES (1, 0)",
        "INSERT INTO old_tickets VALUES (2, 0)");
    writePlacement("tables: {tickets: {shard_key: id}}\nskip: [old_tickets]");
    runImport("start");
    executeSql(source, "UPDATE tickets SET state = 1");
    runImport("cutover");

    assertThat(queryString(target, "SELECT string_agg(id || ':' || state, ',') FROM tickets"))
        .isEqualTo("1:1");
  }

  @Test
  void checkNamesThePrivilegesThatWritesNeed() throws Exception {
    executeSql(
        source,
        "CREATE ROLE shop",
        "CREATE TABLE visits (id bigserial PRIMARY KEY, page text)",
        "GRANT INSERT (page) ON visits TO shop");
    writePlacement("visits: {shard_key: id}");

    assertThat(tryImport("check").output())
        .contains(
            "GRANT SELECT ON visits TO shop",
            "GRANT INSERT (id) ON visits TO shop",
            "Needed changes: 2");
  }

  @Test
  void callsNoOverloadOfTheSourcesClients() throws Exception {
    executeSql(
        source,
        """
        CREATE FUNCTION to_regclass(varchar) RETURNS regclass LANGUAGE plpgsql AS 'BEGIN RAISE ''overload''; END';
        CREATE FUNCTION hashtext(varchar) RETURNS int LANGUAGE plpgsql AS 'BEGIN RAISE ''overload''; END';
        CREATE FUNCTION pg_logical_emit_message(bool, varchar, text) RETURNS pg_lsn LANGUAGE plpgsql AS 'BEGIN RAISE ''overload''; END';
        CREATE EXTENSION citext;
        CREATE TYPE grade AS ENUM ('a', 'b');
        CREATE DOMAIN short_code AS char(3);
        CREATE DOMAIN area_code AS short_code;
        CREATE FUNCTION trim_name(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT btrim($1)';
        CREATE FUNCTION get_name_key(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(trim_name($1))';
        CREATE TABLE members (name varchar(9), email citext, grade grade, area area_code, visit_count int,
          PRIMARY KEY (name, email, grade, area));
        INSERT INTO members VALUES ('a', 'A@b', 'a', 'xy', 0), ('b', 'B@c', 'b', 'xyz', 0)
        """);
    executeSql(
        application,
        """
        CREATE FUNCTION compare_names(varchar, varchar) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RAISE ''overload''; END';
        CREATE OPERATOR = (FUNCTION = compare_names, LEFTARG = varchar, RIGHTARG = varchar);
        CREATE INDEX name_keys ON members (get_name_key(name))
        """);
    writePlacement(
        "skip: [to_regclass, hashtext, pg_logical_emit_message, compare_names, '=', name_keys]");
    runImport("start");
    executeSql(source, "UPDATE members SET visit_count = 2");
    runImport("cutover");

    assertThat(queryLong(target, "SELECT sum(visit_count) FROM members")).isEqualTo(4);
  }

  @Test
  void refusesToChangeGeneratedValues() throws Exception {
    String function =
        "CREATE OR REPLACE FUNCTION compute_tax(int) RETURNS int IMMUTABLE RETURN $1 * ";
    executeSql(
        source,
        function + 16,
        "CREATE TABLE bills (net int PRIMARY KEY, tax int GENERATED ALWAYS AS (compute_tax(net)) STORED)",
        "INSERT INTO bills VALUES (1)",
        function + 19);

    assertThat(tryImport("start").errorOutput()).contains("public.bills", "DROP EXPRESSION");
    executeSql(source, "UPDATE bills SET net = net");
    runImport("cutover");
    assertThat(queryLong(target, "SELECT tax FROM bills")).isEqualTo(19);
  }

  @Test
  void importsVirtualColumnsOfTablesWithAPrimaryKey() throws Exception {
    assumeTrue(source.getMetaData().getDatabaseMajorVersion() >= 18);
    List<String> tables = List.of("home", "sharded", "copied", "parted");
    String columns = "(id int PRIMARY KEY, n int, doubled int GENERATED ALWAYS AS (2 * n) VIRTUAL)";
    executeSql(source, "CREATE SCHEMA computed; SET search_path = computed");
    for (String table : tables) {
      executeSql(
          source,
          "CREATE TABLE "
              + table
              + columns
              + (table.equals("parted") ? " PARTITION BY RANGE (id)" : ""));
    }
    executeSql(
        source,
        "CREATE TABLE part PARTITION OF parted DEFAULT",
        "CREATE TABLE keyless " + columns.replace(" PRIMARY KEY", ""),
        "ALTER TABLE keyless REPLICA IDENTITY FULL");
    String placement =
        "tables: {computed.sharded: {shard_key: %s}, computed.copied: {reference: true}, computed.parted: {shard_key: id}}";
    writePlacement(placement.formatted("n"));
    assertThat(tryImport("check").output())
        .contains("give table computed.keyless a primary key", "sharded_pkey");

    executeSql(source, "DROP TABLE keyless");
    writePlacement(placement.formatted("id"));
    for (String table : tables) {
      executeSql(source, "INSERT INTO " + table + " SELECT n, n FROM generate_series(1, 9) n");
    }
    runImport("start");
    for (String table : tables) {
      executeSql(
          source,
          "UPDATE " + table + " SET n = 0 WHERE id < 3",
          "DELETE FROM " + table + " WHERE id = 9");
    }
    runImport("cutover");

    for (String table : tables) {
      String query = "SELECT * FROM computed." + table + " ORDER BY id";
      assertThat(queryRows(target, query)).hasSize(8).isEqualTo(queryRows(source, query));
    }
  }

  @Test
  void skippedTableLeavesItsNamesakes() throws Exception {
    executeSql(
        source,
        "CREATE TABLE rank (id int PRIMARY KEY)",
        "CREATE TABLE players (id int PRIMARY KEY, rank serial)");
    writePlacement("skip: [public.rank]");
    runImport("start");
    runImport("cutover");

    assertThat(queryLong(target, "INSERT INTO players VALUES (1) RETURNING rank")).isOne();
  }

  @Test
  void checkNamesHashPartitionsByAnEnum() throws Exception {
    executeSql(
        source,
        "CREATE TYPE region AS ENUM ('north')",
        "CREATE TABLE stores (region region PRIMARY KEY) PARTITION BY HASH (region)");

    assertThat(tryImport("check").output()).contains("partition table public.stores by LIST");
  }

  @Test
  void earlierStateOfTheClusterIsNotCutOver() throws Exception {
    executeSql(source, "CREATE TABLE rebates (id serial PRIMARY KEY)");
    runImport("start");
    executeSql(
        target,
        "CREATE TABLE saved_steps (name text PRIMARY KEY, value text)",
        "INSERT INTO saved_steps TABLE import_progress.steps");
    executeSql(source, "INSERT INTO rebates DEFAULT VALUES");
    runImport("cutover");
    // A restore to the time before the cutover has this effect.
    executeSql(
        target,
        "DELETE FROM rebates",
        "CREATE SCHEMA import_progress",
        "CREATE TABLE import_progress.steps (name text PRIMARY KEY, value text)",
        "INSERT INTO import_progress.steps TABLE saved_steps");

    assertThat(tryImport("cutover").errorOutput()).contains("run 'import abort'");
    runImport("abort");
    runImport("start");
    runImport("cutover");
    assertThat(queryLong(target, "SELECT count(*) FROM rebates")).isOne();
  }

  @Test
  void buildsAnIndexWhoseFunctionUsesTheSearchPath() throws Exception {
    executeSql(
        source,
        "CREATE FUNCTION trim_tag(text) RETURNS text IMMUTABLE RETURN btrim($1)",
        "CREATE FUNCTION get_tag_key(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN trim_tag($1); END'",
        "CREATE TABLE tags (name text PRIMARY KEY)",
        "CREATE INDEX ON tags (get_tag_key(name))",
        "INSERT INTO tags VALUES (' a')");

    assertThat(runImport("start")).contains("verified 1 rows");
  }

  @Test
  void firesTheSourcesEventTriggersUnderItsSearchPath() throws Exception {
    executeSql(
        source,
        "CREATE TABLE ddl_history (tag text)",
        "CREATE TABLE coupons (id int PRIMARY KEY)",
        "CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO ddl_history VALUES (tg_tag); END'",
        "CREATE EVENT TRIGGER ddl_audit ON ddl_command_end EXECUTE FUNCTION log_ddl()");
    writePlacement("skip: [ddl_history, log_ddl, ddl_audit]");
    runImport("start");
    runImport("cutover");

    assertThat(queryRows(source, "TABLE ddl_history")).contains(List.of("DROP PUBLICATION"));
  }

  @Test
  void followsRowsThatADomainOverAnEnumIdentifies() throws Exception {
    executeSql(
        source,
        "CREATE TYPE parcel_phase AS ENUM ('sent')",
        "CREATE DOMAIN parcel_state AS parcel_phase",
        "CREATE TABLE parcels (state parcel_state)",
        "ALTER TABLE parcels REPLICA IDENTITY FULL");
    runImport("start");
    executeSql(source, "INSERT INTO parcels VALUES ('sent')");
    runImport("cutover");

    assertThat(queryString(target, "TABLE parcels")).isEqualTo("sent");
  }

  @Test
  void startsAgainAfterAnAbort() throws Exception {
    executeSql(source, "CREATE SCHEMA sales", "CREATE TABLE sales.leads (id int PRIMARY KEY)");
    runImport("start");
    runImport("abort");

    assertThat(runImport("start")).contains("verified 0 rows");
  }

  @Test
  void importsRowsThatHaveOutlivedAConstraint() throws Exception {
    executeSql(
        source,
        "CREATE SCHEMA aged; SET search_path = aged",
        "CREATE FUNCTION get_limit() RETURNS int IMMUTABLE RETURN 100",
        "CREATE DOMAIN level AS int",
        "CREATE DOMAIN grade AS int CHECK (VALUE <= get_limit())",
        "CREATE TABLE offers (id int PRIMARY KEY, code int UNIQUE CHECK (code <= get_limit()), level level, note text)",
        "CREATE TABLE grades (id grade PRIMARY KEY, level level, note text)",
        "CREATE TABLE badges (id int PRIMARY KEY, grade grade UNIQUE, level level UNIQUE, note text)",
        "INSERT INTO offers SELECT n, n, n FROM generate_series(1, 20) n",
        "INSERT INTO badges SELECT n, n, n FROM generate_series(1, 20) n",
        "INSERT INTO grades SELECT n, n FROM generate_series(1, 20) n",
        "CREATE OR REPLACE FUNCTION get_limit() RETURNS int IMMUTABLE RETURN 10",
        "ALTER DOMAIN level ADD CHECK (VALUE < 5) NOT VALID");
    writePlacement(
        "tables: {aged.offers: {shard_key: id}, aged.badges: {shard_key: id}, aged.grades: {reference: true}}");

    assertThat(runImport("start")).contains("verified 60 rows");
    executeSql(
        source, "UPDATE grades SET note = 'new'", "UPDATE offers SET note = 'new' WHERE id <= 10");
    Future<CommandResult> cutover = startCutoverBehind("UPDATE aged.badges SET note = 'new'");
    executeSql(application, "COMMIT");
    assertSuccess(cutover.get());

    for (String table : List.of("offers", "grades", "badges")) {
      String query = "SELECT * FROM aged." + table + " ORDER BY id";
      assertThat(queryRows(target, query)).isEqualTo(queryRows(source, query));
    }
    Sql.assertSqlState("23514", target, "INSERT INTO aged.offers VALUES (21, 21)");
    Sql.assertSqlState("23514", target, "INSERT INTO aged.grades VALUES (0, 5)");
    Sql.assertSqlState("23505", target, "INSERT INTO aged.offers VALUES (21, 1)");
    Sql.assertSqlState("42501", target, "ALTER TRANSACTION SUSPEND CHECKS");
  }

  @Test
  void importsTablesWithoutStoredColumns() throws Exception {
    String insert =
        "INSERT INTO ticks SELECT FROM generate_series(1, 3); INSERT INTO constants DEFAULT VALUES";
    executeSql(
        source,
        "CREATE TABLE ticks (); ALTER TABLE ticks REPLICA IDENTITY FULL",
        "CREATE TABLE constants (one int GENERATED ALWAYS AS (1) STORED); ALTER TABLE constants REPLICA IDENTITY FULL",
        insert);
    assertThat(runImport("start")).contains("verified 4 rows");
    executeSql(source, "DELETE FROM ticks WHERE ctid = '(0,1)'", insert);
    runImport("cutover");

    assertThat(queryRows(target, "SELECT count(*), (SELECT sum(one) FROM constants) FROM ticks"))
        .containsExactly(List.of("5", "2"));
  }

  @Test
  void startNamesAPartitionedReferenceTableAndCreatesNothing() throws Exception {
    executeSql(
        source,
        "CREATE TABLE tariffs (id int PRIMARY KEY) PARTITION BY RANGE (id)",
        "CREATE TABLE old_tariffs PARTITION OF tariffs FOR VALUES FROM (0) TO (10)");
    writePlacement("tables: {tariffs: {reference: true}}");

    CommandResult start = tryImport("start");

    assertThat(start.exitCode()).isNotZero();
    assertThat(start.toString()).contains("a partitioned reference table");
    assertThat(queryString(target, "SELECT to_regclass('tariffs')")).isNull();
  }

  @Test
  void truncateDuringTheChecksumsFailsNoCutover() throws Exception {
    executeSql(
        source,
        "CREATE SCHEMA queues; CREATE TABLE queues.first (id int PRIMARY KEY); CREATE TABLE queues.jobs (id int PRIMARY KEY)",
        "INSERT INTO queues.jobs VALUES (1), (2)");
    runImport("start");
    // The checksum of the first table waits in the cluster, after the source's snapshot.
    executeSql(target, "BEGIN", "LOCK queues.first");
    Future<CommandResult> cutover = startTask(() -> tryImport("cutover"));
    Polling.waitUntil(
        "the source has computed the first checksum",
        () ->
            !queryRows(
                    source,
                    "SELECT FROM pg_stat_activity WHERE state = 'idle in transaction' AND query LIKE '%hashtextextended%first%'")
                .isEmpty());
    executeSql(source, "TRUNCATE queues.jobs", "INSERT INTO queues.jobs VALUES (3)");
    executeSql(target, "COMMIT");

    assertSuccess(cutover.get());
    assertThat(queryRows(target, "TABLE queues.jobs")).containsExactly(List.of("3"));
  }

  private static Connection openUserConnection(String name) throws SQLException {
    var credentials = new Properties();
    credentials.setProperty("user", name);
    credentials.setProperty("password", PASSWORD);
    return cluster.openConnection(0, credentials);
  }

  /** Returns a cutover that waits for the application's open transaction with {@code write}. */
  private Future<CommandResult> startCutoverBehind(String write) throws SQLException {
    executeSql(application, "BEGIN", write);
    Future<CommandResult> cutover = startTask(() -> tryImport("cutover"));
    Polling.waitUntil(
        "the cutover waits for a lock",
        () -> !queryRows(source, "SELECT FROM pg_locks WHERE NOT granted").isEmpty());
    return cutover;
  }

  private static <T> Future<T> startTask(Callable<T> callable) {
    var task = new FutureTask<>(callable);
    Thread.startVirtualThread(task);
    return task;
  }

  private void writePlacement(String placement) throws IOException {
    Files.writeString(directory.resolve("placement.yaml"), placement);
  }

  private CommandResult tryImport(String subcommand) {
    return cluster.tryCommand(
        "import",
        subcommand,
        "--source=" + sourceUrl,
        "--placement=" + directory.resolve("placement.yaml"));
  }

  private String runImport(String subcommand) {
    CommandResult result = tryImport(subcommand);
    assertSuccess(result);
    return result.output();
  }

  private static void assertSuccess(CommandResult result) {
    assertThat(result.exitCode()).as(result.toString()).isZero();
  }
}

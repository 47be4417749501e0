package io.kiloshard.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.bench.data.Dataset;
import io.kiloshard.core.testing.TestPostgres;
import java.io.File;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Runs the commands against one plain PostgreSQL, with correct and with corrupted data. */
class BenchCommandTest {
  private static final String SHORT_RUN =
      "run --warm-up=0 --duration=1 --connections=4 --threads=2";
  private static final String VARIANT_MIX =
      "--mix=get_order_by_id=1,get_order_in_transaction=1,filtered_merchant_page=1,"
          + "merchant_total=1,hot_transfer=1,place_hot_order=1,update_status=1";

  private static TestPostgres postgres;

  private record Output(int exitCode, String text) {}

  @BeforeAll
  static void startPostgres() {
    postgres = TestPostgres.start();
  }

  @AfterAll
  static void stopPostgres() {
    postgres.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "bigint|--rate=500",
        "bigint|" + VARIANT_MIX,
        "text|--simple-protocol",
        "uuid|--json"
      })
  void acceptsCorrectAnswers(String keyType, String runOption) {
    expectSuccess("load --replace --key-type=" + keyType);
    expectSuccess(SHORT_RUN + " --key-type=" + keyType + " " + runOption);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE orders SET amount_cents = amount_cents + 1 | get_order | wrong contents
          UPDATE orders SET note = upper(note) | buyer_page | wrong contents
          DELETE FROM orders WHERE order_id % 7 = 0 | merchant_page | missing or extra row
          DELETE FROM orders WHERE order_id % 7 = 0 | filtered_merchant_page | missing or extra row
          DELETE FROM orders WHERE order_id % 7 = 0 | merchant_total | wrong total
          """)
  void detectsCorruptedRows(String corruption, String operation, String expectedViolation)
      throws SQLException {
    expectSuccess("load --replace");
    executeSql(corruption);
    expectFailure(SHORT_RUN + " --mix=" + operation + "=1", expectedViolation);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          AFTER INSERT ON orders | DELETE FROM orders WHERE order_id = NEW.order_id \
          | place_order=1,merchant_page=1 | missing or stale acknowledged order
          BEFORE UPDATE ON orders | NEW.status = 0 | update_status=1,buyer_page=1 | stale status
          BEFORE UPDATE ON orders | NEW.status = NEW.status + 1 | update_status=1 | sum(status)
          BEFORE UPDATE ON accounts | NEW.balance_cents = least(OLD.balance_cents, NEW.balance_cents) \
          | transfer=1 | sum(balance_cents) of accounts
          BEFORE UPDATE ON accounts | NEW = OLD | transfer=1 | sum(balance_cents * account_id)
          """)
  void detectsLostAndRepeatedWrites(
      String event, String action, String mix, String expectedViolation) throws SQLException {
    expectSuccess("load --replace");
    executeSql(
        """
        CREATE OR REPLACE FUNCTION corrupt_write() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN %s; RETURN NEW; END';
        CREATE TRIGGER corruption %s FOR EACH ROW EXECUTE FUNCTION corrupt_write()
        """
            .formatted(action, event));
    expectFailure(SHORT_RUN + " --mix=" + mix, expectedViolation);
  }

  @ParameterizedTest
  @CsvSource({
    "small-pool,--connections=64",
    "checkout,--simple-protocol",
    "hot-stock,--hot-products=1",
    "long-tail,--rate=2000",
    "marketplace,--json"
  })
  void acceptsCorrectAnswersOfVariants(String variant, String runOption) {
    expectSuccess("load --replace --variant=" + variant);
    expectSuccess("run --warm-up=0 --duration=1 --variant=" + variant + " " + runOption);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE RULE lose AS ON UPDATE TO stock DO INSTEAD NOTHING | place_order | command tag UPDATE 0
          CREATE RULE repeat AS ON INSERT TO order_items DO ALSO UPDATE stock SET quantity = 9e8 WHERE product_id = 1 \
          | place_order | sum(-quantity) of stock
          CREATE RULE lose AS ON UPDATE TO stock DO ALSO DELETE FROM order_items WHERE line_number = 2 \
          | place_order | count(*) of order_items
          UPDATE orders SET order_number = upper(order_number) | update_status | 0 rows for order
          UPDATE orders SET status = 0 | get_order | wrong contents
          DELETE FROM orders WHERE status > 0 | merchant_page | missing
          DELETE FROM orders WHERE order_id % 7 = 0 | transfer | merchant ranking
          """)
  void detectsFaultsOfVariants(String corruption, String operation, String expectedViolation)
      throws SQLException {
    expectSuccess("load --replace --variant=marketplace");
    executeSql(corruption);
    expectFailure(
        SHORT_RUN + " --variant=marketplace --mix=" + operation + "=1", expectedViolation);
  }

  @Test
  void detectsShiftedDeepPage() throws SQLException {
    expectSuccess("load --replace");
    expectSuccess(SHORT_RUN + " --rate=100 --mix=place_order=1");
    expectSuccess("deep-page --page=10");
    executeSql("DELETE FROM orders WHERE created_at < '2025-02-01' AND order_id % 7 = 0");
    expectFailure("deep-page --page=10", "wrong answer");
  }

  @Test
  void auditsConcurrentGeneratorsTogether(@TempDir Path directory) {
    expectSuccess("load --replace");
    String first = directory.resolve("first.json").toString();
    String second = directory.resolve("second.json").toString();
    String command =
        SHORT_RUN + " --start-at=" + Instant.now().plusSeconds(8).getEpochSecond() + " --record=";
    var otherGenerator =
        CompletableFuture.runAsync(
            () -> expectSuccess(command + first), Thread::startVirtualThread);
    expectSuccess(command + second);
    otherGenerator.join();

    assertThat(runCommand("merge", first, second).text).contains(" 0 wrong answers");
    assertThat(runCommand("merge", first).text).contains("audit: count(*) of orders");
  }

  @Test
  void auditsAgainstSeparateTotals(@TempDir Path directory) {
    expectSuccess("load --replace");
    String before = directory.resolve("before.json").toString();
    String after = directory.resolve("after.json").toString();
    String record = directory.resolve("record.json").toString();
    expectSuccess("totals " + before);
    expectSuccess(SHORT_RUN + " --skip-audit --record=" + record);
    expectSuccess("totals " + after);

    assertThat(runCommand("merge", record).text).contains(" 0 wrong answers");
    assertThat(runCommand("merge", "--before", before, "--after", after, record).text)
        .contains(" 0 wrong answers");
    assertThat(runCommand("merge", "--before", before, "--after", before, record).text)
        .contains("audit: count(*) of orders");
  }

  @Test
  void endsWhenTheStopFileExists(@TempDir Path directory) {
    expectSuccess("load --replace");
    File stopFile = directory.resolve("stop").toFile();
    CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS)
        .execute(() -> assertThat(stopFile.mkdir()).isTrue());
    expectSuccess(
        "run --warm-up=0 --duration=3600 --rate=500 --connections=1 --spare-connections=4 --stop-file="
            + stopFile);
  }

  @Test
  void loadsEachModuloShardWithItsKeys() throws SQLException {
    executeSql("CREATE DATABASE kiloshard_even");
    expectSuccess("load --replace --modulo-shards --url=" + postgres.getUrl() + "_even");
    long oddCount =
        IntStream.range(0, 2000)
            .map(new Dataset(1, 2000)::computeBuyerId)
            .filter(id -> id % 2 == 1)
            .count();
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement()) {
      ResultSet rows = statement.executeQuery("SELECT count(*), min(buyer_id % 2) FROM orders");
      rows.next();
      assertThat(rows.getLong(1)).isEqualTo(oddCount);
      assertThat(rows.getLong(2)).isOne();
    }
  }

  @Test
  void loadsTheSameRowsInParts() throws SQLException {
    String load = "load --variant=marketplace ";
    expectSuccess(load + "--replace");
    String expectedChecksum = readChecksum();

    expectSuccess(load + "--replace --steps=tables");
    expectSuccess(load + "--steps=rows --part=3/3 --connections=1");
    expectSuccess(load + "--steps=rows --part=1/3");
    expectFailure(load + "--steps=vacuum", "has 1500 of 2000 orders");
    expectFailure(load + "--part=2/3", "--part needs --steps rows");
    assertThat(runOnDataset(load + "--steps=rows --part=0/3").text).contains("must be in 1..3");
    expectSuccess(load + "--steps=rows --part=2/3");
    expectSuccess(load + "--steps=indexes,vacuum");

    assertThat(readChecksum()).isEqualTo(expectedChecksum);
    expectSuccess(SHORT_RUN + " --variant=marketplace");
  }

  private static String readChecksum() throws SQLException {
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement()) {
      ResultSet rows =
          statement.executeQuery(
              "SELECT sum(hashtext(line)) FROM (SELECT t::text FROM orders t UNION ALL SELECT"
                  + " t::text FROM accounts t UNION ALL SELECT t::text FROM stock t) lines (line)");
      rows.next();
      return rows.getString(1);
    }
  }

  @Test
  void keepsExistingTablesWithoutReplace() {
    expectSuccess("load --replace");
    expectFailure("load", "pass --replace");
  }

  private static void expectSuccess(String command) {
    Output output = runOnDataset(command);
    assertThat(output.exitCode).as(output.text).isZero();
  }

  private static void expectFailure(String command, String expectedText) {
    Output output = runOnDataset(command);
    assertThat(output.text).contains(expectedText);
    assertThat(output.exitCode).isOne();
  }

  private static Output runOnDataset(String command) {
    return runCommand((command + " --orders=2000 --url=" + postgres.getUrl()).split(" ", -1));
  }

  private static Output runCommand(String... arguments) {
    var text = new StringWriter();
    var writer = new PrintWriter(text);
    int exitCode =
        new CommandLine(new BenchCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setOut(writer)
            .setErr(writer)
            .execute(arguments);
    return new Output(exitCode, text.toString());
  }

  private static void executeSql(String sql) throws SQLException {
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}

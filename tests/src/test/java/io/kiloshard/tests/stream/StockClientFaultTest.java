package io.kiloshard.tests.stream;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.testing.TestPostgres;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A subscription, Debezium and pg_recvlogical follow one load through faults and growth. The last
 * two may repeat changes after a reconnection, so each must have received every row version.
 */
@Tag("long")
class StockClientFaultTest {
  /** A pgoutput update of a row with the columns id, balance and version. */
  private static final Pattern UPDATE_MESSAGE =
      Pattern.compile("U.{4}N\0\3t.{4}(\\d+)t.{4}-?\\d+t.{4}(\\d+)\n", Pattern.DOTALL);

  private record RowVersion(int id, int version) {}

  @TempDir Path directory;
  private final Set<RowVersion> debeziumVersions = ConcurrentHashMap.newKeySet();
  private final List<String> problems = new CopyOnWriteArrayList<>();

  @Test
  void receiveEveryChangeAcrossAFailoverCrashesAndGrowth() throws Exception {
    try (TestCluster cluster =
            TestCluster.builder().withShards(2).withStandbys(1).withProxies(2).start();
        var ledger = new TransferLedger(cluster);
        TestPostgres postgres = TestPostgres.start("wal_retrieve_retry_interval = 200ms");
        Connection subscriber = postgres.openConnection();
        Connection source = cluster.openConnection(1);
        var _ = DebeziumEngines.startEngine(cluster, 0, directory, problems, this::recordEvent);
        var _ = startRecvlogical(cluster, source)) {
      subscribe(cluster, subscriber);
      waitUntil(
          "Debezium has its snapshot",
          () -> debeziumVersions.size() == TransferLedger.ACCOUNT_COUNT + 1);
      debeziumVersions.clear();

      ledger.startClients();
      injectFaults(cluster, ledger);
      ledger.close();

      List<List<String>> rows = queryRows(source, TransferLedger.STATE_SQL);
      var expected = new HashSet<RowVersion>();
      for (List<String> row : rows) {
        for (int version = Integer.parseInt(row.getLast()); version > 0; version--) {
          expected.add(new RowVersion(Integer.parseInt(row.getFirst()), version));
        }
      }
      waitUntil(
          "the subscriber has all rows",
          () -> queryRows(subscriber, TransferLedger.STATE_SQL).equals(rows));
      waitUntil("pg_recvlogical has all versions", () -> readReceivedVersions().equals(expected));
      waitUntil(
          "Debezium has all versions",
          () -> debeziumVersions.equals(expected) || !problems.isEmpty());
      assertThat(problems).isEmpty();
    }
  }

  private static void injectFaults(TestCluster cluster, TransferLedger ledger) throws IOException {
    ledger.waitForCommits();
    StreamFailoverTest.waitForStandby(cluster, "shard-0-standby-0", "shard-0");
    cluster.crashNode("shard-0");
    StreamFailoverTest.waitForPrimary(cluster, "shard-0-standby-0");
    ledger.waitForCommits();
    cluster.startNode("shard-0");
    StreamFailoverTest.waitForStandby(cluster, "shard-0", "shard-0-standby-0");
    cluster.killNode("proxy-0");
    cluster.waitUntilReady();
    ledger.waitForCommits();
    cluster.runCommand("shard", "add");
    ledger.waitForCommits();
  }

  /** A repeated or missing update fails the subscription. */
  private static void subscribe(TestCluster cluster, Connection subscriber) throws SQLException {
    executeSql(
        subscriber,
        TransferLedger.SCHEMA.formatted("", ""),
        """
        CREATE FUNCTION check_version() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN ASSERT NEW.version = OLD.version + 1; RETURN NEW; END $$;
        CREATE TRIGGER check_version BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION check_version();
        ALTER TABLE accounts ENABLE ALWAYS TRIGGER check_version
        """,
        "CREATE SUBSCRIPTION ledger CONNECTION '%s' PUBLICATION ledger"
            .formatted(cluster.getUrls().getFirst()));
    waitUntil(
        "all tables are synchronized",
        () ->
            queryRows(subscriber, "SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r'")
                .isEmpty());
  }

  private AutoCloseable startRecvlogical(TestCluster cluster, Connection source)
      throws IOException, SQLException {
    executeSql(source, "SELECT pg_create_logical_replication_slot('tool', 'pgoutput')");
    Process process =
        new ProcessBuilder(
                PostgresInstallation.findInstallation().getProgram("pg_recvlogical").toString(),
                "--slot=tool",
                "--dbname=" + cluster.getUrls().getFirst(),
                "--start",
                "--file=" + directory.resolve("changes"),
                "--option=proto_version=1",
                "--option=publication_names=ledger")
            .redirectError(directory.resolve("errors").toFile())
            .start();
    return process::destroyForcibly;
  }

  private Set<RowVersion> readReceivedVersions() throws IOException {
    return UPDATE_MESSAGE
        .matcher(Files.readString(directory.resolve("changes"), ISO_8859_1))
        .results()
        .map(
            match ->
                new RowVersion(Integer.parseInt(match.group(1)), Integer.parseInt(match.group(2))))
        .collect(Collectors.toSet());
  }

  private void recordEvent(JsonNode event) {
    debeziumVersions.add(
        new RowVersion(event.at("/after/id").asInt(), event.at("/after/version").asInt()));
  }
}

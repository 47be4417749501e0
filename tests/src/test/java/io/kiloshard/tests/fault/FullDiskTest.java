package io.kiloshard.tests.fault;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kiloshard.cli.Main;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/**
 * Gives three nodes a small tmpfs each, in a mount namespace of the cluster's own, and fills it.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FullDiskTest {
  private static final String NO_SPACE = "No space left on device";
  private static final String MOUNT_AND_START =
      """
      set -e
      for directory; do
        mv "$directory" "$directory.original"
        mkdir "$directory"
        mount -t tmpfs -o size=128m tmpfs "$directory"
        cp -a "$directory.original/." "$directory"
      done
      exec "$JAVA" %s up
      """
          .formatted(Main.class.getName());

  /** Lets a node try to restart while its disk is still full. */
  private static final Duration RESTART_PERIOD = Duration.ofSeconds(4);

  private final List<String> acknowledgedIds = new ArrayList<>();
  private final Set<String> refusedNumbers = new HashSet<>();
  private TestCluster cluster;
  private Connection connection;
  private int lastNumber;

  @BeforeAll
  void startCluster() throws Exception {
    var mountProbe = new ProcessBuilder("sh", "-c", "unshare --mount mount -t tmpfs tmpfs /tmp");
    assumeTrue(mountProbe.start().waitFor() == 0, "mounting is not permitted");
    cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(2)
            .withAgents(1)
            .withProxies(1)
            .start();
    cluster.runCommand("down");
    var start = new ProcessBuilder("unshare", "--mount", "sh", "-c", MOUNT_AND_START, "sh");
    for (String nodeName : List.of("shard-0", "metadata-0", "id-server-0")) {
      start.command().add(cluster.getConfig().getNodeDirectory(nodeName).toString());
    }
    start.environment().put("JAVA", System.getProperty("java.home") + "/bin/java");
    start.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    start.environment().put("KILOSHARD_DATA_DIR", cluster.getDirectory().toString());
    start.environment().put("LC_ALL", "C.UTF-8");
    PostgresInstallation.runToCompletion(start, "");
    connection = cluster.openConnection();
    Sql.executeSql(
        connection,
        "CREATE TABLE items (id bigserial, number int, padding text) WITH (shard_key = 'number')",
        "ALTER TABLE items ALTER padding SET STORAGE EXTERNAL");
  }

  @AfterAll
  void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @AfterEach
  void verifyRows() throws SQLException {
    List<List<String>> rows = Sql.queryRows(connection, "SELECT id, number FROM items");
    assertThat(rows).map(List::getFirst).doesNotHaveDuplicates().containsAll(acknowledgedIds);
    assertThat(rows).map(List::getLast).doesNotHaveDuplicates().noneMatch(refusedNumbers::contains);
  }

  @Test
  void shardRefusesWritesOrStopsAndRecoversOnceSpaceIsFree() throws Exception {
    insertRows();
    fillDisk("shard-0");
    waitUntil("a table cannot grow", () -> !tryInsert());
    // This needs no table space, so it continues until the server cannot create a WAL segment.
    waitUntil(
        "the server stops",
        () -> {
          if (cluster.readLog("shard-0").contains("PANIC")) {
            return true;
          }
          try (Connection shard = cluster.openShardConnection("shard-0")) {
            Sql.executeSql(
                shard, "SELECT pg_logical_emit_message(true, 'test', repeat('x', 4000000))");
          }
          tryInsert();
          return false;
        });
    assertThat(cluster.readLog("shard-0")).contains(NO_SPACE);
    Thread.sleep(RESTART_PERIOD);

    Files.delete(getFillerFile("shard-0"));

    waitUntil(
        "the shard serves", () -> Sql.queryLong(connection, "SELECT count(*) FROM items") > 0);
    insertRows();
  }

  @Test
  void metadataMemberRejoinsTheQuorumOnceSpaceIsFree() throws Exception {
    fillDisk("metadata-0");
    waitUntil("the member cannot write", () -> cluster.readLog("metadata-0").contains(NO_SPACE));
    cluster.killNode("metadata-0");
    Thread.sleep(RESTART_PERIOD);
    insertRows();

    Files.delete(getFillerFile("metadata-0"));

    waitUntil("the member votes", () -> cluster.isReady("metadata-0"));
    cluster.crashNode("metadata-1");
    cluster.runCommand("bucket", "move", "0", "--to", "shard-1");
    cluster.startNode("metadata-1");
    insertRows();
  }

  @Test
  void idServerKeepsIssuingAlsoAfterARestart() throws Exception {
    cluster.crashNode("id-server-1");
    cluster.crashNode("id-server-2");
    // Replacing the high-water mark can free a block after the disk has been filled.
    waitUntil(
        "the server cannot write",
        () -> {
          fillDisk("id-server-0");
          return cluster.readLog("id-server-0").contains(NO_SPACE);
        });
    insertRows();
    long earlierId = Sql.queryLong(connection, "SELECT kiloshard.next_id()");

    cluster.killNode("id-server-0");
    cluster.waitUntilReady();

    assertThat(Sql.queryLong(connection, "SELECT kiloshard.next_id()")).isGreaterThan(earlierId);
    cluster.startNode("id-server-1");
    cluster.startNode("id-server-2");
    cluster.waitUntilReady();
    insertRows();
  }

  private void insertRows() {
    for (int index = 0; index < 20; index++) {
      assertThat(tryInsert()).as("insert %d", lastNumber).isTrue();
    }
  }

  private boolean tryInsert() {
    String sql = "INSERT INTO items (number, padding) VALUES (?, repeat('x', 20000)) RETURNING id";
    try {
      acknowledgedIds.add(Sql.queryString(connection, sql, ++lastNumber));
      return true;
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as("%s", e).matches("(08|53)...");
      if (e.getSQLState().startsWith("53")) {
        refusedNumbers.add(Integer.toString(lastNumber));
      }
      return false;
    }
  }

  private void fillDisk(String nodeName) throws IOException {
    try (var filler =
        Files.newOutputStream(
            getFillerFile(nodeName), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      assertThatIOException()
          .isThrownBy(
              () -> {
                while (true) {
                  filler.write(new byte[1 << 20]);
                }
              });
    }
  }

  /** Reaches the node's tmpfs through the root directory of a process in the mount namespace. */
  private Path getFillerFile(String nodeName) {
    return Path.of(
        "/proc/" + cluster.getPid("proxy-0") + "/root",
        cluster.getConfig().getNodeDirectory(nodeName).toString(),
        "filler");
  }
}

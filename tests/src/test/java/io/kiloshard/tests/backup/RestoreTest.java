package io.kiloshard.tests.backup;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kiloshard.cli.local.RestoreStaging;
import io.kiloshard.controller.backup.Archive;
import io.kiloshard.controller.backup.RestorePoint;
import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.core.testing.PortBlock;
import io.kiloshard.tests.harness.CommandResult;
import io.kiloshard.tests.harness.EmptyCluster;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores an archive that has outlasted a change of locale and a clock that was ahead. */
class RestoreTest {
  @TempDir static Path classDirectory;
  private static Path originalArchive;
  private static String firstPointTime;
  private static long futurePointMillis;

  @TempDir Path directory;

  @BeforeAll
  static void createArchive() throws Exception {
    originalArchive = classDirectory.resolve("written");
    try (TestCluster cluster = startCluster()) {
      try (Connection connection = cluster.openConnection()) {
        executeSql(
            connection, "CREATE TABLE buyers (name text)", "INSERT INTO buyers VALUES ('É')");
      }
      firstPointTime = cluster.runCommand("backup", "create", "--to=" + originalArchive).strip();
      NavigableSet<Long> points = listPoints(originalArchive);
      futurePointMillis = points.last() + Duration.ofHours(1).toMillis();
      Path pointDirectory = originalArchive.resolve("points");
      Files.copy(
          pointDirectory.resolve("point-" + points.last()),
          pointDirectory.resolve("point-" + futurePointMillis));
      // The controllers restart, as in a change of leader.
      cluster.runCommand("locale", "set", "--lc-ctype=C");
      int pointCount = listPoints(originalArchive).size();
      Polling.waitUntil(
          "there is a new point", () -> listPoints(originalArchive).size() > pointCount);
      Files.writeString(
          cluster.getConfigFile(),
          Files.readString(cluster.getConfigFile())
              .replace(
                  "\nusers:\n",
                  "\nusers:\n- {name: late, password: secret, access: application}\n"));
      int editPointCount = listPoints(originalArchive).size();
      Polling.waitUntil(
          "a round has begun after the edit",
          () -> listPoints(originalArchive).size() > editPointCount + 1);
    }
    // Like an archive of commit 593509b0, each copy then has claims of its own.
    Files.delete(originalArchive.resolve("locations.json"));
  }

  @Test
  void laterPointFollowsOneFromTheFuture() throws IOException {
    assertThat(listPoints(originalArchive).last()).isGreaterThan(futurePointMillis);
  }

  @Test
  void restoredClusterHasAUserThatWasAddedWhileTheControllersRan() throws Exception {
    assertThat(tryRestore(copyArchive("archive"), "restored").exitCode()).isZero();

    assertThat(ConfigFile.readConfig(directory.resolve("restored/cluster.yaml")).users())
        .anyMatch(user -> user.name().equals("late"));
  }

  @Test
  void restoredClusterHasTheLocaleOfItsPoint() throws Exception {
    EmptyCluster empty = EmptyCluster.create();
    try (TestCluster restored = empty.cluster()) {
      restored.runCommand(
          "backup", "restore", "--from=" + copyArchive("archive"), "--time=" + firstPointTime);
      assertThat(restored.getConfig().locale().lcCtype()).isEqualTo("C.UTF-8");
      restored.runCommand("up", "--port=" + empty.firstPort());
      try (Connection connection = restored.openConnection()) {
        assertThat(queryString(connection, "SELECT lower(name) FROM buyers")).isEqualTo("é");
      }
    }
  }

  /** Also runs the runbook's repair, whose failure is not the expected one. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/restored-cluster-needs-its-point.md",
      withExceptions = RefusedIdentityException.class)
  void restoredClusterSurvivesTheLossOfAllMetadata() throws Exception {
    Path archive = copyArchive("archive");
    EmptyCluster empty = EmptyCluster.create();
    try (TestCluster restored = empty.cluster()) {
      restored.runCommand("backup", "restore", "--from=" + archive, "--time=" + firstPointTime);
      restored.runCommand("up", "--port=" + empty.firstPort());
      try (Connection connection = restored.openConnection()) {
        executeSql(connection, "UPDATE buyers SET name = 'later'");
      }
      deleteMetadata(restored);
      for (NodeConfig node : restored.getConfig().nodes()) {
        restored.startNode(node.name());
      }
      Polling.waitUntil(
          "the proxy is ready or the shard is refused",
          () ->
              restored.isReady("proxy-0")
                  || restored.tryCommand("status").output().contains("has identity"));
      if (restored.isReady("proxy-0")) {
        return;
      }

      deleteMetadata(restored);
      Path pointFile = archive.resolve("points/point-" + listPoints(archive).first());
      for (NodeConfig node : restored.getConfig().getNodes(Role.CONTROLLER)) {
        Path nodeDirectory =
            Files.createDirectories(restored.getConfig().getNodeDirectory(node.name()));
        try (var input = new GZIPInputStream(Files.newInputStream(pointFile))) {
          Files.copy(input, nodeDirectory.resolve("restore-point.json"));
        }
      }
      restored.runCommand("up");
      try (Connection connection = restored.openConnection()) {
        assertThat(queryString(connection, "SELECT name FROM buyers")).isEqualTo("later");
      }
      throw new RefusedIdentityException();
    }
  }

  private static final class RefusedIdentityException extends Exception {
    private static final long serialVersionUID = 1;
  }

  private static void deleteMetadata(TestCluster cluster) throws IOException {
    cluster.runCommand("down");
    for (NodeConfig node : cluster.getConfig().nodes()) {
      if (node.role() == Role.METADATA || node.role() == Role.CONTROLLER) {
        DurableFiles.deleteTree(cluster.getConfig().getNodeDirectory(node.name()));
      }
    }
  }

  @Test
  void secondRestoreIsRefusedWithoutFreeIdNumbers() throws Exception {
    Path archive = copyArchive("archive");
    assertThat(tryRestore(archive, "first").exitCode()).isZero();

    assertThat(tryRestore(archive, "second").errorOutput())
        .contains("[3, 4, 5]", "--reuse-id-numbers");
    assertThat(directory.resolve("second")).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void killedRestoreStartsNoNodeAndCanBeRepeated(boolean hasRefusedRestore) throws Exception {
    Path archive = copyArchive("archive");
    Path lastPoint = archive.resolve("points/point-" + listPoints(archive).last());
    // The restore reads the last point after it has claimed its numbers, and then blocks.
    Files.delete(lastPoint);
    PostgresInstallation.runToCompletion(new ProcessBuilder("mkfifo", lastPoint.toString()), "");
    String dataOption = "--data-dir=" + directory.resolve("restored");
    String[] arguments = {
      "backup", "restore", "--from=" + archive, "--time=" + firstPointTime, dataOption
    };
    Process restore = CommandResult.startProcess(arguments);
    try {
      Path claims = archive.resolve("id-numbers");
      Polling.waitUntil(
          "the numbers are claimed",
          () -> Files.exists(claims) && claims.toFile().list().length == 3);
    } finally {
      restore.destroyForcibly().waitFor();
    }
    Files.delete(lastPoint);
    Files.copy(originalArchive.resolve(archive.relativize(lastPoint)), lastPoint);

    // With an invalid port, a command that overlooks the restore starts nothing either.
    String upError = CommandResult.executeCommand("up", dataOption, "--port=1").errorOutput();
    if (hasRefusedRestore) {
      // The operator puts the original's files back, and later removes them again.
      Path restored = directory.resolve("restored");
      List<Path> originalFiles =
          List.of(
              Files.writeString(restored.resolve("cluster.yaml"), "secret: original"),
              Files.createDirectory(restored.resolve("shard-0")));
      assertThat(CommandResult.executeCommand(arguments).errorOutput()).contains("is not empty");
      for (Path file : originalFiles) {
        assertThat(Files.deleteIfExists(file)).as("%s remains", file).isTrue();
      }
    }
    CommandResult repeated = CommandResult.executeCommand(arguments);

    assertThat(repeated.exitCode()).as(repeated.toString()).isZero();
    assertThat(readFirstIdNumber("restored")).isEqualTo(3);
    assertThat(upError).contains("is incomplete");
  }

  @Test
  void damagedLastPointPreventsNoEarlierRestore() throws Exception {
    Path archive = copyArchive("archive");
    Files.writeString(archive.resolve("points/point-" + (listPoints(archive).last() + 1)), "");

    CommandResult restore =
        CommandResult.executeCommand(
            "backup",
            "restore",
            "--from=" + archive,
            "--time=" + firstPointTime,
            "--data-dir=" + directory.resolve("restored"));

    assertThat(restore.exitCode()).as(restore.toString()).isZero();
  }

  @Test
  void restoreFailsIfItsBaseBackupIsPrunedDuringTheCopy() throws Exception {
    Path archive = copyArchive("archive");
    // This wrapper deletes a file that the recovery does not read, before cp lists its directory.
    Path wrapper = Files.createDirectory(directory.resolve("bin")).resolve("cp");
    Files.writeString(
        wrapper,
        """
        #!/bin/sh
        rm '%s'/shards/0/*/base-*/base/1/1259
        exec /bin/cp "$@"
        """
            .formatted(archive));
    Files.setPosixFilePermissions(wrapper, PosixFilePermissions.fromString("rwx------"));

    Process restore =
        CommandResult.startProcess(
            Map.of("PATH", wrapper.getParent() + ":" + System.getenv("PATH")),
            "backup",
            "restore",
            "--from=" + archive,
            "--data-dir=" + directory.resolve("restored"));

    assertThat(restore.errorReader().lines()).anyMatch(line -> line.contains("base/1/1259"));
    assertThat(restore.waitFor()).isNotZero();
    assertThat(directory.resolve("restored")).isEmptyDirectory();
  }

  @Test
  void restoreOmitsAParameterThatOnlyAnEarlierReleaseAccepted() throws Exception {
    Path file = copyArchive("archive").resolve("cluster.json");
    ObjectNode tree = Json.decode(Files.readAllBytes(file), ObjectNode.class);
    tree.putObject("postgresql").put("full_page_writes", "off").put("work_mem", "8MB");
    DurableFiles.writeAtomically(file, Json.encode(tree));

    CommandResult restore = tryRestore(directory.resolve("archive"), "restored");

    assertThat(restore.exitCode()).as(restore.toString()).isZero();
    assertThat(ConfigFile.readConfig(directory.resolve("restored/cluster.yaml")).postgresql())
        .containsOnlyKeys("work_mem");
  }

  @Test
  void interruptedPruneStillDeletesARemovedShard() throws Exception {
    Path archive = copyArchive("archive");
    long firstMillis = listPoints(archive).first();
    RestorePoint point = Archive.open(archive).readPoint(firstMillis);
    // An earlier point has a shard 7.
    try (var output =
        new GZIPOutputStream(Files.newOutputStream(archive.resolve("points/point-1")))) {
      output.write(
          Json.encode(
              new RestorePoint(
                  1,
                  "old",
                  1,
                  point.routing(),
                  point.plan(),
                  0,
                  Map.of(7, point.shards().get(0)))));
    }
    Files.createDirectories(archive.resolve("shards/7/1"));
    // The first run fails here, after it has deleted that point.
    Path obstacle = Files.createDirectories(archive.resolve("points/point-2/obstacle"));
    String[] arguments = {
      "backup", "prune", "--from=" + archive, "--before=" + Instant.ofEpochMilli(firstMillis)
    };
    assertThat(CommandResult.executeCommand(arguments).exitCode()).isNotZero();
    Files.delete(obstacle);

    assertThat(CommandResult.executeCommand(arguments).exitCode()).isZero();

    assertThat(archive.resolve("shards/7")).doesNotExist();
    assertThat(listPoints(archive).first()).isEqualTo(firstMillis);
  }

  @Test
  void restoreKeepsOnlyRecentSegmentsOnItsVolume() throws Exception {
    int segmentCount = 60;
    Path archive = directory.resolve("archive");
    try (TestCluster cluster =
            TestCluster.builder()
                .withShards(1)
                .withAgents(1)
                .withProxies(1)
                .withSetting(Setting.BACKUP_POINT_INTERVAL_MILLIS, 200)
                .withPostgresParameter("max_wal_size", "16MB")
                .withPostgresParameter("min_wal_size", "8MB")
                .start();
        Connection shard = cluster.openShardConnection("shard-0")) {
      cluster.runCommand("backup", "create", "--to=" + archive);
      for (int index = 0; index < segmentCount; index++) {
        // The replay of the next segments takes long enough for a restartpoint.
        executeSql(
            shard,
            "CREATE TABLE kiloshard.filler AS SELECT generate_series(1, 30000)",
            "DROP TABLE kiloshard.filler",
            "SELECT pg_switch_wal()",
            "CHECKPOINT");
      }
      int pointCount = listPoints(archive).size();
      Polling.waitUntil("there are new points", () -> listPoints(archive).size() > pointCount + 1);
    }
    File staging = directory.resolve("restored").resolve(RestoreStaging.DIRECTORY_NAME).toFile();
    var restore = new FutureTask<>(() -> tryRestore(archive, "restored"));
    Thread.startVirtualThread(restore);

    int maxFileCount = 0;
    while (!restore.isDone()) {
      for (File attempt : listFiles(staging)) {
        maxFileCount =
            Math.max(maxFileCount, listFiles(new File(attempt, "shard-0/pg_wal")).length);
      }
      Thread.sleep(10);
    }

    assertThat(restore.get().exitCode()).as(restore.get().toString()).isZero();
    assertThat(maxFileCount).isBetween(1, segmentCount - 1);
  }

  private static File[] listFiles(File parent) {
    return Objects.requireNonNullElse(parent.listFiles(), new File[0]);
  }

  @Test
  void agentContinuesAnArchiveOfTheEarlierLayoutWithoutAController() throws Exception {
    Path archive = directory.resolve("archive");
    try (TestCluster cluster = startCluster();
        Connection shard = cluster.openShardConnection("shard-0")) {
      cluster.runCommand("backup", "create", "--to=" + archive);
      List<String> controllerNames =
          cluster.getConfig().getNodes(Role.CONTROLLER).stream().map(NodeConfig::name).toList();
      controllerNames.forEach(cluster::stopNode);
      cluster.stopNode("agent-0");
      // Commit 32eb72d9 kept all segments in the directory "wal".
      for (Path file : findFiles(archive, "[0-9A-F]{24}.*")) {
        Files.move(file, file.getParent().resolveSibling(file.getFileName()));
      }
      cluster.startNode("agent-0");
      executeSql(shard, "SELECT pg_switch_wal()", "CHECKPOINT");
      String segmentName = Sql.queryString(shard, "SELECT pg_walfile_name(pg_current_wal_lsn())");

      Polling.waitUntil(
          "the new segment is archived", () -> !findFiles(archive, segmentName).isEmpty());

      int pointCount = listPoints(archive).size();
      cluster.startNode(controllerNames.getFirst());
      Polling.waitUntil("there is a new point", () -> listPoints(archive).size() > pointCount);
    }
    assertThat(findFiles(archive, "base-\\d+")).hasSize(1);
    CommandResult restore = tryRestore(archive, "restored");
    assertThat(restore.exitCode()).as(restore.toString()).isZero();
  }

  private static List<Path> findFiles(Path archive, String namePattern) throws IOException {
    try (Stream<Path> paths = Files.walk(archive)) {
      return paths.filter(path -> path.getFileName().toString().matches(namePattern)).toList();
    }
  }

  @Test
  void scheduleReplacesOldBaseBackupsAndPoints() throws Exception {
    Path archive = directory.resolve("archive");
    try (TestCluster cluster = startCluster()) {
      String[] create = {"backup", "create", "--to=" + archive};
      assertThat(
              cluster.tryCommand("backup", "create", create[2], "--retention=7000").errorOutput())
          .contains("--retention", "unit");
      assertThat(cluster.tryCommand(create).errorOutput()).contains("every 1d", "for 7d");
      // An archive of an earlier release gets no retention limit that its operator has not set.
      Files.delete(archive.resolve("schedule.json"));
      assertThat(cluster.tryCommand(create).errorOutput()).contains("none", "until 'backup prune'");

      cluster.runCommand("backup", "create", create[2], "--base-interval=3s", "--retention=2s");

      List<Path> firstBases = findFiles(archive, "base-\\d+");
      Polling.waitUntil(
          "the first base backups are deleted", () -> firstBases.stream().noneMatch(Files::exists));
    }
    NavigableSet<Long> points = listPoints(archive);
    assertThat(points.last() - points.first()).isGreaterThanOrEqualTo(2000);
    CommandResult restore =
        CommandResult.executeCommand(
            "backup",
            "restore",
            "--from=" + archive,
            "--time=" + Instant.ofEpochMilli(points.first()),
            "--data-dir=" + directory.resolve("restored"));
    assertThat(restore.exitCode()).as(restore.toString()).isZero();
  }

  @Test
  void restoresFromReachableArchivesAndCopiesShareTheirClaims() throws Exception {
    Path first = directory.resolve("first-archive");
    Path second = directory.resolve("second-archive");
    try (TestCluster cluster = startCluster()) {
      cluster.runCommand("backup", "create", "--to=" + first);
      cluster.runCommand("backup", "create", "--to=" + second);
    }
    Path copy = copyArchive(second, "copy");

    assertThat(tryRestore(copy, "drill").exitCode()).isZero();

    for (Path archive : List.of(first, second)) {
      assertThat(tryRestore(archive, "other").errorOutput())
          .contains("[3, 4, 5]", "--reuse-id-numbers");
    }
  }

  @Test
  void pruneKeepsTheFilesOfAJoiningShard() throws Exception {
    Path archive = directory.resolve("joining");
    try (TestCluster cluster = startCluster();
        Connection writer = cluster.openConnection()) {
      cluster.runCommand("backup", "create", "--to=" + archive);
      executeSql(writer, "CREATE TABLE countries (id int PRIMARY KEY) WITH (reference = true)");
      // The join waits for this transaction.
      executeSql(writer, "BEGIN", "INSERT INTO countries VALUES (1)");
      var addition = new FutureTask<>(() -> cluster.runCommand("shard", "add"));
      Thread.startVirtualThread(addition);
      Polling.waitUntil("a point omits the joining shard", () -> findJoiningPoint(archive) != 0);
      executeSql(writer, "COMMIT");
      addition.get();
      Polling.waitUntil(
          "a point has the new shard",
          () -> Archive.open(archive).readPoint(listPoints(archive).last()).shards().size() == 2);
      cluster.runCommand(
          "backup",
          "prune",
          "--from=" + archive,
          "--before=" + Instant.ofEpochMilli(findJoiningPoint(archive)));
    }

    CommandResult restore = tryRestore(archive, "restored");
    assertThat(restore.exitCode()).as(restore.toString()).isZero();
  }

  /** Returns 0 if no point was stored during a join. */
  private static long findJoiningPoint(Path archive) throws IOException {
    for (long pointMillis : listPoints(archive)) {
      RestorePoint point = Archive.open(archive).readPoint(pointMillis);
      if (point.routing().nextShardId() > point.shards().size()) {
        return pointMillis;
      }
    }
    return 0;
  }

  @Test
  void restoreOnSeveralHostsNeedsAFixedPoint() throws Exception {
    Path archive = copyArchive("archive");
    tryRestore(archive, "first");
    Path file = directory.resolve("first").resolve("cluster.yaml");
    // No interface has this address, and the command contacts no node.
    Files.writeString(file, Files.readString(file).replaceFirst("127.0.0.1", "192.0.2.1"));

    assertThat(
            CommandResult.executeCommand(
                    "backup", "restore", "--from=" + archive, "--config=" + file)
                .errorOutput())
        .contains("the same --time");
  }

  @Test
  void restoreNeedsConfirmationWithoutTheCurrentArchive() throws Exception {
    Path first = directory.resolve("first-archive");
    Path second = directory.resolve("second-archive");
    try (TestCluster cluster = startCluster()) {
      cluster.runCommand("backup", "create", "--to=" + first);
      cluster.runCommand("backup", "create", "--to=" + second);
    }
    Path copy = copyArchive(second, "copy");
    Path renamed = Files.move(second, directory.resolve("renamed"));
    // Another host can have a copy at the original's path.
    copyArchive(renamed, "second-archive");

    for (Path archive : List.of(first, copy, second)) {
      assertThat(tryRestore(archive, "refused").errorOutput())
          .contains(second.toString(), "[3, 4, 5]", "--reuse-id-numbers");
    }
    assertThat(tryRestore(renamed, "restored").exitCode()).isZero();
    assertThat(tryRestore(copy, "confirmed", "--reuse-id-numbers").exitCode()).isZero();
  }

  @Test
  void renamedArchiveSharesTheClaimsOfTheNewOneAtItsPath() throws Exception {
    Path archive = directory.resolve("rotated");
    Path renamed = directory.resolve("renamed");
    try (TestCluster cluster = startCluster()) {
      cluster.runCommand("backup", "create", "--to=" + archive);
      cluster.runCommand("down");
      Files.move(archive, renamed);
      cluster.runCommand("up");
      cluster.runCommand("backup", "create", "--to=" + archive);
    }

    assertThat(tryRestore(archive, "first").exitCode()).isZero();
    assertThat(tryRestore(renamed, "second").errorOutput()).contains("leaves too few");
  }

  @Test
  void newArchiveKeepsTheClaimsOfADeletedOne() throws Exception {
    Path first = directory.resolve("first-archive");
    Path second = directory.resolve("second-archive");
    try (TestCluster cluster = startCluster()) {
      cluster.runCommand("backup", "create", "--to=" + first);
      assertThat(tryRestore(first, "drill").exitCode()).isZero();
      int pointCount = listPoints(first).size();
      Polling.waitUntil("two more points exist", () -> listPoints(first).size() > pointCount + 1);
      Files.move(first, directory.resolve("deleted"));
      cluster.runCommand("backup", "create", "--to=" + second);
    }

    assertThat(tryRestore(second, "other").errorOutput()).contains("leaves too few");
  }

  /** Commit 593509b0 has recorded neither its archive's location nor its restores. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/two-restores-issue-same-ids.md",
      withExceptions = AssertionError.class)
  void restoresFromTwoCopiesOfAnOldArchiveHaveDifferentIdNumbers() throws Exception {
    tryRestore(copyArchive("archive"), "first");
    CommandResult second = tryRestore(copyArchive("copy"), "second");

    assertThat(second.exitCode() != 0 || readFirstIdNumber("first") != readFirstIdNumber("second"))
        .isTrue();
  }

  @Test
  void addedIdServerWaitsWhileARestoreHasItsNumber() throws Exception {
    Path archive = directory.resolve("live");
    try (PortBlock ports = PortBlock.reserve();
        TestCluster cluster = startCluster()) {
      cluster.runCommand("backup", "create", "--to=" + archive);
      assertThat(tryRestore(archive, "drill").exitCode()).isZero();
      int pointCount = listPoints(archive).size();
      Polling.waitUntil("two more points exist", () -> listPoints(archive).size() > pointCount + 1);

      assertThat(IdServers.tryAddServer(cluster, ports)).isFalse();
      assertThat(cluster.readLog("id-server-3")).contains("id-numbers/3-*");
      DurableFiles.deleteTree(archive.resolve("id-numbers"));
      cluster.waitUntilReady();
    }
  }

  private static TestCluster startCluster() {
    return TestCluster.builder()
        .withRedundantControlNodes()
        .withShards(1)
        .withAgents(1)
        .withProxies(1)
        .withSetting(Setting.BACKUP_POINT_INTERVAL_MILLIS, 200)
        .start();
  }

  private int readFirstIdNumber(String name) throws IOException {
    return ConfigFile.readConfig(directory.resolve(name).resolve("cluster.yaml"))
        .getInt(Setting.FIRST_ID_SERVER_NUMBER);
  }

  private CommandResult tryRestore(Path archive, String name, String... options) {
    var arguments =
        new ArrayList<>(
            List.of(
                "backup", "restore", "--from=" + archive, "--data-dir=" + directory.resolve(name)));
    arguments.addAll(List.of(options));
    return CommandResult.executeCommand(arguments.toArray(String[]::new));
  }

  private Path copyArchive(String name) throws IOException, InterruptedException {
    return copyArchive(originalArchive, name);
  }

  private Path copyArchive(Path archive, String name) throws IOException, InterruptedException {
    Path copy = directory.resolve(name);
    assertThat(
            new ProcessBuilder("cp", "-al", archive.toString(), copy.toString()).start().waitFor())
        .isZero();
    return copy;
  }

  private static NavigableSet<Long> listPoints(Path archive) throws IOException {
    return Archive.open(archive).listPoints();
  }
}

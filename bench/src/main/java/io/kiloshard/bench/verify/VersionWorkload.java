package io.kiloshard.bench.verify;

import static io.kiloshard.bench.verify.VerificationRound.KEY_COUNT;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * P7: one transaction increments the version of all rows in a group, and rotates their positions.
 * So a group always has one version, and the table's positions are always 0 to ROW_COUNT - 1.
 *
 * <p>Each listing has groups of 4, 2, 1 and 1 items, named by their first item. Some groups of one
 * item have another row in a second sharded table, or in a reference table. Constant rows of group
 * -1 fill the other positions.
 *
 * <p>All operations return (group, position, versions...). Their first argument is 1 for the table
 * with a global index, or 0. The others are WRITE_GROUP[group], READ_VERSIONS[index of a {@link
 * VersionRead}, its parameter, key of an earlier write in the transaction if any], and
 * READ_SNAPSHOT[end time of the first statement].
 */
final class VersionWorkload implements Workload {
  static final String COLUMNS = "group_key, position, version";
  static final int ROW_COUNT = 2048;
  static final int LISTING_SIZE = 8;
  static final int GROUP_COUNT = KEY_COUNT / 2;

  /** The remainder modulo 16 of the groups with a row in the second sharded table. */
  static final int PARTNER_GROUP = 7;

  /** The remainder modulo 16 of the groups with a row in the reference table. */
  static final int REFERENCE_GROUP = 15;

  private static final int POSITION_STEP = ROW_COUNT / KEY_COUNT;
  private static final int[] GROUP_SIZES_BY_OFFSET = {4, 4, 4, 4, 2, 2, 1, 1};
  private static final Duration MAX_STATEMENT_INTERVAL = Duration.ofMillis(5);

  /** Longer than a shard's history, so that the shards must retain the snapshot. */
  private static final Duration MAX_SNAPSHOT_IDLE_TIME = Duration.ofSeconds(2);

  private final int tableIndex;
  private final String tableName;

  /** A group has one writer at a time, since deadlocks would leave few commits to observe. */
  private final Set<Integer> groupsInProgress = ConcurrentHashMap.newKeySet();

  VersionWorkload(boolean usesGlobalIndex) {
    tableIndex = usesGlobalIndex ? 1 : 0;
    tableName = usesGlobalIndex ? "verify_indexed_versions" : "verify_versions";
  }

  @Override
  public List<String> listSetupStatements() {
    String items =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(
                item ->
                    "(%d, %d, %d, %s)"
                        .formatted(
                            item, item / LISTING_SIZE, getGroup(item), formatPosition("" + item)))
            .collect(Collectors.joining(", "));
    return List.of(
            "DROP TABLE IF EXISTS {table}, {table}_partners, {table}_copies, {table}_log, {table}_mirror",
            """
            CREATE TABLE {table} (item bigint PRIMARY KEY, listing bigint NOT NULL,
              group_key bigint NOT NULL, position bigint NOT NULL, version bigint DEFAULT 0)
              WITH (shard_key = 'item')
            """,
            "CREATE INDEX ON {table} (position)",
            "CREATE INDEX ON {table} (listing, position)"
                + (tableIndex == 1 ? " INCLUDE (group_key, version) WITH (global = true)" : ""),
            """
            CREATE TABLE {table}_partners (item bigint PRIMARY KEY, group_key bigint,
              version bigint DEFAULT 0) WITH (shard_key = 'item')
            """,
            """
            CREATE TABLE {table}_copies (group_key bigint PRIMARY KEY, version bigint DEFAULT 0)
              WITH (reference = true)
            """,
            """
            CREATE TABLE {table}_log (group_key bigint NOT NULL, position bigint, version bigint)
              WITH (shard_key = 'group_key')
            """,
            "CREATE TABLE {table}_mirror (item bigint PRIMARY KEY, copied_version bigint) WITH (shard_key = 'item')",
            "INSERT INTO {table}_mirror SELECT generate_series(0, %d)".formatted(KEY_COUNT - 1),
            "INSERT INTO {table} VALUES " + items,
            "INSERT INTO {table} SELECT %d + p, -1, -1, p FROM generate_series(0, %d) p WHERE p %% %d > 0"
                .formatted(KEY_COUNT, ROW_COUNT - 1, POSITION_STEP),
            "INSERT INTO {table}_partners SELECT g + 1, g FROM generate_series(%d, %d, 16) g"
                .formatted(PARTNER_GROUP, KEY_COUNT),
            "INSERT INTO {table}_copies SELECT generate_series(%d, %d, 16)"
                .formatted(REFERENCE_GROUP, KEY_COUNT))
        .stream()
        .map(sql -> sql.replace("{table}", tableName))
        .toList();
  }

  @Override
  public void runOperation(RecordingClient client, RandomGenerator random)
      throws InterruptedException {
    int group = getGroup(random.nextInt(KEY_COUNT));
    if (random.nextInt(3) == 0 && groupsInProgress.add(group)) {
      try {
        writeGroup(client, group, random.nextBoolean());
      } finally {
        groupsInProgress.remove(group);
      }
    } else if (random.nextInt(16) == 0) {
      readSnapshot(client, random);
    } else if (random.nextInt(4) == 0) {
      // Short reads in quick succession are the most likely to fall between two parts of a commit.
      int busyGroup = groupsInProgress.stream().findAny().orElse(group);
      for (int count = 0; count < 4; count++) {
        if (random.nextBoolean()) {
          readVersions(client, VersionRead.LISTING, busyGroup / LISTING_SIZE);
        } else {
          readVersions(client, VersionRead.ROW, busyGroup + count % getGroupSize(busyGroup));
        }
      }
    } else {
      VersionRead read = drawRead(random);
      long parameter = read.drawParameter(random);
      if (random.nextInt(4) == 0) {
        readAfterWrite(client, read, parameter, random.nextInt(KEY_COUNT));
      } else {
        readVersions(client, read, parameter);
      }
    }
  }

  @Override
  public boolean readFinalState(RecordingClient client) throws InterruptedException {
    for (int group = 0; group < KEY_COUNT; group += getGroupSize(group)) {
      if (!writeGroup(client, group, false).isAcknowledged()) {
        return false;
      }
    }
    return readVersions(client, VersionRead.SCATTER, 0).isAcknowledged();
  }

  @Override
  public void checkHistory(History history, Consumer<Violation> violations) {
    new VersionChecker(violations)
        .checkOperations(
            history.listOperations().stream()
                .filter(
                    operation ->
                        VersionChecker.OPERATION_TYPES.contains(operation.type())
                            && operation.isAcknowledged()
                            && operation.arguments()[0] == tableIndex)
                .toList());
  }

  private static int getGroupSize(int item) {
    return GROUP_SIZES_BY_OFFSET[item % LISTING_SIZE];
  }

  private static int getGroup(int item) {
    return item - item % getGroupSize(item);
  }

  /** The factor 27 permutes the slots, so that the rows of a group are far apart. */
  private static String formatPosition(String slot) {
    return "(%s) * 27 %% %d * %d".formatted(slot, KEY_COUNT, POSITION_STEP);
  }

  private static VersionRead drawRead(RandomGenerator random) {
    return VersionRead.ALL.get(random.nextInt(VersionRead.ALL.size()));
  }

  private Operation writeGroup(RecordingClient client, int group, boolean inOneStatement)
      throws InterruptedException {
    int size = getGroupSize(group);
    // Without an assignment to the sort key, the page cache can update its rows in place.
    String update =
        "UPDATE %s SET version = version + 1%s WHERE "
            .formatted(
                tableName,
                size == 1
                    ? ""
                    : ", position = "
                        + formatPosition("group_key + (item + version + 1) % " + size));
    String returning = " RETURNING " + COLUMNS;
    RecordingClient.Request updateRowByRow =
        () -> {
          var rows = new ArrayList<long[]>();
          for (int item = group; item < group + size; item++) {
            rows.addAll(client.executeStatement(update + "item = ?" + returning, item));
          }
          rows.addAll(updateSecondTable(client, group));
          return rows;
        };
    boolean hasSecondTable = group % 16 == PARTNER_GROUP || group % 16 == REFERENCE_GROUP;
    String condition = size == 1 ? "item = ?" : "group_key = ?";
    return client.recordOperation(
        OperationType.WRITE_GROUP,
        new long[] {tableIndex, group},
        inOneStatement && !hasSecondTable
            ? () -> client.executeStatement(update + condition + returning, group)
            : () -> client.runTransaction(updateRowByRow));
  }

  private List<long[]> updateSecondTable(RecordingClient client, int group) throws SQLException {
    String sql = "UPDATE %s SET version = version + 1 WHERE %s = ? RETURNING group_key, 0, version";
    return switch (group % 16) {
      case PARTNER_GROUP ->
          client.executeStatement(sql.formatted(tableName + "_partners", "item"), group + 1);
      case REFERENCE_GROUP ->
          client.executeStatement(sql.formatted(tableName + "_copies", "group_key"), group);
      default -> List.of();
    };
  }

  private Operation readVersions(RecordingClient client, VersionRead read, long parameter)
      throws InterruptedException {
    RecordingClient.Request request = () -> read.readRows(client, tableName, parameter);
    return client.recordOperation(
        OperationType.READ_VERSIONS,
        new long[] {tableIndex, VersionRead.ALL.indexOf(read), parameter},
        read.needsTransaction() ? () -> client.runTransaction(request) : request);
  }

  /** On a shard where its transaction has written, a read cannot use an exported snapshot. */
  private void readAfterWrite(RecordingClient client, VersionRead read, long parameter, int logKey)
      throws InterruptedException {
    client.recordOperation(
        OperationType.READ_VERSIONS,
        new long[] {tableIndex, VersionRead.ALL.indexOf(read), parameter, logKey},
        () ->
            client.runTransaction(
                () -> {
                  client.executeStatement("INSERT INTO " + tableName + "_log VALUES (?)", logKey);
                  return read.readRows(client, tableName, parameter);
                }));
  }

  /** Reads with random statements, and at last all groups, in one REPEATABLE READ transaction. */
  private void readSnapshot(RecordingClient client, RandomGenerator random)
      throws InterruptedException {
    long[] arguments = {tableIndex, 0};
    RecordingClient.Request reads =
        () -> {
          var rows = new ArrayList<long[]>();
          client.executeCommand("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
          if (random.nextInt(4) == 0) {
            client.executeCommand("SELECT 1");
          } else {
            rows.addAll(VersionRead.ROW.readRows(client, tableName, random.nextInt(KEY_COUNT)));
          }
          arguments[1] = client.getElapsedNanos();
          if (random.nextInt(32) == 0) {
            Thread.sleep(random.nextLong(MAX_SNAPSHOT_IDLE_TIME.toMillis()));
          }
          for (int count = random.nextInt(3); count > 0; count--) {
            Thread.sleep(random.nextLong(MAX_STATEMENT_INTERVAL.toMillis()));
            VersionRead read = drawRead(random);
            rows.addAll(read.readRows(client, tableName, read.drawParameter(random)));
          }
          rows.addAll(VersionRead.SCATTER.readRows(client, tableName, 0));
          return rows;
        };
    client.recordOperation(
        OperationType.READ_SNAPSHOT, arguments, () -> client.runTransaction(reads));
  }
}

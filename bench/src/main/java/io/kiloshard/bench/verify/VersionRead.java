package io.kiloshard.bench.verify;

import static io.kiloshard.bench.verify.VerificationRound.KEY_COUNT;
import static io.kiloshard.bench.verify.VersionWorkload.GROUP_COUNT;
import static io.kiloshard.bench.verify.VersionWorkload.LISTING_SIZE;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The statements that read the tables of {@link VersionWorkload}, one for each way to execute a
 * read. Each has one parameter, and returns rows of (group, position, versions...).
 */
enum VersionRead {
  ROW(1, "SELECT {columns} FROM {table} WHERE item = ?"),
  KEY_LIST(LISTING_SIZE, "SELECT {columns} FROM {table} WHERE item IN ({items})"),
  /** Served by the page cache, or by the global index. */
  LISTING(
      LISTING_SIZE, "SELECT {columns} FROM {table} WHERE listing = ? ORDER BY position LIMIT 20"),
  SCATTER(KEY_COUNT, "SELECT {columns} FROM {table} WHERE group_key >= 0"),
  /** The limit equals the row count, so a shard with more than its share needs a refill. */
  SORTED_PAGE(
      KEY_COUNT, "SELECT {columns} FROM {table} WHERE group_key >= 0 ORDER BY position LIMIT 64"),
  OFFSET_PAGE(40, "SELECT {columns} FROM {table} ORDER BY position LIMIT 40 OFFSET ?"),
  PORTAL(KEY_COUNT, "SELECT {columns} FROM {table} WHERE group_key >= 0 ORDER BY position"),
  CURSOR(
      KEY_COUNT, "DECLARE versions CURSOR FOR SELECT {columns} FROM {table} WHERE group_key >= 0"),
  COPY(KEY_COUNT, "COPY (SELECT {columns} FROM {table} WHERE group_key >= 0) TO STDOUT"),
  SUM(1, "SELECT -1, sum(position), 0 FROM {table}"),
  GROUP_BY(
      GROUP_COUNT,
      "SELECT group_key, 0, min(version), max(version) FROM {table} WHERE group_key >= 0 GROUP BY 1"),
  SELF_JOIN(
      4,
      """
      SELECT group_key, a.position, a.version, b.version
      FROM {table} a JOIN {table} b USING (group_key) WHERE a.item = ?
      """),
  /** Reads two keys of one group, in two steps. */
  SUBQUERY(
      1,
      "SELECT {columns}, (SELECT version FROM {table} WHERE item = {next}) FROM {table} WHERE item = ?"),
  INSERT_SELECT(
      LISTING_SIZE,
      "INSERT INTO {table}_log SELECT {columns} FROM {table} WHERE listing = ? RETURNING {columns}"),
  PARTNER_ROW(1, "SELECT group_key, 0, version FROM {table}_partners WHERE group_key = ?"),
  /** The writer changes each of the two tables on one shard only. */
  PARTNER_JOIN(
      1,
      """
      SELECT group_key, position, a.version, b.version
      FROM {table} a JOIN {table}_partners b USING (group_key) WHERE a.item = ?
      """),
  REFERENCE_ROW(1, "SELECT group_key, 0, version FROM {table}_copies WHERE group_key = ?"),
  /** Reads the copies on all shards. */
  REFERENCE_JOIN(
      KEY_COUNT,
      """
      SELECT b.group_key, 0, b.version
      FROM {table} a JOIN {table}_copies b ON b.group_key = ? WHERE a.group_key >= 0
      """),
  /** A write on several shards that also reads. */
  UPDATE_FROM(
      LISTING_SIZE,
      """
      UPDATE {table}_mirror m SET copied_version = version FROM {table} a
      WHERE a.item = m.item AND listing = ? RETURNING {columns}
      """);

  static final List<VersionRead> ALL = List.of(values());

  final int rowCount;
  private final String template;

  VersionRead(int rowCount, String template) {
    this.rowCount = rowCount;
    this.template = template;
  }

  long drawParameter(RandomGenerator random) {
    int item = random.nextInt(KEY_COUNT);
    return switch (this) {
      case ROW -> item;
      case KEY_LIST, SELF_JOIN, SUBQUERY -> item - item % LISTING_SIZE;
      case LISTING, INSERT_SELECT, UPDATE_FROM -> item / LISTING_SIZE;
      case OFFSET_PAGE -> random.nextInt(VersionWorkload.ROW_COUNT - rowCount);
      case PARTNER_ROW, PARTNER_JOIN -> item - item % 16 + VersionWorkload.PARTNER_GROUP;
      case REFERENCE_ROW, REFERENCE_JOIN -> item - item % 16 + VersionWorkload.REFERENCE_GROUP;
      case SCATTER, SORTED_PAGE, PORTAL, CURSOR, COPY, SUM, GROUP_BY -> 0;
    };
  }

  boolean needsTransaction() {
    return this == PORTAL || this == CURSOR;
  }

  List<long[]> readRows(RecordingClient client, String tableName, long parameter)
      throws SQLException {
    String sql =
        template
            .replace("{table}", tableName)
            .replace("{columns}", VersionWorkload.COLUMNS)
            .replace("{next}", Long.toString(parameter + 1))
            .replace(
                "{items}",
                LongStream.range(parameter, parameter + LISTING_SIZE)
                    .mapToObj(Long::toString)
                    .collect(Collectors.joining(", ")));
    return switch (this) {
      case COPY -> client.copyOut(sql);
      case CURSOR -> readCursor(client, sql);
      default ->
          sql.contains("?")
              ? client.executeStatement(sql, parameter)
              : client.executeStatement(sql);
    };
  }

  private static List<long[]> readCursor(RecordingClient client, String declaration)
      throws SQLException {
    client.executeCommand(declaration);
    var rows = new ArrayList<>(client.executeUnprepared("FETCH 5 FROM versions"));
    rows.addAll(client.executeUnprepared("FETCH ALL FROM versions"));
    client.executeCommand("CLOSE versions");
    return rows;
  }
}

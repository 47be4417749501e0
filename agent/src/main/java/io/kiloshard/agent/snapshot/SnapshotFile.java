package io.kiloshard.agent.snapshot;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.replication.Replication;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The only code that writes a primary's files for {@code SET TRANSACTION SNAPSHOT}. <b>A wrong file
 * destroys committed rows:</b> a reader that takes a running transaction for finished marks its
 * rows as aborted. So a file is always a real snapshot of the same backend, the <em>base</em>,
 * which can only be made to hide more. See journal/constructed-snapshots.md.
 *
 * <p>An instance belongs to one <em>holder</em>: an open READ COMMITTED transaction without a
 * transaction ID, whose first snapshot keeps the old row versions.
 */
final class SnapshotFile {
  /** The holder's first query. */
  static final String EXPORT_SQL =
      """
      SELECT pg_catalog.pg_read_file('pg_snapshots/' || pg_catalog.pg_export_snapshot()),
             pg_catalog.pg_current_snapshot(), pg_catalog.current_setting('data_directory')
      """;

  /** The holder's query for a base. A snapshot omits the ID of its own transaction. */
  static final String BASE_SQL =
      """
      SELECT pg_catalog.pg_current_snapshot(), pg_catalog.pg_backend_pid(),
             pg_catalog.pg_current_xact_id_if_assigned() IS NULL,
             pg_catalog.pg_wal_lsn_diff(pg_catalog.pg_current_wal_flush_lsn(), '0/0')
      """;

  private static final Pattern NUMBER = Pattern.compile("\\d+");

  /** {@code iso:1} is READ COMMITTED. */
  private static final Pattern HEADER =
      Pattern.compile("vxid:\\d+/\\d+\npid:(\\d+)\ndbid:\\d+\niso:1\nro:[01](?=\nxmin:)");

  /**
   * The end of the file, which has changed in minor releases. With {@code sof:1}, PostgreSQL finds
   * the parents of subtransactions in {@code pg_subtrans}, so that they are hidden too.
   */
  enum Layout {
    WITHOUT_COUNT("sof:1\nrec:0"),
    WITH_COUNT("sof:1\nsxcnt:0\nrec:0");

    private final String trailer;

    Layout(String trailer) {
      this.trailer = trailer;
    }
  }

  /** The result of {@code pg_current_snapshot}, whose 64-bit IDs do not wrap around. */
  private record RealSnapshot(long xmin, long xmax, List<Long> runningXids) {
    static RealSnapshot parse(String text) {
      List<Long> numbers = parseNumbers(text);
      return new RealSnapshot(numbers.get(0), numbers.get(1), numbers.subList(2, numbers.size()));
    }

    NavigableSet<Long> addHidden(long[] hiddenXids) {
      NavigableSet<Long> xids = new TreeSet<>(runningXids);
      Arrays.stream(hiddenXids).filter(xid -> xid < xmax).forEach(xids::add);
      return xids;
    }

    boolean isFinished(long xid) {
      return xid < xmax && !runningXids.contains(xid);
    }
  }

  private final Layout layout;
  private final String header;
  private final String pid;
  private final RealSnapshot firstSnapshot;
  private final String dataDirectory;

  /** {@code exportRow} is the result of {@link #EXPORT_SQL}. */
  SnapshotFile(Layout layout, List<String> exportRow) {
    Matcher matcher = HEADER.matcher(exportRow.get(0));
    if (!matcher.lookingAt()) {
      throw new IllegalArgumentException("unknown snapshot file format: " + exportRow.get(0));
    }
    this.layout = layout;
    header = matcher.group();
    pid = matcher.group(1);
    firstSnapshot = RealSnapshot.parse(exportRow.get(1));
    dataDirectory = exportRow.get(2);
  }

  /** PostgreSQL's own names have three parts. A file is overwritten when its index is reused. */
  static String formatName(int fileIndex) {
    return Replication.SNAPSHOT_FILE_PREFIX
        + Integer.toHexString(fileIndex).toUpperCase(Locale.ROOT);
  }

  /**
   * Returns the statement that writes a snapshot without the commits {@code hiddenXids}. Returns
   * nothing if the holder began after one of them. VACUUM may then have removed the rows that it
   * replaced, and CREATE INDEX CONCURRENTLY may not wait for the holder.
   *
   * @param baseRow the result of {@link #BASE_SQL} in the holder
   * @param maxXidCount the most IDs that PostgreSQL imports. With more, the result is empty too
   */
  Optional<String> formatWrite(
      int fileIndex, List<String> baseRow, long[] hiddenXids, int maxXidCount) {
    if (!baseRow.get(1).equals(pid) || !baseRow.get(2).equals("t")) {
      throw new IllegalArgumentException(
          "base " + baseRow + " is not from backend " + pid + " without a transaction ID");
    }
    if (Arrays.stream(hiddenXids).anyMatch(firstSnapshot::isFinished)) {
      return Optional.empty();
    }
    RealSnapshot base = RealSnapshot.parse(baseRow.get(0));
    NavigableSet<Long> xids = base.addHidden(hiddenXids);
    if (xids.size() > maxXidCount) {
      return Optional.empty();
    }
    var lines = new ArrayList<>(List.of(header));
    lines.add("xmin:" + formatXid(xids.isEmpty() ? base.xmin : Math.min(base.xmin, xids.first())));
    lines.add("xmax:" + formatXid(base.xmax));
    lines.add("xcnt:" + xids.size());
    xids.forEach(xid -> lines.add("xip:" + formatXid(xid)));
    lines.add(layout.trailer);
    return Optional.of(formatCopy(lines, dataDirectory, formatName(fileIndex)));
  }

  long getXmin() {
    return firstSnapshot.xmin;
  }

  /** Describes the snapshot that {@link #formatWrite} writes for the same arguments. */
  static StandbyHolder.Source describeSnapshot(
      List<String> baseRow, long[] hiddenXids, List<Long> shownXids) {
    RealSnapshot base = RealSnapshot.parse(baseRow.get(0));
    return new StandbyHolder.Source(
        base.xmax, base.addHidden(hiddenXids), shownXids, Long.parseLong(baseRow.get(3)));
  }

  static List<Long> parseNumbers(String text) {
    return NUMBER.matcher(text).results().map(number -> Long.valueOf(number.group())).toList();
  }

  static String formatCopy(List<String> lines, String dataDirectory, String name) {
    return "COPY (SELECT pg_catalog.string_to_table(%s, ',')) TO %s"
        .formatted(
            SqlText.quoteLiteral(String.join(",", lines).replace('\n', ',')),
            SqlText.quoteLiteral(dataDirectory + "/pg_snapshots/" + name));
  }

  static String formatXid(long xid) {
    return Integer.toUnsignedString((int) xid);
  }
}

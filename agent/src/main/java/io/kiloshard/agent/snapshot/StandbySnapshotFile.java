package io.kiloshard.agent.snapshot;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The counterpart of {@link SnapshotFile} on a standby, with the same rule: a file is a real
 * snapshot of that server process, the <em>base</em>, which can only be made to hide more. The
 * primary's IDs therefore cannot make a reader take a running transaction for finished. See
 * journal/standby-reads.md.
 *
 * <p>An instance is one real export. A standby has no parents of subtransactions, so its snapshots
 * list every ID.
 */
final class StandbySnapshotFile {
  static final String EXPORT_SQL =
      "SELECT pg_read_file('pg_snapshots/' || pg_export_snapshot()), current_setting('data_directory')";

  /** Lists the IDs from $1 to $2, except those that the server reports as committed. */
  static final String UNCOMMITTED_SQL =
      """
      SELECT ARRAY(SELECT id FROM generate_series($1::bigint, $2::bigint) AS id
                    WHERE pg_xact_status(id::text::xid8) IS DISTINCT FROM 'committed')
      """;

  /** Excludes a promoted server. With {@code sof:1}, the list of IDs is incomplete or absent. */
  private static final Pattern EXPORT =
      Pattern.compile(
          """
          (?<header>vxid:\\d+/\\d+
          pid:\\d+
          dbid:\\d+
          iso:1
          ro:1)
          xmin:(?<xmin>\\d+)
          xmax:(?<xmax>\\d+)
          xcnt:0
          sof:(?<overflow>[01])
          (sxcnt:\\d+\\n)?(?<xids>[sxp:\\d\\n]*)rec:1
          """);

  final long xmin;
  final long xmax;
  private final NavigableSet<Long> runningXids = new TreeSet<>();
  private final String header;
  private final String dataDirectory;
  private boolean isComplete;

  private StandbySnapshotFile(Matcher export, String dataDirectory, long nearbyXid) {
    this.dataDirectory = dataDirectory;
    header = export.group("header");
    isComplete = export.group("overflow").equals("0");
    xmin = widenXid(Long.parseLong(export.group("xmin")), nearbyXid);
    xmax = widenXid(Long.parseLong(export.group("xmax")), nearbyXid);
    SnapshotFile.parseNumbers(export.group("xids"))
        .forEach(xid -> runningXids.add(widenXid(xid, nearbyXid)));
  }

  /**
   * Parses the result of {@link #EXPORT_SQL}. Returns nothing unless it is a snapshot of a server
   * in recovery.
   *
   * @param nearbyXid any 64-bit ID within 2^31 of the export's 32-bit IDs
   */
  static Optional<StandbySnapshotFile> parseExport(List<String> exportRow, long nearbyXid) {
    Matcher export = EXPORT.matcher(exportRow.get(0));
    return export.matches()
        ? Optional.of(new StandbySnapshotFile(export, exportRow.get(1), nearbyXid))
        : Optional.empty();
  }

  /** Whether all IDs that may be running are known, as {@link #formatWrite} requires. */
  boolean isComplete() {
    return isComplete;
  }

  /** {@code result} is that of {@link #UNCOMMITTED_SQL} from {@link #xmin} to {@link #xmax} - 1. */
  void addUncommitted(String result) {
    runningXids.addAll(SnapshotFile.parseNumbers(result));
    isComplete = true;
  }

  boolean isFinished(long xid) {
    return xid < xmax && !runningXids.contains(xid);
  }

  /**
   * Returns the statement that writes this base without {@code hiddenXids} and the transactions
   * from {@code hiddenXmax} on. Returns nothing if {@code holder} began too late for that.
   *
   * @param holder the export of an open transaction of the same server process
   */
  Optional<String> formatWrite(
      String name, StandbySnapshotFile holder, long hiddenXmax, Collection<Long> hiddenXids) {
    if (!isComplete) {
      throw new IllegalStateException("the base does not list all running transactions");
    }
    long newXmax = Math.min(xmax, hiddenXmax);
    NavigableSet<Long> xids = new TreeSet<>(runningXids);
    xids.addAll(hiddenXids);
    xids.tailSet(newXmax).clear();
    long newXmin = Math.min(xmin, xids.isEmpty() ? newXmax : xids.first());
    if (newXmin < holder.xmin) {
      return Optional.empty();
    }
    var lines = new ArrayList<>(List.of(holder.header));
    lines.add("xmin:" + SnapshotFile.formatXid(newXmin));
    lines.add("xmax:" + SnapshotFile.formatXid(newXmax));
    lines.add("xcnt:0\nsof:0\nsxcnt:" + xids.size());
    xids.forEach(xid -> lines.add("sxp:" + SnapshotFile.formatXid(xid)));
    lines.add("rec:1");
    return Optional.of(SnapshotFile.formatCopy(lines, dataDirectory, name));
  }

  private static long widenXid(long xid, long nearbyXid) {
    return nearbyXid + ((int) xid - (int) nearbyXid);
  }
}

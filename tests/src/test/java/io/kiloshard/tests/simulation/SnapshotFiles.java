package io.kiloshard.tests.simulation;

import io.kiloshard.tests.simulation.MvccStore.Snapshot;
import java.util.List;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** The files in pg_snapshots, as far as an agent reads and writes them. */
final class SnapshotFiles {
  private SnapshotFiles() {}

  /** Returns the result of the first query of a holder. */
  static List<String> formatExportRow(int pid, Snapshot snapshot) {
    String file = "vxid:1/1\npid:" + pid + "\ndbid:1\niso:1\nro:0\nxmin:" + snapshot.xmin();
    return List.of(file, snapshot.toString(), "data");
  }

  /** Returns the name of the file that the statement {@code copySql} writes. */
  static String parseName(String copySql) {
    return copySql.substring(copySql.lastIndexOf('/') + 1, copySql.length() - 1);
  }

  static Snapshot parseSnapshot(String copySql) {
    return new Snapshot(
        parseXids(copySql, "xmin").getFirst(),
        parseXids(copySql, "xmax").getFirst(),
        new TreeSet<>(parseXids(copySql, "xip")));
  }

  private static List<Long> parseXids(String copySql, String field) {
    return Pattern.compile(field + ":(\\d+)")
        .matcher(copySql)
        .results()
        .map(match -> Long.valueOf(match.group(1)))
        .toList();
  }
}

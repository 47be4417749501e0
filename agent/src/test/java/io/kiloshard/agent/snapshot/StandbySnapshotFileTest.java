package io.kiloshard.agent.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class StandbySnapshotFileTest {
  private static final long WRAP = 1L << 32;

  @Test
  void addsHiddenXidsAndLowersBothBounds() {
    assertThat(
            parse(formatExport(110, 130, 110, 125))
                .formatWrite("A-1", parse(formatExport(100, 100)), 120, List.of(104L, 115L, 120L)))
        .contains(
            "COPY (SELECT pg_catalog.string_to_table('vxid:4/17,pid:321,dbid:5,iso:1,ro:1,xmin:104,xmax:120,"
                + "xcnt:0,sof:0,sxcnt:3,sxp:104,sxp:110,sxp:115,rec:1', ',')) TO '/data/pg_snapshots/A-1'");
  }

  /** The primary is ahead of the standby, or the IDs come from another server. */
  @Test
  void showsNoTransactionThatIsRunningInTheBase() {
    assertThat(
            parse(formatExport(110, 120, 110, 115))
                .formatWrite("A", parse(formatExport(100, 100)), 500, List.of())
                .orElseThrow())
        .contains("xmin:110,xmax:120,xcnt:0,sof:0,sxcnt:2,sxp:110,sxp:115,");
  }

  @Test
  void ordersXidsAcrossWraparound() {
    var base =
        StandbySnapshotFile.parseExport(List.of(formatExport(7, 9, 7), "/data"), WRAP - 9)
            .orElseThrow();
    var holder =
        StandbySnapshotFile.parseExport(
                List.of(formatExport(WRAP - 5, WRAP - 5), "/data"), WRAP + 9)
            .orElseThrow();
    assertThat(base.formatWrite("A", holder, WRAP + 9, List.of(WRAP + 4, WRAP - 2)).orElseThrow())
        .contains("xmin:4294967294,xmax:9,xcnt:0,sof:0,sxcnt:3,sxp:4294967294,sxp:4,sxp:7,");
  }

  @Test
  void hidesNothingBelowTheXminOfTheHolder() {
    StandbySnapshotFile base = parse(formatExport(120, 120));
    StandbySnapshotFile holder = parse(formatExport(100, 100));
    assertThat(base.formatWrite("A", holder, 120, List.of(99L))).isEmpty();
    assertThat(base.formatWrite("A", holder, 99, List.of())).isEmpty();
  }

  @Test
  void refusesPromotedServer() {
    String export = formatExport(100, 110, 100);

    assertThat(tryParse(export.replace("rec:1", "rec:0"))).isEmpty();
  }

  @Test
  void writesOverflowedBaseOnlyWithItsUncommittedXids() {
    StandbySnapshotFile holder = parse(formatExport(100, 100));
    StandbySnapshotFile base = parse(formatExport(110, 120).replace("sof:0\nsxcnt:0", "sof:1"));
    assertThatIllegalStateException()
        .isThrownBy(() -> base.formatWrite("A", holder, 120, List.of()));
    base.addUncommitted("{110,112}");
    assertThat(base.formatWrite("A", holder, 120, List.of()).orElseThrow())
        .contains("sof:0,sxcnt:2,sxp:110,sxp:112,");
  }

  private static String formatExport(long xmin, long xmax, long... runningXids) {
    return "vxid:4/17\npid:321\ndbid:5\niso:1\nro:1\nxmin:%d\nxmax:%d\nxcnt:0\nsof:0\nsxcnt:%d\n%srec:1\n"
        .formatted(
            xmin,
            xmax,
            runningXids.length,
            Arrays.stream(runningXids)
                .mapToObj(xid -> "sxp:" + xid + "\n")
                .collect(Collectors.joining()));
  }

  private static Optional<StandbySnapshotFile> tryParse(String export) {
    return StandbySnapshotFile.parseExport(List.of(export, "/data"), 100);
  }

  private static StandbySnapshotFile parse(String export) {
    return tryParse(export).orElseThrow();
  }
}

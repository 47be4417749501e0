package io.kiloshard.agent.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.kiloshard.agent.snapshot.SnapshotFile.Layout;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SnapshotFileTest {
  private static final int MAX_XID_COUNT = 4;
  private static final String EXPORT = "vxid:4/17\npid:321\ndbid:5\niso:1\nro:0\nxmin:100\n";

  @Test
  void addsHiddenXidsBelowXmaxAndLowersXmin() {
    assertThat(formatWrite("100:103:100", "110:120:110,115", 100, 104, 115, 120, 130))
        .contains(
            "COPY (SELECT pg_catalog.string_to_table('vxid:4/17,pid:321,dbid:5,iso:1,ro:0,xmin:100,xmax:120,"
                + "xcnt:4,xip:100,xip:104,xip:110,xip:115,sof:1,rec:0', ',')) TO '/data/pg_snapshots/FFFFFFFF-1A'");
  }

  @Test
  void ordersXidsAcrossWraparound() {
    long wrap = 1L << 32;
    String first = "%d:%d:".formatted(wrap - 5, wrap - 5);
    String base = "%d:%d:%d".formatted(wrap + 7, wrap + 9, wrap + 7);
    assertThat(formatWrite(first, base, wrap + 4, wrap - 2).orElseThrow())
        .contains("xmin:4294967294,xmax:9,xcnt:3,xip:4294967294,xip:4,xip:7,");
  }

  @Test
  void hidesNoCommitThatPrecedesTheHolder() {
    assertThat(formatWrite("100:103:100", "120:120:", 99)).isEmpty();
    assertThat(formatWrite("100:103:100", "120:120:", 102)).isEmpty();
  }

  @Test
  void refusesBaseOfAnotherBackendOrOfATransactionWithAnXid() {
    var file = new SnapshotFile(Layout.WITH_COUNT, List.of(EXPORT, "100:100:", "/data"));
    for (List<String> baseRow :
        List.of(List.of("120:120:", "322", "t"), List.of("120:120:", "321", "f"))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> file.formatWrite(1, baseRow, new long[0], MAX_XID_COUNT));
    }
  }

  @Test
  void refusesMoreXidsThanTheServerImports() {
    assertThat(formatWrite("100:100:", "120:120:", 101, 102, 103, 104, 120)).isPresent();
    assertThat(formatWrite("100:100:", "120:120:", 101, 102, 103, 104, 105)).isEmpty();
  }

  @Test
  void refusesHolderAboveReadCommitted() {
    List<String> exportRow = List.of(EXPORT.replace("iso:1", "iso:2"), "100:100:", "/data");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new SnapshotFile(Layout.WITH_COUNT, exportRow));
  }

  private static Optional<String> formatWrite(
      String firstSnapshot, String base, long... hiddenXids) {
    return new SnapshotFile(Layout.WITHOUT_COUNT, List.of(EXPORT, firstSnapshot, "/data"))
        .formatWrite(26, List.of(base, "321", "t"), hiddenXids, MAX_XID_COUNT);
  }
}

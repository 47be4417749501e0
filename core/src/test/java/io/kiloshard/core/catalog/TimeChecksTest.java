package io.kiloshard.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class TimeChecksTest {
  @Test
  void schemaWithoutTimeChecksNeedsNoTimes() {
    assertThat(TimeChecks.NONE.isReachableFrom("UPDATE U&\"events\" SET at = now()", true))
        .isFalse();
  }

  @Test
  void tableCheckAffectsOnlyWritesThatNameTheTable() {
    var checks = new TimeChecks(List.of("events", "Quoted\"Name"), List.of());
    assertThat(checks.isReachableFrom("UPDATE app.EVENTS SET at = $1", true)).isTrue();
    assertThat(checks.isReachableFrom("UPDATE\"Quoted\"\"Name\"SET at = $1", true)).isTrue();
    assertThat(checks.isReachableFrom("UPDATE U&\"\\0065vents\" SET at = $1", true)).isTrue();
    assertThat(checks.isReachableFrom("UPDATE old_events SET events2 = $1", true)).isFalse();
    assertThat(checks.isReachableFrom("TABLE events", false)).isFalse();
  }

  @Test
  void identifierThatPostgresqlTruncatesNamesTheTable() {
    var checks = new TimeChecks(List.of("t".repeat(63)), List.of());
    assertThat(checks.isReachableFrom("DELETE FROM " + "t".repeat(70), true)).isTrue();
    assertThat(checks.isReachableFrom("DELETE FROM " + "t".repeat(62), true)).isFalse();
  }

  @Test
  void domainCheckAffectsAllWritesAndReadsThatNameTheType() {
    var checks = new TimeChecks(List.of(), List.of("past"));
    assertThat(checks.isReachableFrom("INSERT INTO notes DEFAULT VALUES", true)).isTrue();
    assertThat(checks.isReachableFrom("SELECT $1::past", false)).isTrue();
    assertThat(checks.isReachableFrom("TABLE notes", false)).isFalse();
  }
}

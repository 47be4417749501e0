package io.kiloshard.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SequenceRestartsTest {
  @ParameterizedTest
  @CsvSource({
    "ALTER TABLE t ALTER c SET EXPRESSION AS (1),false",
    "ALTER TABLE ONLY (t) ADD c int,false",
    "ALTER TABLE ONLY (t) ALTER c SET MINVALUE 5,true"
  })
  void restartsOnlyForNewBounds(String sql, boolean expectsRestart) {
    assertThat(SequenceRestarts.addRestarts(sql).contains("RESTART")).isEqualTo(expectsRestart);
  }
}

package io.kiloshard.proxy.activity;

import static io.kiloshard.proxy.activity.NormalizedStatement.normalizeText;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementTableTest {
  @Test
  void numbersConstantsAfterTheParameters() {
    assertThat(normalizeText(" SELECT a - 1, f(-2.5, $1), E'it\\'s' /* job */ FROM t").text())
        .isEqualTo("SELECT a - $2, f($3, $1), $4 /* job */ FROM t");
  }

  @Test
  void queryIdDependsOnNamesOnly() {
    long queryId = normalizeText("SELECT a FROM t WHERE b = 1").queryId();
    assertThat(normalizeText("select a -- x\nfrom T where b=$1").queryId()).isEqualTo(queryId);
    assertThat(normalizeText("SELECT a FROM t WHERE c = 1").queryId()).isNotEqualTo(queryId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"'", "$tag$", "E'"})
  void hidesConstantThatTheLengthLimitCuts(String quote) {
    String constant = quote + "secret😀".repeat(5000) + quote.replace("E", "");
    assertThat(normalizeText("SELECT '😀', " + constant).text()).matches("SELECT \\$1,( E)?");
  }

  @Test
  void evictsTheStatementsWithTheLeastTime() {
    var table = new StatementTable();
    StatementTable.UserStatements statements = table.getStatements("shop");
    statements.getTotals("SELECT slow", "SELECT slow").recordCall(1_000_000_000, 1, 1, 1);
    for (int index = 0; index < 3 * StatementTable.MAX_STATEMENT_COUNT; index++) {
      String sql = "SELECT column_" + index;
      statements.getTotals(sql, sql).recordCall(1000, 1, 1, 1);
    }
    assertThat(table.copyTotals())
        .hasSizeLessThanOrEqualTo(StatementTable.MAX_STATEMENT_COUNT)
        .anyMatch(totals -> totals.getQueryId() == normalizeText("SELECT slow").queryId());
  }
}

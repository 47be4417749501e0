package io.kiloshard.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryCheckTest {
  /** Each paragraph of histories.txt has the expected result, then one operation on each line. */
  @TestFactory
  Stream<DynamicTest> classifiesScriptedHistories() throws IOException {
    String text;
    try (var input = getClass().getResourceAsStream("histories.txt")) {
      text = new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
    return Pattern.compile("\n\n")
        .splitAsStream(text)
        .map(paragraph -> paragraph.lines().toList())
        .map(
            lines ->
                DynamicTest.dynamicTest(
                    lines.getFirst(),
                    () -> checkResult(lines.getFirst(), lines.subList(1, lines.size()))));
  }

  @ParameterizedTest
  @CsvSource({
    "53000, true",
    "08007, true",
    "40P01, true",
    "XX000, false",
    "23505, false",
    "08P01, false"
  })
  void acceptsOnlyTransientErrors(String sqlState, boolean isAccepted) {
    var report = new VerificationReport();
    report.addOperation(
        new Operation(
            OperationType.INSERT_ROW,
            new long[0],
            0,
            1,
            Operation.Outcome.NOT_APPLIED,
            List.of(),
            sqlState + " message"));
    assertThat(report.isSuccessful()).isEqualTo(isAccepted);
  }

  private static void checkResult(String expected, List<String> operations) {
    List<Violation> violations = ScriptedHistory.findViolations(operations);
    if (expected.startsWith("valid:")) {
      assertThat(violations).as(expected).isEmpty();
    } else {
      assertThat(violations)
          .as(expected)
          .anyMatch(violation -> violation.toString().startsWith(expected));
    }
  }
}

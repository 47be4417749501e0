package io.kiloshard.bench.verify;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Builds a history from text, for tests of the checkers. */
final class ScriptedHistory {
  private ScriptedHistory() {}

  /**
   * Runs every check on operations of the form {@code START END OUTCOME TYPE ARGUMENTS | ROW |
   * ROW}, where the arguments and each row are numbers separated by spaces.
   */
  static List<Violation> findViolations(List<String> lines) {
    var history = new History();
    for (String line : lines) {
      List<String> sections = List.of(line.split(" \\| ", -1));
      String[] fields = (sections.getFirst() + " ").split(" ", 5);
      history.addOperation(
          new Operation(
              OperationType.valueOf(fields[3]),
              parseNumbers(fields[4]),
              Long.parseLong(fields[0]),
              Long.parseLong(fields[1]),
              Operation.Outcome.valueOf(fields[2]),
              sections.stream().skip(1).map(ScriptedHistory::parseNumbers).toList(),
              null));
    }
    var violations = new ArrayList<Violation>();
    VerificationRound.createWorkloads("")
        .forEach(workload -> workload.checkHistory(history, violations::add));
    return violations;
  }

  private static long[] parseNumbers(String text) {
    return Arrays.stream(text.split(" "))
        .filter(field -> !field.isEmpty())
        .mapToLong(Long::parseLong)
        .toArray();
  }
}

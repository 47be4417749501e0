package io.kiloshard.bench.check;

import io.kiloshard.bench.check.Audit.Total;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The table totals around a run, and the changes that its writes explain.
 *
 * @param before empty, like {@code after}, if the run did not read the totals
 * @param uncertain the effect of the writes whose outcome is unknown
 */
public record AuditResult(
    Map<Total, Long> before,
    Map<Total, Long> after,
    Map<Total, Long> acknowledged,
    Map<Total, Long> uncertain) {

  /** Combines two concurrent runs. The one that ended {@code later} has seen the writes of both. */
  public AuditResult mergeWithLater(AuditResult later) {
    if (!before.equals(later.before)) {
      throw new IllegalArgumentException(
          "the runs started from different table totals; give them the same --start-at");
    }
    return new AuditResult(
        before,
        later.after,
        addTotals(acknowledged, later.acknowledged),
        addTotals(uncertain, later.uncertain));
  }

  private static Map<Total, Long> addTotals(Map<Total, Long> first, Map<Total, Long> second) {
    var sums = new TreeMap<>(first);
    second.forEach((total, amount) -> sums.merge(total, amount, Long::sum));
    return sums;
  }

  public List<String> findViolations() {
    var violations = new ArrayList<String>();
    for (Total total : Total.values()) {
      long change = after.getOrDefault(total, 0L) - before.getOrDefault(total, 0L);
      long min = acknowledged.getOrDefault(total, 0L);
      long max = min + uncertain.getOrDefault(total, 0L);
      if (change < min || change > max) {
        violations.add(
            "audit: %s of %s changed by %d, expected %d to %d"
                .formatted(total.expression, total.table, change, min, max));
      }
    }
    return violations;
  }
}

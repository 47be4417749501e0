package io.kiloshard.sql.planner;

import java.util.Set;

/**
 * Computes the variance and standard deviation of integers and numerics from their count, sum and
 * sum of squares. PostgreSQL uses the same formula, so the results have the same digits.
 */
final class Variance {
  static final Set<String> AGGREGATE_NAMES =
      Set.of("stddev", "stddev_samp", "stddev_pop", "variance", "var_samp", "var_pop");

  /** The root is rounded to the variance's scale, from this many more digits. */
  private static final int GUARD_DIGITS = 40;

  private Variance() {}

  /** The arguments after {@code name} are expressions of type numeric. */
  static String formatResult(String name, String count, String sum, String squareSum) {
    int lostDegrees = name.endsWith("_pop") ? 0 : 1;
    String numerator = "(%s * %s - %s * %s)".formatted(count, squareSum, sum, sum);
    String variance = "%s / (%s * (%s - %d))".formatted(numerator, count, count, lostDegrees);
    // NaN has no scale.
    String scale = "coalesce(pg_catalog.scale(" + variance + "), 0)";
    String result =
        name.startsWith("stddev")
            ? "pg_catalog.round(pg_catalog.sqrt(pg_catalog.round(%s, %s + %d)), %s)"
                .formatted(variance, scale, GUARD_DIGITS, scale)
            : variance;
    return "(CASE WHEN %s > %d THEN CASE WHEN %s <= 0 THEN 0 ELSE %s END END)"
        .formatted(count, lostDegrees, numerator, result);
  }
}

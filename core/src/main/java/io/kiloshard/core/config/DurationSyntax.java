package io.kiloshard.core.config;

import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses and prints the values of PostgreSQL's parameters that have a unit of time. */
public final class DurationSyntax {
  private static final Pattern DURATION =
      Pattern.compile("\\s*\\+?(\\d{1,18}(?:\\.\\d{0,18})?)\\s*+(us|ms|s|min|h|d)?\\s*");
  private static final List<String> UNITS = List.of("d", "h", "min", "s", "ms", "us");
  private static final double[] UNIT_MILLIS = {86_400_000, 3_600_000, 60_000, 1000, 1, 0.001};

  private DurationSyntax() {}

  /** Returns a count of {@code baseUnit}, which is also the unit of a plain number. */
  public static OptionalLong parseDuration(String value, String baseUnit) {
    Matcher matcher = DURATION.matcher(value);
    if (!matcher.matches()) {
      return OptionalLong.empty();
    }
    String unit = matcher.group(2) == null ? baseUnit : matcher.group(2);
    return OptionalLong.of(
        (long)
            Math.rint(
                Double.parseDouble(matcher.group(1))
                    * UNIT_MILLIS[UNITS.indexOf(unit)]
                    / UNIT_MILLIS[UNITS.indexOf(baseUnit)]));
  }

  /** Prints a duration in the largest unit that divides it. */
  public static String formatMillis(long millis) {
    int index = 0;
    while (millis % (long) UNIT_MILLIS[index] != 0) {
      index++;
    }
    return millis == 0 ? "0" : millis / (long) UNIT_MILLIS[index] + UNITS.get(index);
  }
}

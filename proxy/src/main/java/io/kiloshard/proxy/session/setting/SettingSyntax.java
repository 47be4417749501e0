package io.kiloshard.proxy.session.setting;

import com.google.common.primitives.Ints;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.config.DurationSyntax;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Parses and prints parameter values by PostgreSQL's rules. */
public final class SettingSyntax {
  private static final Pattern DATE_FORMAT = Pattern.compile("(?i)iso|sql|postgres|german|default");
  private static final Pattern DATE_ORDER =
      Pattern.compile("(?i)ymd|dmy|mdy|euro|us|german|default");

  private SettingSyntax() {}

  /** Returns a valid {@code searchPath} without its {@code $user} elements. */
  static String removeUserSchema(String searchPath) {
    return SqlText.splitSearchPath(searchPath)
        .filter(element -> !element.equals("\"$user\"") && !element.equalsIgnoreCase("$user"))
        .collect(Collectors.joining(", "));
  }

  public static boolean parseBoolean(String name, String value) {
    String normalized = normalizeBoolean(value);
    if (normalized == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "parameter \"" + name + "\" requires a Boolean value");
    }
    return normalized.equals("on");
  }

  public static String formatBoolean(boolean value) {
    return value ? "on" : "off";
  }

  /** Returns "on", "off", or null if {@code value} is not a Boolean. */
  static @Nullable String normalizeBoolean(String value) {
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "on", "1", "t", "tr", "tru", "true", "y", "ye", "yes" -> "on";
      case "of", "off", "0", "f", "fa", "fal", "fals", "false", "n", "no" -> "off";
      default -> null;
    };
  }

  static int parseInteger(String name, String value, int maximum) {
    Integer number = Ints.tryParse(value.strip());
    if (number == null || number < 0 || number > maximum) {
      throw createInvalidValueError(name, value);
    }
    return number;
  }

  static long parseMillis(String name, String value) {
    return parseDuration(name, value, "ms", Integer.MAX_VALUE);
  }

  /** Returns a count of {@code baseUnit}, which is also the unit of a plain number. */
  static long parseDuration(String name, String value, String baseUnit, int maximum) {
    OptionalLong count = DurationSyntax.parseDuration(value, baseUnit);
    if (count.isEmpty() || count.getAsLong() > maximum) {
      throw createInvalidValueError(name, value);
    }
    return count.getAsLong();
  }

  /** Adds the half of DateStyle that {@code value} omits, because that half keeps its value. */
  static String completeDateStyle(String value, String currentValue) {
    int separatorIndex = currentValue.indexOf(',');
    return (DATE_FORMAT.matcher(value).find() ? "" : currentValue.substring(0, separatorIndex + 1))
        + value
        + (DATE_ORDER.matcher(value).find() ? "" : currentValue.substring(separatorIndex));
  }

  static SqlException createInvalidValueError(String name, String value) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "invalid value for parameter \"" + name + "\": \"" + value + '"');
  }
}

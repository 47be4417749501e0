package io.kiloshard.proxy.engine;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.sql.plan.ResultColumn;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Refuses a plan whose steps exchange values as text that the session's settings make inexact. */
public final class TextFormatCheck {
  /** The arrays of float4 and float8, and the geometric types with their arrays. */
  private static final Set<Integer> FLOAT_CONTAINERS =
      Set.of(1021, 1022, 600, 601, 602, 603, 604, 628, 629, 718, 719, 1017, 1018, 1019, 1020, 1027);

  /** The arrays, ranges and multiranges of dates and timestamps, and their arrays. */
  private static final Set<Integer> DATE_CONTAINERS =
      Set.of(
          1115, 1182, 1185, 3908, 3909, 3910, 3911, 3912, 3913, 4533, 4534, 4535, 6152, 6153, 6155);

  private TextFormatCheck() {}

  /** Whether a session with {@code settings} reads each value back as it has printed it. */
  public static boolean printsExactly(SessionSettings settings) {
    return printsFloatsExactly(settings) && printsDatesExactly(settings);
  }

  static void checkColumns(List<ResultColumn> columns, SessionSettings settings) {
    if (!printsFloatsExactly(settings)) {
      refuseTypes(columns, FLOAT_CONTAINERS, "extra_float_digits", "1");
    }
    if (!printsDatesExactly(settings)) {
      refuseTypes(columns, DATE_CONTAINERS, "DateStyle", "ISO");
    }
  }

  private static boolean printsFloatsExactly(SessionSettings settings) {
    String floatDigits = settings.getValues().getOrDefault("extra_float_digits", "1");
    return !floatDigits.equals("0") && !floatDigits.startsWith("-");
  }

  /** The other styles can print an ambiguous time zone, or another field order than they read. */
  private static boolean printsDatesExactly(SessionSettings settings) {
    return settings
        .getValues()
        .getOrDefault("datestyle", "ISO")
        .toUpperCase(Locale.ROOT)
        .contains("ISO");
  }

  private static void refuseTypes(
      List<ResultColumn> columns, Set<Integer> typeOids, String settingName, String exactValue) {
    for (ResultColumn column : columns) {
      if (typeOids.contains(column.typeOid()) || TypeOids.isUserDefined(column.typeOid())) {
        throw SqlException.unsupported(
            "passing values of type %s between shards is not supported with this session's %s"
                .formatted(column.typeName(), settingName),
            "Run SET %s = %s.".formatted(settingName, exactValue));
      }
    }
  }
}

package io.kiloshard.proxy.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.proxy.session.setting.SettingValues;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/**
 * The settings under which shards have printed a cursor's rows. PostgreSQL prints a row under those
 * of the FETCH.
 */
final class OutputSettings {
  private static final String DATE_STYLE = "datestyle";
  private static final String TIME_ZONE = "timezone";

  /** The built-in types whose text depends on each setting, with their arrays and ranges. */
  private static final Map<String, IntPredicate> TYPES_BY_SETTING =
      Map.of(
          DATE_STYLE,
          TypeOids::holdsTime,
          TIME_ZONE,
          Set.of(TypeOids.TIMESTAMPTZ, 1185, 3910, 3911, 4534, 6153)::contains,
          "intervalstyle",
          Set.of(TypeOids.INTERVAL, 1187)::contains,
          "extra_float_digits",
          Set.of(TypeOids.FLOAT4, TypeOids.FLOAT8, 1021, 1022)::contains,
          "bytea_output",
          Set.of(TypeOids.BYTEA, 1001)::contains,
          "lc_monetary",
          Set.of(TypeOids.MONEY, 791)::contains);

  private final SettingValues startValues;
  private Set<String> changedNames = Set.of();
  private boolean hasChangedToOtherStyle;

  OutputSettings(SettingValues startValues) {
    this.startValues = startValues;
  }

  /** Records settings that can reach a shard whose backend has not printed all rows yet. */
  void recordValues(SettingValues values) {
    changedNames = findChangedNames(values);
    hasChangedToOtherStyle |= !isIso(values);
  }

  /**
   * Tests whether dates and times must be printed again under the current settings. Fails with
   * 0A000 if a text would be outdated, and cannot be converted exactly.
   *
   * @param typeOids those of the columns in text format
   */
  CompletableFuture<Boolean> checkTypes(Session session, int[] typeOids) {
    Set<String> names = findChangedNames(session.getSettingValues());
    if (names.isEmpty()) {
      return completedFuture(false);
    }
    UserTypes types = session.getUserTypes();
    return types
        .loadLayouts(session.getGateway(), Arrays.stream(typeOids))
        .thenApply(
            _ -> {
              boolean printsTimesAgain = false;
              for (String name : names) {
                for (int typeOid : typeOids) {
                  if (dependsOnSetting(types, typeOid, name)) {
                    checkConvertible(typeOid, name);
                    printsTimesAgain = true;
                  }
                }
              }
              return printsTimesAgain;
            });
  }

  /** An ISO text has the same meaning under all settings. */
  private void checkConvertible(int typeOid, String name) {
    if (!TypeOids.holdsTime(typeOid) || !isIso(startValues) || hasChangedToOtherStyle) {
      throw SqlException.unsupported(
          "a cursor with these types cannot continue after a change of parameter \"" + name + '"',
          "Set the parameter before the cursor is opened.");
    }
  }

  /**
   * Tests whether the text of the built-in type {@code typeOid} depends on setting {@code name}.
   */
  static boolean affectsType(String name, int typeOid) {
    return TYPES_BY_SETTING.getOrDefault(name, _ -> false).test(typeOid);
  }

  static boolean isOutputSetting(String name) {
    return TYPES_BY_SETTING.containsKey(name);
  }

  private static boolean dependsOnSetting(UserTypes types, int typeOid, String name) {
    return BinaryOidRewriter.isAnonymousRecord(typeOid)
        || affectsType(name, typeOid)
        || Arrays.stream(types.getLayout(typeOid).partOids())
            .anyMatch(partOid -> dependsOnSetting(types, partOid, name));
  }

  private Set<String> findChangedNames(SettingValues values) {
    if (values.equals(startValues)) {
      return changedNames;
    }
    var names = new HashSet<>(changedNames);
    for (String name : TYPES_BY_SETTING.keySet()) {
      if (!Objects.equals(values.findValue(name), startValues.findValue(name))) {
        names.add(name);
      }
    }
    return names;
  }

  private static boolean isIso(SettingValues values) {
    return values.getValue(DATE_STYLE).startsWith("ISO");
  }
}

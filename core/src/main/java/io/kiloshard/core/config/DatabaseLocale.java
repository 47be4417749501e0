package io.kiloshard.core.config;

import static io.kiloshard.core.config.ConfigException.checkValue;
import static java.util.Objects.requireNonNullElse;

import io.kiloshard.core.catalog.SqlText;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.IllformedLocaleException;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The locale of the database on every shard, as CREATE DATABASE takes it. Different spellings of a
 * name are normalized, so equal locales are equal records.
 *
 * @param icuLocale selects the ICU provider
 * @param builtinLocale selects the built-in provider of PostgreSQL 17 and newer
 */
public record DatabaseLocale(
    String lcCollate, String lcCtype, @Nullable String icuLocale, @Nullable String builtinLocale) {
  /** Unicode case rules with code point order, which a proxy merges by comparing bytes. */
  public static final DatabaseLocale DEFAULT = new DatabaseLocale("C", "C.UTF-8", null, null);

  /**
   * Returns the row that {@link #fromRow} takes, followed by the collation's version and rules.
   * PostgreSQL 17 renamed {@code daticulocale}.
   */
  public static final String QUERY =
      """
      SELECT datcollate, datctype, datlocprovider::text,
             coalesce(fields ->> 'datlocale', fields ->> 'daticulocale', ''),
             concat_ws(' ', pg_catalog.pg_database_collation_actual_version(d.oid), fields ->> 'daticurules')
      FROM pg_catalog.pg_database d, pg_catalog.to_jsonb(d) fields
      WHERE datname = pg_catalog.current_database()
      """;

  public DatabaseLocale {
    lcCollate = normalizeName(requireNonNullElse(lcCollate, "C"));
    lcCtype = normalizeName(requireNonNullElse(lcCtype, "C.UTF-8"));
    icuLocale = icuLocale == null ? null : normalizeLanguageTag(icuLocale);
    builtinLocale = builtinLocale == null ? null : normalizeName(builtinLocale);
    checkValue(
        icuLocale == null || builtinLocale == null,
        "locale",
        "icu_locale and builtin_locale cannot be combined");
  }

  public static DatabaseLocale fromRow(List<String> row) {
    return new DatabaseLocale(
        row.get(0),
        row.get(1),
        row.get(2).equals("i") ? row.get(3) : null,
        row.get(2).equals("b") ? row.get(3) : null);
  }

  public static DatabaseLocale readLocale(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery(QUERY)) {
      row.next();
      return fromRow(
          List.of(row.getString(1), row.getString(2), row.getString(3), row.getString(4)));
    }
  }

  public String formatCreateDatabase(String databaseName) {
    return "CREATE DATABASE %s TEMPLATE template0 STRATEGY file_copy ENCODING 'UTF8' %s"
        .formatted(databaseName, this);
  }

  /** Returns the options of CREATE DATABASE. */
  @Override
  public String toString() {
    String provider =
        icuLocale != null
            ? "icu ICU_LOCALE " + SqlText.quoteLiteral(icuLocale)
            : builtinLocale != null
                ? "builtin BUILTIN_LOCALE " + SqlText.quoteLiteral(builtinLocale)
                : "libc";
    return "LOCALE_PROVIDER %s LC_COLLATE %s LC_CTYPE %s"
        .formatted(provider, SqlText.quoteLiteral(lcCollate), SqlText.quoteLiteral(lcCtype));
  }

  private static String normalizeName(String name) {
    checkValue(name.matches("[\\w.@-]+"), "locale", "invalid locale name '" + name + "'");
    return name.equals("POSIX") ? "C" : name.replaceFirst("(?i)\\.utf-?8", ".UTF-8");
  }

  private static String normalizeLanguageTag(String tag) {
    try {
      return new Locale.Builder().setLanguageTag(tag.replace('_', '-')).build().toLanguageTag();
    } catch (IllformedLocaleException _) {
      throw new ConfigException(
          "locale/icu_locale",
          "icu_locale must be a language tag such as en-US, but is '" + tag + "'");
    }
  }
}

package io.kiloshard.cli.command;

import static java.util.Objects.requireNonNullElse;

import io.kiloshard.core.config.DatabaseLocale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose a database's locale. They have the meaning of initdb's. */
final class LocaleOptions {
  @Option(
      names = "--locale",
      paramLabel = "NAME",
      description = "Both --lc-collate and --lc-ctype.")
  @Nullable String locale;

  @Option(
      names = "--lc-collate",
      paramLabel = "NAME",
      description = "The sort order of text (default: C).")
  @Nullable String collate;

  @Option(
      names = "--lc-ctype",
      paramLabel = "NAME",
      description = "Character classes and case rules (default: C.UTF-8).")
  @Nullable String ctype;

  @Option(
      names = "--icu-locale",
      paramLabel = "TAG",
      description = "Use this ICU locale, such as en-US.")
  @Nullable String icuLocale;

  @Option(
      names = "--builtin-locale",
      paramLabel = "NAME",
      description = "Use this built-in locale of PostgreSQL 17 or newer.")
  @Nullable String builtinLocale;

  /** Returns nothing if no option is given. */
  Optional<DatabaseLocale> findLocale() {
    if (Stream.of(locale, collate, ctype, icuLocale, builtinLocale).allMatch(Objects::isNull)) {
      return Optional.empty();
    }
    return Optional.of(
        new DatabaseLocale(
            requireNonNullElse(
                collate, requireNonNullElse(locale, DatabaseLocale.DEFAULT.lcCollate())),
            requireNonNullElse(ctype, requireNonNullElse(locale, DatabaseLocale.DEFAULT.lcCtype())),
            icuLocale,
            builtinLocale));
  }
}

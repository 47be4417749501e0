package io.kiloshard.proxy.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.kiloshard.sql.planner.ParsedStatement;
import io.kiloshard.sql.rewrite.LiteralPattern;
import io.kiloshard.sql.rewrite.LiteralTemplate;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Saves tokenizing and parsing a query of one statement that equals an earlier one, apart from the
 * literals of its template. No entry depends on a session or a catalog. Thread-safe. See
 * journal/literal-patterns.md.
 */
final class StatementTextCache {
  private static final int MAX_QUERY_LENGTH = 8 << 10;
  private static final int MAX_CHARACTER_COUNT = 1 << 20;

  /** The memory of an entry without its text, as a character count. */
  private static final int ENTRY_WEIGHT = 128;

  /** Variants differ in a number's type, or in a literal that stays in the template. */
  private static final int MAX_VARIANT_COUNT = 16;

  /** Nested literals become parameters once this many earlier variants differ only in literals. */
  private static final int MIN_EXAMPLE_COUNT = 8;

  private record Entry(String query, StatementText text, @Nullable LiteralPattern pattern) {
    @Nullable StatementText matchQuery(String other) {
      if (pattern == null) {
        return query.equals(other) ? text : null;
      }
      LiteralTemplate template = pattern.matchText(other);
      int trailerLength = query.length() - text.sql().length();
      return template == null
          ? null
          : text.withLiterals(other.substring(0, other.length() - trailerLength), template);
    }
  }

  private final Cache<Integer, List<Entry>> entriesByShape =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CHARACTER_COUNT)
          .weigher(
              (Integer _, List<Entry> entries) ->
                  entries.stream().mapToInt(entry -> ENTRY_WEIGHT + entry.query.length()).sum())
          .build();

  @Nullable StatementText findText(String query) {
    List<Entry> entries =
        query.length() < MAX_QUERY_LENGTH
            ? entriesByShape.getIfPresent(LiteralPattern.hashShape(query))
            : null;
    for (int index = 0; entries != null && index < entries.size(); index++) {
      StatementText text = entries.get(index).matchQuery(query);
      if (text != null) {
        return text;
      }
    }
    return null;
  }

  /** Stores {@code text}, the only statement of {@code query}. Returns it with its template. */
  StatementText storeText(String query, StatementText text) {
    if (query.length() >= MAX_QUERY_LENGTH || text.isDdl() || text.isCopy()) {
      return text;
    }
    int shapeHash = LiteralPattern.hashShape(query);
    LiteralTemplate template =
        text.runsInProxy() || text.mayReadProxySetting()
            ? null
            : findTemplate(
                query, text.sql(), entriesByShape.asMap().getOrDefault(shapeHash, List.of()));
    Entry entry =
        template == null
            ? new Entry(query, text, null)
            : new Entry(
                query,
                text.withLiterals(text.sql(), template),
                new LiteralPattern(query, template));
    entriesByShape
        .asMap()
        .merge(
            shapeHash,
            List.of(entry),
            (older, added) ->
                Stream.concat(added.stream(), older.stream()).limit(MAX_VARIANT_COUNT).toList());
    return entry.text();
  }

  private static @Nullable LiteralTemplate findTemplate(
      String query, String sql, List<Entry> variants) {
    LiteralTemplate widest =
        variants.size() < MIN_EXAMPLE_COUNT
            ? null
            : ParsedStatement.findSharedTemplate(sql, _ -> true);
    if (widest == null) {
      return ParsedStatement.findSharedTemplate(sql);
    }
    var pattern = new LiteralPattern(query, widest);
    List<LiteralTemplate> examples =
        variants.stream()
            .map(variant -> pattern.matchText(variant.query))
            .filter(Objects::nonNull)
            .toList();
    return ParsedStatement.findSharedTemplate(
        sql,
        examples.size() < MIN_EXAMPLE_COUNT
            ? null
            : pattern.findVaryingLiterals(examples)::contains);
  }
}

package io.kiloshard.proxy.activity;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The {@link StatementTotals} of one event loop's sessions. Confined to that loop. */
public final class StatementTable {
  static final int MAX_STATEMENT_COUNT = 2000;

  private static final int EVICTED_COUNT = MAX_STATEMENT_COUNT / 20;
  private static final int MAX_CACHED_CHARACTER_COUNT = 2 << 20;

  /** The memory of a cached text without its characters, as a character count. */
  private static final int TEXT_WEIGHT = 128;

  private final Map<StatementTotals.Key, StatementTotals> totalsByKey = new HashMap<>();
  private final Map<String, UserStatements> statementsByUser = new HashMap<>();
  private int cachedCharacterCount;

  /** One user's totals by text, so that a repeated statement is normalized only once. */
  public final class UserStatements {
    private final String user;
    private final Map<String, StatementTotals> totalsByText = new HashMap<>();

    private UserStatements(String user) {
      this.user = user;
    }

    /** Returns null unless a statement with this {@code cacheKey} has run recently. */
    public @Nullable StatementTotals findTotals(String cacheKey) {
      return cacheKey.length() > NormalizedStatement.MAX_SOURCE_LENGTH
          ? null
          : totalsByText.get(cacheKey);
    }

    /** {@code cacheKey} is {@code sql}, or a text that it shares with statements of its shape. */
    public StatementTotals getTotals(String cacheKey, String sql) {
      StatementTotals cached = findTotals(cacheKey);
      return cached != null ? cached : addText(cacheKey, sql);
    }

    private StatementTotals addText(String cacheKey, String sql) {
      NormalizedStatement normalized = NormalizedStatement.normalizeText(sql);
      var key = new StatementTotals.Key(user, normalized.queryId());
      if (totalsByKey.size() >= MAX_STATEMENT_COUNT && !totalsByKey.containsKey(key)) {
        evictStatements();
      }
      StatementTotals totals =
          totalsByKey.computeIfAbsent(
              key, _ -> StatementTotals.createEmpty(key, normalized.text()));
      if (cacheKey.length() <= NormalizedStatement.MAX_SOURCE_LENGTH) {
        if (cachedCharacterCount > MAX_CACHED_CHARACTER_COUNT) {
          clearTexts();
        }
        cachedCharacterCount += TEXT_WEIGHT + cacheKey.length();
        totalsByText.put(cacheKey, totals);
      }
      return totals;
    }
  }

  public UserStatements getStatements(String user) {
    return statementsByUser.computeIfAbsent(user, UserStatements::new);
  }

  /** Returns copies, which other threads may use. */
  public List<StatementTotals> copyTotals() {
    return totalsByKey.values().stream()
        .filter(totals -> totals.getCallCount() > 0)
        .map(StatementTotals::copyTotals)
        .toList();
  }

  public void resetTotals() {
    totalsByKey.clear();
    clearTexts();
  }

  /** Adds up the elements of {@code parts} that have the same user and statement, in place. */
  public static List<StatementTotals> mergeTotals(Collection<List<StatementTotals>> parts) {
    Map<StatementTotals.Key, StatementTotals> merged = new HashMap<>();
    parts.forEach(
        part ->
            part.forEach(
                totals -> merged.merge(totals.getKey(), totals, StatementTotals::addTotals)));
    return List.copyOf(merged.values());
  }

  /** Keeps a slow statement even if it is rare, because that is what an operator looks for. */
  private void evictStatements() {
    totalsByKey.values().stream()
        .sorted(Comparator.comparingDouble(StatementTotals::getTotalMillis))
        .limit(EVICTED_COUNT)
        .toList()
        .forEach(totals -> totalsByKey.remove(totals.getKey()));
    clearTexts();
  }

  private void clearTexts() {
    statementsByUser.values().forEach(statements -> statements.totalsByText.clear());
    cachedCharacterCount = 0;
  }
}

package io.kiloshard.proxy.frontend;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The estimated cost of a statement that runs on several shards.
 *
 * @param statement its text without literals
 * @param shardSeconds the sum of its durations, each multiplied by the number of shards
 * @param suggestedIndex the index that would route it, if there is one
 */
public record ScatteredStatement(
    String statement, double shardSeconds, @Nullable String suggestedIndex) {
  /** The control method that takes {@code Empty} and returns a {@link Listing}. */
  public static final String LIST_METHOD = "statement.list_scattered";

  /** The most expensive statements of one proxy. */
  public record Listing(List<ScatteredStatement> statements) {}

  /** Adds up equal statements, and returns the {@code limit} most expensive ones. */
  public static List<ScatteredStatement> selectTop(
      Stream<ScatteredStatement> statements, int limit) {
    return statements
        .collect(
            Collectors.toMap(
                ScatteredStatement::statement, entry -> entry, ScatteredStatement::addEarlier))
        .values()
        .stream()
        .sorted(Comparator.comparingDouble(ScatteredStatement::shardSeconds).reversed())
        .limit(limit)
        .toList();
  }

  ScatteredStatement addEarlier(ScatteredStatement earlier) {
    return new ScatteredStatement(statement, shardSeconds + earlier.shardSeconds, suggestedIndex);
  }
}

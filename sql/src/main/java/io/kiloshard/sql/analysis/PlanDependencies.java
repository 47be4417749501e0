package io.kiloshard.sql.analysis;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Token;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the schema that a statement's plan and description depend on. See
 * journal/ddl-under-load.md.
 *
 * @param identifiers those in the text, or null if the plan may also use columns that the text does
 *     not name
 */
public record PlanDependencies(Effects effects, @Nullable Set<String> identifiers) {
  public static final PlanDependencies UNKNOWN = new PlanDependencies(Effects.UNKNOWN, null);

  public static PlanDependencies findDependencies(Analysis analysis, List<Token> tokens) {
    return new PlanDependencies(
        new EffectAnalyzer(analysis).findEffects(tokens, /* isReadOnly= */ false),
        namesItsColumns(analysis, tokens)
            ? tokens.stream()
                .filter(Token::isIdentifier)
                .map(Token::value)
                .collect(Collectors.toUnmodifiableSet())
            : null);
  }

  /**
   * Tests whether a plan for the committed catalog {@code earlier} may be wrong for {@code
   * current}.
   */
  public boolean mayBeAffected(Catalog earlier, Catalog current) {
    return effects.mayBeAffected(
        earlier, current, column -> identifiers == null || identifiers.contains(column));
  }

  /** Joins and the writes of reference tables can transfer whole rows. */
  private static boolean namesItsColumns(Analysis analysis, List<Token> tokens) {
    List<Source> sources = analysis.root().getSubtreeSources();
    Source source = sources.size() == 1 ? sources.getFirst() : null;
    return source != null
        && source.block.equals(analysis.root())
        && source.isDistributed()
        && source.isPlainTable()
        && !source.isReadAsWhole
        && !(source.block.statement instanceof Insert insert && insert.columns().isEmpty())
        && tokens.stream().noneMatch(token -> token.is("table"))
        && IntStream.range(1, tokens.size())
            .noneMatch(index -> tokens.get(index).is("*") && !tokens.get(index - 1).is("("));
  }
}

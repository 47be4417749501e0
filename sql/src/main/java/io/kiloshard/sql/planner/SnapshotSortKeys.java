package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;

import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.analysis.Term;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Makes a locking query return the sort keys that its rows had in its snapshot. PostgreSQL sorts
 * before it locks, so a row that changes during the wait keeps its position, and the merge needs
 * the keys by which the shard has sorted. When PostgreSQL evaluates the row's newest version, it
 * reuses the old row of a subquery in FROM. So the keys are computed from such a copy.
 */
final class SnapshotSortKeys {
  private static final String COPY_NAME = "kiloshard_old";

  private SnapshotSortKeys() {}

  /**
   * Tests whether the outputs of {@code block} are sorted by a column that an UPDATE can change.
   */
  static boolean isApplicable(Block block) {
    return block.getSelect() != null
        && !block.getOutputs().isEmpty()
        && !listMutableColumns(block).isEmpty();
  }

  /**
   * Renders the block without ORDER BY and locking clause, with its sort keys after its outputs.
   */
  static String renderSelect(StepWriter writer, Block block) {
    List<SourceColumn> columns = listMutableColumns(block);
    Function<SourceColumn, String> copyFormatter =
        column -> COPY_NAME + '_' + columns.indexOf(column);
    // A star would also select the copy.
    List<Term> outputs = block.getOutputTerms();
    var items = new ArrayList<String>();
    items.add(
        Intermediate.formatSelectList(
            block.getOutputNames(), index -> writer.renderTerm(block, outputs.get(index))));
    for (Term term : block.getSortTerms()) {
      var replacements = new HashMap<Span, String>();
      findReferences(block, term)
          .forEach((span, column) -> replacements.put(span, copyFormatter.apply(column)));
      String key =
          term.column() != null && columns.contains(term.column())
              ? copyFormatter.apply(term.column())
              : replacements.isEmpty()
                  ? writer.renderTerm(block, term)
                  : writer.renderSpan(
                      block, requireNonNull(term.expression()).span(), replacements);
      items.add(key + " AS kiloshard_sort_" + items.size());
    }
    // OFFSET keeps PostgreSQL from merging the subquery into the query.
    var copy = new StringJoiner(", ", ", LATERAL (SELECT ", " OFFSET 0) " + COPY_NAME + ' ');
    columns.forEach(column -> copy.add(column.getSql() + " AS " + copyFormatter.apply(column)));
    QueryBody.Select select = requireNonNull(block.getSelect());
    String input =
        writer.renderSpan(
            block, new Span(select.from().getFirst().span().start(), select.span().end()));
    // Bucket filters can extend the last entry of FROM, so its end is found in the rendered text.
    var cursor = new TokenCursor(input);
    while (!cursor.isAtEnd() && !cursor.isAtAny("where", "window")) {
      // A qualified column can have the name of a keyword.
      cursor.acceptTokens(".");
      cursor.skipBalanced();
    }
    int fromEnd = cursor.getPreviousEnd();
    return "SELECT %s FROM %s%s%s"
        .formatted(
            String.join(", ", items), input.substring(0, fromEnd), copy, input.substring(fromEnd));
  }

  private static List<SourceColumn> listMutableColumns(Block block) {
    return block.getSortTerms().stream()
        .flatMap(
            term ->
                Stream.concat(
                    Stream.ofNullable(term.column()),
                    findReferences(block, term).values().stream()))
        .filter(SnapshotSortKeys::isMutable)
        .distinct()
        .toList();
  }

  /**
   * Returns the mutable columns of {@code term}, except in subqueries, which can get their own
   * plans.
   */
  private static Map<Span, SourceColumn> findReferences(Block block, Term term) {
    var references = new TreeMap<Span, SourceColumn>(Comparator.comparingInt(Span::start));
    block
        .getReferences()
        .forEach(
            (span, column) -> {
              if (isMutable(column)
                  && term.containsMatch(
                      node ->
                          node instanceof Expression.ColumnReference && node.span().equals(span))) {
                references.put(span, column);
              }
            });
    return references;
  }

  /** No UPDATE changes a shard key or a routing ID. */
  private static boolean isMutable(SourceColumn column) {
    return column.findDefinition() != null && column.getKey() == null;
  }
}

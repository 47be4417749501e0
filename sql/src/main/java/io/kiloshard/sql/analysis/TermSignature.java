package io.kiloshard.sql.analysis;

import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.ArrayList;
import java.util.List;

/**
 * Identifies a term by its tokens and resolved columns, so that {@code o.status} in the select list
 * matches {@code STATUS} in GROUP BY. Equal signatures mean equal values; the converse may fail.
 */
public record TermSignature(List<Object> parts) {
  public static TermSignature of(String sql, Block block, Term term) {
    Expression expression = term.expression();
    if (term.column() != null || expression == null) {
      return new TermSignature(List.of(term.column() != null ? term.column() : term));
    }
    // As in PostgreSQL, a constant never matches a constant at another position.
    if (expression instanceof Expression.Literal) {
      return new TermSignature(List.of(expression));
    }
    var parts = new ArrayList<Object>();
    var splicer = new Splicer(sql);
    maskColumns(block, expression, splicer, parts);
    for (Token token : Lexer.tokenize(splicer.renderSpan(expression.span()))) {
      parts.add(token.kind());
      parts.add(token.value());
    }
    return new TermSignature(parts);
  }

  /**
   * Tests whether {@code other} may be a proper subexpression, in any spelling of its parentheses.
   */
  public boolean mayContain(TermSignature other) {
    return !equals(other)
        && other.parts.stream()
            .allMatch(
                part ->
                    parts.contains(part)
                        || part instanceof TokenKind
                        || part.equals("(")
                        || part.equals(")"));
  }

  private static void maskColumns(
      Block block, Expression expression, Splicer splicer, List<Object> columns) {
    SourceColumn column = block.findColumn(expression);
    if (column != null) {
      columns.add(column);
      splicer.replaceSpan(expression.span(), "column");
    }
    expression.getChildren().forEach(child -> maskColumns(block, child, splicer, columns));
  }
}

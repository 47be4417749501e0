package io.kiloshard.sql.rewrite;

import io.kiloshard.sql.syntax.CommonTable;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Parser;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.List;

/** Divides CREATE TABLE AS into a definition and an INSERT. */
public final class QueryTargets {
  private QueryTargets() {}

  /** Returns a query with the same column types and no parameter, which a new shard can replay. */
  public static String replaceParameters(String query, List<String> typeNames) {
    var splicer = new Splicer(query);
    for (Token token : Lexer.tokenize(query)) {
      if (token.kind() == TokenKind.PARAMETER) {
        // As a parameter does, the subquery's column names an output "?column?".
        splicer.replaceSpan(
            new Span(token.start(), token.end()),
            "(SELECT NULL::%s AS \"?column?\")"
                .formatted(typeNames.get(Integer.parseInt(token.value()) - 1)));
      }
    }
    return splicer.renderSpan(new Span(0, query.length()));
  }

  /** Returns the INSERT of the rows of {@code query}. A WITH clause that writes must precede it. */
  public static String formatInsert(String tableSql, String query) {
    List<CommonTable> with = Parser.parseStatement(query).with();
    int offset =
        with.stream().allMatch(entry -> entry.body() instanceof Query)
            ? 0
            : with.getLast().bodySpan().end();
    return "%s INSERT INTO %s %s"
        .formatted(query.substring(0, offset), tableSql, query.substring(offset));
  }
}

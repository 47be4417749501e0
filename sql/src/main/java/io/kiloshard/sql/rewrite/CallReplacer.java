package io.kiloshard.sql.rewrite;

import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replaces calls of built-in functions, with or without the {@code pg_catalog} qualifier. */
public interface CallReplacer {
  /** Returns the text that replaces {@code name} and the tokens consumed after it, or null. */
  @Nullable String replaceCall(Token name, TokenCursor cursor);

  /** Returns null if nothing was replaced. */
  static @Nullable String replaceAll(String sql, List<Token> tokens, CallReplacer replacer) {
    var splicer = new Splicer(sql);
    var cursor = new TokenCursor(sql, tokens);
    boolean isChanged = false;
    while (!cursor.isAtEnd()) {
      int start = cursor.peek().start();
      if (cursor.peek().value().equals("pg_catalog") && cursor.peek(1).is(".")) {
        cursor.setIndex(cursor.getIndex() + 2);
      }
      String replacement = replacer.replaceCall(cursor.next(), cursor);
      if (replacement != null) {
        splicer.replaceSpan(new Span(start, cursor.getPreviousEnd()), replacement);
        isChanged = true;
      }
    }
    return isChanged ? splicer.renderSpan(new Span(0, sql.length())) : null;
  }
}

package io.kiloshard.sql.syntax;

import java.util.Set;

/** The keyword categories of PostgreSQL's grammar that restrict identifiers. */
public final class Keywords {
  private static final Set<String> RESERVED =
      splitWords(
          """
          all analyse analyze and any array as asc asymmetric both case cast check collate column
          constraint create current_catalog current_date current_role current_time
          current_timestamp current_user default deferrable desc distinct do else end except false
          fetch for foreign from grant group having in initially intersect into lateral leading
          limit localtime localtimestamp not null offset on only or order placing primary
          references returning select session_user some symmetric table then to trailing true
          union unique user using variadic when where window with""");

  private static final Set<String> FUNCTION_OR_TYPE_NAMES =
      splitWords(
          """
          authorization binary collation concurrently cross current_schema freeze full ilike inner
          is isnull join left like natural notnull outer overlaps right similar tablesample
          verbose""");

  private static final Set<String> VALUE_FUNCTIONS =
      splitWords(
          """
          current_catalog current_date current_role current_schema current_time current_timestamp
          current_user localtime localtimestamp session_user user""");

  private Keywords() {}

  /** Tests whether {@code token} can name a column, a table or an alias. */
  static boolean isColumnName(Token token) {
    return isFunctionName(token) && !isIn(FUNCTION_OR_TYPE_NAMES, token);
  }

  public static boolean isFunctionName(Token token) {
    return token.isIdentifier() && !isIn(RESERVED, token);
  }

  /** Tests for a function that is called without parentheses. */
  static boolean isValueFunction(Token token) {
    return isIn(VALUE_FUNCTIONS, token);
  }

  private static boolean isIn(Set<String> keywords, Token token) {
    return token.kind() == TokenKind.WORD && keywords.contains(token.value());
  }

  private static Set<String> splitWords(String words) {
    return Set.of(words.split("\\s+"));
  }
}

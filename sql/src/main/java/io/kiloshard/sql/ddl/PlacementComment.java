package io.kiloshard.sql.ddl;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.sql.syntax.TokenCursor;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the placement from a table comment that {@code kiloshard.describe_table} has produced. */
final class PlacementComment {
  private static final Pattern COMMENT =
      Pattern.compile("(?s)(?:(.*)\n)?kiloshard: \\(((?:\\w+='(?:[^']++|'')*+'(?:, )?)++)\\)");

  private PlacementComment() {}

  /** Returns null unless {@code cursor}, after the word COMMENT, is at such a comment. */
  static DdlStatement.@Nullable CommentWithPlacement parseComment(TokenCursor cursor) {
    if (!cursor.acceptTokens("on", "table")) {
      return null;
    }
    int start = cursor.peek().start();
    cursor.expectQualifiedName();
    String table = cursor.getSql().substring(start, cursor.getPreviousEnd());
    if (!cursor.acceptTokens("is") || cursor.peek().kind() != TokenKind.STRING) {
      return null;
    }
    Matcher matcher = COMMENT.matcher(cursor.next().value());
    if (!matcher.matches() || !cursor.isAtEnd()) {
      return null;
    }
    String text = matcher.group(1);
    return new DdlStatement.CommentWithPlacement(
        (DdlStatement.SchemaChange)
            DdlParser.parseDdl("ALTER TABLE %s SET (%s)".formatted(table, matcher.group(2))),
        new DdlStatement.SchemaChange(
            "COMMENT ON TABLE %s IS %s"
                .formatted(table, text == null ? "NULL" : SqlText.quoteLiteral(text)),
            ChangeKind.COMMENT));
  }
}

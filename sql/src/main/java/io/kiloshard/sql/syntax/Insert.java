package io.kiloshard.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An INSERT.
 *
 * @param columnsSpan the column list with its parentheses, or an empty span after the table
 * @param overriding "system" or "user"
 * @param source null for DEFAULT VALUES. A VALUES list is a query with a {@link QueryBody.Values}
 * @param sourceSpan the source with any parentheses, or the words DEFAULT VALUES
 */
public record Insert(
    Span span,
    List<CommonTable> with,
    FromItem.TableReference table,
    List<String> columns,
    Span columnsSpan,
    @Nullable String overriding,
    @Nullable Query source,
    Span sourceSpan,
    @Nullable OnConflict onConflict,
    List<SelectItem> returning)
    implements Statement {
  /** The whole ON CONFLICT clause. DO NOTHING has no assignments. */
  public record OnConflict(Span span, List<Assignment> assignments, @Nullable Expression where) {
    /** Returns an empty list unless the conflict target is only a list of columns. */
    public List<String> listTargetColumns(String sql) {
      var cursor = new TokenCursor(span.getText(sql));
      var names = new ArrayList<String>();
      if (cursor.acceptTokens("on", "conflict", "(")) {
        do {
          names.add(cursor.next().value());
        } while (cursor.acceptTokens(","));
      }
      return cursor.isAt(")", "do") ? names : List.of();
    }

    /** Returns the name after ON CONSTRAINT, or null. */
    public @Nullable String findConstraintName(String sql) {
      var cursor = new TokenCursor(span.getText(sql));
      return cursor.acceptTokens("on", "conflict", "on", "constraint")
          ? cursor.expectIdentifier()
          : null;
    }
  }
}

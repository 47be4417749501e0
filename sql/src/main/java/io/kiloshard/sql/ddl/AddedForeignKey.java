package io.kiloshard.sql.ddl;

import io.kiloshard.sql.syntax.TokenCursor;
import java.util.ArrayList;
import java.util.List;

/**
 * A foreign key that ALTER TABLE adds.
 *
 * @param targetColumns empty for the target's primary key
 */
public record AddedForeignKey(
    List<String> columns, List<String> target, List<String> targetColumns) {
  /** Returns the foreign keys of {@code sql}, which may be an accepted DO block. */
  public static List<AddedForeignKey> parseKeys(String sql) {
    var keys = new ArrayList<AddedForeignKey>();
    var cursor = new TokenCursor(DoBlockParser.extractStatement(sql));
    List<String> columns = List.of();
    while (!cursor.isAtEnd()) {
      if (cursor.acceptTokens("foreign", "key")) {
        columns = cursor.expectIdentifierList();
      } else if (cursor.acceptTokens("add")) {
        cursor.acceptTokens("column");
        cursor.acceptTokens("if", "not", "exists");
        columns = List.of(cursor.peek().value());
      } else if (cursor.acceptTokens("references")) {
        List<String> target = cursor.expectQualifiedName();
        keys.add(
            new AddedForeignKey(
                columns, target, cursor.isAt("(") ? cursor.expectIdentifierList() : List.of()));
      } else {
        cursor.skipBalanced();
      }
    }
    return keys;
  }
}

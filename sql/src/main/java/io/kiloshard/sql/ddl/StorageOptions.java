package io.kiloshard.sql.ddl;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * A parenthesized option list, divided into Kiloshard's options and PostgreSQL's.
 *
 * @param remaining the source text of each option that is left for the shards
 */
record StorageOptions(Map<String, String> extracted, List<String> remaining) {

  static StorageOptions parse(TokenCursor cursor, Set<String> extractedNames) {
    var options = new StorageOptions(new HashMap<>(), new ArrayList<>());
    cursor.expectTokens("(");
    do {
      Token name = cursor.next();
      if (name.isIdentifier() && extractedNames.contains(name.value())) {
        String value = cursor.acceptTokens("=") ? cursor.next().value() : "true";
        if (options.extracted.put(name.value(), value) != null) {
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "parameter \"" + name.value() + "\" specified more than once");
        }
      } else {
        while (!cursor.isAtAny(",", ")")) {
          cursor.skipBalanced();
        }
        options.remaining.add(cursor.getSql().substring(name.start(), cursor.getPreviousEnd()));
      }
    } while (cursor.acceptTokens(","));
    cursor.expectTokens(")");
    return options;
  }

  String formatRemainingClause() {
    return remaining.isEmpty() ? "" : "WITH (" + String.join(", ", remaining) + ")";
  }

  boolean getBoolean(String name) {
    String value = extracted.getOrDefault(name, "false");
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "y", "on", "1" -> true;
      case "false", "f", "no", "n", "off", "0" -> false;
      default ->
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "invalid value for boolean option \"" + name + "\": " + value);
    };
  }
}

package io.kiloshard.sql.command;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses SET, RESET and SHOW after their first keyword. */
final class SettingParser {
  private static final Pattern PLAIN_IDENTIFIER = Pattern.compile("[a-z_][a-z0-9_]*");

  private SettingParser() {}

  static Command parseSet(TokenCursor cursor) {
    boolean isLocal = cursor.acceptTokens("local");
    if (!cursor.peek(1).is("characteristics") && !cursor.peek(1).is("authorization")) {
      cursor.acceptTokens("session");
    }
    if (cursor.acceptTokens("session", "characteristics", "as", "transaction")) {
      return new Command.SetSessionCharacteristics(TransactionModes.parse(cursor));
    }
    if (cursor.acceptTokens("transaction", "snapshot")) {
      return new Command.ImportSnapshot(cursor.expectValue(TokenKind.STRING));
    }
    if (cursor.acceptTokens("transaction")) {
      return new Command.SetTransaction(TransactionModes.parse(cursor));
    }
    if (cursor.acceptTokens("constraints")) {
      return parseSetConstraints(cursor);
    }
    String name = parseKeywordName(cursor);
    if (name == null) {
      name = parseQualifiedName(cursor);
      if (cursor.isAt("from", "current")) {
        throw SqlException.unsupported("SET ... FROM CURRENT is not supported", "Give the value.");
      }
      if (!cursor.acceptAny("to", "=") && !name.equals("role")) {
        throw cursor.createSyntaxError();
      }
    }
    return new Command.SetParameter(name, parseValue(cursor, name), isLocal, "SET");
  }

  static Command parseReset(TokenCursor cursor) {
    return cursor.acceptTokens("all")
        ? new Command.ResetAll()
        : new Command.SetParameter(parseName(cursor), null, false, "RESET");
  }

  static Command parseShow(TokenCursor cursor) {
    return cursor.acceptTokens("all") ? new Command.ShowAll() : new Command.Show(parseName(cursor));
  }

  private static String parseName(TokenCursor cursor) {
    String name = parseKeywordName(cursor);
    return name == null ? parseQualifiedName(cursor) : name;
  }

  private static String parseQualifiedName(TokenCursor cursor) {
    return String.join(".", cursor.expectQualifiedName()).toLowerCase(Locale.ROOT);
  }

  /** Parses the SQL-standard spellings of parameter names. */
  private static @Nullable String parseKeywordName(TokenCursor cursor) {
    if (cursor.acceptTokens("time", "zone")) {
      return "timezone";
    }
    if (cursor.acceptTokens("transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    if (cursor.acceptTokens("session", "authorization")) {
      return "session_authorization";
    }
    if (cursor.acceptTokens("xml", "option")) {
      return "xmloption";
    }
    if (cursor.peek(1).is(".")) {
      return null;
    }
    if (cursor.acceptTokens("schema")) {
      return "search_path";
    }
    return cursor.acceptTokens("names") ? "client_encoding" : null;
  }

  private static @Nullable String parseValue(TokenCursor cursor, String name) {
    if (cursor.acceptTokens("default")
        || (name.equals("timezone") && cursor.acceptTokens("local"))) {
      return null;
    }
    if (name.equals("timezone") && cursor.acceptTokens("interval")) {
      String offset = cursor.expectValue(TokenKind.STRING);
      cursor.acceptTokens("hour", "to", "minute");
      return "INTERVAL '" + offset + "'";
    }
    var value = new StringJoiner(", ");
    do {
      String element = parseElement(cursor);
      boolean needsQuotes =
          name.equals("search_path") && !PLAIN_IDENTIFIER.matcher(element).matches();
      value.add(needsQuotes ? '"' + element.replace("\"", "\"\"") + '"' : element);
    } while (cursor.acceptTokens(","));
    return value.toString();
  }

  private static String parseElement(TokenCursor cursor) {
    Token token = cursor.peek();
    if (token.isIdentifier() || token.kind() == TokenKind.STRING) {
      return cursor.next().value();
    }
    cursor.acceptAny("+", "-");
    return (token.is("-") ? "-" : "") + cursor.expectValue(TokenKind.NUMBER);
  }

  /** The text is canonical, because a shard repeats the command only if it has no other token. */
  private static Command parseSetConstraints(TokenCursor cursor) {
    var names = new StringJoiner(", ");
    if (cursor.acceptTokens("all")) {
      names.add("ALL");
    } else {
      do {
        names.add(
            String.join(
                ".", cursor.expectQualifiedName().stream().map(SqlText::quoteIdentifier).toList()));
      } while (cursor.acceptTokens(","));
    }
    boolean isDeferred = cursor.acceptTokens("deferred");
    if (!isDeferred) {
      cursor.expectTokens("immediate");
    }
    return new Command.SetConstraints(
        "SET CONSTRAINTS " + names + (isDeferred ? " DEFERRED" : " IMMEDIATE"));
  }
}

package io.kiloshard.sql.command;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.lexer.Token;
import io.kiloshard.sql.lexer.TokenCursor;
import io.kiloshard.sql.lexer.TokenKind;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses SET, RESET and SHOW after their first keyword. */
final class SettingParser {
  private static final Pattern PLAIN_IDENTIFIER = Pattern.compile("[a-z_][a-z0-9_]*");

  private SettingParser() {}

  static Command parseSet(TokenCursor cursor) {
    boolean isLocal = cursor.accept("local");
    if (!cursor.peek(1).is("characteristics") && !cursor.peek(1).is("authorization")) {
      cursor.accept("session");
    }
    if (cursor.accept("session", "characteristics", "as", "transaction")) {
      return new Command.SetSessionCharacteristics(TransactionModes.parse(cursor));
    }
    if (cursor.isAt("transaction", "snapshot")) {
      throw SqlException.unsupported(
          "SET TRANSACTION SNAPSHOT is not supported", "Read through a single connection.");
    }
    if (cursor.accept("transaction")) {
      return new Command.SetTransaction(TransactionModes.parse(cursor));
    }
    if (cursor.accept("constraints")) {
      do {
        cursor.expectQualifiedName();
      } while (cursor.accept(","));
      if (!cursor.accept("deferred")) {
        cursor.expectTokens("immediate");
      }
      return new Command.SetConstraints(cursor.getSql());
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
    return cursor.accept("all")
        ? new Command.ResetAll()
        : new Command.SetParameter(parseName(cursor), null, false, "RESET");
  }

  static Command parseShow(TokenCursor cursor) {
    return cursor.accept("all") ? new Command.ShowAll() : new Command.Show(parseName(cursor));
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
    if (cursor.accept("time", "zone")) {
      return "timezone";
    }
    if (cursor.accept("transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    if (cursor.accept("session", "authorization")) {
      return "session_authorization";
    }
    if (cursor.accept("xml", "option")) {
      return "xmloption";
    }
    if (cursor.peek(1).is(".")) {
      return null;
    }
    if (cursor.accept("schema")) {
      return "search_path";
    }
    return cursor.accept("names") ? "client_encoding" : null;
  }

  private static @Nullable String parseValue(TokenCursor cursor, String name) {
    if (cursor.accept("default") || (name.equals("timezone") && cursor.accept("local"))) {
      return null;
    }
    if (name.equals("timezone") && cursor.accept("interval")) {
      String offset = cursor.expectValue(TokenKind.STRING);
      cursor.accept("hour", "to", "minute");
      return "INTERVAL '" + offset + "'";
    }
    var value = new StringJoiner(", ");
    do {
      String element = parseElement(cursor);
      boolean needsQuotes =
          name.equals("search_path") && !PLAIN_IDENTIFIER.matcher(element).matches();
      value.add(needsQuotes ? '"' + element.replace("\"", "\"\"") + '"' : element);
    } while (cursor.accept(","));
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
}

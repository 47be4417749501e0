package io.kiloshard.sql.plan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.json.Json;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The expressions of one global unique key. A key is identified by its digest: 128 bits of the
 * SHA-256 of a text that is identical exactly for equal keys. Claims store it, so it is a stored
 * format.
 */
public record KeySql(Table table, GlobalUniqueKey key) {
  private static final int DIGEST_BYTES = 16;
  private static final Set<String> TEXT_EQUALITY_TYPES =
      Set.of("int2", "int4", "int8", "bool", "uuid", "text", "bpchar", "inet", "macaddr", "time");

  private static final Set<String> TYPE_WORDS =
      Set.of(
          "with",
          "without",
          "time",
          "zone",
          "varying",
          "precision",
          "year",
          "month",
          "day",
          "hour",
          "minute",
          "second",
          "to");

  /** Tests whether a key can contain a value whose operator class compares {@code typeName}. */
  public static boolean supportsType(String typeName) {
    return formatCanonicalText(typeName, "") != null;
  }

  /** Returns the identifiers of an expression, as PostgreSQL prints it, that can be columns. */
  public static List<Token> listNameTokens(String sql) {
    var names = new ArrayList<Token>();
    var cursor = new TokenCursor(sql);
    while (!cursor.isAtEnd()) {
      Token token = cursor.next();
      if (token.is("::") || token.is("collate")) {
        cursor.expectQualifiedName();
        skipTypeWords(cursor);
      } else if (token.is("extract") && isKeyword(token, sql) && cursor.acceptTokens("(")) {
        cursor.next();
      } else if (token.is(".") && !cursor.isAtEnd() && !cursor.peek(1).is(".")) {
        // A field, or the name of a qualified function.
        cursor.next();
      } else if (token.isIdentifier()
          && !isKeyword(token, sql)
          && !cursor.isAtAny("(", ".", "=>")) {
        names.add(token);
      }
    }
    return names;
  }

  /** Returns the table's name in each reference to the whole row, which is printed as t.*. */
  public static List<Token> listRowTokens(String sql) {
    var names = new ArrayList<Token>();
    var cursor = new TokenCursor(sql);
    while (!cursor.isAtEnd()) {
      Token token = cursor.next();
      if (token.isIdentifier() && cursor.isAt(".", "*")) {
        names.add(token);
      }
    }
    return names;
  }

  /** PostgreSQL prints keywords in upper case, and quotes a name that starts so. */
  private static boolean isKeyword(Token token, String sql) {
    char first = sql.charAt(token.start());
    return first >= 'A' && first <= 'Z';
  }

  /** Skips the rest of a type such as {@code timestamp(3) with time zone}. */
  private static void skipTypeWords(TokenCursor cursor) {
    while (cursor.isAt("(") || TYPE_WORDS.stream().anyMatch(cursor::isAt)) {
      cursor.skipBalanced();
    }
  }

  /** Returns what {@link #formatKeyColumns} gives for a key with these canonical texts. */
  public static UUID computeDigest(List<String> canonicalTexts) {
    String text = canonicalTexts.stream().map(SqlText::quoteLiteral).collect(joining(","));
    try {
      ByteBuffer hash =
          ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)));
      return new UUID(hash.getLong(), hash.getLong());
    } catch (java.security.NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * Returns two text expressions: the digest of a row's key, which is NULL if the row cannot
   * conflict, and the key's values as a JSON array.
   */
  public String formatKeyColumns(String qualifier) {
    String values =
        key.parts().stream()
            .map(part -> qualifyColumns(part.expression(), qualifier))
            .collect(joining(", ", "pg_catalog.json_build_array(", ")::pg_catalog.text"));
    return formatDigest(qualifier) + ", " + formatIfIndexed(values, qualifier);
  }

  /** Returns the first expression of {@link #formatKeyColumns}. */
  public String formatDigest(String qualifier) {
    return formatDigest(qualifier, "::pg_catalog.text");
  }

  /** As {@link #formatDigest}, with the type {@code uuid}. */
  public String formatUuidDigest(String qualifier) {
    return formatDigest(qualifier, "");
  }

  private String formatDigest(String qualifier, String cast) {
    String text =
        key.parts().stream()
            .map(
                part ->
                    "pg_catalog.%s(%s)"
                        .formatted(
                            key.nullsDistinct() ? "quote_literal" : "quote_nullable",
                            formatCanonicalText(
                                part.operandType().name(),
                                qualifyColumns(part.expression(), qualifier))))
            .collect(joining(" || ',' || "));
    String digest =
        "pg_catalog.encode(pg_catalog.substr(pg_catalog.sha256(pg_catalog.convert_to(%s, 'UTF8')), 1, %d), 'hex')::pg_catalog.uuid%s"
            .formatted(text, DIGEST_BYTES, cast);
    return formatIfIndexed(digest, qualifier);
  }

  /**
   * Returns a condition, which the local index serves, for the rows whose key is {@code
   * jsonValues}.
   */
  public String formatMatch(String qualifier, String jsonValues) {
    var conditions = new StringJoiner(" AND ");
    for (int index = 0; index < key.parts().size(); index++) {
      GlobalUniqueKey.Part part = key.parts().get(index);
      // The index compares as its operator class does, whatever the column's type.
      String typeName =
          part.operandType().name().equals("anyenum")
              ? part.typeName()
              : part.operandType().toSql();
      String stored = qualifyColumns(part.expression(), qualifier) + "::" + typeName;
      String value = "(%s ->> %d)::%s".formatted(jsonValues, index, typeName);
      String equality =
          "%s OPERATOR(%s.=) %s"
              .formatted(stored, SqlText.quoteIdentifier(part.operandType().schema()), value);
      conditions.add(
          key.nullsDistinct()
              ? equality
              : "(%s OR %s IS NULL AND %s IS NULL)".formatted(equality, stored, value));
    }
    if (key.predicate() != null) {
      conditions.add(qualifyColumns(key.predicate(), qualifier));
    }
    return conditions.toString();
  }

  public static String formatShardKey(Table table, String qualifier) {
    return qualifier
        + '.'
        + SqlText.quoteIdentifier(table.getShardKeyColumn().name())
        + "::pg_catalog.text";
  }

  public boolean readsWholeRow() {
    return Stream.concat(
            key.parts().stream().map(GlobalUniqueKey.Part::expression),
            Stream.ofNullable(key.predicate()))
        .anyMatch(sql -> !listRowTokens(sql).isEmpty());
  }

  /** Tests whether the key has only columns and covers every row. */
  public boolean isPlain() {
    return key.predicate() == null && key.parts().stream().allMatch(part -> part.column() != null);
  }

  /** Creates PostgreSQL's 23505 error, with {@code message} and {@code verb} for its two forms. */
  public SqlException createViolation(String keyValues, String message, String verb) {
    String names =
        key.parts().stream()
            .map(part -> Objects.requireNonNullElse(part.column(), part.expression()))
            .collect(joining(", "));
    String values =
        Arrays.stream(Json.decode(keyValues.getBytes(UTF_8), String[].class))
            .map(String::valueOf)
            .collect(joining(", "));
    return new SqlException(SqlState.UNIQUE_VIOLATION, message + " \"" + key.name() + '"')
        .withField('D', "Key (%s)=(%s) %s.".formatted(names, values, verb))
        .withField('s', table.name().schema())
        .withField('t', table.name().name())
        .withField('n', key.name());
  }

  public SqlException createViolation(String keyValues) {
    return createViolation(
        keyValues, "duplicate key value violates unique constraint", "already exists");
  }

  /** An expression may be undefined for the rows that a partial index leaves out. */
  private String formatIfIndexed(String expression, String qualifier) {
    return key.predicate() == null
        ? expression
        : "CASE WHEN %s THEN %s END"
            .formatted(qualifyColumns(key.predicate(), qualifier), expression);
  }

  private String qualifyColumns(String sql, String qualifier) {
    var splicer = new Splicer(sql);
    for (Token name : listNameTokens(sql)) {
      if (key.columns().contains(name.value())) {
        splicer.insertText(name.start(), qualifier + '.');
      }
    }
    listRowTokens(sql)
        .forEach(name -> splicer.replaceSpan(new Span(name.start(), name.end()), qualifier));
    return '(' + splicer.renderSpan(new Span(0, sql.length())) + ')';
  }

  /** Returns a text that depends on no setting, or null if equal values can print differently. */
  private static @Nullable String formatCanonicalText(String typeName, String value) {
    return switch (typeName) {
      case "anyenum" -> value + "::pg_catalog.text";
      case "numeric" -> "pg_catalog.trim_scale(" + value + ")::pg_catalog.text";
      case "citext" -> "pg_catalog.lower(" + value + "::pg_catalog.text COLLATE \"default\")";
      case "date", "timestamp", "timestamptz" ->
          "EXTRACT(epoch FROM " + value + ")::pg_catalog.text";
      case "bytea" -> "pg_catalog.encode(" + value + ", 'hex')";
      default ->
          TEXT_EQUALITY_TYPES.contains(typeName)
              ? value + "::pg_catalog." + typeName + "::pg_catalog.text"
              : null;
    };
  }
}

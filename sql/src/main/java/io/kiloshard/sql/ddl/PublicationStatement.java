package io.kiloshard.sql.ddl;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.stream.BucketRanges;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * CREATE, ALTER, DROP or COMMENT ON PUBLICATION. The option {@code buckets} is stored as the
 * publication's comment, in which form pg_dump exports it.
 *
 * @param script runs as a superuser. It is generated from names and checked values, and has no
 *     expression
 */
public record PublicationStatement(String script, String commandTag) {
  private static final Pattern INTERNAL_NAME = Pattern.compile("kiloshard_(moves$|placement_)");
  private static final Pattern KEYWORD = Pattern.compile("(?i)\\bpublication\\b");
  private static final Pattern COMMENT = Pattern.compile("kiloshard: \\(buckets='([^']*)'\\)");
  private static final Set<String> OPTIONS = Set.of("publish", "publish_via_partition_root");

  /** Returns null if {@code sql} is another statement. */
  public static @Nullable PublicationStatement parseStatement(String sql) {
    if (!KEYWORD.matcher(sql).find()) {
      return null;
    }
    var cursor = new TokenCursor(sql);
    if (cursor.acceptTokens("comment", "on", "publication")) {
      return parseComment(cursor);
    }
    if (!cursor.isAtAny("create", "alter", "drop") || !cursor.peek(1).is("publication")) {
      return null;
    }
    String tag = cursor.next().value().toUpperCase(Locale.ROOT) + " PUBLICATION";
    cursor.next();
    var script = new StringJoiner(" ").add(tag);
    if (cursor.acceptTokens("if", "exists")) {
      script.add("IF EXISTS");
    }
    String name = formatName(cursor.expectIdentifier());
    script.add(name);
    if (cursor.acceptTokens("owner", "to")) {
      return parseOwner(cursor, name, tag);
    }
    while (!cursor.isAtEnd() && !cursor.isAt("with", "(") && !cursor.isAt("set", "(")) {
      script.add(formatToken(cursor));
    }
    if (cursor.isAtEnd()) {
      return new PublicationStatement(script.toString(), tag);
    }
    String keyword = cursor.next().value();
    var options = new ArrayList<String>();
    String buckets = parseOptions(cursor, options);
    // ALTER needs an action, and then also reports a missing publication.
    if (!options.isEmpty() || keyword.equals("with") == tag.startsWith("ALTER")) {
      script.add(keyword + " (" + String.join(", ", options) + ")");
    } else if (keyword.equals("set")) {
      script.add("OWNER TO CURRENT_USER");
    }
    return new PublicationStatement(
        script + (buckets == null ? "" : "; " + formatComment(name, buckets)), tag);
  }

  private static PublicationStatement parseComment(TokenCursor cursor) {
    String name = formatName(cursor.expectIdentifier());
    cursor.expectTokens("is");
    Matcher matcher = COMMENT.matcher(cursor.next().value());
    cursor.expectEnd();
    if (!matcher.matches()) {
      throw SqlException.unsupported(
          "COMMENT ON PUBLICATION is not supported, because the comment stores the option buckets",
          "Use ALTER PUBLICATION ... SET (buckets = ...).");
    }
    return new PublicationStatement(formatComment(name, matcher.group(1)), "COMMENT");
  }

  /** A dump names the owner, which is the same for all publications. */
  private static PublicationStatement parseOwner(TokenCursor cursor, String name, String tag) {
    if (!cursor.expectIdentifier().matches("kiloshard(_admin)?|current_(user|role)")) {
      throw SqlException.unsupported(
          "a publication's owner cannot be changed", "Every migration user may alter it.");
    }
    cursor.expectEnd();
    return new PublicationStatement(tag + " " + name + " OWNER TO CURRENT_USER", tag);
  }

  /** Adds PostgreSQL's own options to {@code options}, and returns the value of buckets. */
  private static @Nullable String parseOptions(TokenCursor cursor, List<String> options) {
    String buckets = null;
    cursor.expectTokens("(");
    do {
      String name = cursor.expectIdentifier();
      String value = cursor.acceptTokens("=") ? cursor.next().value() : "true";
      if (name.equals("buckets")) {
        buckets = value;
      } else if (!OPTIONS.contains(name)) {
        throw SqlException.unsupported(
            "publication parameter \"" + name + "\" is not supported",
            "Use publish, publish_via_partition_root and buckets.");
      } else if (value.matches("[A-Za-z0-9,\\s]*")) {
        options.add(name + " = " + (value.matches("[01]") ? value : "'" + value + "'"));
      } else {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "invalid value for publication parameter \"%s\": \"%s\"".formatted(name, value));
      }
    } while (cursor.acceptTokens(","));
    cursor.expectTokens(")");
    cursor.expectEnd();
    return buckets;
  }

  private static String formatComment(String quotedName, String buckets) {
    var _ = BucketRanges.parseRanges(buckets);
    return "COMMENT ON PUBLICATION %s IS 'kiloshard: (buckets=''%s'')'"
        .formatted(quotedName, buckets.replaceAll("\\s", ""));
  }

  private static String formatToken(TokenCursor cursor) {
    if (cursor.isAtAny("(", "where")) {
      throw SqlException.unsupported(
          "column lists and row filters are not supported in a publication",
          "Publish whole tables, and filter in the consumer. The option buckets divides their rows.");
    }
    if (cursor.isAt("owner", "to")
        || !cursor.peek().isIdentifier() && !cursor.isAtAny(",", ".", "*")) {
      throw cursor.createSyntaxError();
    }
    Token token = cursor.next();
    String quotedName = formatName(token.value());
    return token.kind() == TokenKind.QUOTED_IDENTIFIER ? quotedName : token.value();
  }

  private static String formatName(String name) {
    if (INTERNAL_NAME.matcher(name).lookingAt()) {
      throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "the name " + name + " is reserved");
    }
    return SqlText.quoteIdentifier(name);
  }
}

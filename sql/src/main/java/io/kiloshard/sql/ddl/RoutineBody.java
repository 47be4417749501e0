package io.kiloshard.sql.ddl;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.rewrite.RelativeWords;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a scan of a function's tokens finds: its SQL statements, its calls and the variables that it
 * assigns. The scan errs on the side of refusal, and leaves the grammar to PostgreSQL.
 */
public final class RoutineBody {
  /** The statements that can reach data or session state, and that no analysis covers. */
  private static final Pattern OPAQUE_COMMANDS =
      Pattern.compile(
          "abort|alter|analy[sz]e|call|checkpoint|cluster|comment|commit|copy|create|deallocate|discard|do|drop"
              + "|explain|fetch|grant|import|listen|load|lock|merge|move|notify|open|prepare|reassign|refresh|reindex"
              + "|release|reset|revoke|rollback|savepoint|security|set|show|start|truncate|unlisten|vacuum");

  private static final Pattern OPAQUE_WORDS =
      Pattern.compile("execute|alias|variable_conflict|cursor");

  /** In an INSERT, OLD is null, so this comparison has one result for all values of NEW. */
  private static final Pattern COMPARISON_WITH_OLD =
      Pattern.compile(
          "(?i)\\b(%1$s%3$s%2$s|%2$s%3$s%1$s)(?!\\w|\\s*[.:])"
              .formatted(
                  formatRowPattern("new"),
                  formatRowPattern("old"),
                  "\\s+is\\s+(not\\s+)?distinct\\s+from\\s+"));

  private static final String[] QUERY_WORDS = {"select", "with", "values", "table"};

  private final TokenCursor cursor;
  private final List<Token> tokens;
  private final List<String> statements = new ArrayList<>();
  private final List<List<String>> targets = new ArrayList<>();
  private @Nullable String refusalReason;
  private boolean returnsComputedRow;

  public RoutineBody(String source) {
    tokens = tokenizeSource(source);
    cursor = new TokenCursor(source, tokens);
    try {
      scanTokens();
    } catch (SqlException error) {
      refusalReason = "has unsupported syntax";
    }
  }

  /** Returns why no analysis can tell what the function reaches, or null. */
  @Nullable String getRefusalReason() {
    return refusalReason;
  }

  /** Returns the queries and writes, without their INTO clauses. */
  List<String> getStatements() {
    return statements;
  }

  /** Returns every identifier that can name a called function, as {@code value.name} can too. */
  Set<String> listCalledNames() {
    return IntStream.range(0, tokens.size())
        .filter(
            index ->
                tokens.get(index).isIdentifier()
                    && (isTokenAt(index + 1, "(") && !isTokenAt(index - 1, "into")
                        || isTokenAt(index - 1, ".")))
        .mapToObj(index -> tokens.get(index).value())
        .collect(Collectors.toSet());
  }

  boolean hasRelativeTime() {
    return new RelativeWords(
                cursor.getSql(),
                tokens.stream()
                    .filter(
                        token ->
                            token
                                .value()
                                .matches("(?i)\\W*(now|today|tomorrow|yesterday)[\\W\\d]*"))
                    .toList())
            .countWords()
        > 0;
  }

  /** Tests whether the body assigns or declares {@code name}. */
  boolean assignsVariable(String name) {
    return targets.stream().anyMatch(target -> target.contains(name));
  }

  /**
   * Tests whether the body can depend on {@code column} of an inserted row, also through the whole
   * row.
   */
  public boolean readsField(String column) {
    List<MatchResult> comparisons = COMPARISON_WITH_OLD.matcher(cursor.getSql()).results().toList();
    return IntStream.range(0, tokens.size())
        .filter(
            index -> tokens.get(index).isIdentifier() && tokens.get(index).value().equals("new"))
        .filter(
            index ->
                comparisons.stream()
                    .noneMatch(
                        match ->
                            match.start() <= tokens.get(index).start()
                                && tokens.get(index).end() <= match.end()))
        .anyMatch(
            index ->
                isTokenAt(index + 1, ".")
                    ? isTokenAt(index + 2, "*")
                        || index + 2 < tokens.size() && tokens.get(index + 2).value().equals(column)
                    : !isTokenAt(index - 1, "return"));
  }

  private static String formatRowPattern(String name) {
    return "(row\\s*\\(\\s*%1$s\\.\\*\\s*\\)|%1$s(\\.\\*)?)".formatted(name);
  }

  /** Tests whether a trigger can change {@code column} in the row that it returns. */
  public boolean assignsColumn(String column) {
    return returnsComputedRow || assignsField(column);
  }

  /** Tests whether the body assigns {@code column} of NEW or OLD, or one of these as a whole. */
  boolean assignsField(String column) {
    return targets.stream()
        .anyMatch(
            target -> {
              int index = Math.max(target.indexOf("new"), target.indexOf("old"));
              return index >= 0
                  && (index == target.size() - 1 || target.get(index + 1).equals(column));
            });
  }

  private List<Token> tokenizeSource(String source) {
    try {
      return Lexer.tokenize(source);
    } catch (SqlException error) {
      refusalReason = "has unsupported syntax";
      return List.of();
    }
  }

  private boolean isTokenAt(int index, String wordOrSymbol) {
    return index >= 0 && index < tokens.size() && tokens.get(index).is(wordOrSymbol);
  }

  private void scanTokens() {
    tokens.stream()
        .filter(
            token ->
                token.kind() == TokenKind.WORD && OPAQUE_WORDS.matcher(token.value()).matches())
        .forEach(this::refuseWord);
    int depth = 0;
    while (!cursor.isAtEnd()) {
      int index = cursor.getIndex();
      if (cursor.isAt("(") && Stream.of(QUERY_WORDS).anyMatch(cursor.peek(1)::is)) {
        int start = cursor.peek().start();
        cursor.skipBalanced();
        statements.add("SELECT " + cursor.getSql().substring(start, cursor.getPreviousEnd()));
      } else if (depth == 0 && isAtSqlStatement()) {
        scanSqlStatement();
      } else {
        if (depth == 0) {
          inspectToken(index);
          cursor.setIndex(index);
        }
        Token token = cursor.next();
        depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
        // An expression is a SELECT list, which FROM or a set operation can follow.
        if (token.is("union")
            || token.is("intersect")
            || token.is("except")
            || depth == 0 && token.is("from") && !isTokenAt(index - 1, "distinct")) {
          refuseWord(token);
        }
      }
    }
  }

  private boolean isAtSqlStatement() {
    return !isTokenAt(cursor.getIndex() - 1, ".")
        && !cursor.isAt("with", "time")
        && (cursor.isAtAny(QUERY_WORDS) || cursor.isAtAny("perform", "insert", "update", "delete"));
  }

  private void inspectToken(int index) {
    boolean startsStatement =
        index == 0
            || Stream.of(";", "begin", "then", "else", "loop", ">>", "declare", "atomic")
                .anyMatch(word -> isTokenAt(index - 1, word));
    if (cursor.acceptTokens("return")) {
      returnsComputedRow |=
          !Stream.of("new", "old", "null").anyMatch(word -> cursor.isAt(word, ";"))
              && !cursor.isAt("coalesce", "(", "new", ",", "old", ")", ";");
    } else if (cursor.acceptAny("for", "foreach")) {
      scanTargets();
    } else if (cursor.acceptTokens("diagnostics")) {
      do {
        scanTargets();
        cursor.setIndex(cursor.getIndex() + 2);
      } while (cursor.acceptTokens(","));
    } else if (startsStatement && cursor.peek().kind() == TokenKind.PARAMETER) {
      targets.add(List.of("$" + cursor.peek().value()));
    } else if (startsStatement && cursor.peek().isIdentifier()) {
      Token first = cursor.peek();
      List<String> name = cursor.expectQualifiedName();
      boolean isAssignment = cursor.isAtAny(":=", "=", "[");
      // A declaration starts with a name too. In a CASE expression, THEN precedes a value.
      if (isAssignment
          || name.size() == 1 && !isTokenAt(index - 1, "then") && !isTokenAt(index - 1, "else")) {
        targets.add(name);
      }
      if (!isAssignment
          && first.kind() == TokenKind.WORD
          && OPAQUE_COMMANDS.matcher(first.value()).matches()) {
        refuseWord(first);
      }
    }
  }

  private void scanSqlStatement() {
    int start = cursor.peek().start();
    var splicer = new Splicer(cursor.getSql());
    if (cursor.acceptTokens("perform")) {
      splicer.replaceSpan(new Span(start, cursor.getPreviousEnd()), "SELECT");
    }
    while (!cursor.isAtEnd() && !cursor.isAtAny(";", "loop")) {
      int clauseStart = cursor.peek().start();
      if (!cursor.acceptTokens("insert", "into")) {
        if (cursor.acceptTokens("into")) {
          cursor.acceptTokens("strict");
          scanTargets();
          splicer.replaceSpan(new Span(clauseStart, cursor.getPreviousEnd()), " ");
        } else {
          cursor.skipBalanced();
        }
      }
    }
    statements.add(splicer.renderSpan(new Span(start, cursor.getPreviousEnd())));
  }

  private void scanTargets() {
    do {
      targets.add(
          cursor.peek().kind() == TokenKind.PARAMETER
              ? List.of("$" + cursor.next().value())
              : cursor.expectQualifiedName());
    } while (cursor.acceptTokens(","));
  }

  private void refuseWord(Token word) {
    refusalReason =
        "uses " + word.value().toUpperCase(Locale.ROOT) + " in a way that cannot be analyzed";
  }
}

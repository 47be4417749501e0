package io.kiloshard.sql.syntax;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Parses SELECT, INSERT, UPDATE and DELETE by recursive descent, in linear time. Every token must
 * be understood, so an unknown construct is an error. It accepts some invalid statements, which the
 * shard then rejects. This class holds the state that the parts of the grammar share.
 */
public final class Parser {
  /** Bounds the depth of the model, and so the stack of every traversal. */
  public static final int MAX_DEPTH = 200;

  final TokenCursor cursor;
  final ExpressionParser expressions;
  final OperandParser operands;
  final FunctionParser functions;
  final QueryParser queries;
  final FromParser fromItems;
  final StatementParser statements;

  /** For each opening parenthesis, the number of tokens in its group. */
  private final int[] groupLengths;

  /** The operations such as BETWEEN, IN and LIKE, in the order of their ends. */
  final List<Expression.Operation> membershipTests = new ArrayList<>();

  private int depth;

  private Parser(String sql, List<Token> tokens) {
    cursor = new TokenCursor(sql, tokens);
    groupLengths = measureGroups(tokens);
    expressions = new ExpressionParser(this);
    operands = new OperandParser(this);
    functions = new FunctionParser(this);
    queries = new QueryParser(this);
    fromItems = new FromParser(this);
    statements = new StatementParser(this);
  }

  public static Statement parseStatement(String sql) {
    return parseStatement(sql, Lexer.tokenize(sql));
  }

  /** Throws 42601 for a statement that it cannot parse, and 54001 past {@link #MAX_DEPTH}. */
  public static Statement parseStatement(String sql, List<Token> tokens) {
    var parser = new Parser(sql, tokens);
    Statement statement = parser.statements.parseOutermostStatement();
    parser.cursor.expectEnd();
    return statement;
  }

  /** As {@link #parseStatement}, but returns null for any statement other than MERGE. */
  public static @Nullable MergeStatement parseMerge(String sql, List<Token> tokens) {
    if (tokens.stream().noneMatch(token -> token.is("merge"))) {
      return null;
    }
    var parser = new Parser(sql, tokens);
    return new MergeParser(parser, parser.cursor).parseMerge();
  }

  /** Parses a statement or a MERGE, and returns its {@link #membershipTests}. */
  public static List<Expression.Operation> listMembershipTests(String sql) {
    List<Token> tokens = Lexer.tokenize(sql);
    var parser = new Parser(sql, tokens);
    if (new MergeParser(parser, parser.cursor).parseMerge() == null) {
      parser = new Parser(sql, tokens);
      parser.statements.parseOutermostStatement();
    }
    return parser.membershipTests;
  }

  /** Returns the offset of the next token. */
  int getOffset() {
    return cursor.peek().start();
  }

  /** Returns the span from {@code start} to the end of the last consumed token. */
  Span getSpanFrom(int start) {
    return new Span(start, cursor.getPreviousEnd());
  }

  <T> List<T> parseList(Supplier<T> elementParser) {
    var elements = new ArrayList<T>();
    do {
      elements.add(elementParser.get());
    } while (cursor.acceptTokens(","));
    return elements;
  }

  <T> T parseParenthesized(Supplier<T> contentParser) {
    cursor.expectTokens("(");
    T content = contentParser.get();
    cursor.expectTokens(")");
    return content;
  }

  /** Enters one level of the model, and returns the depth to restore afterwards. */
  int increaseDepth() {
    checkDepth(depth);
    return depth++;
  }

  void restoreDepth(int previousDepth) {
    depth = previousDepth;
  }

  /** Skips a parenthesized group, if one is next, in constant time. */
  boolean skipGroup() {
    if (!cursor.isAt("(")) {
      return false;
    }
    cursor.setIndex(cursor.getIndex() + groupLengths[cursor.getIndex()]);
    return true;
  }

  /** Tells {@code ((SELECT 1) UNION …)} from {@code ((SELECT 1) + 1)} without backtracking. */
  boolean isAtParenthesizedQuery() {
    if (!cursor.isAt("(")) {
      return false;
    }
    int distance = 1;
    for (; cursor.peek(distance).is("("); distance++) {
      Token following = cursor.peek(distance + groupLengths[cursor.getIndex() + distance]);
      if (Stream.of(")", "union", "intersect", "except", "order", "limit", "offset", "fetch", "for")
          .noneMatch(following::is)) {
        return false;
      }
    }
    Token first = cursor.peek(distance);
    return first.is("select")
        || first.is("with")
        || first.is("table")
        || (first.is("values") && cursor.peek(distance + 1).is("("));
  }

  private static int[] measureGroups(List<Token> tokens) {
    int[] lengths = new int[tokens.size()];
    var openIndexes = new ArrayDeque<Integer>();
    for (int index = 0; index < lengths.length; index++) {
      if (tokens.get(index).is("(")) {
        checkDepth(openIndexes.size());
        openIndexes.push(index);
        lengths[index] = lengths.length - index;
      } else if (tokens.get(index).is(")") && !openIndexes.isEmpty()) {
        int openIndex = openIndexes.pop();
        lengths[openIndex] = index + 1 - openIndex;
      }
    }
    return lengths;
  }

  /** Throws 54001 if {@code depth} has reached {@link #MAX_DEPTH}. */
  public static void checkDepth(int depth) {
    if (depth >= MAX_DEPTH) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "statement is nested more than " + MAX_DEPTH + " levels deep");
    }
  }
}

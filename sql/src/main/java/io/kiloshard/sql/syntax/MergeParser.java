package io.kiloshard.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses MERGE. */
record MergeParser(Parser parser, TokenCursor cursor) {
  /** Returns null for any other statement. */
  @Nullable MergeStatement parseMerge() {
    int start = parser.getOffset();
    List<CommonTable> with = parser.statements.parseWith();
    if (!cursor.acceptTokens("merge", "into")) {
      return null;
    }
    FromItem.TableReference target = parser.fromItems.parseTarget(true);
    List<FromItem> sources = parser.fromItems.parseClause("using");
    if (sources.size() != 1) {
      throw cursor.createSyntaxError();
    }
    cursor.expectTokens("on");
    Expression condition = parser.expressions.parseExpression();
    var clauses = new ArrayList<MergeStatement.Clause>();
    while (cursor.acceptTokens("when")) {
      clauses.add(parseClause());
    }
    Span span = parser.getSpanFrom(start);
    cursor.expectEnd();
    return new MergeStatement(span, with, target, sources.getFirst(), condition, clauses);
  }

  private MergeStatement.Clause parseClause() {
    boolean isMatched = !cursor.acceptTokens("not");
    cursor.expectTokens("matched");
    cursor.acceptTokens("by", "target");
    Expression condition = cursor.acceptTokens("and") ? parser.expressions.parseExpression() : null;
    cursor.expectTokens("then");
    return new MergeStatement.Clause(isMatched, condition, parseAction());
  }

  private MergeStatement.Action parseAction() {
    if (cursor.acceptTokens("do", "nothing")) {
      return new MergeStatement.DoNothing();
    }
    if (cursor.acceptTokens("delete")) {
      return new MergeStatement.Delete();
    }
    if (cursor.acceptTokens("update")) {
      return new MergeStatement.Update(parser.statements.parseAssignments());
    }
    cursor.expectTokens("insert");
    List<String> columns = cursor.isAt("(") ? cursor.expectIdentifierList() : List.of();
    String overriding = parser.statements.parseOverriding();
    if (cursor.acceptTokens("default", "values")) {
      return new MergeStatement.InsertRow(columns, overriding, List.of());
    }
    cursor.expectTokens("values");
    return new MergeStatement.InsertRow(
        columns, overriding, parser.parseParenthesized(parser.expressions::parseExpressions));
  }
}

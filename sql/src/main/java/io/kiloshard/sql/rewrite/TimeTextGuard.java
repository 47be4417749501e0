package io.kiloshard.sql.rewrite;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.catalog.View;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.ColumnNames;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Expression.Cast;
import io.kiloshard.sql.syntax.Expression.FunctionCall;
import io.kiloshard.sql.syntax.Expression.Operator;
import io.kiloshard.sql.syntax.Parser;
import io.kiloshard.sql.syntax.SelectItem;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Statement;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Wraps computed text that becomes a time in a function that refuses "now", "today" and their
 * relatives, which each shard would read from its own clock. For an operand of another type,
 * PostgreSQL inlines that function away.
 */
public final class TimeTextGuard {
  private static final Pattern TIME_TYPES =
      Pattern.compile("_?(date|time(stamp)?(tz)?|(date|ts|tstz)(multi)?range)");

  private static final Pattern RECORD_FUNCTIONS =
      Pattern.compile("jsonb?_(to|populate)_record(set)?|populate_record");

  /** The guards themselves, and the common functions that return a time. */
  private static final Pattern SAFE_FUNCTIONS =
      Pattern.compile(
          "check_time_(text|fields)|now|current_(date|timestamp)|date_trunc|to_(date|timestamp)");

  private final String sql;
  private final Catalog catalog;
  private final Splicer splicer;

  /** Outer wrappers precede inner ones. */
  private final List<Wrapper> wrappers = new ArrayList<>();

  /** The names that can mean the whole row of a subquery. */
  private final Set<Span> rowSpans = new HashSet<>();

  private final Set<SelectItem> renamedItems = new HashSet<>();
  private final Set<ParameterCast> parameterCasts = new HashSet<>();

  /**
   * A cast of a parameter. A wrapper would change the parameter's inferred type, so the proxy
   * checks its value.
   */
  public record ParameterCast(int index, String typeName) {}

  private record Wrapper(Span operand, String prefix, String suffix) {}

  public TimeTextGuard(Analysis analysis, Catalog catalog) {
    this.catalog = catalog;
    sql = analysis.sql();
    splicer = new Splicer(sql);
    analysis.root().getSubtreeSources().stream()
        .filter(source -> source.getSubquery() != null)
        .forEach(source -> rowSpans.addAll(source.getPossibleRowReferences()));
    // A WITH entry is bound once for each reference to it.
    var visitedSpans = new HashSet<Span>();
    for (Analysis.Conversion conversion : analysis.conversions()) {
      if (visitedSpans.add(conversion.expression().span())) {
        guardConversion(conversion.expression(), conversion.block());
      }
    }
    for (Wrapper wrapper : wrappers) {
      splicer.insertText(wrapper.operand.start(), wrapper.prefix);
    }
    for (Wrapper wrapper : wrappers.reversed()) {
      splicer.insertText(wrapper.operand.end(), wrapper.suffix);
    }
    for (SelectItem item : renamedItems) {
      splicer.insertText(
          item.span().end(), " AS " + SqlText.quoteIdentifier(ColumnNames.getOutputName(item)));
    }
  }

  /** Guards an expression outside any statement. */
  public static String guardExpression(String expression, Catalog catalog) {
    String prefix = "SELECT WHERE ";
    String query = prefix + expression;
    Statement statement;
    try {
      statement = Parser.parseStatement(query);
    } catch (SqlException error) {
      throw SqlException.unsupported(
          "the expression " + expression + " is not supported: " + error.getMessage(),
          "See docs/sql.md for the supported syntax.");
    }
    Analysis analysis = Analysis.analyzeStatement(query, statement, catalog, List.of());
    return new TimeTextGuard(analysis, catalog).getSql().substring(prefix.length());
  }

  public String getSql() {
    return splicer.renderSpan(new Span(0, sql.length()));
  }

  public Set<ParameterCast> getParameterCasts() {
    return parameterCasts;
  }

  private void guardConversion(Expression conversion, Block block) {
    if (conversion instanceof Cast cast) {
      if (isRowType(cast.typeName()) ? !isWholeRow(cast.operand()) : isTimeType(cast.typeName())) {
        guardOperand(cast.operand(), cast.typeName(), block);
      }
    } else if (conversion instanceof FunctionCall call && !call.arguments().isEmpty()) {
      if (RECORD_FUNCTIONS.matcher(call.getName()).matches()) {
        guardDocument(call, block);
      } else if (call.arguments().size() == 1 && isTimeType(call.getName())) {
        guardOperand(call.arguments().getFirst(), String.join(".", call.names()), block);
      } else if (call.arguments().size() == 1 && call.getName().equals("age")) {
        supplyCurrentDate(call);
      }
    }
  }

  private void guardOperand(Expression operand, String typeName, Block block) {
    String quotedType =
        Stream.of(typeName.split("\\.")).map(SqlText::quoteIdentifier).collect(joining("."));
    if (operand instanceof Expression.Parameter parameter) {
      parameterCasts.add(new ParameterCast(parameter.number() - 1, quotedType));
    } else if (operand instanceof Expression.Operation operation
        && List.of(Operator.ARRAY, Operator.ROW).contains(operation.operator())) {
      // A cast of a constructor gives types to its untyped elements, so it must stay directly on
      // it.
      operation.operands().forEach(element -> guardOperand(element, typeName, block));
    } else if (mayBeText(operand, block)) {
      wrapOperand(
          operand,
          block,
          "kiloshard.check_time_text(",
          ", " + SqlText.quoteLiteral(quotedType) + ")");
    }
  }

  /** Tests for the operands of the casts with which {@link ViewExpander} restores a row's type. */
  private boolean isWholeRow(Expression operand) {
    return operand instanceof Cast cast
        ? cast.operand() instanceof Expression.Star
            && cast.span().getText(sql).endsWith(ViewExpander.TEXT_CAST)
        : rowSpans.contains(operand.span());
  }

  private boolean isTimeType(String typeName) {
    return TIME_TYPES.matcher(typeName).matches()
        || catalog.timeTypeNames().contains(removeSchema(typeName));
  }

  private boolean isRowType(String typeName) {
    return Stream.concat(
            catalog.tables().stream().map(Table::name), catalog.views().stream().map(View::name))
        .map(TableName::name)
        .anyMatch(removeSchema(typeName)::equals);
  }

  private static String removeSchema(String typeName) {
    return typeName.substring(typeName.lastIndexOf('.') + 1);
  }

  private boolean mayBeText(Expression operand, Block block) {
    return switch (operand) {
      case Expression.Literal _, Expression.Star _ -> false;
      case Expression.FieldSelection selection -> selection.field() != null;
      case Cast cast -> !isTimeType(cast.typeName());
      case FunctionCall call -> !isSafeCall(call);
      case Expression.ColumnReference _ -> {
        SourceColumn column = block.findColumn(operand);
        if (column == null) {
          // An expression outside a statement has no source that resolves its columns.
          yield block.getSources().isEmpty() && !block.hasTrait(Block.Trait.CORRELATED);
        }
        Column definition = column.findDefinition();
        yield definition == null || !TypeOids.holdsTime(definition.typeOid());
      }
      default -> true;
    };
  }

  private static boolean isSafeCall(Expression expression) {
    return expression instanceof FunctionCall call
        && SAFE_FUNCTIONS.matcher(call.getName()).matches();
  }

  /**
   * Guards the JSON or hstore argument of a function that converts its fields to those of a row.
   */
  private void guardDocument(FunctionCall call, Block block) {
    boolean hasBaseRow = call.getName().contains("populate") && call.arguments().size() > 1;
    Expression document = call.arguments().get(hasBaseRow ? 1 : 0);
    if (isSafeCall(document)) {
      return;
    }
    String documentCast =
        call.getName().startsWith("json")
            ? "::" + call.getName().substring(0, call.getName().indexOf('_'))
            : "";
    String rowType =
        hasBaseRow
            ? "pg_typeof(CASE WHEN false THEN "
                + call.arguments().getFirst().span().getText(sql)
                + " END)"
            : "NULL";
    wrapOperand(
        document,
        block,
        "kiloshard.check_time_fields((",
        ")%s, %s, ARRAY[%s]::text[])"
            .formatted(documentCast, rowType, formatColumnDefinitions(call, block)));
  }

  /**
   * Lists the name and the type of each column in {@code AS alias(name type, ...)} after {@code
   * call}.
   */
  private String formatColumnDefinitions(FunctionCall call, Block block) {
    int itemEnd =
        block.getSources().stream()
            .map(source -> source.getItem().span())
            .filter(span -> span.contains(call.span()))
            .findAny()
            .orElse(call.span())
            .end();
    var cursor = new TokenCursor(sql.substring(call.span().end(), itemEnd));
    while (!cursor.isAtEnd() && !cursor.isAt("(")) {
      cursor.next();
    }
    var definitions = new StringJoiner(", ");
    while (cursor.acceptAny("(", ",")) {
      definitions.add(SqlText.quoteLiteral(cursor.next().value()));
      int typeStart = cursor.peek().start();
      while (!cursor.isAtAny(",", ")")) {
        cursor.skipBalanced();
      }
      definitions.add(
          SqlText.quoteLiteral(cursor.getSql().substring(typeStart, cursor.peek().start())));
    }
    return definitions.toString();
  }

  /** With one argument, {@code age} counts from the current date. */
  private void supplyCurrentDate(FunctionCall call) {
    var cursor = new TokenCursor(call.span().getText(sql));
    cursor.expectQualifiedName();
    splicer.replaceSpan(
        new Span(call.span().start(), call.span().start() + cursor.next().end()),
        "kiloshard.age(current_date, ");
  }

  private void wrapOperand(Expression operand, Block block, String prefix, String suffix) {
    wrappers.add(new Wrapper(operand.span(), prefix, suffix));
    // An output can be named after the operand.
    block.getItems().stream()
        .filter(
            item ->
                item.alias() == null
                    && item.span().contains(operand.span())
                    && !(item.expression() instanceof Expression.FieldSelection))
        .forEach(renamedItems::add);
  }
}

package io.kiloshard.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A value expression. Grouping parentheses have no node and lie outside the operand's span. */
public sealed interface Expression {
  Span span();

  /** Returns the direct subexpressions. A subquery has none. */
  default List<Expression> getChildren() {
    return List.of();
  }

  /** Tests this expression and its descendants, without entering subqueries. */
  default boolean containsMatch(Predicate<Expression> predicate) {
    if (predicate.test(this)) {
      return true;
    }
    for (Expression child : getChildren()) {
      if (child.containsMatch(predicate)) {
        return true;
      }
    }
    return false;
  }

  /** A column, or a whole row, with optional qualifiers. */
  record ColumnReference(Span span, List<String> names) implements Expression {}

  /** {@code *} or {@code qualifier.*}. */
  record Star(Span span, List<String> qualifier) implements Expression {}

  enum LiteralKind {
    STRING,
    /** A string whose escapes only a shard can validate and decode. Its value is approximate. */
    ESCAPED_STRING,
    NUMBER,
    BIT_STRING,
    BOOLEAN,
    NULL
  }

  /** A constant. A string's value is decoded, and a number's value includes its minus sign. */
  record Literal(Span span, LiteralKind kind, String value) implements Expression {}

  /** {@code $number}, counted from 1. */
  record Parameter(Span span, int number) implements Expression {}

  /** The keyword DEFAULT in VALUES or SET. */
  record DefaultValue(Span span) implements Expression {}

  /**
   * A cast in any syntax, typed literals included.
   *
   * @param typeName the internal name, such as {@code int8}, without the schema pg_catalog
   */
  record Cast(Span span, Expression operand, String typeName, boolean hasModifier, boolean isArray)
      implements Expression {
    @Override
    public List<Expression> getChildren() {
      return List.of(operand);
    }
  }

  /** The operators that planning distinguishes. */
  enum Operator {
    AND,
    OR,
    EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    /** The tested value and its two bounds. */
    BETWEEN,
    /** The tested value, then the elements of the list. */
    IN_LIST,
    /** {@code value IN (query)} or {@code value = ANY (query)}. */
    IN_QUERY,
    /** {@code value = ANY (array)}. */
    IN_ARRAY,
    EXISTS,
    ROW,
    ARRAY,
    ARRAY_QUERY,
    /** The last operand is the ELSE result. */
    CASE_WITH_ELSE,
    CASE,
    COLLATE,
    AT_TIME_ZONE,
    OVERLAPS,
    IS_NORMALIZED,
    SUBSCRIPT,
    /** ROLLUP, CUBE, GROUPING SETS or the empty grouping set. */
    GROUPING_SET,
    OTHER
  }

  /** An operator or special syntax. A chain of operators of equal precedence is one node. */
  record Operation(Span span, Operator operator, List<Expression> operands) implements Expression {
    @Override
    public List<Expression> getChildren() {
      return operands;
    }
  }

  /** {@code (operand).field}. The field is null for {@code (operand).*}. */
  record FieldSelection(Span span, Expression operand, @Nullable String field)
      implements Expression {
    @Override
    public List<Expression> getChildren() {
      return List.of(operand);
    }
  }

  /**
   * A function, aggregate or window call, or a keyword such as CURRENT_TIMESTAMP.
   *
   * @param arguments empty for {@code count(*)}
   * @param orderBy the sort expressions inside the call or in WITHIN GROUP
   */
  record FunctionCall(
      Span span,
      List<String> names,
      List<Expression> arguments,
      boolean isDistinct,
      List<Expression> orderBy,
      @Nullable Expression filter,
      @Nullable Window window)
      implements Expression {
    /** Returns the name without its schema. */
    public String getName() {
      return names.getLast();
    }

    @Override
    public List<Expression> getChildren() {
      var children = new ArrayList<>(arguments);
      children.addAll(orderBy);
      if (filter != null) {
        children.add(filter);
      }
      if (window != null) {
        children.addAll(window.getExpressions());
      }
      return children;
    }
  }

  /** A query inside an expression. The span includes its parentheses. */
  record Subquery(Span span, Query query) implements Expression {}
}

package io.kiloshard.sql.analysis;

import io.kiloshard.sql.syntax.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value that the proxy knows without evaluating an expression. */
public sealed interface KeyValue {
  /** A literal in text format. The text is null for NULL. */
  record Constant(@Nullable String text) implements KeyValue {}

  /** The parameter at the zero-based {@code index}. */
  record Parameter(int index) implements KeyValue {}

  /**
   * Returns the literal or parameter under casts that preserve a value of {@code kind}, or null.
   */
  static @Nullable KeyValue extractValue(Expression expression, KeyKind kind) {
    return convertOperand(stripCasts(expression, kind, false), kind);
  }

  /** As {@link #extractValue}, for an array of keys. */
  static @Nullable KeyValue extractArray(Expression expression, KeyKind kind) {
    return convertOperand(stripCasts(expression, kind, true), kind);
  }

  /** Returns the elements of {@code ARRAY[...]}, or null for another expression. */
  static @Nullable List<Expression> findArrayElements(Expression expression, KeyKind kind) {
    return stripCasts(expression, kind, true) instanceof Expression.Operation constructor
            && constructor.operator() == Expression.Operator.ARRAY
        ? constructor.operands()
        : null;
  }

  private static @Nullable KeyValue convertOperand(Expression operand, KeyKind kind) {
    return switch (operand) {
      case Expression.Parameter parameter -> new Parameter(parameter.number() - 1);
      case Expression.Literal literal ->
          switch (literal.kind()) {
            case NULL -> new Constant(null);
            case STRING -> new Constant(literal.value());
            // The text of 007::text is not the text of its literal.
            case NUMBER -> kind == KeyKind.TEXT ? null : new Constant(literal.value());
            case BOOLEAN, BIT_STRING, ESCAPED_STRING -> null;
          };
      default -> null;
    };
  }

  /** Removes the casts that preserve a value, or each element of an array, of {@code kind}. */
  static Expression stripCasts(Expression expression, KeyKind kind, boolean isArray) {
    Expression operand = expression;
    while (operand instanceof Expression.Cast cast
        && !cast.hasModifier()
        && kind.isPreservedByCast(cast.typeName())
        && cast.isArray() == isArray) {
      operand = cast.operand();
    }
    return operand;
  }
}

package io.kiloshard.sql.rewrite;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.sql.syntax.CommonTable;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Expression.Literal;
import io.kiloshard.sql.syntax.Expression.LiteralKind;
import io.kiloshard.sql.syntax.Expression.Operation;
import io.kiloshard.sql.syntax.Expression.Operator;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Statement;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Creates a {@link LiteralTemplate}. It replaces a literal only where PostgreSQL types a parameter
 * in the same way, and never in a clause whose expressions must match those of another.
 *
 * <p>Nested literals are those in subqueries, join conditions, ON CONFLICT, CASE and function
 * calls. They are replaced only on request, because most are constants that improve the plan.
 */
public final class LiteralExtractor {
  private static final int MAX_LITERAL_COUNT = 1_000;

  /** Every number with this many digits is an int4. */
  private static final int MAX_INT4_DIGITS = 9;

  private static final int MAX_EXACT_INTEGER_DIGITS = 19;

  /**
   * The types whose parameters equal a cast literal. Any other name may be a domain, whose
   * parameter rejects a long string that the cast would truncate.
   */
  private static final Set<String> PARAMETER_CAST_TYPES =
      Set.of(
          "bool",
          "bpchar",
          "bytea",
          "cidr",
          "citext",
          "date",
          "float4",
          "float8",
          "inet",
          "int2",
          "int4",
          "int8",
          "json",
          "jsonb",
          "numeric",
          "text",
          "time",
          "timestamp",
          "timestamptz",
          "uuid",
          "varchar");

  /** Common functions whose arguments neither the proxy nor PostgreSQL's parser interprets. */
  private static final Set<String> PLAIN_FUNCTION_NAMES =
      Set.of(
          "abs",
          "btrim",
          "coalesce",
          "date_trunc",
          "decode",
          "greatest",
          "jsonb_set",
          "least",
          "left",
          "lower",
          "md5",
          "nullif",
          "plainto_tsquery",
          "replace",
          "right",
          "round",
          "starts_with",
          "strpos",
          "substr",
          "to_date",
          "to_timestamp",
          "to_tsquery",
          "upper",
          "websearch_to_tsquery");

  private final String sql;
  private final Splicer splicer;

  /** Selects nested literals by their spans. Null to select none. */
  private final @Nullable Predicate<Span> nestedFilter;

  private boolean isNested;
  private boolean hasNestedLiterals;
  private final List<Literal> literals = new ArrayList<>();
  private final List<Integer> types = new ArrayList<>();

  private LiteralExtractor(String sql, @Nullable Predicate<Span> nestedFilter) {
    this.sql = sql;
    this.nestedFilter = nestedFilter;
    this.splicer = new Splicer(sql);
  }

  /**
   * Returns null if {@code statement}, which must have no parameter, has no literal or too many.
   */
  public static @Nullable LiteralTemplate extractLiterals(String sql, Statement statement) {
    return extractLiterals(sql, statement, null);
  }

  /** The same, with the nested literals whose spans pass {@code nestedFilter}. */
  public static @Nullable LiteralTemplate extractLiterals(
      String sql, Statement statement, @Nullable Predicate<Span> nestedFilter) {
    var extractor = new LiteralExtractor(sql, nestedFilter);
    extractor.visitStatement(statement);
    return extractor.literals.isEmpty() || extractor.literals.size() > MAX_LITERAL_COUNT
        ? null
        : new LiteralTemplate(
            extractor.splicer.renderSpan(new Span(0, sql.length())),
            extractor.types.stream().mapToInt(Integer::intValue).toArray(),
            extractor.literals,
            statement,
            extractor.hasNestedLiterals);
  }

  private void visitStatement(Statement statement) {
    switch (statement) {
      case Query query -> {
        if (query.body() instanceof QueryBody.Select select) {
          visitValue(select.where());
        }
        visitNested(() -> visitSubqueries(query.body()));
        // LIMIT stays: it rarely varies, and a generic plan needs its value.
        visitValue(query.offset());
      }
      case Modification modification -> {
        modification.assignments().forEach(assignment -> visitValue(assignment.value()));
        visitValue(modification.where());
        visitNested(() -> modification.from().forEach(this::visitFromItem));
      }
      case Insert insert -> {
        if (insert.source() != null && insert.source().body() instanceof QueryBody.Values rows) {
          rows.rows().forEach(row -> row.cells().forEach(this::visitValue));
        }
        visitNested(() -> visitInsertClauses(insert));
      }
    }
    for (CommonTable table : statement.with()) {
      if (table.body() instanceof Query query) {
        visitNested(() -> visitStatement(query));
      }
    }
  }

  private void visitNested(Runnable visit) {
    if (nestedFilter != null) {
      boolean wasNested = isNested;
      isNested = true;
      visit.run();
      isNested = wasNested;
    }
  }

  private void visitSubqueries(QueryBody body) {
    if (body instanceof QueryBody.SetOperation operation) {
      operation.operands().forEach(this::visitStatement);
    } else if (body instanceof QueryBody.Select select) {
      select.from().forEach(this::visitFromItem);
      if (select.groupBy().isEmpty() && !select.isDistinct()) {
        select.items().forEach(item -> visitSelectItem(item.expression()));
      }
    }
  }

  private void visitSelectItem(Expression expression) {
    if (expression instanceof Expression.Subquery subquery) {
      visitStatement(subquery.query());
    } else {
      expression.getChildren().forEach(this::visitSelectItem);
    }
  }

  private void visitFromItem(FromItem item) {
    if (item instanceof FromItem.DerivedTable table) {
      visitStatement(table.query());
    } else if (item instanceof FromItem.Join join) {
      visitFromItem(join.left());
      visitFromItem(join.right());
      // PostgreSQL can plan some conditions of a FULL JOIN only if it folds them to constants.
      if (join.type() != FromItem.JoinType.FULL) {
        visitValue(join.condition());
      }
    }
  }

  private void visitInsertClauses(Insert insert) {
    if (insert.source() != null) {
      visitStatement(insert.source());
    }
    if (insert.onConflict() != null) {
      insert.onConflict().assignments().forEach(assignment -> visitValue(assignment.value()));
      visitValue(insert.onConflict().where());
    }
  }

  /** Visits an expression whose context gives a type to an untyped string. */
  private void visitValue(@Nullable Expression expression) {
    switch (expression) {
      case Literal literal when !isSelected(literal) -> {}
      case Literal literal when literal.kind() == LiteralKind.STRING ->
          splicer.replaceSpan(literal.span(), addParameter(literal, TypeOids.UNSPECIFIED));
      case Literal literal when literal.kind() == LiteralKind.NUMBER -> {
        int type = getNumberType(literal.value());
        if (type != TypeOids.UNSPECIFIED) {
          splicer.replaceSpan(literal.span(), addParameter(literal, type));
        }
      }
      case Expression.Cast cast when !cast.hasModifier() -> visitCast(cast);
      // A cast of ARRAY[...] passes its modifier to the elements, and that of an interval is a
      // unit.
      case Expression.Cast cast
          when !(cast.operand() instanceof Literal)
              && PARAMETER_CAST_TYPES.contains(cast.typeName()) ->
          visitNested(() -> visitValue(cast.operand()));
      case Operation operation -> visitOperation(operation);
      case Expression.Subquery subquery -> visitNested(() -> visitStatement(subquery.query()));
      case Expression.FunctionCall call
          when call.names().size() == 1
              && PLAIN_FUNCTION_NAMES.contains(call.getName())
              && !(call.getName().equals("coalesce") && hasConstantComputation(call)) ->
          visitNested(() -> call.arguments().forEach(this::visitValue));
      case null, default -> {}
    }
  }

  private void visitCast(Expression.Cast cast) {
    Span operand = cast.operand().span();
    if (!PARAMETER_CAST_TYPES.contains(cast.typeName())) {
      return;
    }
    if (operand.end() < cast.span().end()) {
      visitValue(cast.operand());
    } else if (List.of("timestamptz", "timestamp", "date", "uuid").contains(cast.typeName())
        && ((Literal) cast.operand()).kind() == LiteralKind.STRING
        && isSelected((Literal) cast.operand())) {
      String parameter = addParameter((Literal) cast.operand(), TypeOids.UNSPECIFIED);
      splicer.replaceSpan(cast.span(), parameter + "::" + cast.typeName());
    }
  }

  private void visitOperation(Operation operation) {
    List<Expression> operands = operation.operands();
    Expression first = operands.isEmpty() ? operation : operands.getFirst();
    switch (operation.operator()) {
      case AND, OR, ARRAY -> operands.forEach(this::visitValue);
      case EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, IN_LIST, IN_ARRAY, OTHER -> {
        boolean comparesFields =
            operation.operator() != Operator.OTHER
                && operation.operator() != Operator.BETWEEN
                && isRow(first);
        // BETWEEN, IN and IS NULL give their first operand several types or none.
        if (!(first instanceof Literal)) {
          visitValue(first);
        } else if (isFollowedByConcatenation(first)) {
          visitNested(() -> visitValue(first));
        }
        for (Expression operand : operands.subList(1, operands.size())) {
          (comparesFields && isRow(operand) ? operand.getChildren() : List.of(operand))
              .forEach(this::visitValue);
        }
      }
      case EXISTS, ARRAY_QUERY -> visitNested(() -> operands.forEach(this::visitValue));
      case CASE, CASE_WITH_ELSE -> {
        if (!hasConstantComputation(operation)) {
          visitNested(() -> operands.forEach(this::visitValue));
        }
      }
      case IN_QUERY -> visitNested(() -> visitValue(operands.getLast()));
      default -> {}
    }
  }

  /**
   * Tests for an operator on literals alone, such as {@code 1 / 0}. A generic plan evaluates that
   * even in a branch that a parameter excludes, whereas a literal condition removes the branch.
   */
  private static boolean hasConstantComputation(Expression conditional) {
    return conditional.containsMatch(
        expression ->
            expression instanceof Operation operation
                && operation.operator() == Operator.OTHER
                && operation.operands().size() > 1
                && operation.operands().stream().limit(2).allMatch(Literal.class::isInstance));
  }

  private boolean isFollowedByConcatenation(Expression operand) {
    return sql.startsWith("||", operand.span().end())
        || sql.startsWith(" ||", operand.span().end());
  }

  private boolean isSelected(Literal literal) {
    return !isNested || nestedFilter != null && nestedFilter.test(literal.span());
  }

  private static boolean isRow(Expression expression) {
    return expression instanceof Operation operation && operation.operator() == Operator.ROW;
  }

  private String addParameter(Literal literal, int type) {
    hasNestedLiterals |= isNested;
    literals.add(literal);
    types.add(type);
    return "$" + literals.size();
  }

  /** Returns the type of a plain decimal literal, and UNSPECIFIED for any other spelling. */
  static int getNumberType(String number) {
    boolean hasPoint = false;
    int start = number.startsWith("-") ? 1 : 0;
    for (int index = start; index < number.length(); index++) {
      char character = number.charAt(index);
      hasPoint |= character == '.';
      if (character != '.' && (character < '0' || character > '9')) {
        return TypeOids.UNSPECIFIED;
      }
    }
    if (hasPoint) {
      return TypeOids.NUMERIC;
    }
    if (number.length() - start <= MAX_INT4_DIGITS) {
      return TypeOids.INT4;
    }
    if (number.length() - start > MAX_EXACT_INTEGER_DIGITS) {
      return TypeOids.UNSPECIFIED;
    }
    int bitCount = new BigInteger(number).bitLength();
    return bitCount < Integer.SIZE
        ? TypeOids.INT4
        : bitCount < Long.SIZE ? TypeOids.INT8 : TypeOids.NUMERIC;
  }
}

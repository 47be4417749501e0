package io.kiloshard.sql.rewrite;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.KeyKind;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Gives an untyped argument of {@code kiloshard.get_bucket} the type that its text has, if no table
 * has a text key. PostgreSQL would choose text, and some drivers send no types.
 */
public final class UntypedKeys {
  /** Marks a select item as the bucket for {@code kiloshard.next_id}. */
  public static final String ID_BUCKET_ALIAS = "kiloshard_id_bucket";

  private static final String INTEGER_PATTERN = "^-?[0-9]{1,19}$";
  private static final String UUID_PATTERN = "^[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}$";
  private static final Pattern OTHER_KEY = Pattern.compile(INTEGER_PATTERN + '|' + UUID_PATTERN);

  private UntypedKeys() {}

  /** Tests whether {@code text} spells an integer or a uuid. */
  public static boolean mayHaveOtherType(String text) {
    return OTHER_KEY.matcher(text).matches();
  }

  /** Returns the calls whose argument is a string literal or a parameter. */
  public static List<Expression.FunctionCall> listCalls(Analysis analysis) {
    return analysis.conversions().stream()
        .flatMap(
            conversion ->
                conversion.expression() instanceof Expression.FunctionCall call
                        && hasBareArgument(call)
                    ? Stream.of(call)
                    : Stream.empty())
        .distinct()
        .toList();
  }

  /**
   * Returns the statement in which no call has an untyped argument. {@code parameterTypes} are the
   * inferred ones.
   */
  public static String addCasts(Analysis analysis, int[] parameterTypes) {
    String sql = analysis.sql();
    var splicer = new Splicer(sql);
    for (Expression.FunctionCall call : listCalls(analysis)) {
      Expression argument = call.arguments().getFirst();
      if (!(argument instanceof Expression.Parameter parameter)
          || parameterTypes[parameter.number() - 1] == TypeOids.TEXT) {
        String text = argument.span().getText(sql) + "::pg_catalog.text";
        splicer.replaceSpan(
            call.span(),
            mayBeTextKey(analysis, call)
                ? formatCall(text)
                : "CAST(CASE WHEN %1$s ~ '%2$s' THEN %3$s WHEN %1$s ~ '%4$s' THEN %5$s ELSE %6$s END AS pg_catalog.int4)"
                    .formatted(
                        text,
                        INTEGER_PATTERN,
                        formatCall(text + "::pg_catalog.int8"),
                        UUID_PATTERN,
                        formatCall(text + "::pg_catalog.uuid"),
                        formatCall(text)));
      }
    }
    return splicer.renderSpan(new Span(0, sql.length()));
  }

  /** An ID can be meant only for a table that has a column of global IDs. */
  private static boolean mayBeTextKey(Analysis analysis, Expression.FunctionCall call) {
    boolean isForId =
        analysis.root().getItems().stream()
            .anyMatch(
                item -> ID_BUCKET_ALIAS.equals(item.alias()) && item.expression().equals(call));
    return analysis.catalog().tables().stream()
        .filter(table -> table.isDistributed() && !table.isInternal())
        .filter(table -> !isForId || table.columns().stream().anyMatch(Column::isIdentity))
        .anyMatch(
            table ->
                KeyKind.findForColumn(table, table.getShardKeyColumn().name()) == KeyKind.TEXT);
  }

  private static String formatCall(String argument) {
    return "kiloshard.get_bucket(" + argument + ")";
  }

  private static boolean hasBareArgument(Expression.FunctionCall call) {
    return call.names().equals(List.of("kiloshard", "get_bucket"))
        && call.arguments().size() == 1
        && (call.arguments().getFirst() instanceof Expression.Parameter
            || call.arguments().getFirst() instanceof Expression.Literal literal
                && literal.kind() == Expression.LiteralKind.STRING);
  }
}

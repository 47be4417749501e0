package io.kiloshard.sql.analysis;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.syntax.Expression;
import java.util.regex.Pattern;

/** Keeps OIDs, which each shard assigns by itself, out of the expressions over sharded tables. */
public final class ObjectIdentifiers {
  private static final Pattern NAME_TYPES =
      Pattern.compile(
          "(to_)?reg(class|collation|dictionary|namespace|oper|operator|proc|procedure|role|type)|pg_typeof");
  private static final Pattern NUMBER_TYPES = Pattern.compile("oid|int[248]");

  private ObjectIdentifiers() {}

  public static SqlException createError() {
    return SqlException.unsupported(
        "object identifiers are not supported together with sharded tables, because each shard has its own",
        "Use the object's name, as in oid::regclass::text.");
  }

  /** Refuses a conversion between an object and its number, unless the home shard evaluates it. */
  static void checkCast(Expression.Cast cast, Block block) {
    String operandType =
        switch (cast.operand()) {
          case Expression.Cast inner -> inner.typeName();
          case Expression.FunctionCall call -> call.getName();
          case Expression.Literal literal when literal.value().matches("\\d+") -> "oid";
          default -> "";
        };
    boolean convertsNumber =
        NAME_TYPES.matcher(cast.typeName()).matches()
            ? NUMBER_TYPES.matcher(operandType).matches()
            : NUMBER_TYPES.matcher(cast.typeName()).matches()
                && NAME_TYPES.matcher(operandType).matches();
    for (Block outer = block; convertsNumber && outer != null; outer = outer.parent) {
      if (outer.getSubtreeSources().stream().anyMatch(Source::isDistributed)) {
        throw createError();
      }
      if (outer.getSources().stream().anyMatch(Source::isHome)) {
        return;
      }
    }
  }
}

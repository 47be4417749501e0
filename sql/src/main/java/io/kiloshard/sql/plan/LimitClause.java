package io.kiloshard.sql.plan;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.sql.analysis.KeyKind;
import io.kiloshard.sql.analysis.KeyValue;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Query;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The OFFSET and LIMIT of a query. NULL stands for an absent clause. */
public record LimitClause(KeyValue offset, KeyValue limit, boolean withTies) {
  private static final KeyValue ABSENT = new KeyValue.Constant(null);
  public static final LimitClause ALL = new LimitClause(ABSENT, ABSENT, false);
  public static final LimitClause FIRST_ROW =
      new LimitClause(ABSENT, new KeyValue.Constant("1"), false);

  public boolean hasLimit() {
    return !limit.equals(ABSENT);
  }

  /** Returns null if only a shard can evaluate one of the counts. */
  public static @Nullable LimitClause extractRange(Query query, int[] parameterTypes) {
    KeyValue offset = extractCount(query.offset(), parameterTypes);
    KeyValue limit = extractCount(query.limit(), parameterTypes);
    return offset == null || limit == null
        ? null
        : new LimitClause(offset, limit, query.withTies());
  }

  private static @Nullable KeyValue extractCount(@Nullable Expression count, int[] parameterTypes) {
    KeyValue value = count == null ? ABSENT : KeyValue.extractValue(count, KeyKind.INTEGER);
    boolean isInteger =
        switch (value) {
          case null -> false;
          case KeyValue.Constant(String text) -> text == null || text.matches("-?\\d{1,19}");
          case KeyValue.Parameter(int index) ->
              List.of(TypeOids.INT2, TypeOids.INT4, TypeOids.INT8).contains(parameterTypes[index]);
        };
    return isInteger ? value : null;
  }
}

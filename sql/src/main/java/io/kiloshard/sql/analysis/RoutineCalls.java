package io.kiloshard.sql.analysis;

import io.kiloshard.core.catalog.Routine;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Expression.FunctionCall;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The calls of the user's functions in one statement, and what they require of its plan. */
public final class RoutineCalls {
  /** {@code expression} calls {@code routine} in {@code block}. */
  public record Call(Routine routine, Expression expression, Block block) {}

  private final String sql;
  private final int[] declaredTypes;
  private final List<Call> calls = new ArrayList<>();
  private final List<BucketConstraint> buckets = new ArrayList<>();

  RoutineCalls(String sql, int[] declaredTypes) {
    this.sql = sql;
    this.declaredTypes = declaredTypes;
  }

  /** {@code expression} is a call, or a field selection that PostgreSQL may read as one. */
  void addCall(Routine routine, Expression expression, Block block) {
    if (routine.scope() == Routine.Scope.REFUSED) {
      throw routine.createRefusal("across shards");
    }
    if (routine.scope() == Routine.Scope.HOME) {
      buckets.add(BucketConstraint.HOME);
    } else if (routine.key() != null) {
      buckets.add(findBucket(routine, routine.key(), expression));
    }
    if (routine.isVolatile()) {
      block.markNondeterministic();
    }
    if (routine.isAggregate()
        && !(expression instanceof FunctionCall call && call.window() != null)) {
      block.traits.add(Block.Trait.INDIVISIBLE);
    }
    calls.add(new Call(routine, expression, block));
  }

  private BucketConstraint findBucket(Routine routine, Routine.Key key, Expression expression) {
    KeyKind kind = KeyKind.valueOf(key.kind());
    List<Expression> arguments = listPositionalArguments(expression);
    KeyValue value =
        key.argumentIndex() < arguments.size()
            ? KeyValue.extractValue(arguments.get(key.argumentIndex()), kind)
            : null;
    if (value == null) {
      throw routine.createRefusal(
          "unless argument %d is a positional literal or parameter"
              .formatted(key.argumentIndex() + 1));
    }
    return new BucketConstraint.Key(kind, value);
  }

  /** Returns the leading arguments whose position in the function's signature is certain. */
  private List<Expression> listPositionalArguments(Expression expression) {
    return expression instanceof FunctionCall call
            && Lexer.tokenize(call.span().getText(sql)).stream()
                .noneMatch(token -> token.is("=>") || token.is(":="))
        ? call.arguments().stream()
            .filter(argument -> !isVoidParameter(argument))
            .takeWhile(
                argument ->
                    !(argument instanceof Expression.Cast cast && cast.typeName().equals("void")))
            .toList()
        : List.of();
  }

  /** PostgreSQL removes such an argument, which is how the JDBC driver passes an OUT parameter. */
  private boolean isVoidParameter(Expression argument) {
    return argument instanceof Expression.Parameter parameter
        && parameter.number() >= 1
        && parameter.number() <= declaredTypes.length
        && declaredTypes[parameter.number() - 1] == TypeOids.VOID;
  }

  public List<Call> getCalls() {
    return calls;
  }

  /** Returns the buckets in which the functions must run. */
  public List<BucketConstraint> getBuckets() {
    return buckets;
  }

  public boolean readsTables() {
    return findCall(call -> call.routine.readsTables()) != null;
  }

  /** Tests whether a function reads a table with a new snapshot at each call. */
  public boolean readsLatestRows() {
    return findCall(call -> call.routine.readsTables() && !call.routine.isDeclaredStable()) != null;
  }

  /** Returns the settings on which any of the functions can depend. */
  public Routine.SettingUse findSettingUse() {
    return calls.stream()
        .map(call -> call.routine.settingUse())
        .reduce(Routine.SettingUse.NONE, Routine.SettingUse::combineWith);
  }

  /** Tests whether a function writes or locks rows, or advances a sequence. */
  public boolean writesTables() {
    return findCall(call -> call.routine.writesTables()) != null;
  }

  /** Only a function of the home bucket can use a sequence. */
  boolean mayAdvanceSequence() {
    return findCall(
            call -> call.routine.writesTables() && call.routine.scope() == Routine.Scope.HOME)
        != null;
  }

  /**
   * Throws 0A000 unless the statement {@code root} may be divided between shards. A plan can
   * evaluate an expression again, and assumes one value for each row.
   */
  public void checkDistributable(Block root) {
    boolean isEvaluatedOncePerRow =
        !(root.statement instanceof Query) && root.subtreeSources.size() == 1;
    refuseCall(
        call ->
            call.routine.scope() != Routine.Scope.ANY_SHARD
                || call.routine.returnsSet()
                || call.routine.isVolatile() && !isEvaluatedOncePerRow,
        "in a statement on several buckets");
  }

  /** The query of the INSERT {@code root} and its subqueries are planned by themselves. */
  public void checkInsert(Block root) {
    var insert = (Insert) root.statement;
    Query source = insert.source();
    refuseCall(
        call -> {
          boolean isInValues =
              source != null
                  && source.body() instanceof QueryBody.Values
                  && (call.block == root || call.block.statement.span().equals(source.span()));
          boolean runsWithRow =
              isInValues || call.expression.span().start() >= insert.sourceSpan().end();
          return runsWithRow
              && (call.routine.scope() != Routine.Scope.ANY_SHARD || call.routine.returnsSet());
        },
        "outside the SELECT of an INSERT that uses a sharded table");
  }

  /** The statement runs in the home bucket. */
  public void checkReferenceWrite(Table table) {
    refuseCall(
        RoutineCalls::exceedsReferenceWrite, "in a write to reference table " + table.name());
  }

  /** Tests whether {@link #checkReferenceWrite} would pass. */
  public boolean fitsReferenceWrite() {
    return findCall(RoutineCalls::exceedsReferenceWrite) == null;
  }

  private static boolean exceedsReferenceWrite(Call call) {
    return call.routine.scope() == Routine.Scope.BUCKET || call.routine.writesTables();
  }

  private void refuseCall(Predicate<Call> isRefused, String use) {
    Call call = findCall(isRefused);
    if (call != null) {
      throw call.routine.createRefusal(use);
    }
  }

  private @Nullable Call findCall(Predicate<Call> predicate) {
    return calls.stream().filter(predicate).findFirst().orElse(null);
  }
}

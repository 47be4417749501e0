package io.kiloshard.tests.simulation;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.routing.ShardResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Draws statements, and makes the gateway calls of their plans as the proxy's operators do. Each of
 * two tables has one row in each of a few buckets.
 */
record Workload(List<Integer> buckets, List<Workload.Shape> shapes, Defect defect) {
  static final List<TableName> TABLES =
      List.of(new TableName("public", "buyers"), new TableName("public", "merchants"));

  static final String SELECT_SQL = "SELECT key, ids FROM rows WHERE key = ANY ($1)";

  /** Returns the rows $3 of the statement's snapshot. */
  static final String UPDATE_SQL =
      "WITH updated AS (UPDATE rows SET ids = ids || $2 WHERE key = ANY ($1)) SELECT key, ids FROM rows WHERE key = ANY ($3)";

  /** The forms of plans. The first four only read. */
  enum Shape {
    POINT_READ,
    SCATTER_READ,
    CURSOR,
    JOIN,
    POINT_WRITE,
    SCATTER_WRITE,
    UPDATE_FROM,
    READ_THEN_WRITE,
    WRITE_THEN_READ;

    boolean writes() {
      return compareTo(POINT_WRITE) >= 0;
    }
  }

  /** The rows of one table in some buckets. */
  record Rows(TableName table, List<Integer> buckets) {
    List<String> listKeys() {
      return buckets.stream().map(bucket -> table.name() + "/" + bucket).toList();
    }

    Rows restrictTo(BucketSet subset) {
      return new Rows(table, buckets.stream().filter(subset::contains).toList());
    }

    BucketSet getBucketSet() {
      return buckets.stream().map(BucketSet::of).reduce(BucketSet.EMPTY, BucketSet::union);
    }
  }

  /** {@code first} and {@code second} are in different tables. A write changes {@code first}. */
  record Statement(Shape shape, Rows first, Rows second) {
    List<String> listWrittenKeys() {
      return shape.writes() ? first.listKeys() : List.of();
    }

    List<String> listReadKeys() {
      return switch (shape) {
        case POINT_READ, SCATTER_READ, CURSOR -> first.listKeys();
        case JOIN -> Stream.concat(first.listKeys().stream(), second.listKeys().stream()).toList();
        case POINT_WRITE, SCATTER_WRITE -> List.of();
        case UPDATE_FROM, READ_THEN_WRITE, WRITE_THEN_READ -> second.listKeys();
      };
    }
  }

  /**
   * Omits about half of the shapes, because each can hide the defects of another: a cross-shard
   * write makes validation reject the reads that a wrong order of commits would reach.
   */
  static List<Shape> drawShapes(RandomGenerator random) {
    List<Shape> shapes = Stream.of(Shape.values()).filter(_ -> random.nextBoolean()).toList();
    return shapes.stream().map(Shape::writes).distinct().count() == 2 ? shapes : drawShapes(random);
  }

  Statement drawStatement(RandomGenerator random, boolean writes) {
    List<Shape> candidates = shapes.stream().filter(shape -> shape.writes() == writes).toList();
    Shape shape = candidates.get(random.nextInt(candidates.size()));
    int tableIndex = random.nextInt(2);
    int maxCount =
        shape == Shape.POINT_READ || shape == Shape.POINT_WRITE ? 1 : writes ? 3 : buckets.size();
    var first = new Rows(TABLES.get(tableIndex), drawBuckets(random, maxCount));
    // The tables of UPDATE ... FROM are joined on their shard key.
    return new Statement(
        shape,
        first,
        new Rows(
            TABLES.get(1 - tableIndex),
            shape == Shape.UPDATE_FROM ? first.buckets() : drawBuckets(random, buckets.size())));
  }

  private List<Integer> drawBuckets(RandomGenerator random, int maxCount) {
    var shuffled = new ArrayList<>(buckets);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, 1 + random.nextInt(maxCount)).stream().sorted().toList();
  }

  /** Runs one attempt at {@code statement}. Only the result of a cursor has a continuation. */
  CompletableFuture<Result> runAttempt(ShardGateway gateway, Statement statement, int writeId) {
    Rows first = statement.first();
    Rows second = statement.second();
    var noRows = new Rows(second.table(), List.of());
    Function<ShardGateway, CompletableFuture<Result>> write =
        scope -> scatterCall(scope, first, rows -> createUpdate(rows, writeId, noRows));
    return switch (statement.shape()) {
      case POINT_READ -> executeOnBucket(gateway, first, createSelect(first));
      case SCATTER_READ -> scatterSelect(gateway, first);
      case CURSOR -> scatterCall(gateway, first, rows -> createSelect(rows).withFetchSize(1));
      case JOIN ->
          runSteps(
              gateway, scope -> scatterSelect(scope, first), scope -> scatterSelect(scope, second));
      case POINT_WRITE -> executeOnBucket(gateway, first, createUpdate(first, writeId, noRows));
      case SCATTER_WRITE -> gateway.runAtomically(write);
      case UPDATE_FROM ->
          gateway.runAtomically(
              scope ->
                  scatterCall(
                      scope,
                      first,
                      rows -> createUpdate(rows, writeId, second.restrictTo(rows.getBucketSet()))));
      case READ_THEN_WRITE -> runAtomicSteps(gateway, scope -> scatterSelect(scope, second), write);
      case WRITE_THEN_READ -> runAtomicSteps(gateway, write, scope -> scatterSelect(scope, second));
    };
  }

  private static CompletableFuture<Result> runAtomicSteps(
      ShardGateway gateway,
      Function<ShardGateway, CompletableFuture<Result>> firstStep,
      Function<ShardGateway, CompletableFuture<Result>> secondStep) {
    if (!gateway.hasSingleSnapshot()) {
      gateway.makeWritesUndoable();
    }
    return gateway.runAtomically(scope -> runSteps(scope, firstStep, secondStep));
  }

  private static CompletableFuture<Result> runSteps(
      ShardGateway gateway,
      Function<ShardGateway, CompletableFuture<Result>> firstStep,
      Function<ShardGateway, CompletableFuture<Result>> secondStep) {
    return firstStep
        .apply(gateway)
        .thenCompose(
            first -> {
              gateway.finishStep();
              return secondStep
                  .apply(gateway)
                  .thenApply(second -> Results.concatenate(List.of(first, second)));
            })
        .thenCompose(result -> Results.collectRows(result, Integer.MAX_VALUE));
  }

  private CompletableFuture<Result> scatterSelect(ShardGateway gateway, Rows rows) {
    return scatterCall(
        defect == Defect.NO_VALIDATION ? gateway.withoutValidation() : gateway,
        rows,
        Workload::createSelect);
  }

  private static CompletableFuture<Result> executeOnBucket(
      ShardGateway gateway, Rows row, ShardCall call) {
    int bucket = row.buckets().getFirst();
    return gateway.execute(bucket, call.withRouting(bucket, /* isOnlyCall= */ true));
  }

  private static CompletableFuture<Result> scatterCall(
      ShardGateway gateway, Rows rows, Function<Rows, ShardCall> callFactory) {
    return gateway
        .scatterCall(rows.getBucketSet(), share -> callFactory.apply(rows.restrictTo(share)))
        .thenApply(parts -> Results.concatenate(parts.stream().map(ShardResult::result).toList()))
        .thenCompose(
            result ->
                callFactory.apply(rows).rowLimit() == 0
                    ? Results.collectRows(result, Integer.MAX_VALUE)
                    : CompletableFuture.completedFuture(result));
  }

  private static ShardCall createSelect(Rows rows) {
    return ShardCall.ofText(Access.READ, SELECT_SQL, formatKeys(rows))
        .withEffects(
            new Effects(
                List.of(rows.table()),
                List.of(),
                Set.of(
                    Effects.Flag.PLANNED,
                    Effects.Flag.SCANS_ROWS,
                    Effects.Flag.SCANS_UNLOCKED_ROWS)));
  }

  private ShardCall createUpdate(Rows rows, int writeId, Rows joinedRows) {
    List<TableName> target = List.of(rows.table());
    boolean hasJoin = !joinedRows.buckets().isEmpty();
    var effects =
        new Effects(
            hasJoin ? TABLES : target,
            defect == Defect.WRITES_DECLARE_NO_TABLE ? List.of() : target,
            Set.of(Effects.Flag.PLANNED, Effects.Flag.SCANS_ROWS));
    return ShardCall.ofText(
            Access.BATCHED_WRITE,
            UPDATE_SQL,
            formatKeys(rows),
            Integer.toString(writeId),
            formatKeys(joinedRows))
        .withWriteScope(new WriteScope(target, List.of(), true, null))
        .withEffects(hasJoin ? effects.withFlags(Effects.Flag.SCANS_UNLOCKED_ROWS) : effects);
  }

  static List<Integer> parseIds(String value) {
    return value.isEmpty() ? List.of() : Stream.of(value.split(",")).map(Integer::valueOf).toList();
  }

  private static String formatKeys(Rows rows) {
    return "{" + String.join(",", rows.listKeys()) + "}";
  }
}

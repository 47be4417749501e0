package io.kiloshard.bench.verify;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * P5: queries with known answers, on an unchanging table with rows in nearly every bucket. A
 * missing or doubly counted bucket changes the answer. STATIC_QUERY has the arguments [query
 * index].
 */
final class StaticQueryWorkload implements Workload {
  private static final int ROW_COUNT = 5000;
  private static final int GROUP_COUNT = 10;

  private record Query(String sql, long[][] expectedRows) {}

  private static final List<Query> QUERIES =
      List.of(
          new Query(
              "SELECT count(*), sum(item), min(item), max(item) FROM verify_items",
              new long[][] {{ROW_COUNT, LongStream.range(0, ROW_COUNT).sum(), 0, ROW_COUNT - 1}}),
          new Query(
              "SELECT count(*) FROM verify_items GROUP BY item % " + GROUP_COUNT,
              createRows(LongStream.generate(() -> ROW_COUNT / GROUP_COUNT).limit(GROUP_COUNT))),
          new Query(
              "SELECT item FROM verify_items ORDER BY item LIMIT 20 OFFSET 4321",
              createRows(LongStream.range(4321, 4341))),
          new Query(
              "SELECT item FROM verify_items ORDER BY item LIMIT 70",
              createRows(LongStream.range(0, 70))),
          new Query(
              "SELECT item FROM verify_items WHERE item IN (0, 1, 2, 3, 4, 5, 6, 7) ORDER BY item",
              createRows(LongStream.range(0, 8))));

  @Override
  public List<String> listSetupStatements() {
    return List.of(
        "DROP TABLE IF EXISTS verify_items",
        "CREATE TABLE verify_items (item bigint PRIMARY KEY) WITH (shard_key = 'item')",
        IntStream.range(0, ROW_COUNT)
            .mapToObj(item -> "(" + item + ")")
            .collect(Collectors.joining(", ", "INSERT INTO verify_items (item) VALUES ", "")));
  }

  @Override
  public void runOperation(RecordingClient client, RandomGenerator random)
      throws InterruptedException {
    runQuery(client, random.nextInt(QUERIES.size()));
  }

  @Override
  public boolean readFinalState(RecordingClient client) throws InterruptedException {
    return runQuery(client, 0).isAcknowledged();
  }

  @Override
  public void checkHistory(History history, Consumer<Violation> violations) {
    for (Operation operation : history.listAcknowledged(OperationType.STATIC_QUERY)) {
      Query query = QUERIES.get((int) operation.arguments()[0]);
      Object[] rows = operation.rows().toArray();
      if (!Arrays.deepEquals(rows, query.expectedRows())) {
        violations.accept(
            new Violation(
                Violation.Promise.P5_ANSWERS,
                "wrong answer %s to \"%s\" in %s"
                    .formatted(Arrays.deepToString(rows), query.sql(), operation)));
      }
    }
  }

  private static Operation runQuery(RecordingClient client, int queryIndex)
      throws InterruptedException {
    return client.recordOperation(
        OperationType.STATIC_QUERY,
        new long[] {queryIndex},
        () -> client.executeStatement(QUERIES.get(queryIndex).sql()));
  }

  private static long[][] createRows(LongStream values) {
    return values.mapToObj(value -> new long[] {value}).toArray(long[][]::new);
  }
}

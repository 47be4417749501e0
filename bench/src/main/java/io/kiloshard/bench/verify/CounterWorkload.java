package io.kiloshard.bench.verify;

import io.kiloshard.bench.verify.Violation.Promise;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * P2: counters in a sharded, an unsharded and a reference table, which have disjoint key ranges.
 * INCREMENT[key, token] and READ_COUNTERS[first key, key count] return (key, value, token of the
 * last increment, token of the one before). Tokens are unique, so each value names its writer.
 */
final class CounterWorkload implements Workload {
  private static final int GROUP_SIZE = 8;
  private static final String COLUMNS = "counter_key, counter_value, token, previous_token";

  /** A table and its range of keys. */
  enum CounterTable {
    SHARDED(0, VerificationRound.KEY_COUNT, " WITH (shard_key = 'counter_key')"),
    UNSHARDED(1000, GROUP_SIZE, ""),
    REFERENCE(2000, GROUP_SIZE, " WITH (reference = true)");

    final int firstKey;
    final int keyCount;
    final String options;

    CounterTable(int firstKey, int keyCount, String options) {
      this.firstKey = firstKey;
      this.keyCount = keyCount;
      this.options = options;
    }
  }

  private final CounterTable table;
  private final String tableName;
  private final AtomicLong lastToken = new AtomicLong();

  CounterWorkload(CounterTable table) {
    this.table = table;
    tableName = "verify_" + table.name().toLowerCase(Locale.ROOT) + "_counters";
  }

  @Override
  public List<String> listSetupStatements() {
    return List.of(
        "DROP TABLE IF EXISTS " + tableName,
        """
        CREATE TABLE %s (counter_key bigint PRIMARY KEY, group_key bigint NOT NULL,
          counter_value bigint DEFAULT 0, token bigint DEFAULT 0, previous_token bigint DEFAULT 0)%s
        """
            .formatted(tableName, table.options),
        "CREATE INDEX ON " + tableName + " (group_key, counter_key)",
        IntStream.range(table.firstKey, table.firstKey + table.keyCount)
            .mapToObj(key -> "(" + key + ", " + (key - key % GROUP_SIZE) + ")")
            .collect(
                Collectors.joining(
                    ", ", "INSERT INTO " + tableName + " (counter_key, group_key) VALUES ", "")));
  }

  @Override
  public void runOperation(RecordingClient client, RandomGenerator random)
      throws InterruptedException {
    int key = table.firstKey + VerificationRound.drawSkewedKey(random, table.keyCount);
    if (random.nextBoolean()) {
      incrementCounter(client, key, random.nextInt(4) == 0);
    }
    // A read that directly follows an acknowledgement is the most likely one to be stale.
    if (random.nextBoolean()) {
      readGroup(client, key - key % GROUP_SIZE);
    } else {
      client.recordOperation(
          OperationType.READ_COUNTERS,
          new long[] {key, 1},
          () ->
              client.executeStatement(
                  "SELECT " + COLUMNS + " FROM " + tableName + " WHERE counter_key = ?", key));
    }
  }

  @Override
  public boolean readFinalState(RecordingClient client) throws InterruptedException {
    for (int key = table.firstKey; key < table.firstKey + table.keyCount; key++) {
      // The increment shows that no lock or hold remains on the row.
      if (!incrementCounter(client, key, false).isAcknowledged()
          || !readGroup(client, key - key % GROUP_SIZE).isAcknowledged()) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void checkHistory(History history, Consumer<Violation> violations) {
    var checkers = new HashMap<Long, CounterChecker>();
    Function<Long, CounterChecker> createChecker =
        key ->
            new CounterChecker(
                text ->
                    violations.accept(
                        new Violation(Promise.P2_WRITES, "counter " + key + ": " + text)));
    for (OperationType type : List.of(OperationType.INCREMENT, OperationType.READ_COUNTERS)) {
      for (Operation operation : history.listOperations(type)) {
        long firstKey = operation.arguments()[0];
        if (firstKey < table.firstKey || firstKey >= table.firstKey + table.keyCount) {
          continue;
        }
        if (type == OperationType.INCREMENT) {
          checkers.computeIfAbsent(firstKey, createChecker).addIncrement(operation);
        }
        long keyCount = type == OperationType.INCREMENT ? 1 : operation.arguments()[1];
        long[] keys = operation.rows().stream().mapToLong(row -> row[0]).toArray();
        if (operation.isAcknowledged()
            && !Arrays.equals(keys, LongStream.range(firstKey, firstKey + keyCount).toArray())) {
          violations.accept(
              new Violation(
                  Promise.P5_ANSWERS,
                  "wrong keys " + Arrays.toString(keys) + " from " + operation));
        }
        for (long[] row : operation.rows()) {
          checkers.computeIfAbsent(row[0], createChecker).addRow(operation, row);
        }
      }
    }
    checkers.values().forEach(CounterChecker::checkCounter);
  }

  private Operation incrementCounter(RecordingClient client, long key, boolean inTransaction)
      throws InterruptedException {
    long token = lastToken.incrementAndGet();
    String sql =
        "UPDATE "
            + tableName
            + " SET counter_value = counter_value + 1, previous_token = token, token = ?"
            + " WHERE counter_key = ? RETURNING "
            + COLUMNS;
    RecordingClient.Request update = () -> client.executeStatement(sql, token, key);
    return client.recordOperation(
        OperationType.INCREMENT,
        new long[] {key, token},
        inTransaction ? () -> client.runTransaction(update) : update);
  }

  private Operation readGroup(RecordingClient client, long firstKey) throws InterruptedException {
    String sql =
        "SELECT "
            + COLUMNS
            + " FROM "
            + tableName
            + " WHERE group_key = ? ORDER BY counter_key LIMIT 20";
    return client.recordOperation(
        OperationType.READ_COUNTERS,
        new long[] {firstKey, GROUP_SIZE},
        () -> client.executeStatement(sql, firstKey));
  }
}

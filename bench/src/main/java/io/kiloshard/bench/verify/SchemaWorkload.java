package io.kiloshard.bench.verify;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * P3 for schema changes. SET_DEFAULT[token] changes a column's default. INSERT_DEFAULTS inserts
 * rows on many shards, and returns the (default) that each row got.
 */
final class SchemaWorkload implements Workload {
  /** Each schema change blocks the cutovers of bucket moves, so changes have to be rare. */
  private static final long CHANGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final String INSERT_DEFAULTS =
      IntStream.range(0, 16)
          .mapToObj(key -> "(" + key + ")")
          .collect(
              Collectors.joining(
                  ", ", "INSERT INTO verify_defaults (item) VALUES ", " RETURNING token"));

  private final AtomicLong lastToken = new AtomicLong();
  private final AtomicLong lastChangeNanos = new AtomicLong(System.nanoTime());

  @Override
  public List<String> listSetupStatements() {
    return List.of(
        "DROP TABLE IF EXISTS verify_defaults",
        "CREATE TABLE verify_defaults (item bigint NOT NULL, token bigint DEFAULT 0)"
            + " WITH (shard_key = 'item')");
  }

  @Override
  public void runOperation(RecordingClient client, RandomGenerator random)
      throws InterruptedException {
    long changeNanos = lastChangeNanos.get();
    if (System.nanoTime() - changeNanos > CHANGE_INTERVAL_NANOS
        && lastChangeNanos.compareAndSet(changeNanos, System.nanoTime())) {
      long token = lastToken.incrementAndGet();
      client.recordOperation(
          OperationType.SET_DEFAULT,
          new long[] {token},
          () ->
              client.executeStatement(
                  "ALTER TABLE verify_defaults ALTER COLUMN token SET DEFAULT " + token));
    }
    insertDefaults(client);
  }

  @Override
  public boolean readFinalState(RecordingClient client) throws InterruptedException {
    return insertDefaults(client).isAcknowledged();
  }

  @Override
  public void checkHistory(History history, Consumer<Violation> violations) {
    var changes = new ArrayList<>(history.listOperations(OperationType.SET_DEFAULT));
    // CREATE TABLE has set the default to 0.
    changes.add(
        new Operation(
            OperationType.SET_DEFAULT,
            new long[] {0},
            -1,
            -1,
            Operation.Outcome.ACKNOWLEDGED,
            List.of(),
            null));
    for (Operation insert : history.listAcknowledged(OperationType.INSERT_DEFAULTS)) {
      List<Long> tokens = insert.rows().stream().map(row -> row[0]).distinct().toList();
      if (tokens.size() != 1
          || changes.stream()
              .noneMatch(
                  change ->
                      change.arguments()[0] == tokens.getFirst()
                          && mayBeLatest(change, changes, insert))) {
        violations.accept(
            new Violation(
                Violation.Promise.P3_TRANSACTIONS, "wrong defaults " + tokens + " in " + insert));
      }
    }
  }

  private static boolean mayBeLatest(Operation change, List<Operation> changes, Operation insert) {
    return change.mayBeVisibleTo(insert)
        && changes.stream()
            .noneMatch(
                later -> change.isAcknowledgedBefore(later) && later.isAcknowledgedBefore(insert));
  }

  private static Operation insertDefaults(RecordingClient client) throws InterruptedException {
    return client.recordOperation(
        OperationType.INSERT_DEFAULTS, new long[0], () -> client.executeStatement(INSERT_DEFAULTS));
  }
}

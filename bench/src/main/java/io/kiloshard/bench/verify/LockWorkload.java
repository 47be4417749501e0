package io.kiloshard.bench.verify;

import io.kiloshard.bench.verify.Violation.Promise;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * P7: the client reads a counter and writes the next value, while a lock on another key excludes
 * the other clients. LOCKED_INCREMENT[counter key, token] returns (counter key, value, token, token
 * that was read).
 */
final class LockWorkload implements Workload {
  private static final int COUNTERS_PER_LOCK_KIND = 4;

  /** Key {@code k} uses the kind with ordinal {@code k % kind count}. */
  private enum LockKind {
    ADVISORY("SELECT pg_advisory_xact_lock(%1$d)"),
    SESSION_ADVISORY("SELECT pg_advisory_lock(%1$d)"),
    FOR_UPDATE("SELECT 1 FROM verify_locks WHERE lock_key = %1$d FOR UPDATE"),
    UPDATE("UPDATE verify_locks SET use_count = use_count + 1 WHERE lock_key = %1$d"),
    REFERENCE_FOR_UPDATE("SELECT 1 FROM verify_reference_locks WHERE lock_key = %1$d FOR UPDATE"),
    REFERENCE_JOIN(
        """
        SELECT 1 FROM verify_reference_locks r JOIN verify_locks l ON l.use_count >= 0
        WHERE r.lock_key = %1$d AND l.lock_key = %2$d FOR UPDATE OF r
        """),
    REFERENCE_UPDATE(
        "UPDATE verify_reference_locks SET use_count = use_count + 1 WHERE lock_key = %1$d"),
    /** Takes no lock. The second of two concurrent writers must get 40001. */
    REPEATABLE_READ("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");

    static final List<LockKind> ALL = List.of(values());

    final String template;

    LockKind(String template) {
      this.template = template;
    }

    static LockKind getForCounter(long counterKey) {
      return ALL.get((int) (counterKey % ALL.size()));
    }
  }

  private static final int COUNTER_COUNT = COUNTERS_PER_LOCK_KIND * LockKind.ALL.size();

  private final AtomicLong lastToken = new AtomicLong();

  @Override
  public List<String> listSetupStatements() {
    String selectKeys = " SELECT generate_series(0, %d)".formatted(VerificationRound.KEY_COUNT - 1);
    String lockColumns = " (lock_key bigint PRIMARY KEY, use_count bigint DEFAULT 0)";
    return List.of(
        "DROP TABLE IF EXISTS verify_locks, verify_reference_locks, verify_locked_counters, verify_lock_log",
        "CREATE TABLE verify_locks" + lockColumns + " WITH (shard_key = 'lock_key')",
        "CREATE TABLE verify_reference_locks" + lockColumns + " WITH (reference = true)",
        """
        CREATE TABLE verify_locked_counters (counter_key bigint PRIMARY KEY,
          counter_value bigint DEFAULT 0, token bigint DEFAULT 0) WITH (shard_key = 'counter_key')
        """,
        "CREATE TABLE verify_lock_log (log_key bigint NOT NULL) WITH (shard_key = 'log_key')",
        "INSERT INTO verify_locks (lock_key)" + selectKeys,
        "INSERT INTO verify_reference_locks (lock_key)" + selectKeys,
        "INSERT INTO verify_locked_counters (counter_key)" + selectKeys);
  }

  @Override
  public void runOperation(RecordingClient client, RandomGenerator random)
      throws InterruptedException {
    // Consecutive tokens share a counter, so that clients wait for each other's lock.
    int counterKey = (int) (lastToken.get() / 16 % COUNTER_COUNT);
    incrementCounter(client, counterKey, random.nextInt(3), random.nextInt(COUNTER_COUNT));
  }

  @Override
  public boolean readFinalState(RecordingClient client) throws InterruptedException {
    for (int counterKey = 0; counterKey < COUNTER_COUNT; counterKey++) {
      if (!incrementCounter(client, counterKey, 0, 0).isAcknowledged()) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void checkHistory(History history, Consumer<Violation> violations) {
    var checkers = new HashMap<Long, CounterChecker>();
    for (Operation increment : history.listOperations(OperationType.LOCKED_INCREMENT)) {
      long key = increment.arguments()[0];
      String prefix = "%s lock of counter %d: ".formatted(LockKind.getForCounter(key), key);
      CounterChecker checker =
          checkers.computeIfAbsent(
              key,
              _ ->
                  new CounterChecker(
                      text ->
                          violations.accept(new Violation(Promise.P7_ISOLATION, prefix + text))));
      checker.addIncrement(increment);
      increment.rows().forEach(row -> checker.addRow(increment, row));
    }
    checkers.values().forEach(CounterChecker::checkCounter);
  }

  /**
   * Runs one transaction.
   *
   * @param logPosition 1 or 2 to insert a log row before or after the counter's update, which
   *     varies the written shards and their order; 0 for no log row
   * @param otherKey the key of the log row, and of the sharded row in a join
   */
  private Operation incrementCounter(
      RecordingClient client, int counterKey, int logPosition, int otherKey)
      throws InterruptedException {
    long token = lastToken.incrementAndGet();
    LockKind kind = LockKind.getForCounter(counterKey);
    int lockKey = COUNTER_COUNT + counterKey;
    Operation increment =
        client.recordOperation(
            OperationType.LOCKED_INCREMENT,
            new long[] {counterKey, token},
            () ->
                client.runTransaction(
                    () -> {
                      client.executeCommand(kind.template.formatted(lockKey, otherKey));
                      return writeNextValue(client, counterKey, token, logPosition, otherKey);
                    }));
    if (kind == LockKind.SESSION_ADVISORY) {
      client.releaseSessionLocks();
    }
    return increment;
  }

  private static List<long[]> writeNextValue(
      RecordingClient client, long counterKey, long token, int logPosition, int logKey)
      throws SQLException {
    String insertLog = "INSERT INTO verify_lock_log VALUES (?)";
    List<long[]> rows =
        client.executeStatement(
            "SELECT counter_key, counter_value + 1, ?, token FROM verify_locked_counters WHERE counter_key = ?",
            token,
            counterKey);
    if (rows.size() != 1) {
      throw new SQLException("the counter has " + rows.size() + " rows", "21000");
    }
    if (logPosition == 1) {
      client.executeStatement(insertLog, logKey);
    }
    client.executeStatement(
        "UPDATE verify_locked_counters SET counter_value = ?, token = ? WHERE counter_key = ?",
        rows.getFirst()[1],
        token,
        counterKey);
    if (logPosition == 2) {
      client.executeStatement(insertLog, logKey);
    }
    return rows;
  }
}

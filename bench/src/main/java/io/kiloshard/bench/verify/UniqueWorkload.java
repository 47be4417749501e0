package io.kiloshard.bench.verify;

import static java.util.stream.Collectors.toSet;

import io.kiloshard.core.error.SqlState;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * P5 for a unique column other than the shard key: several clients insert the same value under
 * different keys. INSERT_UNIQUE[value, token] returns (value, token), or no row after a conflict.
 * READ_UNIQUE[value] and READ_FINAL_UNIQUE return the stored (value, token).
 */
final class UniqueWorkload implements Workload {
  private static final int INSERTS_PER_VALUE = 3;
  private static final String SELECT_ROWS = "SELECT unique_value, token FROM verify_unique";

  private final AtomicLong lastToken = new AtomicLong();

  @Override
  public List<String> listSetupStatements() {
    return List.of(
        "DROP TABLE IF EXISTS verify_unique",
        """
        CREATE TABLE verify_unique (owner bigint, token bigint, unique_value bigint UNIQUE,
          PRIMARY KEY (owner, token)) WITH (shard_key = 'owner')
        """);
  }

  @Override
  public void runOperation(RecordingClient client, RandomGenerator random)
      throws InterruptedException {
    long token = lastToken.incrementAndGet();
    long value = token / INSERTS_PER_VALUE;
    int owner = VerificationRound.drawSkewedKey(random, VerificationRound.KEY_COUNT);
    RecordingClient.Request insert =
        () ->
            client.executeStatement(
                "INSERT INTO verify_unique VALUES (?, ?, ?) RETURNING unique_value, token",
                owner,
                token,
                value);
    boolean usesTransaction = random.nextBoolean();
    client.recordOperation(
        OperationType.INSERT_UNIQUE,
        new long[] {value, token},
        () -> {
          try {
            return usesTransaction ? client.runTransaction(insert) : insert.send();
          } catch (SQLException e) {
            if (!SqlState.UNIQUE_VIOLATION.equals(e.getSQLState())) {
              throw e;
            }
            return List.of();
          }
        });
    client.recordOperation(
        OperationType.READ_UNIQUE,
        new long[] {value},
        () -> client.executeStatement(SELECT_ROWS + " WHERE unique_value = ?", value));
  }

  @Override
  public boolean readFinalState(RecordingClient client) throws InterruptedException {
    return client
        .recordOperation(
            OperationType.READ_FINAL_UNIQUE,
            new long[0],
            () -> client.executeStatement(SELECT_ROWS))
        .isAcknowledged();
  }

  @Override
  public void checkHistory(History history, Consumer<Violation> violations) {
    Consumer<String> report =
        text -> violations.accept(new Violation(Violation.Promise.P5_ANSWERS, text));
    var tokensByValue = new HashMap<Long, Observation>();
    // An observation is 1 if it proves that the value exists, and 0 if it missed the value.
    var presenceByValue = new HashMap<Long, List<Observation>>();
    for (OperationType type : List.of(OperationType.INSERT_UNIQUE, OperationType.READ_UNIQUE)) {
      for (Operation operation : history.listAcknowledged(type)) {
        checkTokens(operation, tokensByValue, report);
        boolean exists = type == OperationType.INSERT_UNIQUE || !operation.rows().isEmpty();
        presenceByValue
            .computeIfAbsent(operation.arguments()[0], _ -> new ArrayList<>())
            .add(new Observation(operation, exists ? 1 : 0));
      }
    }
    for (Operation read : history.listAcknowledged(OperationType.READ_FINAL_UNIQUE)) {
      checkTokens(read, tokensByValue, report);
      var storedValues = read.rows().stream().map(row -> row[0]).collect(toSet());
      presenceByValue.forEach(
          (value, observations) ->
              observations.add(new Observation(read, storedValues.contains(value) ? 1 : 0)));
    }
    for (List<Observation> observations : presenceByValue.values()) {
      Observation.pairWithPredecessors(
          observations,
          observations,
          (earlier, later) -> {
            if (later.value() < earlier.value()) {
              report.accept(
                  "missing unique value: %s follows %s"
                      .formatted(later.operation(), earlier.operation()));
            }
          });
    }
  }

  private static void checkTokens(
      Operation operation, Map<Long, Observation> tokensByValue, Consumer<String> report) {
    for (long[] row : operation.rows()) {
      var token = new Observation(operation, row[1]);
      Observation firstToken = tokensByValue.computeIfAbsent(row[0], _ -> token);
      if (firstToken.value() != token.value()) {
        report.accept("duplicate unique value: tokens " + firstToken + " and " + token);
      }
    }
  }
}

package io.kiloshard.bench.verify;

import io.kiloshard.bench.verify.Violation.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * P1: no ID is issued twice, and the IDs of one server increase. NEXT_IDS[count] returns (id).
 * INSERT_SERIAL fails with a permanent error if the sequence of an unsharded table repeats a value.
 */
final class IdWorkload implements Workload {
  /** The 3 server bits lie above 9 sequence bits and 10 bucket bits. */
  private static final long SERVER_MASK = 7L << 19;

  @Override
  public List<String> listSetupStatements() {
    return List.of(
        "DROP TABLE IF EXISTS verify_serials",
        "CREATE TABLE verify_serials (item bigserial PRIMARY KEY)");
  }

  @Override
  public void runOperation(RecordingClient client, RandomGenerator random)
      throws InterruptedException {
    if (random.nextInt(20) == 0) {
      client.recordOperation(
          OperationType.INSERT_SERIAL,
          new long[0],
          () -> client.executeStatement("INSERT INTO verify_serials DEFAULT VALUES"));
    }
    fetchIds(client, random.nextBoolean() ? 1 : random.nextInt(2, 20));
  }

  @Override
  public boolean readFinalState(RecordingClient client) throws InterruptedException {
    return fetchIds(client, 1).isAcknowledged();
  }

  @Override
  public void checkHistory(History history, Consumer<Violation> violations) {
    Consumer<String> report = text -> violations.accept(new Violation(Promise.P1_IDS, text));
    var observationsByServer = new HashMap<Long, List<Observation>>();
    for (Operation operation : history.listAcknowledged(OperationType.NEXT_IDS)) {
      if (operation.rows().size() != operation.arguments()[0]) {
        report.accept("wrong ID count " + operation.rows().size() + " from " + operation);
      }
      for (long[] row : operation.rows()) {
        observationsByServer
            .computeIfAbsent(row[0] & SERVER_MASK, _ -> new ArrayList<>())
            .add(new Observation(operation, row[0]));
      }
    }
    for (List<Observation> observations : observationsByServer.values()) {
      Observation.pairWithPredecessors(
          observations,
          observations,
          (earlier, later) -> {
            if (later.value() < earlier.value()) {
              report.accept("decreasing ID: " + later + " follows " + earlier);
            }
          });
    }
    // Row IDs come from prefetched ranges, so they are unique but not ordered.
    var operationsById = new HashMap<Long, Operation>();
    for (OperationType type : List.of(OperationType.NEXT_IDS, OperationType.INSERT_ROW)) {
      for (Operation operation : history.listAcknowledged(type)) {
        for (long[] row : operation.rows()) {
          Operation other = operationsById.put(row[0], operation);
          if (other != null) {
            report.accept("duplicate ID " + row[0] + " from " + other + " and " + operation);
          }
        }
      }
    }
  }

  private static Operation fetchIds(RecordingClient client, int count) throws InterruptedException {
    String sql =
        count == 1 ? "SELECT kiloshard.next_id()" : "SELECT kiloshard.next_ids(" + count + ")";
    return client.recordOperation(
        OperationType.NEXT_IDS, new long[] {count}, () -> client.executeStatement(sql));
  }
}

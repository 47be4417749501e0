package io.kiloshard.bench.verify;

import io.kiloshard.bench.data.Endpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Creates the tables, runs all workloads under faults, reads the final state and checks it all. */
public final class VerificationRound {
  /** All writes go to the shard keys from 0 up to this count, so few buckets are busy. */
  public static final int KEY_COUNT = 64;

  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

  private final List<Endpoint> endpoints;
  private final SplittableRandom random;
  private final History history = new History();
  private final List<Workload> workloads;
  private volatile boolean stopped;

  public VerificationRound(
      List<Endpoint> endpoints,
      SplittableRandom random,
      boolean changesSchema,
      boolean readsStream) {
    this.endpoints = endpoints;
    this.random = random;
    workloads =
        createWorkloads(
                PagingWorkload.INDEX_OPTIONS.get(
                    random.nextInt(PagingWorkload.INDEX_OPTIONS.size())))
            .stream()
            .filter(workload -> changesSchema || !(workload instanceof SchemaWorkload))
            .filter(workload -> readsStream || !(workload instanceof StreamWorkload))
            .toList();
  }

  /** Returns a key below {@code keyCount}. Of 64 keys, key 0 is drawn a quarter of the time. */
  public static int drawSkewedKey(RandomGenerator random, int keyCount) {
    return (int) (keyCount * Math.pow(random.nextDouble(), 3));
  }

  static List<Workload> createWorkloads(String pagingIndexOptions) {
    var workloads =
        new ArrayList<>(
            List.of(
                new IdWorkload(),
                new TransferWorkload(),
                new SchemaWorkload(),
                new PagingWorkload(pagingIndexOptions),
                new StaticQueryWorkload(),
                new LockWorkload(),
                new EscrowWorkload(),
                new UniqueWorkload(),
                new VersionWorkload(false),
                new VersionWorkload(true)));
    for (var table : CounterWorkload.CounterTable.values()) {
      workloads.add(new CounterWorkload(table));
    }
    workloads.add(new StreamWorkload());
    return workloads;
  }

  /**
   * Runs the round, once and after {@link #createTables}, and adds its results to {@code report}.
   */
  public void runRound(
      int clientsPerWorkload, Duration duration, FaultSource faults, VerificationReport report)
      throws IOException, InterruptedException, SQLException, ExecutionException {
    var clientResults = new ArrayList<Future<?>>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < clientsPerWorkload * workloads.size(); index++) {
        Workload workload = workloads.get(index % workloads.size());
        SplittableRandom clientRandom = random.split();
        // Clients that use every proxy all block on a paused one, so the others use only one.
        List<Endpoint> clientEndpoints =
            index / workloads.size() % 2 == 0
                ? endpoints
                : List.of(endpoints.get(random.nextInt(endpoints.size())));
        clientResults.add(
            executor.submit(() -> runClient(workload, clientEndpoints, clientRandom)));
      }
      try {
        faults.injectFaults(duration, report);
      } catch (IOException e) {
        report.addViolation(
            new Violation(Violation.Promise.P6_FAULTS, "a fault did not end: " + e.getMessage()));
      } finally {
        stopped = true;
      }
    }
    for (Future<?> result : clientResults) {
      result.get();
    }
    readFinalState(report);
    workloads.forEach(workload -> workload.checkHistory(history, report::addViolation));
    history.listOperations().forEach(report::addOperation);
  }

  public void writeHistory(Path file) throws IOException {
    history.writeFile(file);
  }

  private @Nullable Void runClient(
      Workload workload, List<Endpoint> clientEndpoints, RandomGenerator clientRandom)
      throws InterruptedException, SQLException {
    try (var client = new RecordingClient(clientEndpoints, history, clientRandom)) {
      while (!stopped && !history.isFull()) {
        workload.runOperation(client, clientRandom);
      }
    }
    return null;
  }

  public void createTables() throws SQLException, InterruptedException {
    long deadlineNanos = history.getElapsedNanos() + RECOVERY_TIMEOUT.toNanos();
    try (var client = new RecordingClient(endpoints, history, random)) {
      for (int index = 0; index < workloads.size(); ) {
        try {
          for (String sql : workloads.get(index).listSetupStatements()) {
            client.executeStatement(sql);
          }
          workloads.get(index).prepareRound(client);
          index++;
          deadlineNanos = history.getElapsedNanos() + RECOVERY_TIMEOUT.toNanos();
        } catch (SQLException e) {
          if (!VerificationReport.isExpectedError(String.valueOf(e.getSQLState()), e.toString())
              || history.getElapsedNanos() > deadlineNanos) {
            throw e;
          }
          Thread.sleep(RETRY_INTERVAL);
        }
        client.switchEndpoint();
      }
    }
  }

  private void readFinalState(VerificationReport report) throws SQLException, InterruptedException {
    long deadlineNanos = history.getElapsedNanos() + RECOVERY_TIMEOUT.toNanos();
    try (var client = new RecordingClient(endpoints, history, random)) {
      for (Workload workload : workloads) {
        while (!workload.readFinalState(client)) {
          if (history.getElapsedNanos() > deadlineNanos) {
            report.addViolation(
                new Violation(
                    Violation.Promise.P6_FAULTS,
                    "no recovery within %d s: %s"
                        .formatted(
                            RECOVERY_TIMEOUT.toSeconds(), history.listOperations().getLast())));
            break;
          }
          Thread.sleep(RETRY_INTERVAL);
        }
      }
    }
  }
}

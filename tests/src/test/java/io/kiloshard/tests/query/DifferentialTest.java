package io.kiloshard.tests.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.Buckets;
import io.kiloshard.sql.lexer.StatementSplitter;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.query.DifferentialFixture.ConnectionPair;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the cluster's answers with those of one PostgreSQL that holds all rows. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DifferentialTest {

  private static final int MAX_REPORTED_DIFFERENCES = 20;
  private static final long SEED = Long.getLong("differential.seed", 1);

  private final TestCluster cluster = TestCluster.getShared();
  private final DifferentialFixture fixture;

  DifferentialTest() throws SQLException, IOException {
    fixture = new DifferentialFixture(cluster, "differential");
  }

  @AfterAll
  void closeFixture() {
    fixture.close();
  }

  static List<String> readStatements() throws IOException {
    return StatementSplitter.splitStatements(DifferentialFixture.readResource("queries.sql"));
  }

  @ParameterizedTest
  @MethodSource("readStatements")
  void listedStatementMatchesPostgres(String sql) throws SQLException {
    try (ConnectionPair pair = fixture.openConnections()) {
      assertThat(pair.assertSameOutcome(sql, false).exceedsSizeLimit()).isFalse();
    }
  }

  @Test
  void generatedStatementsMatchPostgresWhileBucketsMove() throws Exception {
    compareWhileMoving(1_200, 4);
  }

  @Test
  @Tag("long")
  @Timeout(3_600)
  void hundredThousandStatementsMatchPostgresWhileBucketsMove() throws Exception {
    compareWhileMoving(100_000, 10);
  }

  /** What the clients of one run have seen. */
  private record Findings(
      List<String> differences, AtomicInteger nonEmptyCount, AtomicInteger oversizedCount) {}

  private void compareWhileMoving(int statementCount, int clientCount) throws Exception {
    var findings =
        new Findings(
            Collections.synchronizedList(new ArrayList<>()),
            new AtomicInteger(),
            new AtomicInteger());
    var clients = new ArrayList<Future<?>>();
    int moveCount = 0;
    try (var executor = Executors.newFixedThreadPool(clientCount)) {
      for (int index = 0; index < clientCount; index++) {
        QueryGenerator generator = fixture.createGenerator(SEED * clientCount + index);
        clients.add(
            executor.submit(
                () -> {
                  compareStatements(generator, statementCount / clientCount, findings);
                  return null;
                }));
      }
      var random = new Random(SEED);
      for (; !clients.stream().allMatch(Future::isDone); moveCount++) {
        moveOccupiedBucket(random);
      }
    }
    for (Future<?> client : clients) {
      client.get();
    }
    assertThat(findings.differences).isEmpty();
    assertThat(findings.nonEmptyCount).hasValueGreaterThan(statementCount / 2);
    // A rare self-join of a query with a constant column has a million rows.
    assertThat(findings.oversizedCount).hasValueLessThanOrEqualTo(statementCount / 10_000);
    System.out.printf("%d statements, %d move commands: %s%n", statementCount, moveCount, findings);
  }

  private void compareStatements(QueryGenerator generator, int count, Findings findings)
      throws SQLException {
    try (ConnectionPair pair = fixture.openConnections()) {
      for (int index = 0;
          index < count && findings.differences.size() < MAX_REPORTED_DIFFERENCES;
          index++) {
        String sql = generator.generateStatement();
        // Concurrent writes could deadlock in either database.
        synchronized (Outcome.isWrite(sql) ? fixture : pair) {
          try {
            Outcome outcome = pair.assertSameOutcome(sql, index % 2 == 0);
            findings.nonEmptyCount.addAndGet(outcome.rows().isEmpty() ? 0 : 1);
            findings.oversizedCount.addAndGet(outcome.exceedsSizeLimit() ? 1 : 0);
          } catch (AssertionError difference) {
            findings.differences.add("\n" + difference.getMessage());
          }
        }
      }
    }
  }

  private void moveOccupiedBucket(Random random) {
    int bucket =
        random.nextInt(8) == 0 ? Buckets.HOME_BUCKET : Buckets.hashInteger(random.nextInt(12));
    int shardIndex = random.nextInt(cluster.getStatus().get("shards").size());
    cluster.runCommand("bucket", "move", Integer.toString(bucket), "--to", "shard-" + shardIndex);
  }
}

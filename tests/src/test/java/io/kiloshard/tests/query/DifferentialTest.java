package io.kiloshard.tests.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.Buckets;
import io.kiloshard.sql.lexer.Lexer;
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
    return Lexer.splitStatements(DifferentialFixture.readResource("queries.sql"));
  }

  @ParameterizedTest
  @MethodSource("readStatements")
  void listedStatementMatchesPostgres(String sql) throws SQLException {
    try (ConnectionPair pair = fixture.openConnections()) {
      pair.assertSameOutcome(sql, false);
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

  private void compareWhileMoving(int statementCount, int clientCount) throws Exception {
    var differences = Collections.synchronizedList(new ArrayList<String>());
    var clients = new ArrayList<Future<Integer>>();
    int moveCount = 0;
    try (var executor = Executors.newFixedThreadPool(clientCount)) {
      for (int index = 0; index < clientCount; index++) {
        QueryGenerator generator = fixture.createGenerator(SEED * clientCount + index);
        clients.add(
            executor.submit(
                () -> compareStatements(generator, statementCount / clientCount, differences)));
      }
      var random = new Random(SEED);
      for (; !clients.stream().allMatch(Future::isDone); moveCount++) {
        moveOccupiedBucket(random);
      }
    }
    int nonEmptyCount = 0;
    for (Future<Integer> client : clients) {
      nonEmptyCount += client.get();
    }
    System.out.printf(
        "%d statements, %d with rows, %d move commands%n",
        statementCount, nonEmptyCount, moveCount);
    assertThat(differences).isEmpty();
    assertThat(nonEmptyCount).as("statements that return rows").isGreaterThan(statementCount / 2);
  }

  /** Returns the number of statements that gave rows. */
  private int compareStatements(QueryGenerator generator, int count, List<String> differences)
      throws SQLException {
    int nonEmptyCount = 0;
    try (ConnectionPair pair = fixture.openConnections()) {
      for (int index = 0; index < count && differences.size() < MAX_REPORTED_DIFFERENCES; index++) {
        try {
          String sql = generator.generateStatement();
          // Concurrent writes could deadlock in either database.
          synchronized (Outcome.isWrite(sql) ? fixture : pair) {
            nonEmptyCount += pair.assertSameOutcome(sql, index % 2 == 0).rows().isEmpty() ? 0 : 1;
          }
        } catch (AssertionError difference) {
          differences.add("\n" + difference.getMessage());
        }
      }
    }
    return nonEmptyCount;
  }

  private void moveOccupiedBucket(Random random) {
    int bucket =
        random.nextInt(8) == 0 ? Buckets.HOME_BUCKET : Buckets.hashInteger(random.nextInt(12));
    int shardIndex = random.nextInt(cluster.getStatus().get("shards").size());
    cluster.runCommand("bucket", "move", Integer.toString(bucket), "--to", "shard-" + shardIndex);
  }
}

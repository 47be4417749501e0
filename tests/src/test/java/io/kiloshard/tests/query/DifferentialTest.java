package io.kiloshard.tests.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.sql.syntax.StatementSplitter;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.query.DifferentialFixture.ConnectionPair;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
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
  /** It is private, because the final owners of the buckets depend on the duration of the run. */
  private final TestCluster cluster = TestCluster.builder().start();

  private final DifferentialFixture fixture;

  DifferentialTest() throws SQLException, IOException {
    fixture = new DifferentialFixture(cluster, "differential");
  }

  @AfterAll
  void stopCluster() {
    try (cluster) {
      fixture.close();
    }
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

  private void compareWhileMoving(int statementCount, int clientCount) throws Exception {
    // A rare self-join of a query with a constant column has a million rows.
    new DifferentialRun(cluster, fixture, true)
        .compareWhileMoving(statementCount, clientCount, statementCount / 10_000);
  }
}

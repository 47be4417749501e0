package io.kiloshard.tests.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.TestPostgres;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;

/** The same tables and rows in a cluster and in one plain PostgreSQL, which is the oracle. */
final class DifferentialFixture implements AutoCloseable {
  /** A connection to each of the two databases. */
  record ConnectionPair(Connection cluster, Connection oracle) implements AutoCloseable {
    /** Like {@link #compareOutcomes}, but a write is rolled back. */
    Outcome assertSameOutcome(String template, boolean bindsLiterals) throws SQLException {
      setAutoCommit(!Outcome.isWrite(template));
      try {
        return compareOutcomes(template, bindsLiterals);
      } finally {
        if (!cluster.getAutoCommit()) {
          cluster.rollback();
          oracle.rollback();
          setAutoCommit(true);
        }
      }
    }

    /**
     * Commits a write to {@code table}, compares all of its rows, and inserts the deleted ones
     * again so that later statements still find rows.
     */
    Outcome assertSameWrite(String template, boolean bindsLiterals, Relation table)
        throws SQLException {
      String selectRows = "SELECT t::text FROM " + table.sql() + " t";
      var deletedRows = new ArrayList<>(Sql.queryRows(oracle, selectRows));
      Outcome outcome = compareOutcomes(template, bindsLiterals);
      List<List<String>> rows = Sql.queryRows(oracle, selectRows);
      assertThat(Sql.queryRows(cluster, selectRows))
          .as("the rows after %s", template)
          .containsExactlyInAnyOrderElementsOf(rows);
      if (rows.size() < deletedRows.size()) {
        rows.forEach(deletedRows::remove);
        for (Connection connection : List.of(cluster, oracle)) {
          Sql.executeUpdate(
              connection,
              "INSERT INTO %1$s SELECT * FROM unnest(?::text[]::%1$s[])".formatted(table.sql()),
              (Object) deletedRows.stream().map(List::getFirst).toArray(String[]::new));
        }
      }
      return outcome;
    }

    /**
     * Returns the cluster's outcome, which must be the oracle's unless it exceeds the size limit.
     */
    private Outcome compareOutcomes(String template, boolean bindsLiterals) {
      var messages = new ArrayList<String>();
      var outcomes = new ArrayList<Outcome>();
      for (Connection connection : List.of(cluster, oracle)) {
        try {
          outcomes.add(Outcome.executeStatement(connection, template, bindsLiterals));
        } catch (SQLException error) {
          outcomes.add(Outcome.ofError(error));
          messages.add(error.getMessage());
        }
        if (outcomes.getFirst().exceedsSizeLimit()) {
          return outcomes.getFirst();
        }
      }
      assertThat(outcomes.getFirst())
          .as("%s (bindsLiterals=%s) %s", template, bindsLiterals, messages)
          .isEqualTo(outcomes.getLast());
      return outcomes.getFirst();
    }

    private void setAutoCommit(boolean autoCommit) throws SQLException {
      cluster.setAutoCommit(autoCommit);
      oracle.setAutoCommit(autoCommit);
    }

    @Override
    public void close() throws SQLException {
      try (oracle) {
        cluster.close();
      }
    }
  }

  private final TestCluster cluster;
  private final String schema;
  private final int oracleVersion;
  private final TestPostgres oracle = TestPostgres.start("jit = off");
  private final Random random = new Random(1);
  private final List<String> orderIds = new ArrayList<>();

  DifferentialFixture(TestCluster cluster, String schema) throws SQLException, IOException {
    this.cluster = cluster;
    this.schema = schema;
    try (ConnectionPair pair = openConnections()) {
      oracleVersion = pair.oracle.getMetaData().getDatabaseMajorVersion();
      String ddl = "CREATE SCHEMA " + schema + ";" + readResource("schema.sql");
      Sql.executeSql(pair.cluster, ddl);
      Sql.executeSql(pair.oracle, ddl.replaceAll("WITH \\(.*\\)", ""));
      for (Relation table : Relation.TABLES) {
        loadTable(pair, table);
      }
      Sql.executeSql(pair.oracle, "ANALYZE");
    }
  }

  static String readResource(String name) throws IOException {
    try (var input = requireNonNull(DifferentialFixture.class.getResourceAsStream(name))) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }

  QueryGenerator createGenerator(long seed) {
    return new QueryGenerator(seed, orderIds, oracleVersion >= 18);
  }

  ConnectionPair openConnections() throws SQLException {
    var pair = new ConnectionPair(cluster.openConnection(), oracle.openConnection());
    pair.cluster.setSchema(schema);
    pair.oracle.setSchema(schema);
    return pair;
  }

  /** The cluster generates the order IDs, so the oracle gets the rows that the cluster returns. */
  private void loadTable(ConnectionPair pair, Relation table) throws SQLException {
    boolean isOrders = table.equals(Relation.ORDERS);
    List<Relation.Value> columns =
        table.columns().stream()
            .filter(column -> !isOrders || column.domain() != Domain.ORDER)
            .toList();
    int rowCount =
        isOrders || table.equals(Relation.ITEMS) ? 100 : table.equals(Relation.REGIONS) ? 6 : 24;
    var rows = new ArrayList<List<String>>();
    // The returned rows must fit the smallest limit on intermediate results.
    for (int index = 0; index < rowCount; index += 2) {
      String insert =
          "INSERT INTO %s AS t (%s) VALUES %s, %s ON CONFLICT DO NOTHING RETURNING t::text"
              .formatted(
                  table.sql(),
                  columns.stream().map(Relation.Value::sql).collect(joining(", ")),
                  generateRow(columns),
                  generateRow(columns));
      rows.addAll(Sql.queryRows(pair.cluster, insert));
    }
    for (List<String> row : rows) {
      Sql.executeUpdate(
          pair.oracle,
          "INSERT INTO %1$s SELECT (?::%1$s).*".formatted(table.sql()),
          row.getFirst());
    }
    if (isOrders) {
      Sql.queryRows(pair.oracle, "SELECT order_id FROM orders").forEach(orderIds::addAll);
    }
  }

  private String generateRow(List<Relation.Value> columns) {
    var row = new StringJoiner(", ", "(", ")");
    for (Relation.Value column : columns) {
      boolean isNull = !column.equals(columns.getFirst()) && random.nextInt(8) == 0;
      row.add(isNull ? "NULL" : column.domain().generateLiteral(random, orderIds));
    }
    return row.toString();
  }

  @Override
  public void close() {
    oracle.close();
  }
}

package io.kiloshard.sql.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.TestPostgres;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Span;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FunctionsTest {
  /** An unknown aggregate would be evaluated on each shard, and give one row for each. */
  @Test
  void recognizesExactlyTheAggregatesOfTheServer() throws SQLException {
    var misclassified = new ArrayList<String>();
    try (TestPostgres postgres = TestPostgres.start();
        Connection connection = postgres.openConnection();
        PreparedStatement statement =
            connection.prepareStatement(
                "SELECT proname, prokind = 'a' FROM pg_proc"
                    + " WHERE oid NOT IN (SELECT aggfnoid FROM pg_aggregate WHERE aggkind <> 'n')");
        ResultSet functions = statement.executeQuery()) {
      while (functions.next()) {
        var call =
            new Expression.FunctionCall(
                new Span(0, 0),
                List.of(functions.getString(1)),
                List.of(),
                false,
                List.of(),
                null,
                null);
        if (Functions.isAggregate(call) != functions.getBoolean(2)) {
          misclassified.add(call.getName());
        }
      }
    }
    assertThat(misclassified).isEmpty();
  }
}

package io.kiloshard.tests.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.MirroredSchema;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Types;
import org.junit.jupiter.api.Test;

/** The JDBC driver passes each OUT parameter as an argument of type void. */
class CallableStatementTest {
  @Test
  void runsInTheBucketOfTheKeyArgument() throws SQLException {
    try (var schema = new MirroredSchema(TestCluster.getShared(), "callable_statement")) {
      Connection connection = schema.getClusterConnection();
      Sql.executeSql(
          connection,
          "CREATE TABLE credits (buyer_id bigint, amount bigint) WITH (shard_key = 'buyer_id')",
          """
          CREATE FUNCTION add_credit(credit bigint, buyer bigint) RETURNS bigint LANGUAGE sql
            AS 'INSERT INTO credits VALUES (buyer, credit) RETURNING amount'""",
          """
          CREATE FUNCTION get_balance(OUT balance bigint, buyer bigint) LANGUAGE sql
            AS 'SELECT sum(amount) FROM credits WHERE buyer_id = buyer'""");
      try (var addCredit = connection.prepareCall("{? = call add_credit(?, ?)}");
          var getBalance = connection.prepareCall("{call get_balance(?, ?)}")) {
        addCredit.registerOutParameter(1, Types.BIGINT);
        getBalance.registerOutParameter(1, Types.BIGINT);
        for (long buyerId = 1; buyerId <= 12; buyerId++) {
          addCredit.setLong(2, 100);
          addCredit.setLong(3, buyerId);
          addCredit.execute();
          getBalance.setLong(2, buyerId);
          getBalance.execute();

          assertThat(
                  Sql.queryLong(
                      connection, "SELECT count(*) FROM credits WHERE buyer_id = ?", buyerId))
              .isOne();
          assertThat(getBalance.getLong(1)).isEqualTo(100);
        }
      }
    }
  }
}

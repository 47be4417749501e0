package io.kiloshard.tests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class HotRowTest {
  /** More than the first writes that one bucket may run, and fewer than a shard's backends. */
  private static final int WAITER_COUNT = 20;

  private static final String UPDATE =
      "UPDATE hot_rows SET value = value + 1 WHERE id = 1 AND line = ?";

  private final TestCluster cluster = TestCluster.getShared();

  @Test
  void waitersOfOneRowDoNotBlockAnotherRowOfTheBucket() throws Exception {
    try (var executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection holder = cluster.openConnection()) {
      Sql.executeSql(
          holder,
          "CREATE TABLE hot_rows (id int, line int, value int, PRIMARY KEY (id, line)) WITH (shard_key = 'id')");
      Sql.executeSql(holder, "INSERT INTO hot_rows VALUES (1, 1, 0), (1, 2, 0)");
      holder.setAutoCommit(false);
      Sql.executeUpdate(holder, UPDATE, 1);
      var waiters = new ArrayList<Future<Integer>>();
      for (int index = 0; index < WAITER_COUNT; index++) {
        Connection connection = cluster.openConnection();
        waiters.add(executor.submit(() -> commitUpdate(connection, 1)));
      }

      assertThat(commitUpdate(cluster.openConnection(), 2)).isOne();
      assertThat(waiters).noneMatch(Future::isDone);

      holder.commit();
      for (Future<Integer> waiter : waiters) {
        assertThat(waiter.get()).isOne();
      }
      assertThat(Sql.queryLong(holder, "SELECT sum(value) FROM hot_rows"))
          .isEqualTo(WAITER_COUNT + 2);
    }
  }

  private static int commitUpdate(Connection connection, int line) throws SQLException {
    try (connection) {
      connection.setAutoCommit(false);
      int rowCount = Sql.executeUpdate(connection, UPDATE, line);
      connection.commit();
      return rowCount;
    }
  }
}

package io.kiloshard.tests.query;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.executeUpdate;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.MirroredSchema;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that differ only in nested literals share a plan, and match one PostgreSQL. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class VaryingLiteralsTest {
  private static final int EXECUTION_COUNT = 24;

  /** With a parameter for each literal, the argument and its sort key would differ. */
  private static final String INVALID_WITH_PARAMETERS =
      "id = 1 AND id = (SELECT count(DISTINCT (SELECT 1 WHERE x = #) ORDER BY (SELECT 1 WHERE x = #)) FROM (VALUES (12)) v (x))";

  private final TestCluster cluster = TestCluster.getShared();
  private final MirroredSchema schema = new MirroredSchema(cluster, "varying_literals");

  VaryingLiteralsTest() throws SQLException {
    schema.executeOnBoth(
        "CREATE DOMAIN short_text AS text CHECK (length(VALUE) < 3)",
        "CREATE TABLE users (id int PRIMARY KEY, name text, code short_text, term interval day) WITH (shard_key = 'id')",
        "CREATE TABLE posts (user_id int, id int, title varchar(6), PRIMARY KEY (user_id, id)) WITH (shard_key = 'user_id')",
        "INSERT INTO users SELECT n, 'Name' || n FROM generate_series(1, 40) n",
        "INSERT INTO posts SELECT n % 30, n, 't' || n % 7 FROM generate_series(1, 200) n");
  }

  @AfterAll
  void dropSchema() throws SQLException {
    schema.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM (SELECT id FROM posts WHERE user_id = # LIMIT 5) subquery",
        "SELECT count(*) FROM (SELECT DISTINCT user_id FROM posts WHERE id > # AND title <> 't1') subquery",
        "SELECT id FROM users WHERE upper(name) = upper('name#')",
        "SELECT id FROM users WHERE id IN (SELECT user_id FROM posts WHERE id = #) ORDER BY 1",
        "SELECT id FROM users WHERE id NOT IN (SELECT user_id FROM posts WHERE id > # * 9) ORDER BY 1",
        "SELECT id, EXISTS (SELECT FROM posts WHERE user_id = users.id AND id = #) FROM users ORDER BY 1",
        "SELECT u.id, p.id FROM users u LEFT JOIN posts p ON p.user_id = u.id AND p.id < # ORDER BY 1, 2",
        "SELECT a.id, b.id FROM (SELECT id FROM users WHERE id = #) a, (SELECT id FROM users WHERE id = 1#) b",
        "WITH chosen AS (SELECT * FROM posts WHERE user_id = #) SELECT max(id) FROM chosen",
        "SELECT id FROM users WHERE id = # UNION SELECT id FROM posts WHERE user_id = # ORDER BY 1",
        "SELECT id FROM users WHERE CASE WHEN id > # THEN 'a#' ELSE 'b' END = 'a7' ORDER BY 1",
        "SELECT count(*) FROM users a FULL JOIN users b ON 5 = #",
        "SELECT id FROM users WHERE id = 1 AND round(id / (# - 20)) = 0",
        "SELECT id FROM users WHERE id = 1 AND to_date('2026-#-01', 'YYYY-MM-DD') > '2026-06-01'",
        "SELECT id FROM users WHERE id = 1 AND ARRAY['#']::interval day[] > ARRAY[interval '12 days']",
        "SELECT id FROM users WHERE id = coalesce(#, 1 / 0)",
        "SELECT id FROM users WHERE id = CASE WHEN abs(#) > 0 THEN 1 ELSE 1 / 0 END",
        "SELECT id FROM users WHERE id = 0 AND array_append(ARRAY[code], 'long#') = ARRAY[code]",
        "SELECT missing FROM users WHERE lower(name) = lower('name#')",
        "SELECT id FROM users WHERE " + INVALID_WITH_PARAMETERS
      })
  void queriesMatchPostgres(String sql) throws IOException {
    for (int number = 1; number <= EXECUTION_COUNT; number++) {
      String query = fillLiterals(sql, number);
      schema.assertSameOutcome(query, connection -> queryRows(connection, query));
    }
  }

  /** The transaction has written, so an error in a description would abort it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE users SET name = left('#-' || name, 12) WHERE id = #",
        "UPDATE posts SET title = (CASE WHEN id < 99 THEN 'title #' END)::varchar(6) WHERE user_id = #",
        "DELETE FROM posts WHERE user_id = 3 AND id IN (SELECT id FROM posts WHERE user_id = 3 AND id < # * 5)",
        "INSERT INTO posts SELECT id, 1000, 'new' FROM users WHERE id = #",
        "INSERT INTO users (id) VALUES (#) ON CONFLICT (id) DO UPDATE SET name = 'other#'",
        "INSERT INTO users (id) VALUES (#) ON CONFLICT (id) DO UPDATE SET term = '#'",
        "INSERT INTO users (id) VALUES (100 + #) ON CONFLICT (id) DO UPDATE SET code = 'long#'",
        "UPDATE users SET name = 'x' WHERE id = (SELECT id + 1 FROM users WHERE id = #"
            + " AND (SELECT count(*) FROM posts WHERE id > #) > 0 GROUP BY id)",
        "UPDATE users SET name = 'y' WHERE " + INVALID_WITH_PARAMETERS
      })
  void writesMatchPostgres(String sql) throws IOException, SQLException {
    schema.executeOnBoth("BEGIN", "UPDATE users SET name = name");
    try {
      for (int number = 1; number <= EXECUTION_COUNT; number++) {
        String write = fillLiterals(sql, number);
        schema.assertSameOutcome(write, connection -> executeUpdate(connection, write));
      }
      schema.assertSameRows("SELECT * FROM users ORDER BY id");
      schema.assertSameRows("SELECT * FROM posts ORDER BY user_id, id");
    } finally {
      schema.executeOnBoth("ROLLBACK");
    }
  }

  @Test
  void onlyVaryingNestedLiteralsBecomeParameters() throws SQLException {
    String sql = "UPDATE users SET name = left(coalesce(name, '#'), 9) WHERE id = 1";
    Connection connection = schema.getClusterConnection();
    executeSql(connection, "BEGIN");
    try {
      executeSql(connection, fillLiterals(sql, 0));
      assertThat(listShardUpdates())
          .containsExactly(List.of(fillLiterals(sql, 0).replace("1", "$1")));
      for (int number = 1; number <= EXECUTION_COUNT; number++) {
        executeSql(connection, fillLiterals(sql, number));
      }
      assertThat(listShardUpdates())
          .containsExactly(
              List.of("UPDATE users SET name = left(coalesce(name, $1), 9) WHERE id = $2"));
    } finally {
      executeSql(connection, "ROLLBACK");
    }
  }

  private List<List<String>> listShardUpdates() throws SQLException {
    return cluster.queryShards(
        "SELECT query FROM pg_stat_activity WHERE state = 'idle in transaction' AND query LIKE 'UPDATE users SET name = left%'");
  }

  private static String fillLiterals(String sql, int number) {
    return sql.replace("#", Integer.toString(number));
  }
}

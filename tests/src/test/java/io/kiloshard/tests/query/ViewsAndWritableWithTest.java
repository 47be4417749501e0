package io.kiloshard.tests.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.MirroredSchema;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ViewsAndWritableWithTest {
  private final MirroredSchema schema = new MirroredSchema(TestCluster.getShared(), "expanded");

  ViewsAndWritableWithTest() throws SQLException {
    schema.executeOnBoth(
        "CREATE TABLE users (id int PRIMARY KEY, name text, visits int DEFAULT 0) WITH (shard_key = 'id')",
        "CREATE TABLE posts (author int REFERENCES users, title text CHECK (title <> ''), tags text[]) WITH (shard_key = 'author')",
        "CREATE TABLE topics (id int PRIMARY KEY) WITH (reference = true)",
        "CREATE TABLE follows (id int, topic int REFERENCES topics ON DELETE CASCADE) WITH (shard_key = 'id')",
        "CREATE TABLE audit (entry text)",
        "INSERT INTO users SELECT n, 'user ' || n FROM generate_series(1, 40) n",
        "INSERT INTO posts SELECT 1 + n % 30, 'post ' || n, ARRAY['a', n::text] FROM generate_series(1, 100) n",
        "CREATE VIEW totals (id, name, total) AS SELECT id, name, count(title) FROM users LEFT JOIN posts ON author = id GROUP BY id",
        "CREATE VIEW active AS SELECT *, now() > date '2020-02-01' AS is_recent FROM totals WHERE total > 3 AND name LIKE 'user%' AND id NOT IN (2, 3)");
  }

  @AfterAll
  void dropSchema() throws SQLException {
    schema.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE totals ORDER BY 1",
        "SELECT sum(expanded.active.total), bool_and(is_recent) FROM expanded.active",
        "SELECT pg_typeof(total)::text FROM totals WHERE id = 7",
        "SELECT b FROM ONLY totals t(a, b) WHERE a = 7",
        "WITH a AS (TABLE active) SELECT count(*) FROM a JOIN a b USING (id) JOIN posts ON author = id",
        "WITH totals AS (SELECT 1) SELECT * FROM totals, active ORDER BY id"
      })
  void viewReadsAllShards(String sql) throws SQLException {
    assertThat(schema.assertSameRows(sql)).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT t FROM totals t WHERE id = 7",
        "SELECT t AS whole FROM totals t ORDER BY id",
        "SELECT t FROM users u LEFT JOIN totals t ON t.id = u.id + 30 ORDER BY u.id"
      })
  void wholeRowHasTheTypeOfItsView(String sql) throws SQLException, IOException {
    schema.assertSameRows(sql);
    schema.assertSameOutcome(
        sql,
        connection -> {
          try (var statement = connection.createStatement()) {
            var metadata = statement.executeQuery(sql).getMetaData();
            return List.of(metadata.getColumnLabel(1), metadata.getColumnTypeName(1));
          }
        });
  }

  @Test
  void viewFollowsRenamesAndRoutesByKey() throws SQLException {
    schema.executeOnBoth(
        "BEGIN", "ALTER TABLE posts RENAME TO articles", "ALTER VIEW totals RENAME total TO size");
    schema.assertSameRows("SELECT sum(size) FROM totals");
    schema.executeOnBoth("ROLLBACK");
    assertThat(
            Sql.queryString(
                schema.getClusterConnection(), "EXPLAIN SELECT * FROM totals WHERE id = 7"))
        .startsWith("Single Shard");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH u AS (INSERT INTO users VALUES (50, 'a'), (51, 'b') RETURNING *) SELECT json_agg(u ORDER BY id) FROM u",
        "WITH u(key) AS (INSERT INTO users VALUES (50) RETURNING id) INSERT INTO posts SELECT key, 'first' FROM u RETURNING *",
        "WITH input AS (SELECT 52 AS id), u AS (INSERT INTO users AS t TABLE input RETURNING t.id), p AS (INSERT INTO posts VALUES ((TABLE u), 'x')) TABLE input",
        "WITH gone AS (DELETE FROM posts USING users WHERE id = author AND id > 9 RETURNING name, tags), kept AS (INSERT INTO audit SELECT name || tags[2] FROM gone) SELECT count(*) FROM gone",
        "WITH next AS (SELECT id FROM users ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED), taken AS (UPDATE users SET visits = 1 FROM next WHERE users.id = next.id RETURNING users.*) SELECT * FROM taken ORDER BY id",
        "WITH unused AS (SELECT id / 0 FROM users), t AS (INSERT INTO topics VALUES (2) RETURNING id) TABLE t",
        "WITH t AS (INSERT INTO topics VALUES (1) RETURNING id) UPDATE users SET visits = (TABLE t) WHERE id = 3 RETURNING *",
        "WITH gone AS (DELETE FROM posts WHERE title = '' RETURNING *) TABLE gone"
      })
  void writeInsideWithMatchesPostgres(String sql) throws SQLException {
    schema.executeOnBoth("BEGIN");
    try {
      schema.assertSameRows(sql);
      for (String table : List.of("users", "posts", "topics", "audit")) {
        schema.assertSameRows("SELECT t::text FROM " + table + " t ORDER BY 1");
      }
    } finally {
      schema.executeOnBoth("ROLLBACK");
    }
  }

  @Test
  void failedPartRollsBackTheEarlierOnes() throws SQLException {
    Sql.assertSqlState(
        "23514",
        schema.getClusterConnection(),
        "WITH u AS (INSERT INTO users VALUES (60) RETURNING id) INSERT INTO posts SELECT id, '' FROM u");
    schema.assertSameRows("SELECT count(*) FROM users");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH u AS (UPDATE users SET visits = 9) SELECT sum(visits) FROM users",
        "WITH p AS (DELETE FROM posts) SELECT sum(total) FROM totals",
        "WITH t AS (DELETE FROM topics) TABLE follows",
        "SELECT * FROM totals TABLESAMPLE system (1)",
        "SELECT pg_typeof(t) FROM totals t",
        "WITH pg_class AS (SELECT 1) TABLE totals",
        "CREATE VIEW names AS SELECT name FROM users WHERE id > 0 WITH CHECK OPTION; DELETE FROM names"
      })
  void refusesWhatWouldSeeItsOwnChangesOrWriteThroughAView(String sql) {
    Sql.assertSqlState("0A000", schema.getClusterConnection(), sql);
  }

  @Test
  void refusesASecurityBarrierInsteadOfIgnoringIt() {
    Sql.assertSqlState(
        "0A000",
        schema.getClusterConnection(),
        "CREATE VIEW guarded WITH (security_barrier) AS TABLE users");
  }
}

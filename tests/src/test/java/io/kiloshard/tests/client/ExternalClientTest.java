package io.kiloshard.tests.client;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs psql, pgbench, and the Python and Node.js drivers that bin/test installs. */
class ExternalClientTest {
  private static final TestCluster CLUSTER = TestCluster.getShared();
  private static final String URL = CLUSTER.getUrls().getFirst();
  private static final Path DRIVER_DIRECTORY = Path.of("drivers").toAbsolutePath();
  private static final String PYTHON = "/usr/bin/python3";

  @TempDir Path directory;

  @Test
  void psqlDescribesAndCopiesTables() throws Exception {
    String csv = "1,plain\n2,\"two\nlines\"\n3,\n4,订单\n";
    Files.writeString(directory.resolve("in.csv"), csv);
    Files.writeString(
        directory.resolve("script.sql"),
        """
        CREATE TABLE psql_notes (id int PRIMARY KEY, note text) WITH (shard_key = 'id');
        \\copy psql_notes FROM in.csv csv
        \\copy (SELECT * FROM psql_notes ORDER BY id) TO out.csv csv
        \\d+ psql_notes
        \\dt
        \\di
        \\dn
        \\l
        \\set FETCH_COUNT 3
        SELECT 'row ' || id FROM psql_notes ORDER BY id;
        """);
    assertThat(
            runProgram(
                findPostgresProgram("psql"),
                "-X",
                "-v",
                "ON_ERROR_STOP=1",
                "-f",
                "script.sql",
                URL))
        .contains("COPY 4", "\"psql_notes_pkey\" PRIMARY KEY, btree (id)", "row 4");
    assertThat(Files.readString(directory.resolve("out.csv"))).isEqualTo(csv);
  }

  @Test
  void pgbenchKeepsItsBalancesEqualOnShardedTables() throws Exception {
    String pgbench = findPostgresProgram("pgbench");
    try (Connection connection = CLUSTER.openConnection()) {
      runProgram(pgbench, "--initialize", "--init-steps=dt", URL);
      executeSql(
          connection,
          "ALTER TABLE pgbench_accounts SET (shard_key = 'aid')",
          "ALTER TABLE pgbench_history SET (shard_key = 'aid')",
          "ALTER TABLE pgbench_tellers SET (shard_key = 'tid')",
          "ALTER TABLE pgbench_branches SET (shard_key = 'bid')");
      runProgram(pgbench, "--initialize", "--init-steps=gvp", URL);
      for (String protocol : List.of("simple", "extended", "prepared")) {
        assertThat(
                runProgram(
                    pgbench,
                    "--client=4",
                    "--transactions=25",
                    "--protocol=" + protocol,
                    "--no-vacuum",
                    URL))
            .contains("processed: 100/100");
      }
      long total = queryLong(connection, "SELECT sum(delta) FROM pgbench_history");
      assertThat(queryLong(connection, "SELECT count(*) FROM pgbench_history")).isEqualTo(300);
      assertThat(queryLong(connection, "SELECT sum(abalance) FROM pgbench_accounts"))
          .isEqualTo(total);
      assertThat(queryLong(connection, "SELECT sum(tbalance) FROM pgbench_tellers"))
          .isEqualTo(total);
      assertThat(queryLong(connection, "SELECT sum(bbalance) FROM pgbench_branches"))
          .isEqualTo(total);
      runProgram(pgbench, "--initialize", "--init-steps=d", URL);
    }
  }

  @Test
  void pythonDriversPassTheirTests() throws Exception {
    assumeTrue(
        Files.isExecutable(Path.of(PYTHON))
            && startProgram(PYTHON, "-c", "import psycopg, asyncpg").waitFor() == 0,
        "psycopg and asyncpg are installed");
    assertThat(runProgram(PYTHON, DRIVER_DIRECTORY.resolve("test_drivers.py").toString()))
        .endsWith("OK\n");
  }

  @Test
  void nodePostgresPassesItsTests() throws Exception {
    assumeTrue(
        Files.isDirectory(DRIVER_DIRECTORY.resolve("node_modules/pg")),
        "node-postgres is installed");
    assertThat(runProgram("node", DRIVER_DIRECTORY.resolve("node-postgres.test.js").toString()))
        .contains("fail 0");
  }

  private static String findPostgresProgram(String name) throws IOException {
    return PostgresInstallation.findInstallation().getProgram(name).toString();
  }

  private String runProgram(String... command) throws Exception {
    Process process = startProgram(command);
    if (!process.waitFor(Duration.ofMinutes(2))) {
      process.destroyForcibly().waitFor();
    }
    String output = Files.readString(directory.resolve("output.txt"));
    assertThat(process.exitValue()).as(output).isZero();
    return output;
  }

  private Process startProgram(String... command) throws IOException {
    var builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output.txt").toFile());
    builder.environment().put("DATABASE_URL", URL);
    return builder.start();
  }
}

package io.kiloshard.proxy.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.error.SqlException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares plans with the files in plans/, where each line that starts with "> " is a statement.
 */
class GoldenPlanTest {
  /** The size of the merchants lies between the limits for the proxy and for a broadcast. */
  private static final Map<String, Long> LARGE_TABLES =
      Map.of("orders", 1L << 32, "items", 1L << 33, "buyers", 1L << 30, "merchants", 768L << 10);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "routes.txt",
        "scatters.txt",
        "joins.txt",
        "locks.txt",
        "writes.txt",
        "exchanges.txt"
      })
  void plansMatchGoldenFile(String name) throws IOException {
    String expected = Files.readString(Path.of("src/test/resources/plans", name));
    String actual =
        expected
            .lines()
            .filter(line -> line.startsWith("> "))
            .map(
                line ->
                    line
                        + "\n"
                        + explainStatement(
                            line.substring(2),
                            name.equals("exchanges.txt") ? LARGE_TABLES : Map.of()))
            .collect(joining("\n\n", "", "\n"));
    Path actualFile =
        Files.writeString(Files.createDirectories(Path.of("target/plans")).resolve(name), actual);
    assertThat(actual)
        .as("after review, replace %s by %s", name, actualFile.toAbsolutePath())
        .isEqualTo(expected);
  }

  private static String explainStatement(String sql, Map<String, Long> tableBytes) {
    try {
      return String.join("\n", new OfflinePlanner(tableBytes).explainStatement(sql));
    } catch (SqlException error) {
      return error.getSqlState() + " " + error.getMessage();
    }
  }
}

package io.kiloshard.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.UserConfig;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StatusPageTest {
  @TempDir Path profileDirectory;

  @Test
  void rendersBucketMapAndShardsInBrowser() throws IOException {
    assumeTrue(
        new ProcessBuilder("sh", "-c", "command -v chromium").start().onExit().join().exitValue()
            == 0,
        "Chromium is not installed");
    TestCluster cluster = TestCluster.getShared();
    NodeConfig controller = cluster.getConfig().getNode("controller-0");
    UserConfig user = cluster.getUser();

    String page =
        renderPage(
            "http://%s:%s@%s:%d/"
                .formatted(user.name(), user.password(), controller.host(), controller.httpPort()));

    assertThat(Pattern.compile("title=\"Bucket \\d+ on shard-\\d\"").matcher(page).results())
        .hasSize(1024);
    assertThat(page)
        .contains("routing version", "Statements/s", ">shard-3</td>")
        .doesNotContain("does not answer");
  }

  /** Returns the DOM after the page's script has refreshed it twice. */
  private String renderPage(String url) throws IOException {
    var builder =
        new ProcessBuilder(
            "timeout",
            "120",
            "chromium",
            "--headless",
            "--disable-gpu",
            "--disable-quic",
            "--no-first-run",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
            "--user-data-dir=" + profileDirectory,
            "--virtual-time-budget=3000",
            "--dump-dom",
            url);
    if (System.getProperty("user.name").equals("root")) {
      builder.command().add("--no-sandbox");
    }
    return PostgresInstallation.runToCompletion(builder, "");
  }
}

package io.kiloshard.tests.lifecycle;

import static io.kiloshard.core.postgres.PostgresInstallation.runToCompletion;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.PortBlock;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Needs the archive from Maven's package phase, which {@code bin/test} runs. */
class DistributionTest {
  @TempDir Path directory;

  @Test
  void runsDemoFromUnpackedArchive() throws IOException {
    runToCompletion(
        new ProcessBuilder(
                "tar", "--strip-components=1", "-xf", System.getProperty("distribution.archive"))
            .directory(directory.toFile()),
        "");

    try (PortBlock ports = PortBlock.reserve()) {
      var demo =
          new ProcessBuilder(
              "timeout",
              "600",
              "bin/kiloshard",
              "demo",
              "--shards=2",
              "--orders=20000",
              "--rate=300",
              "--duration=1",
              "--data-dir=data",
              "--port=" + ports.getPort(0));

      assertThat(runToCompletion(demo.directory(directory.toFile()), ""))
          .contains(" 0 errors, 0 wrong answers", "Grew from 2 to 3 shards");
    }
    assertThat(directory.resolve("data")).isEmptyDirectory();
  }
}

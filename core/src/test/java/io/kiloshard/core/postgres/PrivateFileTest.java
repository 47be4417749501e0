package io.kiloshard.core.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFileTest {
  /** The owner differs from this process's user only under root. */
  @Test
  void replacedFileNeverHasAnotherOwner(@TempDir Path directory) throws Exception {
    PostgresInstallation installation = PostgresInstallation.findInstallation();
    Path file = directory.resolve("ca.crt");
    installation.writePrivateFile(file, "");
    UserPrincipal expected = Files.getOwner(file);
    var writes =
        new FutureTask<>(
            () -> {
              for (int index = 0; index < 50; index++) {
                installation.writePrivateFile(file, "");
              }
              return true;
            });
    Thread.ofPlatform().start(writes);

    while (!writes.isDone()) {
      assertThat(Files.getOwner(file)).isEqualTo(expected);
    }
    writes.get();
  }
}

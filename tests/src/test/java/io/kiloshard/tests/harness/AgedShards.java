package io.kiloshard.tests.harness;

import io.kiloshard.core.postgres.PostgresInstallation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Gives a stopped shard the counters of one that has run for years. */
public final class AgedShards {
  private AgedShards() {}

  /** Freezes a stopped server. Each counter may advance by less than 2^31. */
  public static void advanceCounters(Path directory, long nextXid, long nextMultixactId)
      throws IOException {
    PostgresInstallation installation = PostgresInstallation.findInstallation();
    for (String database : List.of("template0", "template1", "kiloshard")) {
      PostgresInstallation.runToCompletion(
          installation.createProcess("postgres", directory, "--single", "-F", database),
          "VACUUM FREEZE\n");
    }
    PostgresInstallation.runToCompletion(
        installation.createProcess(
            "pg_resetwal",
            directory,
            "--next-transaction-id=" + nextXid,
            "--multixact-ids=" + nextMultixactId + "," + nextMultixactId,
            "--next-oid=3000000000",
            installation.getProcessPath(directory)),
        "");
    // A segment has 32 pages, with 2 bits for each transaction or 4 bytes for each multixact.
    var segment = new byte[32 * 8192];
    installation.writePrivateFile(
        directory.resolve("pg_xact/%04X".formatted(nextXid >> 20)), segment);
    installation.writePrivateFile(
        directory.resolve("pg_multixact/offsets/%04X".formatted(nextMultixactId >> 16)), segment);
  }
}

package io.kiloshard.cli.node;

import static io.kiloshard.core.config.ClusterConfig.SUPERUSER_NAME;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.replication.Replication;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** Prepares PostgreSQL's client programs to log in to a shard as the superuser. */
record SuperuserTools(ClusterConfig config, PostgresInstallation installation) {
  ProcessBuilder createProcess(String program, Path dataDirectory, String... arguments)
      throws IOException {
    // A base backup needs an empty data directory, so the CA file cannot be there.
    installation.createPrivateDirectory(config.getSocketDirectory());
    ProcessBuilder process = installation.createProcess(program, dataDirectory, arguments);
    process.environment().put("PGPASSWORD", config.deriveShardPassword(SUPERUSER_NAME));
    process.environment().put("PGSSLROOTCERT", copyCaFile(config.getSocketDirectory()).toString());
    return process;
  }

  Path copyCaFile(Path targetDirectory) throws IOException {
    Path copy = targetDirectory.resolve(Replication.CA_FILE);
    if (config.tls().internal()) {
      installation.writePrivateFile(
          copy, Files.readString(Path.of(Objects.requireNonNull(config.tls().caFile()))));
    }
    return copy;
  }
}

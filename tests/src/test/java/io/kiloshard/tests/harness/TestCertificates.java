package io.kiloshard.tests.harness;

import io.kiloshard.core.config.TlsConfig;
import io.kiloshard.core.postgres.PostgresInstallation;
import java.io.IOException;
import java.nio.file.Path;

/** Creates self-signed certificates for the loopback address. */
public final class TestCertificates {
  private TestCertificates() {}

  /** Writes {@code name}.crt and {@code name}.key, and returns a configuration that uses them. */
  public static TlsConfig createCertificate(Path directory, String name) throws IOException {
    String command =
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=%1$s -addext subjectAltName=IP:127.0.0.1 -keyout %1$s.key -out %1$s.crt"
            .formatted(name);
    PostgresInstallation.runToCompletion(
        new ProcessBuilder(command.split(" ", -1)).directory(directory.toFile()), "");
    Path stem = directory.resolve(name);
    return new TlsConfig(true, true, stem + ".crt", stem + ".key", stem + ".crt");
  }
}

package io.kiloshard.cli.command;

import io.kiloshard.bench.data.Endpoint;
import io.kiloshard.cli.importer.ImportCheck;
import io.kiloshard.cli.importer.Importer;
import io.kiloshard.cli.importer.PlacementFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "import", description = "Import a running PostgreSQL.")
final class ImportCommand {
  private static final int MAX_JOB_COUNT = 64;

  static final class SourceOptions {
    @Mixin ClusterOptions cluster;

    @Option(
        names = "--source",
        paramLabel = "URL",
        required = true,
        description =
            "postgresql://USER:PASSWORD@HOST:PORT/DATABASE. The password may come from PGPASSWORD.")
    String url;

    @Option(
        names = "--placement",
        paramLabel = "FILE",
        description = "YAML with each table's shard_key, parent or reference.")
    @Nullable Path placementFile;

    Importer createImporter() throws IOException {
      Endpoint parsed = Endpoint.parse(url);
      String password =
          parsed.password().isEmpty()
              ? Objects.requireNonNullElse(System.getenv("PGPASSWORD"), "")
              : parsed.password();
      return new Importer(
          new Endpoint(
              parsed.host(),
              parsed.port(),
              parsed.database(),
              parsed.user(),
              password,
              parsed.tls() || requiresTlsByEnvironment()),
          cluster.readConfig(),
          new ProgressPrinter(cluster.getProgressOutput()));
    }

    /** As in libpq, PGSSLMODE applies unless the URL has {@code sslmode}. */
    private boolean requiresTlsByEnvironment() {
      String mode = System.getenv("PGSSLMODE");
      if (mode == null || url.contains("?sslmode=")) {
        return false;
      }
      if (!mode.matches("|disable|allow|prefer|require")) {
        throw new IllegalArgumentException(
            "PGSSLMODE=%s is not supported, because import cannot verify the source's certificate; add ?sslmode=require to --source to encrypt without verification"
                .formatted(mode));
      }
      return mode.equals("require");
    }

    PlacementFile readPlacement() throws IOException {
      if (placementFile == null) {
        throw new IllegalArgumentException("--placement is required");
      }
      return PlacementFile.readFile(placementFile);
    }
  }

  private record ProgressPrinter(PrintWriter output, ProgressBar bar) implements Importer.Progress {
    ProgressPrinter(PrintWriter output) {
      this(output, new ProgressBar(output, "Copying"));
    }

    @Override
    public void reportPhase(String description) {
      output.println(description);
      output.flush();
    }

    @Override
    public void reportCopy(
        int rangeCount, int totalRangeCount, long rowCount, double rowsPerSecond) {
      bar.updateProgress(
          rangeCount,
          totalRangeCount,
          "ranges, %,d rows, %,.0f rows/s".formatted(rowCount, rowsPerSecond));
      if (rangeCount == totalRangeCount) {
        bar.close();
      }
    }
  }

  @Command(name = "check", description = "List every change that the import needs.")
  int checkImport(@Mixin SourceOptions options) throws IOException, SQLException {
    ImportCheck.Report report = options.createImporter().checkImport(options.readPlacement());
    printReport(options.cluster.getOutput(), report);
    if (report.problems().isEmpty()) {
      options.cluster.getOutput().println("The import needs no change");
    }
    return report.problems().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  @Command(
      name = "start",
      description = "Copy the schema and the rows, catch up and verify. Repeat it to resume.")
  int startImport(
      @Mixin SourceOptions options,
      @Option(
              names = "--jobs",
              paramLabel = "N",
              defaultValue = "8",
              description = "Concurrent COPY streams (default: ${DEFAULT-VALUE}).")
          int jobCount,
      @Option(names = "--follow", description = "Then keep applying changes until the cutover.")
          boolean follows)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    ClusterOptions.checkRange("--jobs", jobCount, 1, MAX_JOB_COUNT);
    PlacementFile placement = options.readPlacement();
    Importer importer = options.createImporter();
    if (!importer.isInProgress()) {
      ImportCheck.Report report = importer.checkImport(placement);
      printReport(options.cluster.getProgressOutput(), report);
      if (!report.problems().isEmpty()) {
        return ExitCode.SOFTWARE;
      }
    }
    long rowCount = importer.startImport(placement, jobCount);
    options
        .cluster
        .getOutput()
        .printf(
            "Imported and verified %,d rows. The source retains its WAL until 'import cutover' or 'import abort'%n",
            rowCount);
    if (follows) {
      importer.followChanges(placement);
    }
    return ExitCode.OK;
  }

  @Command(
      name = "cutover",
      description = "Verify, stop the source's writes and apply the last ones.")
  void cutOver(@Mixin SourceOptions options)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    Duration pause = options.createImporter().cutOver(options.readPlacement());
    options
        .cluster
        .getOutput()
        .printf(
            "Cut over with a write pause of %,d ms. The source now rejects writes; connect to the proxies%n",
            pause.toMillis());
  }

  @Command(name = "abort", description = "Drop the replication slot and the imported tables.")
  void abortImport(@Mixin SourceOptions options)
      throws IOException, SQLException, InterruptedException {
    options.createImporter().abortImport();
  }

  private static void printReport(PrintWriter output, ImportCheck.Report report) {
    report.notes().forEach(note -> output.println("note: " + note));
    report.problems().forEach(problem -> output.println("needed: " + problem));
    if (!report.problems().isEmpty()) {
      output.printf(
          "Needed changes: %d. To import without an object, list its name under 'skip' in the placement file%n",
          report.problems().size());
    }
    output.flush();
  }
}

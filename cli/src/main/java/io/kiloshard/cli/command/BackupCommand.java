package io.kiloshard.cli.command;

import io.kiloshard.cli.local.ClusterRestorer;
import io.kiloshard.cli.local.RestoreStaging;
import io.kiloshard.controller.backup.Archive;
import io.kiloshard.controller.backup.BackupService;
import io.kiloshard.controller.backup.BackupState;
import io.kiloshard.controller.backup.RestorePoint;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.DurationSyntax;
import io.kiloshard.core.rpc.Empty;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "backup", description = "Take backups, archive WAL and restore a point in time.")
final class BackupCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** {@code create} fails once every attempt has failed for this long. */
  private static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration MAX_DURATION = Duration.ofDays(36_500);

  private static final String TIME_FORMAT = "a time with its zone, such as 2027-01-31T14:05:00Z";

  @Command(name = "create", description = "Take a consistent backup, and archive WAL from now on.")
  void createBackup(
      @Option(names = "--to", required = true, paramLabel = "DIR", description = "The archive.")
          Path directory,
      @Option(
              names = "--base-interval",
              paramLabel = "DURATION",
              description =
                  "Time between base backups, such as 12h; 0 for none (default: unchanged, or 1d in a new archive).")
          @Nullable String baseInterval,
      @Option(
              names = "--retention",
              paramLabel = "DURATION",
              description =
                  "How long to keep restore points; 0 for no limit (default: unchanged, or 7d in a new archive).")
          @Nullable String retention,
      @Mixin ClusterOptions options)
      throws IOException, InterruptedException {
    var request =
        new BackupService.Request(
            directory.toAbsolutePath().normalize().toString(),
            parseDuration("--base-interval", baseInterval),
            parseDuration("--retention", retention));
    try (AdminJob job = AdminJob.connect(options)) {
      BackupService.Acceptance acceptance = sendRequest(job, request);
      long requestMillis = acceptance.requestMillis();
      options.getProgressOutput().println(acceptance.schedule().formatSummary());
      options.getProgressOutput().println("Taking a base backup of every shard");
      long successNanos = System.nanoTime();
      BackupState state = BackupState.NONE;
      while (state.completedRequestMillis() < requestMillis) {
        Thread.sleep(POLL_INTERVAL);
        state =
            job.getController().call(BackupService.STATE_METHOD, new Empty(), BackupState.class);
        if (state.requestMillis() > requestMillis) {
          throw new IOException("a later backup command has replaced this one");
        } else if (state.error() == null) {
          successNanos = System.nanoTime();
        } else if (System.nanoTime() - successNanos > FAILURE_TIMEOUT.toNanos()) {
          throw new IOException(
              state.error() + "; the cluster retries until 'kiloshard backup stop'");
        }
      }
      options.getOutput().println(Instant.ofEpochMilli(state.lastPointMillis()));
    }
  }

  @Command(name = "stop", description = "Stop archiving. The archive stays.")
  void stopArchiving(@Mixin ClusterOptions options) throws IOException, InterruptedException {
    try (AdminJob job = AdminJob.connect(options)) {
      sendRequest(job, new BackupService.Request(null, null, null));
    }
  }

  @Command(name = "list", description = "Print the time of each restore point.")
  void listPoints(@Mixin Source source, @Mixin ClusterOptions options) throws IOException {
    for (long timeMillis : Archive.open(source.directory).listPoints()) {
      options.getOutput().println(Instant.ofEpochMilli(timeMillis));
    }
  }

  @Command(name = "restore", description = "Restore into an empty data directory, for 'up'.")
  void restoreCluster(
      @Mixin Source source,
      @Option(
              names = "--time",
              paramLabel = "TIMESTAMP",
              description = "Restore the last point up to " + TIME_FORMAT + ".")
          @Nullable String time,
      @Option(
              names = "--port",
              paramLabel = "PORT",
              description = "Port of the first proxy (default: the original's).")
          @Nullable Integer port,
      @Option(
              names = "--reuse-id-numbers",
              description =
                  "Confirm that each related cluster with this one's ID server numbers has stopped for good.")
          boolean reusesIdNumbers,
      @Mixin ClusterOptions options)
      throws IOException {
    Archive archive = Archive.open(source.directory);
    RestorePoint point = archive.readPoint(findPoint(archive, source, time));
    var restorer = new ClusterRestorer(archive, point, reusesIdNumbers);
    if (options.configFile == null) {
      int firstPort = port == null ? restorer.getOriginalPort() : port;
      ClusterOptions.checkRange("--port", firstPort, 1024, 65_535);
      Path directory = options.dataDirectory.toAbsolutePath().normalize();
      try (RestoreStaging staging = restorer.openStaging(directory)) {
        checkEmpty(directory);
        restoreNodes(
            restorer, restorer.createLocalConfig(directory, firstPort), staging, point, options);
      }
    } else if (port == null) {
      ClusterConfig config = options.readConfig();
      if (!options.openCluster().getLocalNodes().equals(config.nodes())
          && (time == null || parseTime(time) > archive.listPoints().last())) {
        throw new IllegalArgumentException(
            "every host must restore the same point, so pass the same --time on each, at most "
                + Instant.ofEpochMilli(archive.listPoints().last()));
      }
      try (RestoreStaging staging = restorer.openStaging(Path.of(config.dataDirectory()))) {
        ClusterConfig restoredConfig = restoreNodes(restorer, config, staging, point, options);
        if (!restoredConfig.equals(config)) {
          throw new IOException(
              "the shards are restored, but cannot serve until the section 'locale' of %s says %s"
                  .formatted(options.configFile, restoredConfig.locale()));
        }
      }
    } else {
      throw new IllegalArgumentException("--port and --config cannot be combined");
    }
    options.getOutput().println(Instant.ofEpochMilli(point.timeMillis()));
  }

  private static ClusterConfig restoreNodes(
      ClusterRestorer restorer,
      ClusterConfig config,
      RestoreStaging staging,
      RestorePoint point,
      ClusterOptions options)
      throws IOException {
    try (var progress = new ProgressBar(options.getProgressOutput(), "Restoring")) {
      return restorer.restoreNodes(
          config,
          staging,
          options.configFile == null ? options.getConfigFile() : null,
          count -> progress.updateProgress(count, point.shards().size(), "shards"));
    }
  }

  @Command(name = "prune", description = "Delete what no restore from a given time on needs.")
  void pruneArchive(
      @Mixin Source source,
      @Option(
              names = "--before",
              required = true,
              paramLabel = "TIMESTAMP",
              description = "The earliest time to keep restorable: " + TIME_FORMAT + ".")
          String time,
      @Mixin ClusterOptions options)
      throws IOException {
    Archive archive = Archive.open(source.directory);
    Long timeMillis = archive.listPoints().floor(parseTime(time));
    if (timeMillis != null) {
      archive.deleteBefore(timeMillis);
    }
  }

  static final class Source {
    @Option(names = "--from", required = true, paramLabel = "DIR", description = "The archive.")
    Path directory;
  }

  private static BackupService.Acceptance sendRequest(AdminJob job, BackupService.Request request)
      throws InterruptedException {
    return job.getController()
        .call(BackupService.REQUEST_METHOD, request, BackupService.Acceptance.class);
  }

  /** Returns milliseconds. A number needs a unit, since a wrong guess would delete backups. */
  private static @Nullable Long parseDuration(String option, @Nullable String text) {
    if (text == null) {
      return null;
    }
    String value = text.strip().toLowerCase(Locale.ROOT);
    long millis = DurationSyntax.parseDuration(value, "ms").orElse(-1);
    if (!value.equals("0")
        && (millis < 1000 || millis > MAX_DURATION.toMillis() || !value.matches(".*[a-z]"))) {
      throw new IllegalArgumentException(
          "%s must be 0, or from 1s to %dd with the unit s, min, h or d, not '%s'"
              .formatted(option, MAX_DURATION.toDays(), text));
    }
    return millis;
  }

  private static long findPoint(Archive archive, Source source, @Nullable String time)
      throws IOException {
    NavigableSet<Long> points = archive.listPoints();
    if (points.isEmpty()) {
      throw new IOException(source.directory + " is incomplete: it has no restore point");
    }
    Long timeMillis = time == null ? points.last() : points.floor(parseTime(time));
    if (timeMillis == null) {
      throw new IOException(
          "the first restore point in %s is at %s, after %s"
              .formatted(source.directory, Instant.ofEpochMilli(points.first()), time));
    }
    return timeMillis;
  }

  /** Accepts ISO 8601, and the forms that PostgreSQL and {@code date} print. */
  private static long parseTime(String text) {
    DateTimeFormatter formatter =
        new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
            .appendPattern("[ ][XXX][X]")
            .toFormatter(Locale.ROOT);
    String isoText =
        text.strip().replaceFirst("^(\\S{10}) +", "$1T").replaceFirst("(?i)(UTC|GMT)$", "Z");
    try {
      return OffsetDateTime.parse(isoText, formatter).toInstant().toEpochMilli();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException("'" + text + "' is not " + TIME_FORMAT);
    }
  }

  private static void checkEmpty(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      if (files.anyMatch(
          file -> !file.endsWith("lost+found") && !file.endsWith(RestoreStaging.DIRECTORY_NAME))) {
        throw new IOException(directory + " is not empty");
      }
    }
  }
}

package io.kiloshard.controller.backup;

import static io.kiloshard.core.backup.ArchiveCalls.RECORD_PATH;

import io.kiloshard.controller.state.AgentClient;
import io.kiloshard.controller.state.ClusterState;
import io.kiloshard.controller.state.RecordCopy;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.ConfigException;
import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.rpc.ControlMethods;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.metadata.RelatedArchives;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts backup requests on every controller, and carries them out on the leader. */
public final class BackupService {
  public static final String REQUEST_METHOD = "controller.request_backup";
  public static final String STATE_METHOD = "controller.get_backup_state";

  private static final Logger LOG = LoggerFactory.getLogger(BackupService.class);

  /** How often the leader looks for a new request. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private static final Duration PRUNE_POLL_INTERVAL = Duration.ofSeconds(1);

  /** An archive is pruned this many times within its retention time. */
  private static final int PRUNE_COUNT_PER_RETENTION = 100;

  /**
   * Takes base backups into {@code directory} and archives there. Null ends archiving. The other
   * values replace those of the archive's {@link BackupSchedule}, unless they are null.
   */
  public record Request(
      @Nullable String directory,
      @Nullable Long baseIntervalMillis,
      @Nullable Long retentionMillis) {}

  /** The reply to a {@link Request}. */
  public record Acceptance(long requestMillis, BackupSchedule schedule) {}

  private final ClusterConfig config;
  private final Path configFile;
  private final MetadataStore store;
  private final ClusterState clusterState;
  private final AgentClient agents;
  private final IdNumberRegistry idNumbers;
  private final RecordCopy<BackupState> requestCopy;
  private volatile BackupState cachedState = BackupState.NONE;
  private ClusterConfig latestConfig;

  public BackupService(
      ClusterConfig config,
      Path configFile,
      String nodeName,
      MetadataStore store,
      ClusterState clusterState,
      AgentClient agents) {
    this.config = config;
    this.configFile = configFile;
    latestConfig = config;
    this.store = store;
    this.clusterState = clusterState;
    this.agents = agents;
    idNumbers = new IdNumberRegistry(config, nodeName, store);
    requestCopy =
        new RecordCopy<>(
            config.getNodeDirectory(nodeName),
            "backup-request.json",
            BackupState.class,
            (_, stored) -> stored);
    store.watchRecord(RECORD_PATH, BackupState.class, state -> cachedState = state);
  }

  public void install(ControlMethods methods, MeterRegistry registry) {
    methods.registerMethod(REQUEST_METHOD, Request.class, this::acceptRequest);
    methods.registerMethod(STATE_METHOD, Empty.class, _ -> cachedState);
    methods.registerMethod(RelatedArchives.CLAIM_METHOD, Integer.class, idNumbers::claimNumber);
    Gauge.builder("kiloshard.backup.failing", () -> cachedState.error() == null ? 0 : 1)
        .register(registry);
    Gauge.builder("kiloshard.backup.point.age.seconds", this::computePointAge).register(registry);
  }

  /** Runs until this thread is interrupted. */
  public void runAsLeader() {
    Thread pruner =
        new PeriodicTask(PRUNE_POLL_INTERVAL, new Pruner()::pruneIfDue)
            .startThread("backup-pruner");
    try (var archiver = new ClusterArchiver(config, store, clusterState, agents)) {
      new PeriodicTask(POLL_INTERVAL, new Schedule(archiver)::runDueRound).run();
    } finally {
      pruner.interrupt();
    }
  }

  /** Copies the records to this node's directory, from which a leader restores lost ones. */
  public void saveRecords() {
    idNumbers.saveRecord();
    BackupState state = cachedState;
    if (state.requestMillis() > 0) {
      requestCopy.saveValue(state.withoutResults());
    }
  }

  private double computePointAge() {
    BackupState state = cachedState;
    long sinceMillis =
        state.lastPointMillis() > 0 ? state.lastPointMillis() : state.requestMillis();
    return state.directory() == null
        ? Double.NaN
        : (System.currentTimeMillis() - sinceMillis) / 1e3;
  }

  private Acceptance acceptRequest(Request request) {
    BackupSchedule schedule = BackupSchedule.MANUAL;
    if (request.directory() != null) {
      try {
        Archive archive = Archive.create(Path.of(request.directory()), readLatestConfig());
        schedule =
            archive
                .readSchedule()
                .withValues(request.baseIntervalMillis(), request.retentionMillis());
        archive.writeSchedule(schedule);
      } catch (IOException e) {
        throw new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, describeFailure(e));
      }
    }
    store.createRecord(RECORD_PATH, BackupState.NONE);
    BackupState accepted =
        store.updateRecord(
            RECORD_PATH, BackupState.class, state -> state.withRequest(request.directory()));
    return new Acceptance(accepted.requestMillis(), schedule);
  }

  /**
   * Users and most settings change without a restart of the controllers. A file that is being
   * edited must not stop the restore points.
   */
  private synchronized ClusterConfig readLatestConfig() {
    try {
      ClusterConfig stored = ConfigFile.readConfig(configFile);
      if (stored.secret().equals(config.secret())) {
        latestConfig = stored;
      }
    } catch (IOException | ConfigException e) {
      LOG.warn(
          "The archive keeps the earlier configuration, since {} is unreadable or invalid",
          configFile);
    }
    return latestConfig;
  }

  /** The message of a FileSystemException is often only the path. */
  private static String describeFailure(Exception failure) {
    return failure instanceof FileSystemException || failure.getMessage() == null
        ? failure.toString()
        : failure.getMessage();
  }

  /** Applies the retention time on a thread of its own, since a deletion can take minutes. */
  private final class Pruner {
    private long prunedRequestMillis;
    private long nextPassNanos;

    void pruneIfDue() throws IOException {
      BackupState state = cachedState;
      if (state.directory() == null
          || (state.requestMillis() == prunedRequestMillis
              && System.nanoTime() - nextPassNanos < 0)) {
        return;
      }
      Archive archive = Archive.openForCluster(Path.of(state.directory()), readLatestConfig());
      BackupSchedule schedule = archive.readSchedule();
      prunedRequestMillis = state.requestMillis();
      nextPassNanos =
          System.nanoTime()
              + TimeUnit.MILLISECONDS.toNanos(
                  schedule.retentionMillis() / PRUNE_COUNT_PER_RETENTION);
      if (schedule.retentionMillis() > 0) {
        Optional<Long> oldestMillis =
            schedule.findOldestRetainedPoint(
                archive.listPoints(), config.getLong(Setting.BACKUP_POINT_INTERVAL_MILLIS));
        if (oldestMillis.isPresent()) {
          archive.deleteBefore(oldestMillis.get());
        }
      }
    }
  }

  /** The state of one term as leader. */
  private final class Schedule {
    private final ClusterArchiver archiver;
    private long requestMillis;
    private long nextRoundNanos;
    private boolean isStopped = true;
    private boolean hasRestoredRecords;

    Schedule(ClusterArchiver archiver) {
      this.archiver = archiver;
    }

    void runDueRound() throws IOException, InterruptedException {
      if (!hasRestoredRecords) {
        idNumbers.restoreRecord();
        requestCopy.readValue().ifPresent(saved -> store.createRecord(RECORD_PATH, saved));
        hasRestoredRecords = true;
      }
      BackupState request = cachedState;
      if (request.requestMillis() != requestMillis) {
        archiver.close();
        requestMillis = request.requestMillis();
        isStopped = false;
      } else if (isStopped || System.nanoTime() - nextRoundNanos < 0) {
        return;
      }
      nextRoundNanos =
          System.nanoTime()
              + TimeUnit.MILLISECONDS.toNanos(config.getLong(Setting.BACKUP_POINT_INTERVAL_MILLIS));
      if (request.directory() == null) {
        archiver.stopArchiving(requestMillis);
        archiver.close();
        isStopped = true;
        return;
      }
      try {
        Archive archive = Archive.openForCluster(Path.of(request.directory()), readLatestConfig());
        idNumbers.registerArchive(archive);
        Optional<RestorePoint> point = archiver.createPoint(archive, requestMillis);
        recordResult(state -> point.map(state::withPoint).orElse(state.withError(null)));
      } catch (IOException e) {
        recordResult(state -> state.withError(describeFailure(e)));
        throw e;
      }
    }

    private void recordResult(UnaryOperator<BackupState> change) {
      store.updateRecord(
          RECORD_PATH,
          BackupState.class,
          state -> state.requestMillis() == requestMillis ? change.apply(state) : state);
    }
  }
}

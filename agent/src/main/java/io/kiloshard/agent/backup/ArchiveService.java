package io.kiloshard.agent.backup;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.backup.ArchiveCalls;
import io.kiloshard.core.backup.ArchiveCalls.Request;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.ShardInfo;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Runs one shard's {@link ShardArchiver} for the leading controller. While no controller calls, it
 * continues by itself, so that the shard's slot does not exceed its limit. Thread-safe.
 */
public final class ArchiveService {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration SILENCE_MARGIN = Duration.ofSeconds(3);

  /** Calls must not accumulate behind an archive that does not answer. */
  private static final long LOCK_TIMEOUT_SECONDS = 10;

  private interface Step<T> {
    T run(ShardArchiver archiver) throws IOException, SQLException;
  }

  private final ShardArchiver archiver;
  private final ReentrantLock lock = new ReentrantLock();
  private final long maxSilenceNanos;
  private volatile long lastStepNanos = Environment.getNanos();

  private ArchiveService(ShardRuntime runtime) {
    archiver = new ShardArchiver(runtime);
    maxSilenceNanos =
        SILENCE_MARGIN
            .plusMillis(
                2 * runtime.getAgent().getConfig().getLong(Setting.BACKUP_POINT_INTERVAL_MILLIS))
            .toNanos();
  }

  /** Must be called before the agent activates a shard. */
  public static void install(AgentContext agent) {
    var storedRequest = new AtomicReference<>(new Request(null, 0));
    agent
        .getMetadataStore()
        .watchRecord(ArchiveCalls.RECORD_PATH, Request.class, storedRequest::set);
    agent.addActivationHook(
        runtime -> {
          var service = new ArchiveService(runtime);
          runtime.putService(ArchiveService.class, service);
          PeriodicTask.Step step =
              () -> {
                if (isServedMember(runtime)) {
                  service.updateIfUncalled(Objects.requireNonNull(storedRequest.get()));
                }
              };
          runtime.startThread("archiver", new PeriodicTask(POLL_INTERVAL, step));
        });
    agent
        .getControlMethods()
        .registerMethod(
            ArchiveCalls.UPDATE_METHOD,
            ArchiveCalls.Update.class,
            update ->
                agent
                    .getShard(update.shardId())
                    .getService(ArchiveService.class)
                    .runStep(
                        archiver -> archiver.updateArchive(update.request(), update.baseMillis())))
        .registerMethod(
            ArchiveCalls.POINT_METHOD,
            ArchiveCalls.Point.class,
            point ->
                agent
                    .getShard(point.shardId())
                    .getService(ArchiveService.class)
                    .runStep(archiver -> archiver.archivePoint(point)));
  }

  /** The disk is checked once the runtime is served. A shard has no data until it has joined. */
  private static boolean isServedMember(ShardRuntime runtime) {
    AgentContext agent = runtime.getAgent();
    return runtime.equals(agent.findShard(runtime.getShardId()))
        && agent
            .getRoutingTable()
            .findShard(runtime.getShardId())
            .filter(shard -> shard.state() != ShardInfo.State.CREATING)
            .isPresent();
  }

  /** {@code stored} is outdated while this agent cannot reach ZooKeeper. */
  private void updateIfUncalled(Request stored) throws InterruptedException {
    if (Environment.getNanos() - lastStepNanos < maxSilenceNanos || lock.isLocked()) {
      return;
    }
    runStep(
        _ -> {
          Request last = archiver.getRequest();
          Request newest = stored.requestMillis() > last.requestMillis() ? stored : last;
          return (newest.directory() != null || last.directory() != null)
              && archiver.updateArchive(newest, newest.requestMillis());
        });
  }

  private <T> T runStep(Step<T> step) throws InterruptedException {
    if (!lock.tryLock(LOCK_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      throw new SqlException(SqlState.UNAVAILABLE, "an earlier copy to the archive has not ended");
    }
    try {
      return step.run(archiver);
    } catch (IOException | SQLException e) {
      archiver.disconnect();
      // The message of a FileSystemException is often only the path.
      throw new SqlException(
          SqlState.UNAVAILABLE,
          e instanceof FileSystemException ? e.toString() : String.valueOf(e.getMessage()));
    } finally {
      lastStepNanos = Environment.getNanos();
      lock.unlock();
    }
  }
}

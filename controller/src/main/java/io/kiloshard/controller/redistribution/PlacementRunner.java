package io.kiloshard.controller.redistribution;

import static io.kiloshard.controller.redistribution.ShardConnections.executeScript;

import io.kiloshard.controller.placement.LoadMonitor;
import io.kiloshard.controller.state.ClusterState;
import io.kiloshard.controller.state.MovePlan;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.placement.PlacementCutover;
import io.kiloshard.core.placement.PlacementJob;
import io.kiloshard.core.placement.PlacementJob.Phase;
import io.kiloshard.core.placement.PlacementPlan;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.rpc.ControlClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link PlacementJob}s one at a time, in the leading controller. Each step starts from
 * the job's record and the catalog, so any leader continues them. See journal/placement-changes.md.
 */
public final class PlacementRunner {
  static final String PAUSED_REASON = "moves are paused until 'kiloshard moves resume'";

  private static final Logger LOG = LoggerFactory.getLogger(PlacementRunner.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final int CLEANUP_TIMEOUT_MILLIS = 30_000;

  /** The errors that come from the table's rows or definition, or from a lack of space. */
  private static final String PERMANENT_SQL_STATES = "(0A|2[23BF]|3[89]|42|54|P0)...|53100|XX001";

  /** What an attempt uses of the controller. */
  record Services(
      ClusterConfig config,
      ClusterState state,
      LoadMonitor loadMonitor,
      ControlClient client,
      ProxyCalls proxy) {}

  private final Services services;
  private final ClusterState state;

  /** A restored backup can have the copies of a job that is not in the record. */
  private boolean mayHaveCopies = true;

  public PlacementRunner(
      ClusterConfig config, ClusterState state, LoadMonitor loadMonitor, ControlClient client) {
    this.state = state;
    services = new Services(config, state, loadMonitor, client, new ProxyCalls(config, client));
  }

  /** Advances the first unfinished job. It blocks for the time of an attempt. */
  public void runStep() throws InterruptedException {
    if (!mayHaveCopies && state.getCachedPlacementJobs().listUnfinished().isEmpty()
        || state.getCachedTable().filter(ClusterState::isFounded).isEmpty()) {
      return;
    }
    List<PlacementJob> jobs = state.readPlacementJobs().listUnfinished();
    PlacementJob job =
        jobs.stream()
            .filter(candidate -> candidate.errorFields() != null)
            .findFirst()
            .orElse(jobs.isEmpty() ? null : jobs.getFirst());
    try {
      if (mayHaveCopies) {
        dropCopies();
      }
      if (job != null) {
        advanceJob(job);
      }
    } catch (SQLException | SqlException e) {
      if (job != null) {
        recordFailure(job, e);
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  private void advanceJob(PlacementJob job) throws SQLException, InterruptedException {
    String waitReason = job.errorFields() == null ? findWaitReason() : null;
    if (waitReason != null && waitReason.equals(job.waitReason())) {
      return;
    }
    if (job.errorFields() != null) {
      // A former leader can have created copies since the last deletion.
      dropCopies();
    }
    if (services.proxy().callProxy(PlacementPlan.IS_APPLIED_METHOD, job, Boolean.class)) {
      analyzeTable(job);
      changeJob(job, old -> old.withProgress(Phase.DONE, 100, old.copiedRowCount(), null));
    } else if (job.errorFields() != null) {
      changeJob(job, old -> old.withProgress(Phase.FAILED, 0, 0, null));
    } else if (waitReason != null) {
      changeJob(job, old -> old.withProgress(Phase.WAITING, 0, 0, waitReason));
    } else {
      runAttempt(job);
    }
  }

  private @Nullable String findWaitReason() {
    MovePlan moves = state.readPlan();
    if (moves.paused()) {
      return PAUSED_REASON;
    }
    return moves.hasWork() || state.hasCachedShard(ShardInfo.State.CREATING)
        ? "buckets are moving or shards are joining"
        : null;
  }

  /** Stores the attempt's progress, and aborts it once it cannot succeed. */
  private void runAttempt(PlacementJob job) throws SQLException, InterruptedException {
    mayHaveCopies = true;
    var connections = new ShardConnections(services.config());
    var attempt = new PlacementAttempt(services, job, connections);
    storeProgress(attempt.getProgress());
    var task =
        new FutureTask<>(
            () -> {
              attempt.changePlacement();
              return true;
            });
    Thread thread = Thread.ofVirtual().name("placement-attempt").start(task);
    try {
      while (!thread.join(POLL_INTERVAL)) {
        if (state.getCachedTable().filter(attempt::hasLostPrimary).isPresent()) {
          throw new SQLException("a shard has a new primary");
        }
        PlacementJob stored = state.getCachedPlacementJobs().findJob(job.id()).orElse(job);
        if (stored.isFinished() || stored.errorFields() != null) {
          return;
        }
        if (state.isConnected() && !stored.equals(attempt.getProgress())) {
          storeProgress(attempt.getProgress());
        }
      }
      task.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof SQLException cause) {
        throw cause;
      }
      throw SqlException.from(e);
    } finally {
      connections.close();
      thread.interrupt();
      thread.join();
    }
  }

  private void storeProgress(PlacementJob progress) {
    changeJob(
        progress,
        old ->
            old.withProgress(
                progress.phase(),
                progress.percent(),
                progress.copiedRowCount(),
                progress.waitReason()));
  }

  private void recordFailure(PlacementJob job, Exception failure) {
    LOG.warn("The placement change of {} failed: {}", job.table(), failure.toString());
    SqlException error =
        failure instanceof SQLException cause
            ? new SqlException(
                Objects.requireNonNullElse(cause.getSQLState(), ""),
                String.valueOf(cause.getMessage()).replaceFirst("^ERROR: ", ""))
            : SqlException.from(failure);
    changeJob(
        job,
        old ->
            error.getSqlState().matches(PERMANENT_SQL_STATES) && old.errorFields() == null
                ? old.withError(error.withoutPosition())
                : old.withProgress(
                    Phase.WAITING, 0, 0, "it starts again after: " + error.getMessage()));
  }

  private void changeJob(PlacementJob job, UnaryOperator<PlacementJob> change) {
    state.updatePlacementJobs(jobs -> jobs.changeJob(job.id(), change));
  }

  /**
   * Also deletes the old rows after a cutover. A cutover in progress has locked the copies, so its
   * outcome is final when this returns. A WAL sender that waits for transactions does not notice
   * that its socket is closed.
   */
  private void dropCopies() throws SQLException, InterruptedException {
    try (var connections = new ShardConnections(services.config())) {
      ShardConnections.runConcurrently(
          listShards(),
          shard -> {
            Connection connection = connections.openSuperuserConnection(shard);
            connection.setNetworkTimeout(Runnable::run, CLEANUP_TIMEOUT_MILLIS);
            Queries.execute(
                connection,
                "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = ? AND pid <> pg_backend_pid()",
                ShardConnections.APPLICATION_NAME);
            // A copy must not outlast its publication, whose changes it would miss.
            for (String dropSql :
                Queries.queryColumn(
                    connection,
                    String.class,
                    """
                    SELECT 'DROP TABLE IF EXISTS ' || oid::regclass FROM pg_class
                     WHERE relnamespace = to_regnamespace('kiloshard') AND relkind = 'r' AND starts_with(relname, ?)
                     UNION ALL
                    SELECT format('DROP PUBLICATION IF EXISTS %I', pubname) FROM pg_publication WHERE starts_with(pubname, ?)
                     ORDER BY 1 DESC""",
                    PlacementCutover.TABLE_PREFIX,
                    CopySource.STREAM_PREFIX)) {
              executeScript(connection, dropSql);
            }
          });
    }
    mayHaveCopies = false;
  }

  /** A shard's statistics describe the rows that it had before. */
  private void analyzeTable(PlacementJob job) throws InterruptedException {
    try (var connections = new ShardConnections(services.config())) {
      ShardConnections.runConcurrently(
          listShards(),
          shard -> {
            Connection connection = connections.openMoverConnection(shard);
            connection.setNetworkTimeout(Runnable::run, CLEANUP_TIMEOUT_MILLIS);
            executeScript(connection, "ANALYZE " + job.table().toSql());
          });
    } catch (SQLException e) {
      LOG.warn("Cannot analyze {}: {}", job.table(), e.toString());
    }
  }

  private List<ShardInfo> listShards() {
    RoutingTable table = state.readTable();
    return table.shards().stream()
        .filter(
            shard ->
                !table.getBuckets(shard.id()).isEmpty() || shard.state() == ShardInfo.State.ACTIVE)
        .toList();
  }
}

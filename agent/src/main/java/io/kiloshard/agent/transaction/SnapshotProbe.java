package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardStatement;
import java.util.concurrent.TimeUnit;

/**
 * Finds out that a running write has taken its snapshot, so that its cut can stop holding commits.
 * Otherwise the write could wait for a row lock of a held commit. Without a cut, the commits that
 * follow need not reject the write. Confined to the event loop.
 *
 * @param isFirstWrite whether the backend had no transaction ID before the statement
 */
record SnapshotProbe(
    ShardResources shard, PendingStatement statement, int pid, boolean isFirstWrite) {
  private static final long INTERVAL_MILLIS = 3;
  private static final long MAX_INTERVAL_MILLIS = 100;
  private static final ShardStatement SELECT_PROGRESS =
      Command.createStatement(
          """
          SELECT FROM pg_catalog.pg_stat_get_activity($1::int)
           WHERE wait_event IN ('transactionid', 'tuple') OR $2::bool AND backend_xid IS NOT NULL
          """);

  void scheduleProbe() {
    // Without a cut no commit waits for the probe, so a long statement needs fewer.
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - statement.receivedNanos);
    long delayMillis =
        statement.readsCut()
            ? INTERVAL_MILLIS
            : Math.clamp(ageMillis, 2 * INTERVAL_MILLIS, MAX_INTERVAL_MILLIS);
    shard.runtime().getEventLoop().schedule(this::runProbe, delayMillis, TimeUnit.MILLISECONDS);
  }

  private void runProbe() {
    if (statement.isFinished() || !statement.awaitsSnapshot()) {
      return;
    }
    var query =
        new Command(
            SELECT_PROGRESS,
            Parameters.ofText(Integer.toString(pid), Boolean.toString(isFirstWrite)));
    shard
        .pool()
        .runReserved(BackendPool.SUPERUSER_SETTINGS, query)
        .thenRun(
            () -> {
              if (query.getRows().rowCount() > 0) {
                statement.recordSnapshot();
              } else {
                scheduleProbe();
              }
            });
  }
}

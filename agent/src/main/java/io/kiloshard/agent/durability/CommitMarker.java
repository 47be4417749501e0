package io.kiloshard.agent.durability;

import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.postgres.Queries;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Commits a mark by itself, so that the commit counter covers the commit records before it. Until
 * then, only the agent's transaction IDs can tell that a disk ends inside the last commit.
 */
public final class CommitMarker {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final ShardRuntime runtime;
  private final CommitCounter counter;
  private long previousCommitCount;
  private long markedCommitCount;

  private CommitMarker(ShardRuntime runtime, CommitCounter counter) {
    this.runtime = runtime;
    this.counter = counter;
  }

  /** Commits a mark whenever the writes of a shard stop. */
  public static void start(ShardRuntime runtime, CommitCounter counter) {

    runtime.startThread(
        "commit-marker",
        new PeriodicTask(INTERVAL, new CommitMarker(runtime, counter)::markIfIdle));
  }

  /** Blocks until a new mark is durable and counted. */
  public static void commitMark(ShardRuntime runtime) throws SQLException {
    long mark =
        runtime.withConnection(
            connection ->
                Queries.queryValue(connection, Long.class, "SELECT kiloshard.take_mark()"));
    runtime.awaitOnLoop(
        () -> {
          runtime.getService(CommitCounter.class).recordMark(mark);
          return runtime.getService(CommitRecorder.class).recordCommits();
        });
  }

  private void markIfIdle() throws SQLException {
    long commitCount = counter.countCommits();
    if (commitCount == previousCommitCount && commitCount != markedCommitCount) {
      commitMark(runtime);
      markedCommitCount = commitCount;
    }
    previousCommitCount = commitCount;
  }
}

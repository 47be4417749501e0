package io.kiloshard.proxy.routing;

import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Validates one write or lock. A slow one is validated as soon as it has its snapshot, since an
 * attempt that followed a wait for a row would find the rows that were committed during that wait.
 */
final class WriteValidation {
  private static final long DELAY_MILLIS = 5;

  private final ShardClient client;
  private final StatementState statement;
  private final ReadValidator.Round round;

  /** Completes when another call of the round has been rejected. */
  private final CompletableFuture<Void> roundRejection;

  /** Null until the shard has reported the snapshot. */
  private @Nullable Boolean isAccepted;

  private boolean isRunning;

  WriteValidation(
      ShardClient client,
      StatementState statement,
      ReadValidator.Round round,
      CompletableFuture<Void> roundRejection) {
    this.roundRejection = roundRejection;
    this.client = client;
    this.statement = statement;
    this.round = round;
  }

  /** Must be called when the write is sent, so that no other request of its part is running. */
  void startTimer(int shardId, TransactionId transactionId) {
    isRunning = true;
    if (round.key instanceof CommitWatch watch) {
      watch.recordWrite(statement::rejectAttempt);
    }
    client
        .scheduleDelay(DELAY_MILLIS)
        .thenRun(
            () -> {
              if (isRunning) {
                client
                    .sendRequest(new ShardRequest.AwaitSnapshot(shardId, transactionId))
                    .thenAccept(this::validateSnapshot);
                roundRejection.thenRun(this::cancelWrite);
              }
            });
  }

  /** Returns whether the write is consistent with the statement's other calls. */
  boolean validateReply(ShardReply reply) {
    boolean wasRunning = isRunning;
    isRunning = false;
    if (isAccepted == null) {
      isAccepted =
          reply instanceof ShardReply.Completed completed
              && statement.reads.acceptsReply(round, completed.quietNanos());
      if (wasRunning && round.key instanceof CommitWatch watch) {
        watch.recordSnapshot(/* isSlow= */ false);
      }
    }
    return isAccepted;
  }

  private void validateSnapshot(ShardReply reply) {
    if (!isRunning || !(reply instanceof ShardReply.Completed report)) {
      return;
    }
    isAccepted = statement.reads.acceptsReply(round, report.quietNanos());
    if (round.key instanceof CommitWatch watch) {
      watch.recordSnapshot(/* isSlow= */ true);
    } else if (!isAccepted) {
      cancelWrite();
    }
  }

  private void cancelWrite() {
    if (isRunning) {
      statement.rejectAttempt();
    }
  }
}

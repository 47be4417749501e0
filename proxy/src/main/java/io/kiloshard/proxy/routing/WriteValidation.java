package io.kiloshard.proxy.routing;

import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Validates one write or lock. A slow one is validated as soon as it has its snapshot, since an
 * attempt that followed a wait for a row would find the rows that were committed during that wait.
 */
final class WriteValidation {
  private static final long DELAY_MILLIS = 5;

  private final ShardClient client;
  private final StatementState statement;
  private final @Nullable CommitWatch watch;
  private final Function<ShardReply.Completed, CompletableFuture<Boolean>> validator;

  /** Null until the shard has reported the snapshot. */
  private @Nullable CompletableFuture<Boolean> earlyVerdict;

  private boolean isRunning;

  WriteValidation(
      ShardClient client,
      StatementState statement,
      @Nullable CommitWatch watch,
      Function<ShardReply.Completed, CompletableFuture<Boolean>> validator) {
    this.client = client;
    this.statement = statement;
    this.watch = watch;
    this.validator = validator;
  }

  /** Must be called when the write is sent, so that no other request of its part is running. */
  void startTimer(int shardId, TransactionId transactionId) {
    isRunning = true;
    if (watch != null) {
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
                statement.rejection.thenRun(() -> cancelWrite(shardId));
              }
            });
  }

  /** Completes with whether the write is consistent with the statement's other calls. */
  CompletableFuture<Boolean> validateReply(ShardReply.Completed reply) {
    CompletableFuture<Boolean> verdict =
        earlyVerdict != null ? earlyVerdict : validator.apply(reply);
    finishCall();
    return verdict;
  }

  /** Must be called for any other reply. */
  void finishCall() {
    if (isRunning && earlyVerdict == null && watch != null) {
      watch.recordSnapshot(/* isSlow= */ false);
    }
    isRunning = false;
  }

  private void validateSnapshot(ShardReply reply) {
    if (!isRunning || !(reply instanceof ShardReply.Completed report)) {
      return;
    }
    earlyVerdict = validator.apply(report);
    earlyVerdict.thenAccept(
        isValid -> {
          if (!isValid) {
            statement.rejectAttempt();
          }
        });
    if (watch != null) {
      watch.recordSnapshot(/* isSlow= */ true);
    }
  }

  private void cancelWrite(int shardId) {
    if (isRunning) {
      client.sendRequest(new ShardRequest.Cancel(shardId, statement.queryId));
    }
  }
}

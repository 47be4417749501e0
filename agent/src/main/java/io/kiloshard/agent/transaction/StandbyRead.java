package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.backend.Backend;
import io.kiloshard.agent.backend.BackendPool.Purpose;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.backend.SettingCommands;
import io.kiloshard.agent.snapshot.StandbySnapshot;
import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.CommitHint;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Reason;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.SpoolFile;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a query on a standby. It stores the whole result before its first reply, so that
 * the primary can take over after any failure, and no slow client delays the standby's replay.
 * Confined to the event loop.
 */
final class StandbyRead {
  /** No portal of the transaction's own backend has this ID. */
  static final int PORTAL_ID = Integer.MAX_VALUE;

  private static final ShardStatement BEGIN =
      Command.createStatement("BEGIN ISOLATION LEVEL REPEATABLE READ");
  private static final String PARALLEL_WORKERS = "max_parallel_workers";

  private final PendingStatement statement;
  private final StandbySnapshot snapshot;
  private final SpoolFile spool;
  private final Command query;
  private final CompletableFuture<ShardReply> reply = new CompletableFuture<>();
  private @Nullable Backend backend;
  private boolean hasSentFirstBatch;

  StandbyRead(PendingStatement statement, StandbySnapshot snapshot, SpoolFile.Storage storage) {
    this.statement = statement;
    this.snapshot = snapshot;
    spool = new SpoolFile(storage);
    // DDL invalidates only the prepared statements of the primary's backends.
    query = statement.createCommand().withUnnamedStatement();
    if (statement.request.transaction() == null) {
      query.withByteLimit(PendingStatement.MAX_REPLY_BYTES);
    } else {
      query.withSpool(spool);
    }
  }

  /** {@code primaryRead} runs instead after any error, so the client gets the primary's. */
  CompletableFuture<ShardReply> runQuery(Supplier<CompletableFuture<ShardReply>> primaryRead) {
    statement.beginExecution(WaitReason.POSTGRESQL);
    statement.abortHandler = this::abortQuery;
    snapshot
        .writeFile()
        .thenCompose(
            name ->
                snapshot
                    .getSession()
                    .runOnBackend(
                        Purpose.STATEMENT,
                        statement.request.settings(),
                        leased -> sendQuery(leased, name)))
        .whenComplete((_, failure) -> finishQuery(failure, primaryRead));
    return reply;
  }

  /** Returns the next rows of {@link #PORTAL_ID}. */
  ShardReply fetchRows() {
    try {
      RowBatch rows = hasSentFirstBatch ? spool.removeBatch() : query.getRows();
      List<SqlException> notices = hasSentFirstBatch ? List.of() : query.getNotices();
      hasSentFirstBatch = true;
      return spool.isEmpty()
          ? new Completed(rows, query.getCommandTag(), 0, notices, 0)
          : new Completed(rows, "", PORTAL_ID, notices, 0);
    } catch (UncheckedIOException e) {
      return new ShardReply.Failed(SqlException.from(e));
    }
  }

  void discardRows() {
    spool.clear();
  }

  private CompletableFuture<Void> sendQuery(Backend leased, String snapshotName) {
    if (reply.isDone()) {
      return CompletableFuture.allOf();
    }
    var commands = new ArrayList<Command>();
    commands.add(new Command(BEGIN));
    commands.add(Command.ofUnprepared("SET TRANSACTION SNAPSHOT '" + snapshotName + "'"));
    if (!statement.request.settings().getValues().containsKey(PARALLEL_WORKERS)) {
      // The standby's host also acknowledges commits.
      commands.add(SettingCommands.setForTransaction(PARALLEL_WORKERS, "0"));
    }
    statement.appendStartTimes(commands);
    commands.add(query);
    backend = leased;
    return snapshot
        .getSession()
        .runQuery(leased, commands)
        .thenAccept(
            outcome -> {
              backend = null;
              if (outcome.error() != null) {
                throw outcome.error();
              }
            });
  }

  /** Does not wait for the standby, which may be silent. */
  private void abortQuery() {
    if (backend != null) {
      backend.cancelExchange();
    }
    reply.complete(new ShardReply.Failed(Objects.requireNonNull(statement.abortError)));
  }

  private void finishQuery(
      @Nullable Throwable failure, Supplier<CompletableFuture<ShardReply>> primaryRead) {
    backend = null;
    if (reply.isDone()) {
      discardRows();
    } else if (query.hasOverflowed() && statement.request.transaction() == null) {
      reply.complete(new NotExecuted(Reason.NEEDS_PORTAL));
    } else if (failure == null && !query.hasOverflowed()) {
      ShardReply first =
          statement.request.call().rowLimit() == ShardCall.NO_ROWS
              ? new Completed(RowBatch.EMPTY, "", PORTAL_ID, List.of(), 0)
              : fetchRows();
      reply.complete(
          first instanceof Completed rows
              ? rows.withHints(Set.of(CommitHint.READ_ON_STANDBY))
              : first);
    } else {
      discardRows();
      snapshot
          .prepareFallback(failure)
          .thenAccept(
              refusal -> {
                if (refusal.isPresent()) {
                  reply.complete(new NotExecuted(refusal.get()));
                } else if (!reply.isDone()) {
                  runOnPrimary(primaryRead);
                }
              });
    }
  }

  private void runOnPrimary(Supplier<CompletableFuture<ShardReply>> primaryRead) {
    statement.abortHandler = null;
    statement.restartQueueing();
    CompletableFuture.allOf()
        .thenCompose(_ -> primaryRead.get())
        .thenAccept(reply::complete)
        .exceptionally(
            failure -> {
              reply.completeExceptionally(failure);
              return null;
            });
  }
}

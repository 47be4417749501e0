package io.kiloshard.proxy.routing;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.clock.TimeInterval;
import io.kiloshard.core.error.ReadConflictException;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardGroup;
import io.kiloshard.core.shard.ShardGroup.Assignment;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Reason;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.StartTimes;
import io.kiloshard.proxy.transaction.Transaction;
import io.kiloshard.proxy.transaction.WriteEffects;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes single attempts at one gateway call. An empty result means that the shard did not execute
 * the request, and that the caller should route it again now.
 */
final class Dispatcher {
  final OverloadCheck overloadCheck;
  final Rerouting rerouting;

  private final SessionGateway session;
  private final ShardClient client;
  private final StatementState statement;
  private final @Nullable Transaction transaction;
  private final SessionSettings settings;
  private final Round round;

  private @Nullable ReadScope readScope;
  private @Nullable ShardCall lastCall;

  Dispatcher(
      SessionGateway session,
      @Nullable Transaction transaction,
      SessionSettings settings,
      @Nullable Object readKey) {
    this.session = session;
    round = new Round(readKey, transaction);
    this.transaction = transaction;
    this.settings = settings;
    client = session.getClient();
    statement = session.getStatement();
    overloadCheck = new OverloadCheck(client, session.getPoolMember(), statement, transaction);
    rerouting = new Rerouting(session, statement, transaction);
  }

  ShardClient getClient() {
    return client;
  }

  ReadValidator getValidator() {
    return statement.reads;
  }

  /** Announces the parts of a scatter, and later those that replace a redirected one. */
  void recordParts(List<Assignment> parts) {
    round.recordParts(parts);
  }

  /** Must be called when the gateway call has ended. */
  void finishRound() {
    round.end.complete(null);
  }

  /** Must follow all replies of the gateway call. Returns false if their timestamp is too low. */
  boolean confirmTimestamp() {
    TimestampRead timestampRead = statement.timestampRead;
    return timestampRead == null || !hasTimestamp() || timestampRead.confirmTimestamp();
  }

  private boolean hasTimestamp() {
    return readScope != null && readScope.timestamp() != 0;
  }

  CompletableFuture<Optional<Result>> tryExecute(int shardId, BucketSet buckets, ShardCall call) {
    TimestampRead timestampRead = statement.timestampRead;
    CompletableFuture<ReadScope> admitted =
        timestampRead == null
            ? null
            : timestampRead.admitCall(statement.reads, round, shardId, buckets, call);
    if (admitted == null) {
      admitted = statement.reads.admitCall(round, shardId, call);
    }
    return admitted == null
        ? Futures.callSafely(() -> executeCall(shardId, buckets, call))
        : admitted.thenCompose(
            scope -> {
              readScope = scope;
              return executeCall(shardId, buckets, call);
            });
  }

  private CompletableFuture<Optional<Result>> executeCall(
      int shardId, BucketSet buckets, ShardCall call) {
    // A write that validation can reject must not commit by itself.
    if (call.rowLimit() != 0
        || transaction == null && call.statement().access() != Access.READ && round.canBeRejected) {
      return executeWithPortal(shardId, buckets, call);
    }
    return executeIn(needsTransaction(shardId, call) ? transaction : null, shardId, buckets, call);
  }

  private boolean needsTransaction(int shardId, ShardCall call) {
    return transaction != null
        && !round.importsSnapshot
        && (call.statement().access() != Access.READ
            || round.staysInTransaction
            || transaction.affectsReads(shardId));
  }

  private CompletableFuture<Optional<Result>> executeWithPortal(
      int shardId, BucketSet buckets, ShardCall call) {
    // A backend that imports a snapshot cannot run the transaction's later statements.
    boolean mayImport = hasTimestamp() || readScope != null && readScope.cutId() != 0;
    if (mayImport ? needsTransaction(shardId, call) : transaction != null) {
      return executeIn(transaction, shardId, buckets, call);
    }
    Transaction implicit = session.createImplicitTransaction(settings);
    CompletableFuture<Optional<Result>> attempt = executeIn(implicit, shardId, buckets, call);
    return attempt
        .handle((result, failure) -> failure == null && result.isEmpty())
        .thenCompose(
            notExecuted ->
                notExecuted
                    ? implicit.rollback().thenCompose(_ -> attempt)
                    : implicit
                        .endAfter(
                            attempt.thenApply(Optional::orElseThrow), statement::getCancellation)
                        .thenApply(Optional::of));
  }

  private CompletableFuture<Optional<Result>> executeIn(
      @Nullable Transaction owner, int shardId, BucketSet buckets, ShardCall call) {
    boolean writes = call.statement().access() != Access.READ;
    var read = new CommitOrderCheck.Read(shardId, buckets, call.statement().effects());
    statement.reads.recordRead(round, read);
    TargetRowCheck rowCheck =
        writes && round.exportScope != null
            ? TargetRowCheck.tryCreate(session, settings, round.exportScope, read, call)
            : null;
    WriteValidation writeValidation =
        writes && owner != null && readScope != null
            ? prepareValidation(read, call, rowCheck)
            : null;
    return sendExecute(owner, shardId, buckets, call, writeValidation)
        .thenCompose(
            reply -> {
              if (reply instanceof ShardReply.Completed completed) {
                Result result = session.convertReply(owner, shardId, call.rowLimit(), completed);
                if (writes) {
                  statement.reads.recordWriteResult(round, call.statement(), result);
                }
                return (writeValidation != null
                        ? writeValidation.validateReply(completed)
                        : validateReply(read, completed))
                    .thenCompose(
                        isValid ->
                            isValid && rowCheck != null
                                ? rowCheck.checkRows()
                                : CompletableFuture.completedFuture(isValid))
                    .thenCompose(
                        isValid ->
                            isValid
                                ? CompletableFuture.completedFuture(Optional.of(result))
                                : rejectResult(result));
              }
              if (writeValidation != null) {
                writeValidation.finishCall();
              }
              return reply instanceof NotExecuted refusal
                      && refusal.reason() == Reason.NEEDS_PORTAL
                      && owner == null
                  ? executeWithPortal(shardId, buckets, call)
                  : prepareRetry(shardId, buckets, writes, reply).thenApply(_ -> Optional.empty());
            });
  }

  private @Nullable WriteValidation prepareValidation(
      CommitOrderCheck.Read read, ShardCall call, @Nullable TargetRowCheck rowCheck) {
    statement.reads.needs.recordValidatedWrite(read.buckets(), call, settings);
    return round.canBeRejected || round.key instanceof CommitWatch
        ? new WriteValidation(
            client,
            statement,
            round.key instanceof CommitWatch watch ? watch : null,
            reply ->
                rowCheck == null
                    ? validateReply(read, reply)
                    : validateReply(read, reply).thenApply(rowCheck::deferVerdict))
        : null;
  }

  /** Sends a call of a {@link GroupAttempt}, which interprets the reply itself. */
  CompletableFuture<ShardReply> sendOnce(int shardId, BucketSet buckets, ShardCall call) {
    return sendOnce(shardId, buckets, call, ReadScope.ALL_COMMITS);
  }

  CompletableFuture<ShardReply> sendOnce(
      int shardId, BucketSet buckets, ShardCall call, ReadScope scope) {
    readScope = scope;
    return sendExecute(
        needsTransaction(shardId, call) ? transaction : null, shardId, buckets, call, null);
  }

  private CompletableFuture<ShardReply> sendExecute(
      @Nullable Transaction owner,
      int shardId,
      BucketSet buckets,
      ShardCall call,
      @Nullable WriteValidation validation) {
    lastCall = call;
    rerouting.lastStatement = call.statement();
    boolean writes = call.statement().access() != Access.READ;
    if (transaction != null) {
      transaction.checkBucketOwner(shardId, buckets);
    }
    if (writes) {
      statement.recordWriteCall(call.statement(), session.isInTransaction());
    }
    LongFunction<CompletableFuture<ShardReply>> sender =
        deadlineTime ->
            sendRequest(
                owner,
                shardId,
                call.statement(),
                writes,
                (participation, sentSettings) -> {
                  if (validation != null && participation != null) {
                    validation.startTimer(shardId, participation.id());
                  }
                  return new ShardRequest.Execute(
                      shardId,
                      call,
                      sentSettings,
                      findStartTimes(call.statement()),
                      buckets,
                      rerouting.getRequestVersion(buckets),
                      participation,
                      statement.queryId,
                      rerouting.getHoldBudgetMillis(),
                      client.getCommitCounter(shardId),
                      readScope,
                      0,
                      statement.isMultiRound,
                      deadlineTime);
                });
    // A transaction has no effect until the proxy commits it, and its requests cannot be repeated.
    CompletableFuture<ShardReply> reply =
        owner == null && statement.equals(session.getStatement())
            ? session.deadline.sendRequest(sender)
            : sender.apply(0);
    reply = statement.statistics.measureCall(shardId, call, reply);
    if (!writes) {
      return reply;
    }
    return reply.thenApply(
        received -> {
          if (received instanceof ShardReply.Completed) {
            if (owner != null) {
              owner.pinBuckets(shardId, buckets);
            } else if (WriteEffects.mayHaveChangedClientData(call.statement(), received)) {
              session.recordCommittedWrites();
            }
          }
          return received;
        });
  }

  ShardRequest.ReadPage createPageRequest(
      ShardGroup group, PageCall call, int rowCount, TimeInterval startTime) {
    List<Assignment> shards = group.getAssignments();
    long[] commitCounters = new long[shards.size()];
    for (int index = 0; index < commitCounters.length; index++) {
      statement.contactedShardIds.set(shards.get(index).shardId());
      commitCounters[index] = client.getCommitCounter(shards.get(index).shardId());
    }
    return new ShardRequest.ReadPage(
        group,
        call,
        rowCount,
        settings,
        rerouting.getRequestVersion(group.getBuckets()),
        statement.queryId,
        rerouting.getHoldBudgetMillis(),
        commitCounters,
        startTime);
  }

  /** A redirect updates the routing. Outages are left to the requests for single shards. */
  CompletableFuture<ShardReply> sendPageRequest(ShardGroup group, ShardRequest request) {
    return statement
        .statistics
        .measurePage(request, sendAutocommit(request))
        .thenCompose(
            reply ->
                reply.isStaleCatalog()
                    ? rerouting
                        .reloadCatalog(request.shardId(), group.getBuckets())
                        .thenApply(_ -> reply)
                    : CompletableFuture.completedFuture(reply))
        .thenApply(
            reply -> {
              if (reply instanceof ShardReply.Page page) {
                statement.statistics.recordPage(group, page);
              }
              if (reply instanceof ShardReply.Failed failed && !failed.isOutcomeUnknown()) {
                throw statement.translateError(failed.error());
              }
              if (reply instanceof NotExecuted refusal && reply.isRedirect()) {
                client.getView().updateOwners(refusal.owners());
              }
              return reply;
            });
  }

  private CompletableFuture<Boolean> validateReply(
      CommitOrderCheck.Read read, ShardReply.Completed reply) {
    if (readScope == null) {
      return CompletableFuture.completedFuture(true);
    }
    if (statement.timestampRead != null && hasTimestamp()) {
      statement.timestampRead.recordReply(read.shardId(), reply);
      return CompletableFuture.completedFuture(!round.shardIds.isEmpty() || confirmTimestamp());
    }
    CompletableFuture<Boolean> verdict =
        statement.reads.acceptsReply(round, reply.quietNanos())
            ? statement.reads.checkCommitOrder(round, read, reply.commitAgeNanos())
            : CompletableFuture.completedFuture(false);
    return verdict.thenApply(
        isValid -> {
          if (!isValid) {
            statement.reads.recordConflict(read);
          }
          return isValid;
        });
  }

  private static CompletableFuture<Optional<Result>> rejectResult(Result result) {
    Result.Continuation portal = result.continuation();
    return (portal == null ? CompletableFuture.allOf() : portal.close())
        .thenCompose(_ -> CompletableFuture.failedFuture(new ReadConflictException()));
  }

  CompletableFuture<Optional<Description>> tryDescribe(int shardId, ShardStatement described) {
    rerouting.lastStatement = described;
    // Parsing must see the transaction's own DDL, and would otherwise wait for its own table locks.
    Transaction owner =
        transaction != null
                && (transaction.getStagedCatalog() != null || transaction.hasWritten(shardId))
            ? transaction
            : null;
    return sendRequest(
            owner,
            shardId,
            described,
            false,
            (participation, sentSettings) ->
                new ShardRequest.Describe(
                    shardId,
                    described,
                    sentSettings,
                    findStartTimes(described),
                    rerouting.getRequestVersion(BucketSet.EMPTY),
                    participation,
                    statement.queryId))
        .thenCompose(
            reply ->
                reply instanceof ShardReply.Described(Description description)
                    ? CompletableFuture.completedFuture(Optional.of(description))
                    : prepareRetry(shardId, BucketSet.EMPTY, false, reply)
                        .thenApply(_ -> Optional.empty()));
  }

  private CompletableFuture<ShardReply> sendRequest(
      @Nullable Transaction owner,
      int shardId,
      ShardStatement shardStatement,
      boolean writes,
      BiFunction<@Nullable Participation, SessionSettings, ShardRequest> requestFactory) {
    if (owner == null) {
      return sendAutocommit(requestFactory.apply(null, settings));
    }
    if (session.isTransactionReserved()) {
      return CompletableFuture.failedFuture(
          new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "earlier statements have not run yet"));
    }
    overloadCheck.admitRequest(shardId);
    if (statement.cancellation != null) {
      return CompletableFuture.failedFuture(statement.cancellation);
    }
    int writeCount = writes ? 1 : 0;
    statement.transactionWriteCount += writeCount;
    // After SET TRANSACTION READ ONLY, a part with writes must still be able to store a decision.
    SessionSettings sentSettings =
        owner.hasWrittenInReadWriteMode(shardId)
                && (!writes || shardStatement.effects().hasFlag(Effects.Flag.LOCKS_TABLES))
            ? Transaction.allowWrites(settings)
            : settings;
    return owner
        .sendRequest(
            shardId,
            shardStatement,
            writes,
            sentSettings,
            participation -> requestFactory.apply(participation, sentSettings))
        .thenApply(
            reply -> {
              statement.transactionWriteCount -= reply instanceof NotExecuted ? writeCount : 0;
              return reply;
            });
  }

  private CompletableFuture<ShardReply> sendAutocommit(ShardRequest request) {
    overloadCheck.admitRequest(request.shardId());
    return statement.cancellation != null
        ? CompletableFuture.failedFuture(statement.cancellation)
        : client.sendRequest(request);
  }

  void recordPartError(int shardId, SqlException error) {
    if (error instanceof ReadConflictException
        && lastCall != null
        && lastCall.statement().access() != Access.READ) {
      statement.rejectAttempt();
    }
    overloadCheck.recordPartError(shardId, error);
  }

  private @Nullable StartTimes findStartTimes(ShardStatement shardStatement) {
    Catalog staged = transaction == null ? null : transaction.getStagedCatalog();
    return shardStatement.needsStartTimes(staged != null ? staged : rerouting.getRequestCatalog())
        ? session.readClock()
        : null;
  }

  /** Completes when the request may be sent again, or fails with the client's error. */
  private CompletableFuture<Void> prepareRetry(
      int shardId, BucketSet buckets, boolean writes, ShardReply reply) {
    return switch (reply) {
      case ShardReply.Failed failed when writes || !failed.isOutcomeUnknown() ->
          throw statement.translateError(failed.error());
      case NotExecuted refusal when refusal.reason() == Reason.NOT_OWNER ->
          rerouting.followRedirect(shardId, buckets, refusal.owners());
      case NotExecuted refusal when refusal.reason() == Reason.STALE_CATALOG ->
          rerouting.reloadCatalog(shardId, buckets);
      case NotExecuted refusal when refusal.reason() == Reason.NO_TIMESTAMP_READS -> {
        if (statement.timestampRead != null) {
          statement.timestampRead.recordUnsupportedShard(shardId);
        }
        throw recordLostSnapshot(shardId, buckets);
      }
      case NotExecuted refusal when refusal.reason() == Reason.SNAPSHOT_LOST ->
          throw recordLostSnapshot(shardId, buckets);
      default -> rerouting.waitForShard(shardId, buckets);
    };
  }

  private SqlException recordLostSnapshot(int shardId, BucketSet buckets) {
    if (readScope == null) {
      return new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "the transaction's snapshot lacks these rows, because they moved or a shard was unavailable");
    }
    if (readScope.cutId() != 0 && lastCall != null) {
      statement.refusedCutRead =
          new CommitOrderCheck.Read(shardId, buckets, lastCall.statement().effects());
    }
    return new ReadConflictException();
  }
}

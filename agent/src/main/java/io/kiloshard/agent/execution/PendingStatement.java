package io.kiloshard.agent.execution;

import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.backend.SettingCommands;
import io.kiloshard.agent.ownership.BucketGate;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardConnection;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardReply.Described;
import io.kiloshard.core.shard.ShardReply.Failed;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Reason;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.StartTimes;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A statement to execute or describe that has no reply yet. */
final class PendingStatement extends PendingRequest {
  /** A larger result needs a portal. */
  static final int MAX_REPLY_BYTES = 512 * 1024;

  final Execute request;
  final StatementProfile profile;
  final boolean describeOnly;

  /** Null if the catalog version check does not apply. */
  @Nullable Catalog admittedCatalog;

  BucketGate.@Nullable Ticket ticket;
  boolean needsFilter;

  /** The start of the wait that the queue timeout applies to. */
  long waitStartNanos = receivedNanos;

  /** The kind of exclusive backend that the statement is waiting for, if any. */
  BackendPool.@Nullable Purpose awaitedPurpose;

  /** Lets the next statement of a {@link HotBucketQueue} run. */
  @Nullable Runnable permitRelease;

  PendingStatement(
      RequestRegistry registry,
      Object origin,
      Execute request,
      StatementProfile profile,
      boolean describeOnly,
      Consumer<ShardReply> replySink) {
    super(registry, origin, request.queryId(), replySink);
    this.request = request;
    this.profile = profile;
    this.describeOnly = describeOnly;
    inputBytes = ShardConnection.getInputBytes(request);
  }

  static SqlException createOverflowError(String sqlState) {
    return new SqlException(
        sqlState,
        "a batch of result rows exceeds the limit of " + Command.MAX_RESULT_BYTES + " bytes");
  }

  Access getAccess() {
    return describeOnly ? Access.READ : profile.statement.access();
  }

  CatalogBarrier.Scope getCatalogScope() {
    return CatalogBarrier.Scope.of(request.buckets());
  }

  boolean mayWrite() {
    return getAccess() != Access.READ;
  }

  /** Whether the statement runs in a transaction block when it runs alone in autocommit. */
  boolean needsCommit() {
    return mayWrite() && getAccess() != Access.MAINTENANCE;
  }

  boolean isCopy() {
    return request.call().copyData() != null;
  }

  boolean isBatchable() {
    return profile.batchable && !profile.isSlow() && !isCopy();
  }

  /**
   * Appends the command that must directly precede the statement, if the request has start times.
   */
  void appendStartTimes(List<Command> commands) {
    StartTimes times = request.startTimes();
    if (times != null) {
      commands.add(SettingCommands.setStartTimes(times));
    }
  }

  Command createCommand() {
    Parameters parameters = request.call().parameters();
    Command command =
        needsFilter && profile.filteredStatement != null && !describeOnly
            ? new Command(
                profile.filteredStatement,
                parameters.appendValue(Parameters.BINARY_FORMAT, request.buckets().toBitmap()))
            : new Command(profile.statement, parameters);
    if (describeOnly) {
      return command.withDescribeOnly();
    }
    if (profile.hasStringLiteral) {
      command.withParseSettings(request.settings());
    }
    if (!profile.isWorthPreparing()
        || (request.startTimes() != null && profile.hasContainerLiteral)) {
      command.withUnnamedStatement();
    }
    return command.withCopyData(request.call().copyData());
  }

  ShardReply createReply(Command command, long commitCounter) {
    return describeOnly
        ? new Described(command.getDescription())
        : new Completed(
            command.getRows(), command.getCommandTag(), 0, command.getNotices(), commitCounter);
  }

  @Override
  void releaseResources() {
    if (ticket != null) {
      ticket.release();
    }
    if (permitRelease != null) {
      permitRelease.run();
    }
  }

  @Override
  ShardReply createShutdownReply(SqlException cause) {
    if (request.transaction() != null) {
      return new Failed(cause.withField('C', SqlState.SERIALIZATION_FAILURE));
    }
    return running && mayWrite()
        ? super.createShutdownReply(cause)
        : new NotExecuted(Reason.UNAVAILABLE);
  }
}

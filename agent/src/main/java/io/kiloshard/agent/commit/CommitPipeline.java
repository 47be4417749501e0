package io.kiloshard.agent.commit;

import io.kiloshard.agent.backend.Backend;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.commit.CommitRecords.DecidedPart;
import io.kiloshard.agent.durability.CommitCounter;
import io.kiloshard.agent.isolation.ShardIsolation;
import io.kiloshard.agent.isolation.WriteSet;
import io.kiloshard.agent.runtime.PartnerCounters;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardReply.Failed;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardStatement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Sends every commit of clients' writes to PostgreSQL: those of batches, transactions, escrow
 * groups and prepared parts. Each gets its timestamp from {@link ShardIsolation} after its last
 * statement, is preceded by one of the {@link CommitRecords}, and advances the commit counter. No
 * step can be cancelled. Confined to the event loop.
 */
public final class CommitPipeline {
  private static final ShardStatement BEGIN = Command.createStatement("BEGIN");
  private static final ShardStatement COMMIT = Command.createStatement("COMMIT");
  private static final ShardStatement SKIP_FLUSH =
      Command.createStatement("SET LOCAL synchronous_commit = off");

  /**
   * A transaction block without an error, or the implicit transaction of {@link
   * Backend#runOpenExchange}.
   *
   * @param cleanup runs after the last exchange, and must roll back a block that is still open
   */
  public record OpenTransaction(Backend backend, Supplier<CompletableFuture<Void>> cleanup) {
    public OpenTransaction(Backend backend) {
      this(backend, backend::rollBack);
    }
  }

  private final BackendPool pool;
  private final CommitCounter counter;
  private final PartnerCounters partnerCounters;
  private final AsynchronousCommits asynchronousCommits;
  private final PreparedCommitQueue preparedCommits;

  public CommitPipeline(ShardRuntime runtime, BackendPool pool, CommitCounter counter) {
    this.pool = pool;
    this.counter = counter;
    partnerCounters = runtime.getAgent().getPartnerCounters();
    asynchronousCommits = new AsynchronousCommits(runtime, pool);
    preparedCommits = new PreparedCommitQueue(this::commitPreparedGroup);
  }

  public AsynchronousCommits getAsynchronousCommits() {
    return asynchronousCommits;
  }

  /**
   * Commits {@code transaction} at {@code timestamp}. A {@link Failed} reply means a rollback.
   *
   * @param decisions the requests of the cross-shard transactions that this commit decides
   */
  public CompletableFuture<ShardReply> commit(
      OpenTransaction transaction, long timestamp, List<End> decisions, WriteSet writes) {
    Command record = CommitRecords.createCommitRecord(timestamp, decisions);
    List<Command> commands =
        transaction.backend().isInTransaction()
            ? List.of(record, new Command(COMMIT))
            : List.of(record);
    return runLastExchange(transaction, commands)
        .thenApply(error -> createCommitReply(error, record, writes));
  }

  /** The same for a block whose locks on {@code writes} are released before its WAL is flushed. */
  public CompletableFuture<ShardReply> commitAsynchronously(
      OpenTransaction transaction, long timestamp, List<End> decisions, WriteSet writes) {
    Command record = CommitRecords.createCommitRecord(timestamp, decisions);
    List<Command> commands = List.of(new Command(SKIP_FLUSH), record, new Command(COMMIT));
    return asynchronousCommits
        .runCommit(writes, () -> runLastExchange(transaction, commands))
        .thenApply(error -> createCommitReply(error, record, writes));
  }

  /** Prepares a transaction block. A {@link Failed} reply means a rollback. */
  public CompletableFuture<ShardReply> prepare(
      OpenTransaction transaction, PreparedName name, WriteSet writes) {
    Command record = CommitRecords.createPrepareRecord(name);
    List<Command> commands =
        List.of(record, Command.ofUnprepared("PREPARE TRANSACTION '" + name + "'"));
    return runLastExchange(transaction, commands)
        .thenApply(
            error -> {
              if (error.isPresent()) {
                return new Failed(error.get());
              }
              writes.setXid(CommitRecords.findXid(record));
              return Completed.ofCommand("PREPARE TRANSACTION", counter.recordPrepare(record));
            });
  }

  /** {@code isAwaited} tells whether a client or another transaction is known to wait for it. */
  public CompletableFuture<ShardReply> commitPrepared(
      PreparedName name, long timestamp, boolean isAwaited) {
    return preparedCommits.commitPart(new DecidedPart(name, timestamp), isAwaited);
  }

  public CompletableFuture<ShardReply> rollBackPrepared(PreparedName name) {
    return pool.runReserved(
            BackendPool.SUPERUSER_SETTINGS,
            Command.ofUnprepared("ROLLBACK PREPARED '" + name + "'"))
        .thenApply(_ -> Completed.ofCommand("ROLLBACK PREPARED", counter.getValue()));
  }

  /** The other parts may all be prepared, so a disk that lacks this rollback would commit. */
  public CompletableFuture<ShardReply> withdrawPrepared(PreparedName name) {
    Command record = CommitRecords.createEmptyRecord();
    return rollBackPrepared(name)
        .thenCompose(_ -> pool.runReserved(BackendPool.SUPERUSER_SETTINGS, record))
        .thenApply(_ -> Completed.ofCommand("ROLLBACK PREPARED", counter.recordCommit(record)));
  }

  private CompletableFuture<ShardReply> commitPreparedGroup(List<DecidedPart> parts) {
    List<PreparedName> names = parts.stream().map(DecidedPart::name).toList();
    Command record = CommitRecords.createDecisionRecord(parts, findPartnerCounters(names));
    var commands = new ArrayList<>(List.of(new Command(BEGIN), record, new Command(COMMIT)));
    names.forEach(name -> commands.add(Command.ofUnprepared("COMMIT PREPARED '" + name + "'")));
    return pool.runReserved(BackendPool.SUPERUSER_SETTINGS, commands)
        .thenApply(
            _ ->
                Completed.ofCommand(
                    "COMMIT PREPARED", counter.recordPreparedCommits(record, names)));
  }

  private Map<Integer, Long> findPartnerCounters(List<PreparedName> names) {
    var counters = new HashMap<Integer, Long>();
    for (PreparedName name : names) {
      name.decisionShardIds()
          .forEach(shardId -> counters.put(shardId, partnerCounters.getCounter(shardId)));
    }
    return counters;
  }

  /** Returns the error that has rolled the transaction back, if any. */
  private static CompletableFuture<Optional<SqlException>> runLastExchange(
      OpenTransaction transaction, List<Command> commands) {
    boolean isBlock = transaction.backend().isInTransaction();
    return transaction
        .backend()
        .runExchange(commands)
        .thenCompose(
            outcome -> {
              // A timeout that is reported after COMMIT or PREPARE has not undone it.
              Optional<SqlException> error =
                  isBlock && outcome.completedCount() == commands.size()
                      ? Optional.empty()
                      : Optional.ofNullable(outcome.error());
              return transaction.cleanup().get().thenApply(_ -> error);
            });
  }

  private ShardReply createCommitReply(
      Optional<SqlException> error, Command record, WriteSet writes) {
    if (error.isPresent()) {
      return new Failed(error.get());
    }
    writes.setXid(CommitRecords.findXid(record));
    return Completed.ofCommand("COMMIT", counter.recordCommit(record));
  }
}

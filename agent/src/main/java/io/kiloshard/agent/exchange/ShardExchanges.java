package io.kiloshard.agent.exchange;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.rpc.RpcPeer;
import io.kiloshard.core.shard.ExchangeCall;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.protocol.ExchangeCodec;
import io.kiloshard.protocol.FrameTypes;
import io.kiloshard.protocol.ShardReplyCodec;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Serves the {@link ExchangeCall}s of one shard. It passes a task's statement to the shard's
 * executor as an ordinary request, so that ownership, snapshots, privileges and settings apply as
 * to any other. Confined to the event loop.
 */
public final class ShardExchanges {
  /** Runs the requests that use no exchange. */
  public interface RequestExecutor {
    void executeRequest(Object origin, ShardRequest request, Consumer<ShardReply> replySink);
  }

  private final int shardId;
  private final Executor loop;
  private final ExchangeStore store;
  private final InputLoader loader;
  private final int runBytes;
  private final List<RunningTask> tasks = new ArrayList<>();

  ShardExchanges(
      int shardId, Executor loop, ExchangeStore store, InputLoader loader, int runBytes) {
    this.shardId = shardId;
    this.loop = loop;
    this.store = store;
    this.loader = loader;
    this.runBytes = runBytes;
  }

  /** Answers {@code request}, or passes it on to {@code executor}. */
  public void handleRequest(
      Object origin,
      ShardRequest request,
      Consumer<ShardReply> replySink,
      RequestExecutor executor) {
    ExchangeCall call = request instanceof Execute execute ? execute.call().exchange() : null;
    if (call == null && tasks.isEmpty()) {
      executor.executeRequest(origin, request, replySink);
      return;
    }
    CompletableFuture<ShardReply> reply =
        call == null
            ? updateTasks(origin, request)
            : runCall(origin, (Execute) request, call, executor);
    if (reply == null) {
      executor.executeRequest(origin, request, replySink);
    } else {
      reply
          .exceptionally(failure -> new ShardReply.Failed(SqlException.from(failure)))
          .thenAccept(replySink);
    }
  }

  /** Answers a {@link FrameTypes#READ_EXCHANGE} frame, on any event loop. */
  public static void serveRead(AgentContext agent, RpcPeer peer, int requestId, ByteBuf payload) {
    ShardExchanges shard = agent.getShard(payload.readInt()).getService(ShardExchanges.class);
    shard
        .readRows(ExchangeCodec.decodeRead(payload), peer.getEventLoop())
        .whenComplete(
            (reply, failure) -> {
              if (failure == null) {
                peer.sendUnorderedReply(
                    requestId, output -> ShardReplyCodec.encodeReply(output, reply));
              } else {
                peer.replyError(requestId, SqlException.from(failure));
              }
            });
  }

  /** Frees what belongs to a connection that has closed. */
  public void abortRequests(Object origin) {
    abortTasks(task -> task.origin.equals(origin));
    store.deleteFiles(shardId, origin::equals);
  }

  private CompletableFuture<ShardReply> runCall(
      Object origin, Execute request, ExchangeCall call, RequestExecutor executor) {
    return switch (call) {
      case ExchangeCall.Task definition -> {
        var task = new RunningTask(origin, request, definition, executor, loop);
        tasks.add(task);
        yield removeAtEnd(task, task.openPortal(loader));
      }
      case ExchangeCall.Read read -> readRows(read, loop);
      case ExchangeCall.Release release -> {
        store.deleteFile(shardId, release.exchangeId());
        yield CompletableFuture.completedFuture(Completed.ofCommand("", 0));
      }
    };
  }

  /** Returns null unless {@code request} fetches from a task's portal. */
  private @Nullable CompletableFuture<ShardReply> updateTasks(Object origin, ShardRequest request) {
    switch (request) {
      case ShardRequest.Fetch fetch -> {
        for (RunningTask task : tasks) {
          if (task.hasPortal(fetch.transactionId(), fetch.portalId())) {
            ExchangeFile file = store.openFile(shardId, task.definition.outputId(), task.origin);
            return removeAtEnd(task, task.storeRun(fetch, file, runBytes));
          }
        }
      }
      case ShardRequest.Cancel cancel ->
          // The task stays, because a later fetch must not return its rows to the proxy.
          tasks.stream()
              .filter(task -> task.origin.equals(origin) && task.getQueryId() == cancel.queryId())
              .toList()
              .forEach(task -> task.cancel(createCancelError()));
      case ShardRequest.ClosePortal close ->
          abortTasks(task -> task.hasPortal(close.transactionId(), close.portalId()));
      case ShardRequest.End end -> abortTasks(task -> task.isInTransaction(end.transactionId()));
      default -> {}
    }
    return null;
  }

  private CompletableFuture<ShardReply> removeAtEnd(
      RunningTask task, CompletableFuture<ShardReply> step) {
    return step.whenComplete(
        (reply, _) -> {
          if (!(reply instanceof Completed completed
              && completed.portalId() != 0
              && task.hasOutput())) {
            tasks.remove(task);
          }
        });
  }

  private void abortTasks(Predicate<RunningTask> isAborted) {
    List<RunningTask> aborted = tasks.stream().filter(isAborted).toList();
    tasks.removeAll(aborted);
    aborted.forEach(task -> task.cancel(createCancelError()));
  }

  private static SqlException createCancelError() {
    return new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
  }

  private CompletableFuture<ShardReply> readRows(ExchangeCall.Read read, Executor replyLoop) {
    return ExchangeStore.runOffLoop(
        replyLoop,
        () -> {
          Result result = store.readRows(shardId, read);
          return new Completed(result.rows(), result.commandTag(), 0, List.of(), 0);
        });
  }
}

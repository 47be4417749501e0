package io.kiloshard.agent.exchange;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.ExchangeCall.Input;
import io.kiloshard.core.shard.ExchangeCall.Read;
import io.kiloshard.core.shard.ExchangeCall.Task;
import io.kiloshard.core.shard.ExchangeLimits;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.pgwire.value.ColumnArrays;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Turns the inputs of tasks into array parameters, within one agent's memory. Thread-safe. */
final class InputLoader {
  /** Buffer growth and the copy for sending take a few times the counted size. */
  private static final int HEAP_BYTES_PER_COUNTED_BYTE = 6;

  private static final int MAX_CONCURRENT_READS = 8;
  private static final long CANCEL_CHECK_MILLIS = 100;

  private record PendingRead(int shardId, Read read, CompletableFuture<Result> reply) {}

  private final ExchangeStore store;
  private final ExchangePeers peers;
  private final ExchangeLimits limits;

  private final Semaphore memory;

  InputLoader(ExchangeStore store, ExchangePeers peers, ExchangeLimits configured) {
    this.store = store;
    this.peers = peers;
    long heapBytes = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_COUNTED_BYTE;
    limits =
        new ExchangeLimits(
            (int) Math.min(configured.memoryBytes(), heapBytes), configured.spillBytes());

    memory = new Semaphore(limits.memoryBytes());
  }

  long getUsedBytes() {
    return (long) limits.memoryBytes() - memory.availablePermits();
  }

  /**
   * Blocks until it can return {@code parameters} with the task's inputs. The caller must then call
   * {@link #releaseMemory}.
   *
   * @param cancellation fails when the result is no longer needed
   */
  Parameters loadInputs(Task task, Parameters parameters, CompletableFuture<Void> cancellation) {
    reserveMemory(task.countInputBytes(), cancellation);
    try {
      byte[][] values = parameters.values().clone();
      short[] formats = new short[values.length];
      for (int index = 0; index < formats.length; index++) {
        formats[index] = parameters.getFormat(index);
      }
      for (Input input : task.inputs()) {
        byte[][] arrays = readArrays(input, cancellation);
        int firstIndex = input.firstParameterIndex();
        System.arraycopy(arrays, 0, values, firstIndex, arrays.length);
        Arrays.fill(formats, firstIndex, firstIndex + arrays.length, Parameters.BINARY_FORMAT);
      }
      return new Parameters(formats, values, parameters.resultFormats());
    } catch (RuntimeException | OutOfMemoryError e) {
      releaseMemory(task);
      throw SqlException.from(e);
    }
  }

  void releaseMemory(Task task) {
    memory.release((int) task.countInputBytes());
  }

  /** A holder waits only for other agents' files and for a backend, so this cannot deadlock. */
  private void reserveMemory(long byteCount, CompletableFuture<Void> cancellation) {
    if (byteCount > limits.memoryBytes()) {
      throw limits.createMemoryError();
    }
    try {
      while (!memory.tryAcquire((int) byteCount, CANCEL_CHECK_MILLIS, TimeUnit.MILLISECONDS)) {
        cancellation.getNow(null);
      }
    } catch (InterruptedException e) {
      throw new CompletionException(e);
    }
  }

  /** The rows of one shard keep their order, which matters if it holds all rows. */
  private byte[][] readArrays(Input input, CompletableFuture<Void> cancellation) {
    var arrays = new ColumnArrays(input.elementTypes());
    var unreadShardIds = new ArrayDeque<>(input.shardIds());
    var pendingReads = new ArrayDeque<PendingRead>();
    long byteCount = 0;
    int batchIndex = 0;
    while (!unreadShardIds.isEmpty() || !pendingReads.isEmpty()) {
      while (!unreadShardIds.isEmpty() && pendingReads.size() < MAX_CONCURRENT_READS) {
        pendingReads.add(
            startRead(
                unreadShardIds.remove(), new Read(input.partitions(), 0, input.batchBytes())));
      }
      PendingRead pending = pendingReads.remove();
      CompletableFuture.anyOf(cancellation, pending.reply()).join();
      Result result = pending.reply().join();
      long nextPosition = result.getAffectedRowCount();
      if (nextPosition != Read.END) {
        pendingReads.add(startRead(pending.shardId(), pending.read().withPosition(nextPosition)));
      }
      byteCount += result.rows().length();
      // Every task gets the same batches in the same order, so the slices are disjoint and
      // complete.
      if (batchIndex++ % input.slice().count() == input.slice().index()) {
        arrays.appendRows(result.rows());
      }
    }
    input.partitions().checkByteCount(byteCount, input.byteCount());
    return arrays.drainArrays();
  }

  private PendingRead startRead(int shardId, Read read) {
    return new PendingRead(
        shardId,
        read,
        store.hasFile(shardId, read.partitions().exchangeId())
            ? CompletableFuture.completedFuture(store.readRows(shardId, read))
            : peers.readRows(shardId, read));
  }
}

package io.kiloshard.agent.exchange;

import io.kiloshard.core.config.Setting;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.ExchangeCall.Partitions;
import io.kiloshard.core.shard.ExchangeCall.Read;
import io.kiloshard.core.shard.ExchangeLimits;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.SpoolFile;
import io.kiloshard.core.shard.TemporaryFile;
import io.kiloshard.pgwire.value.DataRows;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** One shard's rows of an exchange, as a series of runs. Thread-safe. Its methods block. */
final class ExchangeFile {
  /** The index of a {@link SortedRun} that starts at {@code position} of the file. */
  private record Run(long position, short[] partitions, int[] endOffsets) {
    /** Returns the offset of the first row whose partition is at least {@code partition}. */
    int findOffset(int partition) {
      int found = Arrays.binarySearch(partitions, (short) partition);
      int index = found >= 0 ? found : -found - 1;
      return index == 0 ? 0 : endOffsets[index - 1];
    }
  }

  private final SpoolFile.Storage storage;
  private final List<Run> runs = new CopyOnWriteArrayList<>();
  private volatile @Nullable TemporaryFile file;
  private boolean isClosed;

  ExchangeFile(SpoolFile.Storage storage) {
    this.storage = storage;
  }

  synchronized void appendRun(SortedRun run) {
    if (isClosed) {
      throw ExchangeLimits.createLostRowsError("the exchange was released");
    }
    if (run.data().length == 0) {
      return;
    }
    try {
      TemporaryFile opened = file == null ? new TemporaryFile(storage) : file;
      file = opened;
      long position = opened.getSize();
      if (!opened.tryAppend(run.data(), 0, run.data().length)) {
        throw createSpaceError();
      }
      runs.add(new Run(position, run.partitions(), run.endOffsets()));
    } catch (IOException e) {
      throw createSpaceError().withField('D', e.toString());
    }
  }

  /** A position is the index of a run in its high half, and an offset in that run in the low. */
  Result readRows(Read read) {
    Partitions partitions = read.partitions();
    var rows = new RowBatchBuilder();
    int runIndex = (int) (read.position() >> Integer.SIZE);
    int offset = (int) read.position();
    while (runIndex < runs.size() && rows.getLength() < read.maxBytes()) {
      Run run = runs.get(runIndex);
      offset = Math.max(offset, run.findOffset(partitions.start()));
      int endOffset = run.findOffset(partitions.end());
      if (offset < endOffset) {
        RowBatch batch =
            readBatch(
                run.position() + offset, endOffset - offset, read.maxBytes() - rows.getLength());
        rows.appendBatch(batch);
        offset += batch.length();
      }
      if (offset >= endOffset) {
        runIndex++;
        offset = 0;
      }
    }
    long next = runIndex == runs.size() ? Read.END : (long) runIndex << Integer.SIZE | offset;
    return new Result(rows.build(), "READ " + next, null);
  }

  synchronized void close() {
    isClosed = true;
    TemporaryFile opened = file;
    file = null;
    if (opened != null) {
      opened.close();
    }
  }

  /** Returns the rows that end within {@code maxBytes}, or the first row if that is longer. */
  private RowBatch readBatch(long position, int availableBytes, int maxBytes) {
    byte[] data = readBytes(position, Math.clamp(maxBytes, DataRows.HEADER_BYTES, availableBytes));
    int firstRowBytes = DataRows.getRowEnd(data, 0);
    if (firstRowBytes > data.length) {
      return new RowBatch(readBytes(position, firstRowBytes), 0, firstRowBytes, 1);
    }
    int length = 0;
    int rowCount = 0;
    while (length + DataRows.HEADER_BYTES <= data.length
        && DataRows.getRowEnd(data, length) <= data.length) {
      length = DataRows.getRowEnd(data, length);
      rowCount++;
    }
    return new RowBatch(data, 0, length, rowCount);
  }

  private byte[] readBytes(long position, int length) {
    TemporaryFile opened = file;
    if (opened == null) {
      throw ExchangeLimits.createLostRowsError("the exchange was released");
    }
    try {
      return opened.readBytes(position, length);
    } catch (IOException e) {
      throw ExchangeLimits.createLostRowsError(e.toString());
    }
  }

  private static SqlException createSpaceError() {
    return new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the rows that statements exchange between shards exceed %s, or the agent's free disk space"
                .formatted(Setting.EXCHANGE_SPILL_BYTES))
        .withHint("Filter the rows further, or retry when fewer large queries are running.");
  }
}

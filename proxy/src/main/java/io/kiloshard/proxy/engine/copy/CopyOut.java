package io.kiloshard.proxy.engine.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.pgwire.value.DataRows;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.sql.copy.CopyOptions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs COPY TO STDOUT by encoding the rows of any planned query. Thread-safe. */
final class CopyOut implements PreparedQuery {
  private final PreparedQuery source;
  private final CopyOptions options;
  private final CopyCodec codec;
  private final List<String> columnNames;
  private final boolean[] forceQuote;

  CopyOut(PreparedQuery source, CopyOptions options, int serverMajorVersion) {
    this.source = source;
    this.options = options;
    codec = CopyCodec.createCodec(options, serverMajorVersion);
    List<Description.Field> fields = source.getDescription().fields();
    if (fields == null || source.getDescription().parameterTypes().length > 0) {
      throw SqlException.unsupported(
          "the query of a COPY must return rows and have no parameters",
          "Add RETURNING to a write, and use literals instead of parameters.");
    }
    columnNames = fields.stream().map(Description.Field::name).toList();
    if (!columnNames.containsAll(options.forceQuote())) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "FORCE_QUOTE " + options.forceQuote() + " names a column that is not copied");
    }
    forceQuote = new boolean[fields.size()];
    for (int index = 0; index < forceQuote.length; index++) {
      forceQuote[index] =
          options.forceQuoteAll() || options.forceQuote().contains(columnNames.get(index));
    }
  }

  @Override
  public Description getDescription() {
    return Description.NO_DATA;
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    short format = options.isBinary() ? Parameters.BINARY_FORMAT : Parameters.TEXT_FORMAT;
    return source
        .execute(context, Parameters.EMPTY.withResultFormats(format))
        .thenApply(
            result -> {
              context.startCopyOut(options.isBinary(), columnNames.size());
              return encodeBatch(result, true, 0);
            });
  }

  private Result encodeBatch(Result result, boolean isFirst, long precedingRowCount) {
    RowBatch rows = result.rows();
    Result.Continuation rest = result.continuation();
    boolean hasHeader = isFirst && options.header() != CopyOptions.Header.ABSENT;
    boolean hasTrailer = rest == null && options.isBinary();
    int messageCount = rows.rowCount() + (hasHeader ? 1 : 0) + (hasTrailer ? 1 : 0);
    ByteBuf output = Unpooled.buffer(rows.length());
    for (int index = 0, rowOffset = rows.offset(); index < messageCount; index++) {
      int lengthIndex = output.writeByte('d').writerIndex();
      output.writeInt(0);
      if (index == 0 && precedingRowCount == 0) {
        // The protocol promises one message per row, so the signature shares the first message.
        codec.writeSignature(output);
      }
      if (hasHeader && index == 0) {
        writeHeader(output);
      } else if (hasTrailer && index == messageCount - 1) {
        codec.writeTrailer(output);
      } else {
        codec.writeRow(output, rows.data(), rowOffset, forceQuote);
        rowOffset = DataRows.getRowEnd(rows.data(), rowOffset);
      }
      output.setInt(lengthIndex, output.writerIndex() - lengthIndex);
    }
    var messages =
        new RowBatch(output.array(), output.arrayOffset(), output.writerIndex(), messageCount);
    long rowCount = precedingRowCount + result.rows().rowCount();
    return new Result(
        messages, "COPY " + rowCount, rest == null ? null : encodeRest(rest, rowCount));
  }

  private Result.Continuation encodeRest(Result.Continuation rest, long precedingRowCount) {
    return new Result.Continuation() {
      @Override
      public CompletableFuture<Result> fetchNext() {
        return rest.fetchNext().thenApply(next -> encodeBatch(next, false, precedingRowCount));
      }

      @Override
      public CompletableFuture<Void> close() {
        return rest.close();
      }
    };
  }

  private void writeHeader(ByteBuf output) {
    byte[][] names = columnNames.stream().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
    RowBatch row = RowBatch.encodeRows(Collections.singletonList(names));
    codec.writeRow(output, row.data(), row.offset(), new boolean[names.length]);
  }
}

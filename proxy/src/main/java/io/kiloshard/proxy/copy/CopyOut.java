package io.kiloshard.proxy.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.proxy.query.PreparedQuery;
import io.kiloshard.proxy.query.QueryContext;
import io.kiloshard.sql.copy.CopyOptions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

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
    codec = CopyCodec.create(options, serverMajorVersion);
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
    ByteBuf output = Unpooled.buffer(result.rows().length());
    var bodyWriters = new ArrayList<Consumer<ByteBuf>>();
    if (isFirst && options.header() != CopyOptions.Header.ABSENT) {
      bodyWriters.add(this::writeHeader);
    }
    for (byte[][] row : result.rows().decodeRows()) {
      bodyWriters.add(body -> codec.writeRow(body, row, forceQuote));
    }
    Result.Continuation rest = result.continuation();
    if (rest == null && options.isBinary()) {
      bodyWriters.add(codec::writeTrailer);
    }
    if (precedingRowCount == 0 && !bodyWriters.isEmpty()) {
      // The protocol promises one message per row, so the signature shares the first row's message.
      Consumer<ByteBuf> signatureWriter = codec::writeSignature;
      bodyWriters.set(0, signatureWriter.andThen(bodyWriters.getFirst()));
    }
    bodyWriters.forEach(bodyWriter -> writeMessage(output, bodyWriter));
    var messages =
        new RowBatch(
            output.array(), output.arrayOffset(), output.writerIndex(), bodyWriters.size());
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
    codec.writeRow(output, names, new boolean[names.length]);
  }

  private static void writeMessage(ByteBuf output, Consumer<ByteBuf> bodyWriter) {
    int lengthIndex = output.writeByte('d').writerIndex();
    bodyWriter.accept(output.writeInt(0));
    output.setInt(lengthIndex, output.writerIndex() - lengthIndex);
  }
}

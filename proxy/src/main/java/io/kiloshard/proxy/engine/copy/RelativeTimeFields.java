package io.kiloshard.proxy.engine.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.RelativeTimeResolver;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.rewrite.RelativeWords;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Replaces values such as "now" in COPY text, which each shard would read from its own clock. */
final class RelativeTimeFields {
  private record Field(int start, int end, String typeName) {}

  private final QueryContext context;
  private final LineCodec codec;
  private final List<Column> columns;
  private final int[] timeFieldIndexes;

  RelativeTimeFields(CopyIn plan, QueryContext context, LineCodec codec) {
    this.context = context;
    this.codec = codec;
    columns =
        plan.columns().stream().flatMap(name -> plan.table().findColumn(name).stream()).toList();
    timeFieldIndexes =
        IntStream.range(0, columns.size())
            .filter(index -> RelativeWords.mayHoldTime(columns.get(index).typeOid()))
            .toArray();
  }

  CompletableFuture<CopyReader.Batch> resolveTimes(CopyReader.Batch batch) {
    List<Field> fields = findRelativeFields(batch);
    if (fields.isEmpty()) {
      return completedFuture(batch);
    }
    var resolver = new RelativeTimeResolver(context);
    var values = new ArrayList<byte[]>();
    return Futures.runSequentially(
            fields,
            field ->
                resolver
                    .resolveValue(
                        field.typeName,
                        new String(codec.decodeValue(batch.data(), field.start, field.end), UTF_8))
                    .thenAccept(value -> values.add(value.getBytes(UTF_8))))
        .thenApply(_ -> replaceFields(batch, fields, values));
  }

  private List<Field> findRelativeFields(CopyReader.Batch batch) {
    var fields = new ArrayList<Field>();
    byte[] data = batch.data();
    for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
      int start = batch.getStart(rowIndex);
      int rowEnd = batch.getEnd(rowIndex);
      int previousIndex = 0;
      for (int index : timeFieldIndexes) {
        start = codec.findFieldStart(data, start, rowEnd, index - previousIndex);
        previousIndex = index;
        int end = codec.findFieldEnd(data, start, rowEnd);
        if (RelativeWords.containsWord(data, start, end)
            && !codec.isNull(data, start, end)
            && ByteBufUtil.isText(
                Unpooled.wrappedBuffer(codec.decodeValue(data, start, end)), UTF_8)) {
          fields.add(new Field(start, end, columns.get(index).typeName()));
        }
      }
    }
    return fields;
  }

  private CopyReader.Batch replaceFields(
      CopyReader.Batch batch, List<Field> fields, List<byte[]> values) {
    ByteBuf output = Unpooled.buffer(batch.data().length);
    int[] bounds = new int[batch.bounds().length];
    int fieldIndex = 0;
    for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
      bounds[2 * rowIndex] = output.writerIndex();
      int offset = batch.getStart(rowIndex);
      for (;
          fieldIndex < fields.size() && fields.get(fieldIndex).start < batch.getEnd(rowIndex);
          fieldIndex++) {
        output.writeBytes(batch.data(), offset, fields.get(fieldIndex).start - offset);
        codec.writeValue(output, values.get(fieldIndex), 0, values.get(fieldIndex).length, false);
        offset = fields.get(fieldIndex).end;
      }
      bounds[2 * rowIndex + 1] =
          output.writeBytes(batch.data(), offset, batch.getEnd(rowIndex) - offset).writerIndex();
    }
    return new CopyReader.Batch(output.array(), bounds, batch.lineNumbers(), batch.isLast());
  }
}

package io.kiloshard.proxy.session;

import com.google.common.collect.Lists;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.session.setting.SettingValues;
import io.kiloshard.proxy.transport.Futures;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Converts a cursor's rows between text and binary format on a shard. A cursor fixes its format at
 * DECLARE, but each FETCH may ask for another, as pgjdbc does from a statement's sixth execution.
 *
 * @param printsTimesAgain whether the settings for the texts of dates and times have changed
 */
record FormatConverter(
    Session session,
    List<Description.Field> fields,
    Parameters source,
    Parameters target,
    boolean printsTimesAgain) {
  private static final int MAX_PARAMETER_COUNT = 4096;

  /** Tests whether any column needs a conversion. Throws 0A000 if that would not be exact. */
  boolean checkNeeded() {
    int[] typeOids =
        IntStream.range(0, fields.size())
            .filter(this::changesFormat)
            .map(index -> fields.get(index).typeOid())
            .toArray();
    SettingValues settings = session.getSettingValues();
    boolean isExact =
        Arrays.stream(typeOids).noneMatch(BinaryOidRewriter::mayContainUserOid)
            && settings.getValue("datestyle").startsWith("ISO")
            && Integer.parseInt(settings.getValue("extra_float_digits")) > 0;
    if (typeOids.length > 0 && !isExact) {
      throw SqlException.unsupported(
          "FETCH cannot change the result format of a cursor with these types or settings",
          "Use DECLARE ... BINARY CURSOR for binary results.");
    }
    return typeOids.length > 0 || printsTimesAgain;
  }

  private boolean changesFormat(int columnIndex) {
    return source.getResultFormat(columnIndex) != target.getResultFormat(columnIndex);
  }

  CompletableFuture<RowBatch> convertRows(RowBatch batch) {
    if (batch.rowCount() == 0) {
      return CompletableFuture.completedFuture(batch);
    }
    var output = new RowBatchBuilder();
    List<List<byte[][]>> chunks =
        Lists.partition(batch.decodeRows(), MAX_PARAMETER_COUNT / fields.size());
    return Futures.runSequentially(
            chunks,
            rows ->
                convertChunk(rows).thenAccept(converted -> output.appendBatch(converted.rows())))
        .thenApply(_ -> output.build());
  }

  private CompletableFuture<Result> convertChunk(List<byte[][]> rows) {
    int columnCount = fields.size();
    byte[][] values = rows.stream().flatMap(Arrays::stream).toArray(byte[][]::new);
    int[] types = new int[values.length];
    short[] formats = new short[values.length];
    short[] resultFormats = new short[columnCount];
    var sql = new StringBuilder("VALUES (");
    for (int index = 0; index < values.length; index++) {
      int columnIndex = index % columnCount;
      // The other columns pass through as bytes.
      boolean changes =
          changesFormat(columnIndex)
              || printsTimesAgain && TypeOids.holdsTime(fields.get(columnIndex).typeOid());
      types[index] = changes ? fields.get(columnIndex).typeOid() : TypeOids.BYTEA;
      formats[index] = changes ? source.getResultFormat(columnIndex) : Parameters.BINARY_FORMAT;
      resultFormats[columnIndex] =
          changes ? target.getResultFormat(columnIndex) : Parameters.BINARY_FORMAT;
      sql.append(index == 0 ? "$" : columnIndex == 0 ? "), ($" : ", $").append(index + 1);
    }

    return session
        .getGateway()
        .withoutTransaction()
        .executeOnAnyShard(
            new ShardCall(
                ShardStatement.of(ShardStatement.Access.READ, sql.append(')').toString(), types)
                    .withEffects(Effects.READS_CATALOGS),
                new Parameters(formats, values, resultFormats)))
        .thenCompose(result -> Results.collectRows(result, Integer.MAX_VALUE));
  }
}

package io.kiloshard.proxy.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.id.Ids;
import io.kiloshard.pgwire.value.ShardKeys;
import io.kiloshard.proxy.engine.bucket.BucketResolver;
import io.kiloshard.proxy.engine.bucket.RowRouter;
import io.kiloshard.sql.analysis.KeyKind;
import io.kiloshard.sql.analysis.KeyValue;
import io.kiloshard.sql.plan.ValuesPlan;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The parameters of one execution of a {@link ValuesPlan}, which are filled in step by step. */
record InsertArguments(int[] types, Parameters parameters) {
  /** Copies the client's parameters. All others are binary, and bigint until they are set. */
  static InsertArguments extendParameters(int[] clientTypes, Parameters client, int addedCount) {
    int count = clientTypes.length + addedCount;
    int[] types = new int[count];
    short[] formats = new short[count];
    for (int index = 0; index < count; index++) {
      boolean isAdded = index >= clientTypes.length;
      types[index] = isAdded ? TypeOids.INT8 : clientTypes[index];
      formats[index] = isAdded ? Parameters.BINARY_FORMAT : client.getFormat(index);
    }
    return new InsertArguments(
        types,
        new Parameters(formats, Arrays.copyOf(client.values(), count), client.resultFormats()));
  }

  void setValue(int index, int typeOid, byte[] value) {
    types[index] = typeOid;
    parameters.values()[index] = value;
  }

  void setUntypedValue(int index, byte[] text) {
    setValue(index, TypeOids.UNSPECIFIED, text);
    parameters.formats()[index] = Parameters.TEXT_FORMAT;
  }

  void setIds(int firstIndex, long[] ids) {
    for (int index = 0; index < ids.length; index++) {
      parameters.values()[firstIndex + index] =
          ByteBuffer.allocate(Long.BYTES).putLong(ids[index]).array();
    }
  }

  /**
   * Returns the row's bucket and puts it into the row's generated IDs. Returns {@link
   * ShardKeys#UNKNOWN} if only a shard can interpret the key or the explicit ID.
   */
  int routeRow(ValuesPlan.Row row, @Nullable RowRouter router) {
    KeyValue key = row.key();
    if (key == null || router == null) {
      return Buckets.HOME_BUCKET;
    }
    int bucket =
        switch (key) {
          case KeyValue.Constant(String text) ->
              router.findBucket(
                  TypeOids.UNKNOWN, false, text == null ? null : text.getBytes(UTF_8));
          case KeyValue.Parameter(int index) ->
              router.findBucket(
                  types[index],
                  parameters.getFormat(index) == Parameters.BINARY_FORMAT,
                  parameters.values()[index]);
        };
    int idBucket =
        row.explicitId() == null
            ? bucket
            : new BucketResolver(types, parameters).findKeyBucket(KeyKind.ID, row.explicitId());
    if (bucket == ShardKeys.UNKNOWN || idBucket == BucketResolver.MANY_BUCKETS) {
      return ShardKeys.UNKNOWN;
    }
    // The shard rejects a NULL ID.
    if (idBucket != BucketResolver.NO_BUCKET) {
      router.checkIdBucket(idBucket, bucket);
    }
    for (int index : row.idParameterIndexes()) {
      ByteBuffer id = ByteBuffer.wrap(parameters.values()[index]);
      id.putLong(0, Ids.withBucket(id.getLong(0), bucket));
    }
    return bucket;
  }
}
